# A stranger's review

On 2027-01-08 a model that had written none of the code, and had not seen it, followed [the promises](../docs/promises.md) into the code at 31daad28.
It read each function that the table names as keeping a promise, and checked that each named test exists. It read few of those tests, and ran none.
The changes in the table's column "now" are only in [the unreleased work](unreleased-work.md).

**Every link of the promises and of the architecture led to what it names.** The code that keeps 1a to 1c, 2a, 2b, 3a to 3f, 4b, 5a and 8a is short, and shows its promise at first reading.
No bug in it was found. For 4a and 8b the table names whole files or state machines, so only their tests can convince.

| what confused | now |
| --- | --- |
| The code of the promises uses a dozen words that the glossary lacked: plan, tip, rank, tier, order, era, hub, rehearsal, one state, shelved, member and delegate | They are in the glossary |
| The walk through an epoch had no Muon step, and the map had neither QUIC nor `outside/` | Added |
| 5b named no test | It names two |
| The promises said that only `go_on_alone` lets a loop finish without a quorum. `look_for_finish` also does in a closed run | The page says so |
| A search for a Python test's name failed, as the page did not mention `test_` | It does |
| `Replica::is_ready`, `announce` and `hold`, `Member::advance`, `look_for_finish`, `Desk` and `Course` had no comment that said what they are | Each has one |
| "Of two for the same sum that their groups no longer stand by, the newer names the owners that lasted", and "How many rounds on seals that it may come back to a peer remembers having been in" | Rewritten |
| "Round" also meant a level of summing, in three comments | They say "level". One test's name still has it |
| `Owner::advance` calls `is_due` and drops the answer, since it also stores the voucher | A comment says so. The name still hides the effect |
| `Run::padding_parameters` and `Office::own_invitation` had no caller | Deleted. A count of the public Rust names found no other |

## Still hard

These take more than a comment.

- **`Peer::assure` keeps promise 7, and this reader could not confirm that it does.** It has over 60 lines and a dozen conditions, and writes nine fields on the way. It decides three things:
  whether the peer may answer, what is backed, and what it waits for. A peer's start is still a struct of optional times (`Clearance`), and not an enum.
- **Fork choice (4c) has nine tiers,** and an anchor five seals: `head`, `backed`, `synced`, `lasting` and `floor`. What users are told as `backed` is `lasting`, and not the field called `backed`.
- `follow`, `advance` and `hand_out` each name several unrelated things, and `Desk`, `Hearsay` and `CHARITY` are metaphors.

## Open bugs and expected failures

`test_documents.py` already demands that the open pages of `journal/bugs/` and the expected failures name the same bugs, and that [the list of limits](../docs/limits.md) links each.
That held. It cannot see a row of that list which has no page. Six such rows are now [WRONG 60](bugs/wrong-60-loops-that-differ-from-one-process.md), with an expected failure each. At 31daad28 these others had none:

| kind | rows |
| --- | --- |
| No test reproduces it, as its page says | LATE 52, LATE 54 |
| A test could be written | An undone edit through `.data`; a faulty gradient that is counted; a sound one that is left out; a replayed CUDA graph; `amend --from` |
| It is a measurement, with no bound that is promised | Muon's loss at staleness 1; a slow peer's dropped batches; an epoch well over its target; owners replaced while their downlinks are full; fast links that leave; a crowd with no state; downloads after a power cut with large updates; uneven hole punching |
| Only a case of `outside/` shows it | The needless download after a restart and a power cut |
