# What `recover` and `revoke` sign

## The problem

At 5a969e5 every recovery was an order, which overrules the log. `recover --yes`, with no `--force`, gave up saved epochs 80 and 90 after an ordinary
night: a voter that had gone to bed early came back first, and the command took its old floor for the last. A second race lost what a quorum saved while
the order travelled ([LOST 18](bugs/lost-18-recovery-puts-the-floor-back.md)). Six commits of *late floors* had tried to repair that afterwards. They took
two tiers, a message, a record on disk and about 550 lines, and left eight expected failures.

## The decision

`recover` signs a warrant whenever the voters who are there meet every set that could decide an anchor. They then hand over through the log, and their locks
keep all that was saved. The organiser names no floor, so there is no race and nothing to download. Otherwise it signs nothing, unless it is forced. Late floors
are deleted, and so is the renewal of a draft.

None of the alternatives below was measured. Each was ruled out by a counter-example.

| question | chosen | not chosen |
| --- | --- | --- |
| Who signs? | Every voter who answers, or reports to a leader that does | Only those who answer. With 13 of 32 left and two of them dialable, that would force an order. `hostile/visitors.rs` has that case |
| Is the peers' word enough? | Yes: each peer checks a warrant, and a false word only makes it useless | Verifying a state first, as for an order. A timer would download gigabytes each morning |
| A second warrant for the same voters | It must share a signer with each that the folder lists, even under `--force` | Signing it by force. Two halves would both save in one era. An order at least supersedes the first warrant |
| A copied folder | Takes `--force` for a warrant, and stays unsure after it | Becoming sure after one, as after an order. A warrant supersedes nothing, so the copy could later meet stale peers of a list for which it has forgotten one |
| A forced warrant that brings no anchor | An order follows after 90 s, if no anchor at all has been made | Stopping. If a signer could answer but never vote, no command would get the run going |
| The exit status when nothing is needed | 1, as before | 0, which suits timers better. Scripts that follow the old guide take 0 to mean that there was a recovery |

## Wrong guesses

- **"Stop if the newest anchor has changed" cannot be the whole rule for an order.** Ending a split means overruling a quorum that is at work, and that makes an
  anchor every 8 s. Beside such a quorum only a new floor stops the order.
- **A blocking set no longer shows what is saved.** `export` used to call a checkpoint the newest once voters who meet every quorum had answered. Two of four
  may have missed a warrant for the other two. It now takes a quorum's word, or an anchor made during the visit, for which it waits up to 16 s. That also
  ended HANG 32's second expected failure, in which `revoke` believed two old voters.
- **One warrant is not always enough.** The fuzzer's seed 151 had signers who were locked on an earlier handover. Finishing it ended the warrant, and left
  two of five voters. `recover` and `revoke` now notice that and sign another, three at most.
- The first version inferred "the floor is still a recovery's" from the exported seal. That let `export --newest` replace a later file, and was undone.

## Revoke

`revoke` has the key, so it signs the warrant when the other voters are no quorum, or have not dropped the revoked in 30 s. It never signs an order.

## On a timer

Trainers on real processes were all killed every 40 s, up to two of them some seconds early, and a third to two thirds came back. `recover --yes` ran in a loop
for eight such mornings. Each row is one run.

| trainers | runs of `recover` | warrants in effect | mornings on which more was saved | backed answers below a saved checkpoint, conflicts, orders |
| --- | --- | --- | --- | --- |
| 9 | 42 | 4 | 6 | none |
| 6 | 43 | 0 | 0 | none |

Of the six, three were back without the steward on five mornings. Three would have done for a warrant in a run that has no steward. With one, the other three
could have saved more, so `recover` must refuse.

## What it costs

A warrant's voters are those who were online. After a timer has run with one voter of three, that one is needed until others have joined it.
Every `recover` searches for 6 s, and for up to 30 s while the last anchor is fresh.
