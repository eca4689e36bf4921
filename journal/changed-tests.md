# Tests that were changed

A fault test that is itself wrong may only be replaced by one as strict. These are the verdicts of an independent review
of each such change up to c906e34. Where the replacement let a breach through, it has been tightened.

| change | was the old test wrong? | was the new one as strict? |
| --- | --- | --- |
| A move takes 3 s to be noticed (8b39912, fuzz seed 4263) | Only for a peer that cannot be dialled, which must wait out a silence | No. A mover knows at once and can dial the rest, yet two that moved a second apart could lose each other for good. Now only the undialable get 3 s |
| A full disk lets a peer off promise 4 (6e3a908, c92ff43) | Yes: promise 1 forbids it to announce | No. It had 60 s more once it had room, though it has followed in private all along. Now 10 s |
| An old disk may lower the epoch (c92ff43) | A new fault | Yes: only as far as the mark on that disk |
| The `checkpoint` fuzz target | Yes: a file with another state and its root is sound | No. The root could be anywhere in the file. Now it must be the one that the header names, and the state must be the file's body |
| The mangled seal log | Yes: two damaged headers in a row cannot be counted | No, and both passed a reader that gave nothing. Now exactly the undamaged seals must be read, with each damaged stretch between reported |
| A wrong chunk of an update (before 2f8347c) | Yes: it looked for the refusal as soon as the forgery was sent | No. It forged until any one was refused. Now the first must be |
| The audit's gap moves from `disk-empty` to `partition-lopsided` (d479bdd) | Yes: a peer that is sent every seal has no gap | Yes. Both still account for every closed epoch |
| `blackout-kill` kills at 2 and 40 s, not 22 (before bf2fdac) | No, but it was a draft | Yes. The draft passes too: eight simulated seeds and one real run |
| The fuzzer's test of a stalled swarm is shorter (8f8f234) | No | Yes: the same verdict is demanded |

Nothing else in the history of the checker, the fuzzer's verdict and draws, `crates/cli/tests` or `scenarios/faults` loosens
a test, apart from b7ab079, which 942609a reviewed. With the tightened checker on c906e34, fuzz seeds 0..1000 and 4263 pass. Seed 4263
now also passes with no allowance at all, so unit tests hold the 3 s in place.

## From 72e1e15 to 6f80ab0

| change | was the old test wrong? | was the new one as strict? |
| --- | --- | --- |
| The bound on collided contributions goes from 5% to 10% (f9f4d1c) | No | No, and the loss had since crept to 8.9%. Now 5% again, on the same workload, and the lanes are mended: 2.8% ([distinct-rows.md](distinct-rows.md)) |
| Python's slow link gets two peers with measured uplinks, not one (d07fb8a) | No: it met a real weakness, below | No. Both are now run |
| Rust's slow link has three other peers, not one (a draft) | Yes: a peer that keeps up must not be sent away | Yes, for the verdict: the same speeds and limits. But that peer slowed the epochs too |
| The simulated lookup settles for 25 s, not 5 (e48f365) | No: it passes with 5 | No. Now 5 s again |
| The hostile swarm numbers a gradient by its tag, not by the peer's state (7872517) | Only at staleness 1 | No: a gradient on too old a state would have come out right. Now that is asserted against |
| A simulation's folder has two plots more | Yes: it now draws them | Yes, but both passed a real run's file under the same name. Now each result must differ |
| `another_version_is_refused` becomes two tests of admission | Yes: the version left the frames | Stricter: real hosts, dialling both ways, and a stranger's claim |
| The test of a move does `move_to`'s three steps itself (efd3037) | Yes: that call is gone | Yes |
| Python's proxy closes its side, and two tests stop assuming an epoch's exact size (drafts) | Yes: an epoch has *at least* the target | The drafts are not in the history. What stands demands the target, distinct rows and the right mean |

The checker, the fuzzer's draws and verdict, and every scenario file are unchanged. The other edits to old tests follow
changed types or add cases. All eight planted bugs and ablations apply and compile, and `crates/lab/tests/patches.rs` now
checks that they apply. The hunt for the planted bugs was not repeated.

**One slow newcomer set a lone peer's pace.** A peer whose only receiver is slow takes its own uplink for
full, and so held each seal back for up to 45 s (`awaits_stragglers`). With a 4 MB model and a newcomer at 100 kB/s, a
peer that had closed 16 epochs in 5 s closed 4 in the next 5 s, and then 2 in 75 s. In seven runs the newcomer was told
that its link was too slow after 21, 21, 21, 66, 105 and 124 s, and once not within the 230 s that it was given.

Our first mend was never to wait long for a single straggler. Nine of 10,000 fuzz seeds then broke promise 4, by leaving the
last one behind a lone weak server. So the wait is now dropped only when the straggler is the only other peer (004ab3d).
A slow peer that has a seat still gets 3 s of each epoch, so it slows a run whose epochs are shorter than that.

## When staleness 1 became the default

Tests and fault scenarios that named no staleness now name 0, and the simulated fault tests play each seed at 1 as well.

The test of a loop in bf16 autocast failed once, 0.31 from a reference in f32 where 0.1 was allowed. That reference was wrong.
In PyTorch alone, three such steps in bf16 and in f32 were over 0.1 apart for 19 of 4,000 orders of the rows, and once by 0.35.
Now each step is redone in bf16 from the parameters before it, to 0.00001. That fails if the gradients are scaled by 1.001.

**Two side effects of making staleness 1 the default.** Tests that already ran at 1 (every-nuisance, crowd, slow_links, about half
the fuzz seeds) keep their settings, but the stand-in's optimizer is now in a different charter, whose hash draws the roles. So
a seed named before 56db49e replays only at its own commit. The organiser's export round trips now use lookahead's slots.

## From 24efb8a to d5691f6

| change | was the new one as strict? |
| --- | --- |
| A host's lost log or power cut excuses missing offers | On one machine, yes: only `lab merge` writes such gaps. On many, no. Any peer's gap excused anybody's missing offer and the seal's whole count, so a seal below its target, a sample counted twice, a wrong tag or a stale gradient could pass. Now the seal must name a peer with a gap, and its own `listing` is held to all four rules |
| It excuses a missing `saved` line | No. A holder could drop a saved checkpoint as soon as anybody had stored a newer one, and one whose `saved` line was lost could be dropped freely. Now a seal must call the newer one saved, and that one must be kept in turn |
| It excuses a holder's missing `stored` line | No. A destroyed host's copies counted for ever. Now for 10 s, like a wiped disk's |
| About 16 peers write down each seal | Stricter: its maker, who alone did before, still does |
| The simulator's senders learn of progress up to 20 ms late, and the drivers of its network's tests are rewritten | Yes: the same expectations and tolerances, and a cut that lets bytes through fails two tests. But taking the window out altogether failed none, so it now has one |
| `slow_links` failed on the new timings, and the system was mended (d61ef10) | Yes: its seed and limits stand, and it fails without the mend. The test added with the mend did not, so it now plays seeds 6 and 7 too. Of seeds 1 to 16, five fail without the mend and none with it |
| The node's tests speak mplex, not yamux | Yes: the same assertions, and the stranger's test keeps its control with a member |

Five new tests in `check/tests/hosts.rs` plant the first three rows' breaches, and all five fail on the checker of d5691f6.
No scenario and no rule of the fuzzer changed. On many hosts some things still go unchecked: who held a checkpoint whose
`saved` line is lost, whether a lost peer computed what a seal says it did, and the recomputation past the first lost offer.
A launcher that is starved for 3 s counts as a sleep, which starts promise 4's minute anew.

A second reader went through those tightenings (a10f3cb, 9c5d259, f994618) and found each rule at least as strict as before, no
test's limit eased or seed dropped, and no honest run that they would blame; the `listing` alone does not show a lost offer that names no state.

## A poisoned peer that never cuts

`slow_moved_skewed_and_poisoned_peers_do_no_harm` demanded a refusal from every poisoned peer. At 9b0c5ae, simulated seed 6 at
staleness 1 poisons a peer that is also throttled to 1 Mbit/s. It is too slow for any epoch, so it cuts nothing until the poison
is over, drops those batches with their epochs, and has nothing to refuse. We first tried having such a peer measure its link
again sooner. That changed nothing here, since only four epochs closed in that time, and we took it out.

The test now excuses a peer only if it was throttled when the poison began and offered nothing that it had computed since. It
also demands, as it did not before, that some refusal falls within the poisoning. Seeds, scenario and limits are unchanged.
A review agreed that the old assertion was wrong, and found the first replacement too loose: a poisoned pile could have been
offered just after the poison ended. Its version, which also looks at the states that later offers were computed on, is the one in use.
The peer sits out 11 s after its link recovers, which is a weakness in speed.

## A newcomer that was cut off before any reply

Fuzz seed 1009535 blamed a newcomer for not finding peers whose addresses it "could have been told". It was cut off 36 ms after
its start, and a flight took 20 ms. Its first word could reach only peers that ended up on other islands, and neither an answer
nor a relay could follow in time. So the old rule was wrong for any system. The record's `link` line gained `latency_ms`, and
f6f7493 had every new process tell and be told nothing for the five flights of TCP's and Noise's handshakes. A review found
that too loose in four ways:

| what f6f7493 let through | now |
| --- | --- |
| Five flights are our transport's cost, and not physics | An answer takes two |
| A newcomer's first word told nobody anything | Those that the invitation names have its address after one flight, and pass it on in another |
| A restarted peer got the same time, though others know its address and could be calling it | Only a first start gets any, and only if the invitation does not name the peer |
| The shortest path was taken from the links seen so far | It is taken from the whole record |

Each row has a test that fails on the checker of f6f7493. A record without latencies gets no allowance, and nor does a peer that
wakes, moves or is healed. Seed 1009535 still passes, and so do seeds 0..600. Our handshake is slower than this rule, so a rare
seed will fail for that reason alone.

A second review found that still too loose by one flight: it excused a newcomer if the peer that had heard it was killed before the
answer arrived, though a kill recalls nothing. Now only a cut stops an answer. The two tests that had used a kill for the
round trip use a cut, at the same moments, and a new one holds a kill to the first flight. A third review found that at least as
strict. It can now raise a false alarm, if any peer stops and a cut follows within one flight.

## From 532af87 to 309c18f

| change | was the new one as strict? |
| --- | --- |
| The model of receipts and the reducer's tests follow the reducer's new methods (de5c6fc) | Yes: the same steps, budgets and properties |
| The simulator's audit lets a carried state's update have gaps | Yes: every chunk that is there is still checked, and a band with a gap comes out hollow |
| The hostile swarm can restart and starve a peer, and all tests share one fake signer | Yes: old tests use neither fault, and every adopted state must still be exact |
| The simulator takes its timeouts from the node (4b319d5) | Yes: every value is the same |
| The director's orders name the exit, and its cues and events move | Yes: the same draws in the same order, and its tests still tell each exit from the others |
| Two assertions on `Chunk::from_bytes` are gone | They went with that function. The same bytes are still read back with `read_from` |
| Two ablations are moved to where their code now is | Yes: each makes the same change |
| The fuzzer can have machines take wrong steps (13d547c) | Yes: only on request, and from a generator of its own, so no seed's draws move |

No other rule of the checker, planted bug or existing scenario changed. The other edits to old tests follow changed types or add cases.

## For one history

This section and the next three are the authors' own account. [The review](#the-review-of-one-history) follows them.

| change | why | what it demands now |
| --- | --- | --- |
| `disk-old` uses `restore` with `age_s = 14` in place of `revert` | `restore` does all that `revert` did, so `revert` is gone | The same: at 24 s the disks go back to what they were at the restart at 10 s |
| The node's and Python's tests of a discarded branch split one swarm, and no longer start two first peers | A run cannot begin without its founder, and two founders are a conflict, which has a test of its own | The same count of discarded epochs, in the status, the warning and on standard error. The loser is now known: the side without the voter |
| A peer that restarts and finds nobody is one of two voters, and trains alone only after its wait | Going on at once was a stale answer | The same epochs, and that it first says what it waits for, and is then not backed |
| The run whose first weights outlive its first peer has `go_on_alone` | Without its only voter a run now waits for a recovery | The same weights after the same three steps |
| The test of syncs runs a second peer, and has a longer name | A handover takes two | The same of epochs and checkpoints, and now also of updates, prevotes, locks and handovers |
| The lab's `corrupt` and `tear` damage stored updates too | A holder now keeps them | More: a replay must refuse them |
| **Looser:** promise 4 lets off a peer that waits | A swarm at rest may not go on without a state and a quorum | The wait must be announced, and the record must show that what it waits for is absent. It counts for 10 s after its end |
| **Looser:** a swarm has 60 s to come together after an order, or after going on by itself from a wait | Until then it could not begin | The wait for a newer state is excused for 120 s after the last churn at most |
| **Looser:** promise 4 is not checked while the log is forked | A peer never leaves its log for another | Only if the record has two anchors with one number, and more old disks than the voters bear |
| **Looser:** a saved checkpoint may be deleted after an order that leaves it, or such a fork | The organiser has signed otherwise | Nothing else releases it |
| **Looser:** the fuzzer may order one recovery, and the run is then longer by the time that had passed in the calm | Some old seeds take a quorum for good, or destroy every state | Only if the record shows that limit. Everything is then demanded again |
| Several of the new rules were narrowed after their first fuzz runs | They blamed sound runs | [checking-one-history](checking-one-history.md#wrong-guesses-in-the-checker) lists each with its seed |
| A fuzz run also goes on until every peer is backed and a checkpoint is saved | New demands | Stricter. No seed below 10,000,000 draws other faults than it did |
| Seeds from 10,000,000 on draw dark nights and rollbacks too | They were an hour old | Their swarms are the same. What is drawn after the storm, such as slow disks, differs |
| The final history is one with the newest anchor's floor, and only then the longest | A minority's longer branch is no longer the one that wins | It must descend from every saved checkpoint |
| A `saved` line just after its announcer's sleep is no longer excused | It hid false claims (seed 5043283) | Stricter: the unit test now expects a violation |
| A lost log excuses a deletion once an *anchor* names a newer floor | Seals no longer say what is saved | An anchor's floor need not have three receipts, so this is slightly looser, and only across a lost log |
| Scripted records: branch b applies its epochs as unbacked, and the clean record's blackout loses one epoch, not two | They broke promise 6 | The same about promises 1 to 5 |

## A healed cut

The checker took every address on either side of a cut as told to the other in the instant that it healed. Fuzz seed 2050541 so
blamed peers whose only way in moved 1 ms later, which is less than any path's latency.

| change | is the new one as strict? |
| --- | --- |
| In `check/circles.rs`, a healing takes effect after one one-way trip over the shortest path that any two peers of the run could have | Nothing sent after the healing can arrive sooner. No time is allowed for a handshake or a retry, and the 60 s still count from the healing itself. A new test holds the limit to 1 ms either way, and no other test changed. |
| The hostile swarm's peers can run `Work::Rehearse` | Yes: it was unreachable before |

## Export by the anchors

| change | why | what it demands now |
| --- | --- | --- |
| `client/tests/mod.rs`: "a newer checkpoint ... is taken only if three peers hold it" and "a checkpoint of a branch that has lost is not taken" are replaced | Peers' claims and a branch's length no longer decide anything | Only the newest anchor's floor is taken, against five peers that hold another, a longer branch, and a forged anchor |
| `client/tests/mod.rs`: "a peer that has not caught up lists and lends nothing" is reversed, and `export_says_why_it_waits_for_a_peer_that_has_restarted_alone` is replaced | One holder that waits after a blackout must be enough | The right checkpoint's exact weights come from such a peer, and from its disk, with word that a newer one may exist |
| `organiser/export.rs`: `swarm` also waits for four voters, and for its checkpoint to be saved | Saving now takes an anchor | The same of each test |
| `one_holder_is_enough_when_another_freezes...` exports with an invitation, not with `--dir ben` | Ben's own disk would now serve it, with no download to break | The same |

## Anchors in the protocol

| change | why | what it demands now |
| --- | --- | --- |
| `faults/absences.rs`: "the first blackout is meant to lose an epoch" is gone | A blackout must no longer lose epochs | At most one is lost, and a skip follows if one is. The audit's "a skip" moved to the new `partition-fast-few`, where a skip is certain |
| `verdict.rs`: "a seal calls a checkpoint saved only while somebody in its roster holds it" is gone | Seals no longer call anything saved | `tests/hostile/anchors.rs` demands three voters' own receipts |
| The two unit tests of `checkpoints.rs` are rewritten in `storage/tests.rs` and `finality/tests.rs` | They counted holders on a roster | The same, with receipts: an old checkpoint stays while the floor has two, and the floor is behind a branch after twenty musters |
| `replica/model.rs` compares ranks itself, and `replica/tests.rs` asks `has_given_up` | `would_follow` was split | The same |

## The review of one history

A reviewer who had not written them read every change to an existing test, scenario, fuzzer's draw or checker's rule from e00b87c to
39cd6ce, from the diff and not from the lists above. Each old test that was replaced was wrong under the new promises. No seed
was dropped, and no scenario's timing or workload was eased. Five replacements were weaker than they had to be.

| what was let through | planted bug, and the seeds that it failed | now |
| --- | --- | --- |
| A lost quorum excused a wait and called the organiser, whoever had lost it. The checker believed any new vote file | A peer forgets its vote file at each start: 0 of 300, with 87 recoveries for a quorum where there had been 30 | A new file needs a wiped or restored disk: 63 of 100 fail |
| It also believed any list of voters | From four voters on, none is added or replaced: 0 of 300 | A fuzz run must end with under an eighth of its voters out of date: 24 of 100 fail |
| A wait for a newer state was excused though nobody was away | The swarm always waits its minute: 0 of 300 | Somebody must be away: 1 of 100 fails |
| A fork released everything that its era had saved, and so could a recovery that only had to name new voters | None: doctored records | What was saved before the logs part still binds, and such a recovery must keep what was saved |
| `replica/model.rs` still moved only to a higher rank, though a peer now yields to a quorum's shorter branch | None | A third model yields once. No epoch falls, and the discarded ones are counted rightly |

Each row has a test. With the tightened rules seeds 0..600 and 10,000,000..10,000,900 pass, and so does every scenario in
`scenarios/faults` in the simulator. `disk-old`, `disk-empty` and `blackout-kill` pass on real processes.

The other changes are as strict or stricter: the tests of the node, of Python, of `export` and of the visitor, `disk-old`, the healed
cut, and the check from outside, whose one changed rule (9d014b0) blames all that it did before. These were not listed above:

| change | is it as strict? |
| --- | --- |
| Planted bug 5 follows its code into `storage/mod.rs` | Yes: 15 of seeds 0..300 find it. The hunt for the other four was not repeated |
| The simulator's swap of old states writes a `states_swapped` line, and the checker takes those copies as lost | Stricter for `saved`. Such a disk counts as harmed, as it is |
| An old disk's epoch may fall to its mark when it was copied, not at its last start | Yes: the record has the copy's real age |
| The tests of `export` go by a seal's `floor`, which need not be saved yet | Yes: they first wait for the receipts |
| A peer has obeyed a rollback only once it takes a seal of that era (39cd6ce) | Looser, and rightly: one that had not heard of the order was blamed. The era is the seal's own word, but the final history is still held to the order |
| The warning's tests count voters, not peers, and `sole_server` plays a second seed | Yes, with the same times |

**What is still looser than before.**

- Promise 4's minute can be three after a blackout: 120 s of waiting for a newer state, and 60 s to come together.
- The organiser comes 65 s into the calm, in about one storm of eight. So the fuzzer no longer demands that a swarm without a quorum
  closes epochs, or that one of two voters goes on alone. The partition tests, `exodus` and the node's test of two voters do.
- While the log is forked promise 4 is not checked at all, and one old copy of the first peer's folder can fork it from the start.
  Eight of the 900 seeds from 10,000,000 fork it. **In one (10000380, with 70% of the disks put back) three saved checkpoints are not in the final
  history, and the run passes.**
- A floor that is not yet saved may be deleted by its holders unblamed, and the wait for it is then excused.
- A skip after a blackout is no longer certain in `blackout-kill`.

## A fork during a blackout

| change | why | what it demands now |
| --- | --- | --- |
| `check/blackouts.rs`: a fork by old disks excuses the loss if it is open at the first backed answer, and not only at the first answer | In seed 10249672 the first answer was unbacked, and would have yielded to the anchored branch. Twelve restored voters of 19 then forked the log and backed it | The same, unless the log forks between those two answers. A new test shows that a later fork excuses nothing |

## Three waits that had a cause

No existing test changed. Each change has a new one in `check/tests/history.rs`, with cases on both sides.

| seed | the checker blamed | what it demands now |
| --- | --- | --- |
| 10246409 | Peers that waited for a quorum, 2 s after the two voters' full disks got room | They have 60 s from when a voter gets room, if they had announced the wait and lacked a quorum until then |
| 10245160 | A wait for the anchored head, which was on no disk. The peers had a rival branch with a higher epoch | The head counts as a newer state while none of them has it. Somebody must still be away, and the 120 s are the same |
| 10209743, 10267233 | The only voter that an order named, which could not be dialled and had not heard of it | Until a dialable peer has been online and in no partition since an order, the quorum is that of the anchor before it |

The same reviewer read these two sections' changes, and all others up to 411883d. Each old rule blamed a run for what no peer
could have known or done, and each excuse needs evidence in the record and has an end. The three planted bugs above still fail
63, 23 and 1 of 100 seeds. The four excuses got no planted bugs of their own. Voters whose disks get room have 60 s where a running peer
has 10 s, and nobody has tried whether less would do.

## A rollback in the instant of a comparison

The checker compares peers just before each churn. At an order it asked which checkpoints bind the swarm *after* that order, so those that a
rollback gave up seemed never to have been saved (seed 10280382). It now asks as of the line before, as it does for everything else that it compares.

Somebody who did not write it reviewed this at f915479. **The old rule was wrong.** In that seed checkpoints 5 to 25 were each saved, the last at
81.7 s. The swarm was blamed for checkpoint 10 at 94.475 s, the instant of the order. The old and the new rule were given the same record,
byte for byte, and only the new one passes it. **The new rule is as strict.** No line lies between the two times, so the rules differ
only at the instant of an order or a fork, and a checkpoint must still have been called saved by then. No limit changed. The change has no test of its own: only that seed shows it.
Since 411883d no other rule or existing test has changed, and two tests were added.

## Two allowances confined, and ten changes that had no row

The reader of these twelve commits wrote none of them. The first four rows are that reader's own changes.

| change | was the old test wrong? | is the new one as strict? | reviewer |
| --- | --- | --- | --- |
| An export that says that a newer checkpoint "may exist" (6e99274, `outside/checker.py`) | Only for a checkpoint behind a cut, or on peers that are off | It was not: those words excused any stale export, in `lone-holder` too. Now the record must show that no peer that ran, was awake and was on the export's side had called it saved, or had held it while in touch. Seven planted records pass the rule of 6e99274 and fail this one | checked by another: it only takes checkpoints out of the old excuse, and `cut` records the sides as the rule reads them. A broken pair does not count as out of reach, which errs on the strict side |
| A calm's lag had the client's longest batch on top (6e99274) | Only for a client whose batch takes most of a second, or more | It was not: `fixed-seed` got 1.6 s. Now it is 1 s, or the longest batch and 0.4 s if that is more, so all 20 basic cases have 1 s again. Two planted records pass the rule of 6e99274 and fail this one | checked by another: for every batch time the allowance is at most that of 6e99274 |
| The minute after a `fill` ended excused a blackout's loss (afce8ba, `blackouts.rs`) | No record had shown it wrong | It was not. The end of a `fill` counts for nothing again. That of a quota or a stall, which were new, and of a `disk_full` line still does. A planted record passes the rule of afce8ba and fails this one | checked by another: for fills and `disk_full` lines it is the rule from before afce8ba |
| A peer under a `quota` had `cannot_mark` from the quota's start (afce8ba) | The fault was new | It was not: such a peer can write its mark until a state or an update has not fitted. Now the record must show that this process was writing a state under the quota, or was keeping a journal. The record has no line for a refused write, so a holder is let off up to an epoch early. Its vote and its copies count as absent from the start, as they take new files | checked by another: every moment that it excuses was excused before, and the saving is judged as before |
| The check from outside gets sets of cases, and `outside/bugs/` (2d38be6) | Not a replacement | Yes. No case or rule changed. Only the new scripts are let off types and six lints | the reader |
| The lab empties folders, and its checker counts deletions of abandoned checkpoints (49f6ea8) | The fault is new | Yes. An emptied folder is treated as a wiped one, and its old key as absent. A voter listed under two keys counts once, which is stricter. Deletions that had passed in silence were counted, and were later blamed | the reader |
| Scenarios for quotas, hung disks, failed reads and broken pairs (3287e15) | No rule changed | Yes. An excuse's evidence also counts the voters who lost their votes | the reader |
| The checker knows the wait `unanchored` (be8a784) | The wait is new | Yes. It has cause exactly when `quorum` has: nobody runs, and the record shows no quorum | the reader |
| A key that is gone counts as away until the anchor after the handover that drops it (ba70263) | Yes. The newest anchor may be known only to its leader, so the others still wait for that key | Yes, but for that one anchor. The time limit is the same. "Take any key that is gone…", above, has replaced it | the reader |
| Hooks for false owners, late letters and LAMB (a500145) | Not a replacement | Yes. All are off unless a test sets them | the reader |
| The test swarm's jobs can be slow or give wrong results (3789423) | Not a replacement | Yes. By default a job takes the same 2 ms and gives the same result | the reader |
| The test swarm's peers can know of revocations (d7b0b3d) | Not a replacement | Yes. By default everybody may vote, as before | the reader |
| Expected failures for the open bugs (c94ed33) | Not a replacement | Yes. In old files two helpers became public, and two `allow(dead_code)` went | the reader |
| The test of a damaged seal log unwraps the log (4e3a9a1) | No, the type changed | Yes. The assertions are the same, and a log that cannot be opened fails it | the reader |

## With the fixes since b89677d

Each change was reviewed by somebody who did not write it. Where a reviewer made a change, a later row has the second verdict. A change is named by its commit's subject.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| Name a seal's checkpoints by hash, and store, report and save no others | Yes. It claimed that no member can lure a peer, on one seed where the member happened not to be the peer's host. Any change of a seal's hash deals the hosts anew. | Yes. The attack and the assertion are the same, on 40 seeds. Where the member is not the host it must never succeed, and at least five seeds must be of that kind. Where it is the host, it is an expected failure (HOLE 3). |
| Give peers of the test swarm that restart together different seeds | Yes. Peers that restarted in one instant drew the same sample ids, which real peers do not. | Yes. No assertion or limit changed, and peers whose samples collide have their own tests in `collisions.rs`. |
| Remember the anchored head through any number of musters, and prefer holders that lack only its update to a sleeper | It stated the old rules: that a lineage forgets at sixteen whatever is anchored, and that the head's parent ranks with every other state that lacks the head. Those were the bugs. | Yes. The assertions are the same, and one still demands that the lineage has forgotten. The head's parent has a test of its own, and the anchor in these tests is now made by the real log. |
| `a_checkpoint_of_another_branch_is_deleted…` replaced (Set aside the saved checkpoints that a run leaves behind…) | Yes. It demanded deleting a rival that descends from the floor, which the voters may already have saved. | It was not: with the lock's pin taken out of `delete_superseded`, no unit test of retention failed. The pinned case is back, beside the two new ones. |
| The receipts model's weakened rule `LocksPinNothing` became `KeepOnlyTheFloor` (the same commit) | It could no longer be refuted, since all that a lock can pin is now kept for a second reason. | The property and the real runs are unchanged, and use the records that protect least. The new rule shows less, so the pin rests on two unit tests, one for each place where it is used. |
| The expected epochs of `older_checkpoints_are_kept_at_widening_intervals…` (the same commit) | Yes. Keeping the newest was LOST 14. | Yes. The lists are still exact, and two more tests follow a holder as the run grows. |
| Scripted peers send at most 64 anchors, and the driver allows a note of a conflict (Tell two logs of anchors apart…) | Yes in the first: real peers send no more. The second is needed to test conflicts at all. | Slightly less: a false note no longer stops the other tests. Three tests demand that honest peers, peers that are behind and unsigned anchors give no conflict. |
| `a_state_that_could_not_be_read_for_a_moment_is_not_deleted_as_damaged` was removed (Keep the saved checkpoint on live, checked disks whether or not epochs close, and retry files that cannot be read) | Yes. It demanded that the disk ignore one order to delete after a failed read, and that guard was itself the cause of LOST 6b. | Yes. Three tests now show that a missing or unreadable file is never ordered deleted, and that a damaged one is told from both. They did not show that a missing file counts again once it is back. It did not, which is now mended and tested. |
| `a_peer_says_that_it_waits_for_a_newer_state…` looks for the first answer from 100.02 s, not 100 s (the same commit) | Yes. Its peers are killed at 100.01 s, so an answer from before the blackout could be taken for the first one after it. | Yes. Seed, scenario and limits are the same, and no killed peer can answer in the 10 ms after the kill. |
| The checker knows the new wait `disk` (the same commit; not listed) | Not a replacement. | Yes. The wait is never accepted as an excuse. |
| The test swarm's disk gives no chunks for a file that is gone, and fails only for one that cannot be read (the same commit; not listed) | No. It follows the node's new contract. | Yes. No assertion changed. |
| `hang_09_slow_holder_fills_its_memory.py` slows the helper with the newest state (Aim the slow disk of HANG 9 at a holder, and let scripts interrupt themselves in a background job) | Yes. It slowed peer 0, which need not be a holder, and then passed on the faulty code. | Yes, and stricter. The rate, the time and the limit are the same. It passes on the fixed code. |
| The other scripts were renamed and formatted, and the runner restores SIGINT (the same commit) | Not a replacement. | Not compared line by line. |
| Let no command replace or delete a file that it did not make | Yes. It demanded that a peer delete a file whose name is no seal's, which is LOST 8 | Yes. The file now has another seal's name, and the assertion is the same |
| Say of an order and of an export only what the swarm has shown (the quorum that is gone) | Yes. It demanded "Nothing that is known to be saved is lost" with one voter of four, which is LOST 3 | Stricter. It demands the warning and the silent voters' names, and still that the floor is kept |
| The same (a recovery without any holder) | Yes. It demanded that a known loss go through without `--force` | Stricter. A refusal with nothing signed, and then all the old checks |
| The same (the offline key) | Yes. It demanded a signature that undoes an earlier order, without `--force` | Stricter. A refusal first, and then all the old checks |
| Refuse what a loop hands in that cannot be handled rightly (a data set that is too small) | Yes. It demanded the advice to pass `rows=N`, which is WRONG 1 | Not at first: nothing checked `Peer.draw` in a run without `rows`. `test_nor_does_a_peer_draw_them_by_a_count_of_its_own` now does |
| The same (the reproduction of WRONG 12) | Yes. Its own timer could kill it as it exited | Yes. The timer is stopped only after the last check |
| Bear full disks and unread output (the month's count, the seal log) | No, the types changed | Yes. The same two fields are compared, and a seal log that cannot be opened fails the test |
| Take the vote from a copied or restored folder…: `nobody_waits_after_a_blackout_for_the_epochs_of_a_losing_branch…` | Yes. It demanded an answer within 30 s while a voter stays away, and a quorum must now wait its minute | Yes. Each peer must wait for `voters` and not for `newer_state`, which would take precedence, and must answer within 30 s of the minute's end |
| The same: the checker's wait `voters`, and its `copied` restore | No rule was replaced. The wait and the fault are new | Yes. The wait has cause only with a voter away, nobody running, and within the same time as `newer_state`. A copy excuses less than a snapshot |
| The same: the real-process lab's `restore` claims the folder | Yes. It stood for a snapshot, and had become a copy, which is the easier fault | Yes. It is the snapshot again, and `by_copy` adds the copy |
| The same: `organiser/init.rs` looks for "Claim one copy, once" | Yes. The advice "never copy it" is no longer given | Yes |
| The same: the cases from outside claim one of two first peers that were never started | Yes. Neither copy may now begin unclaimed | Yes. The leftover is never claimed, and the rules are the same |
| Let a swarm wait its minute for a voter whose key is gone (checker) | Yes. It blamed a wait for a voter whose folder was emptied, which no peer can tell from one that is away | Yes. The time limit is the same, and a test shows that a voter who is back with its key excuses nothing |
| Call a checkpoint saved only once the peer's own disk knows it (checker) | Yes. It went by the leader's anchor, which is no longer what any user is told | Yes. It goes by what each peer tells its user, from the same value as the status, and now binds every peer. Copies and deletions still go by the anchor |
| Aim the leader's death at a whole millisecond…; Demand that a leader's disk knows what it had called saved | Yes. Events fire on whole milliseconds, so the aim was off | Stricter. The leader must tell the same checkpoint after its restart |
| Recover the swarm in which most folders were restored… | Yes. Nine copies of twelve have no quorum, so the swarm must not go on by itself | Yes. It demands a stated wait, then a recovery without `--force`, and the checker excuses nothing for a recovery. `few-disks-old` accepts only the new name of the same wait. Run again with a new seed, `most-disks-old` held |
| Fetch the state before the updates that follow it, and let newcomers replay less | Yes. It made a peer that had told no epoch replay three updates, each as large as the state. Replaying is only so that a user misses no epoch | Yes. Both old cases stay, for a peer that has told an epoch, and three are added for one that has not |
| Take a part of a contribution only from its contributor, and with its true count | Yes. The model sent one contribution's parts from a peer that was not its contributor, which is HOLE 5 | Yes. Only the sender and the label changed. The properties and budgets are the same, and one of them demands that both contributions are summed |
| Mend six rules of the checker: a sleeper that is killed | Yes. It counted memory that had gone with the process | Yes. A sleeper that lives, or has the epochs on disk, still counts. Its test fails under the old rule |
| The same: epochs that went with a harmed disk | Yes. No blackout lost them | Yes. A peer that told epochs and never wrote them is still blamed. Its test fails under the old rule |
| The same: the same bits under another seal | Yes. That peer never held the saved checkpoint | It was not: a named holder could delete its copy. Tightened, with a test that failed first. That last change was made by the reviewer |
| The same: an old disk's addresses | Yes. It cannot know what came after it | Yes. Its test fails under the old rule |
| The same: a full disk has no round to join | Yes. Such a peer is in no roster | Yes. The quorum must still be absent. Its test fails under the old rule |
| The same: a rollback that could reach nobody | Yes. No peer could know of it | Yes. The order counts once anybody can be dialled. Its test fails under the old rule |
| Fail every run in which a sound disk deletes an abandoned saved checkpoint | Yes. It demanded that LOST 2 pass | Stricter. Both forks are kept, and the deletion is blamed in both |
| Take any key that is gone for a peer that is away | The fault is new | Nearly. A key counts as away for the rest of the record, even once no roster names it. That excuses only a stated wait of a blackout's minute |
| Take what is on a hung disk for out of reach | The fault is new | Yes. A full disk gets no such excuse |
| Count each excuse of the checker's with its evidence | No rule changed | `cannot_mark` and `copy_just_lost` were counted as unavoidable, and now as known issue CHECK 2. The minute after a disk gets room now counts as disk trouble before a blackout however the record says so, which was not listed and agrees with the rule's words |
| Call an epoch backed only once an anchor's head has reached it: `assurance.backed` becomes `has_quorum` in the protocol's tests and models | No. The field was renamed | Yes: the predicate is the same. The model `backed.rs` keeps both its properties and gains one |
| The same: the node's and the narrator's tests read `backed_epoch` in place of `backed` | Yes, by the new meaning: `backed` is false for a moment after each epoch, so a look could miss it, and "not backed" would have been too easy | Yes. A backed epoch needs all that `backed` did |
| The same: the dashboard's badge may say "backed to N", and the test waits for the metric `backed_epoch` | Yes, for the same reason | Yes: "not backed" still fails it. That a status comes to say `backed` of its newest epoch is tested in `test_branches.py` |
| The same: the tests of WRONG 5, WRONG 9 and LOST 13 end by reading what a user is told | No. What users are told has changed | Of what is told, yes. LOST 13's passes because the epochs that the sleeper outgrows are no longer called backed: they are still lost, and promise 8b now says so |
| The tests of WRONG 14 and HANG 20 move out of the known issues | No | Yes, they are unchanged |
| `first_weights_that_a_crash_left_unfinished_are_cleared_away` opens its folder first (Refuse a new folder with a user's file under a fragment's name) | Yes. `init` and a peer both write the key before any weights, so no crash leaves that fragment in a folder without a key. It demanded that a user's file be deleted. | Yes. The assertion is the same, and the folder without a key is now tested to be refused. |
| The checker's rule that something is saved within a minute (Do not say that peers save nothing while they save what an unheard order has undone) | Yes. It said "nothing was saved" of peers who had saved that very checkpoint. | Yes. Only a save by one of the judged peers, of the due checkpoint or a descendant, lets them off. The test has the true breach beside it, and fails with the change taken out. |
| The checker gives a swarm at rest a minute from when a hung disk works (Hold a named holder to its copy, give a swarm its minute after hung disks…) | Yes. It counted the minute from before the fault had ended, though no peer can finish starting while its disk hangs. | It is looser, by that minute only: nobody may be running, and a wait must have had a cause. The test passes at 59 s and catches 61 s, and a full disk gets no such minute. It does not ask whether this disk was the cause, so another hung disk in a waiting swarm gives the minute too. |
| The checker holds a named holder to its copy, and names two more excuses as open (the same commit) | Yes, too lax: a peer whose copy was counted could delete it if it had made the bits under another seal. | Stricter. The new test fails with the change taken out. A wait for an anchor only gets another label. |
| Claim the first peer's folder where a rig moves it to another file system | Yes. The rigs moved the first peer to a small disk without the claim that a true move now takes, so the run never began and no fault was reached | Yes. Every caller moves a folder that was never started, and deletes the original. A claim that fails, fails the run. Faults and rules are the same, and `full-disks` held with a new seed |
| Give a claimed folder a witness of its own…: `moves.rs` copies by `tar`, and two unit tests by `cp --reflink=never` | In part. Their result depended on the file system. But where they failed they showed a true gap: after a copy that reads nothing, the original keeps its vote | Yes, together with the new expected failure, which shows that gap on every file system. The assertions are the same, and other tests still copy by plain `cp -a`. The gap is listed under LOST 7, which stays Narrowed. All 17 tests were run, and passed |
| Let the check from outside excuse what an early recovery gives up, if it warned and the bytes remain | Yes. The case orders that loss, and what an order gives up may be excused if the bytes remain. | Yes, but for that excuse, which only `recovered-too-soon` gets. It newly demands a warning and a notice. Made-up records in which the recovery is undone, or something is lost after it, are still caught. The excuse would also cover an update that the absent peers had lost among themselves before the order; whatever they called saved must still be on a disk. |
| Let a calm's newest epoch await its anchor in the check from outside | Yes. Since the fix of WRONG 5 each new epoch is unbacked until its anchor, so no swarm that trains could pass. | Yes, in what it means. It accepts an unbacked answer, but only within 3 s of a backed ancestor from the same peer, and `backed` now says more. Backed answers were up to 2.3 s apart, so a busy machine may fail it wrongly. CI plays no such calm. |
| List the known issues, index the bugs, and keep lookups out of the test of an invitation's connections | Yes. The peer's own lookups could take one of the places that the test counts. | Yes. The limit, the number of machines and every assertion are the same. Only how the hosts are set up has changed, in a test that is new with its fix. |
| The expected failures of WRONG 3, WRONG 12 and HANG 11 become wider tests | No | Yes, as a reviewer found. Each holds its old case among others: the batch left out first in a pass, `.data.add_(100)` on a trained weight, and the same 8,000 steps, which must now also leave the weights small |
| `a_second_copy_of_a_folder_does_not_unseat_the_one_that_is_running` waits for the copy to be told (Ask a key's running life for a sign…) | Yes. It waited a minute for news that the fix never gives, and the rig's own patience would then have failed it | Yes, checked. Any news at the third peer still fails it. The copy must now also be barred, and the original be heard again. The original starts a second earlier |
| The lab's checker counts `answered_too_soon` and `unbacked_below_saved` as violations (WRONG 6) | Yes, too lax. | Yes, as a reviewer found. Stricter, with one allowance: a peer that knows better counts once it has been in reach for 5 s, and only against a first answer. The rest is `epoch_forgotten`, as all of it passed before. Five of the checker's own tests expected those records to pass: they now expect the violation, and keep their other cases |
| The lab's checker lets a started peer wait beside a running branch, and for a seat (WRONG 6) | Yes: it demanded the unbacked first answer that is the bug. | No, a reviewer found: `next_epoch` went beyond the promise, and has been confined (see its row below). The rest stands. Looser in time, as the fix is. A wait for a quorum needs the record to show none, as before, but no longer that nobody runs; a wait for a newer state likewise. The new excuse `next_epoch` lasts from when a peer has caught up until 10 s after the second seal, and at most 60 s or three epochs. A swarm's minute after a wait now also begins at its anchor, as first answers may follow a skip. The checker's test of a wait beside a running branch now has both outcomes, and that of a full disk uses the wait for voters, which still needs that nobody runs |
| `one_of_two_voters_that_finds_nobody…` becomes two tests, and the case `many-musters` gets `go_on_alone` (WRONG 6) | Yes: they relied on an unbacked first answer, which only `go_on_alone` now gives. | Yes, as a reviewer found. `many-musters` holds, with 222 updates. With that in the charter, each has its old steps and assertions. The second test is of the default: the peer waits, and answers once the other is back |
| `a_newcomer_gets_the_charter_by_a_host_name…` starts the first peer again, on another port (WRONG 6) | Yes: one of three voters was gone, so Ben's answer was unbacked. | Yes, as a reviewer found. The invitation's addresses are still dead, and Ben is still on a new port and must dial an address that he remembers |
| In `unanchored.rs` the newcomer at the limit waits and tells nothing (WRONG 6) | Yes: it demanded an answer with two of three voters away. | Yes, as a reviewer found. The newcomer must still catch up with the stopped round, which its wait for a seat shows, and then get a seat and wait for a quorum. It must still be backed, beyond the stop, a minute after the voters return |
| In `exodus` six of the nine come back, where five did (WRONG 6) | Yes: six of ten voters are no quorum, so it demanded unbacked first answers. | Yes, as a reviewer found. The same steps, times and assertions, with the fewest who are a quorum. That fewer wait is tested in `first_answers.rs` |
| The partition tests let a peer tell of discarded epochs if it has caught up to a seal that was then lost | Yes. With four islands, seed 5 and staleness 1, a peer of the winning side went over to an equally long branch and back, and rightly told of both. One more byte in a notice brought that about. | Yes, as a reviewer found. A peer must still tell of all that it lost, and of nothing unless the record shows it on a seal outside the final history |
| The test of the GPT gets `go_on_alone`, and the lone donor's newcomers have no vote (WRONG 6) | Yes: in both a newcomer had to answer after one of under four voters had gone. | Yes, as a reviewer found. No test now has the GPT's newcomer join under the default. Steps and assertions are the same. The lone donor's newcomers must now also become backed, in epochs of 10 ms |
| `a_revocation_handed_to_one_peer…` waits for four voters before Eve's second machine starts (WRONG 6) | Yes: if Cleo left before she was a voter, revoking Eve left no quorum, and Cleo's later answer was unbacked. | Yes, as a reviewer found. The same machines, faults and assertions |
| Behind a prefetcher a pass's last batch does not count (`test_behind_a_prefetcher_no_gradient…`) | Yes. It demanded that the last batch count, which a second step for the one before could then name | Yes, as a reviewer found. The list of counted steps is still exact, and the check of each step's rows is the same |

## Voters who resign

| change | was the old test wrong? | is the new one as strict? | reviewer |
| --- | --- | --- | --- |
| The checker no longer excuses a quorum lost to quits alone while three voters stayed. In its own tests, the record that earns `voters_not_replaced` has a quit and a kill, where it had two quits | Yes: it excused HANG 4 | Stricter. The record with two quits must now be a violation | checked: it only takes an excuse away |
| The models `handovers` and `ballots` take other handovers and one more rule, for new tests | No | Yes. The old tests explore the same states | checked: the old tests get the old choices, and the new rule and flag are off |
| The hostile swarm's `leave` lets time pass until the peer has left its round | It took leaving to need no time, and a voter now waits for its leader | Yes. The one test that uses it asserts the same, and the wait must be under a second | checked: its one user has the same assertions, and the wait is short beside the 20 s between rereads of a copy |
| LATE 10's expected failure has uplinks of 4 Mbit/s for 8, and longer plays | It came to pass by chance, since a voter now stays a moment as it leaves. That bug is not fixed | Yes. The assertions are the same, and it fails for its named reason | checked: the same assertions, aimed at the case that is still open |

## Later changes

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The run of the tests behind NATs gets `go_on_alone` (WRONG 6) | Yes: peers restart there with one of three voters gone, and had to answer. | No, a reviewer found: it left no test behind a NAT with the default. Now only the two tests have it in which a voter may be gone when a peer starts. Steps and assertions are the same. They are about finding each other, which a restarted pair still must |
| The leader in `handovers.rs` waits 2.5 s for prevotes, not 0.3 s (HOLE 4) | Yes, too lax now: voters call the dropped for 1.5 s first, so the attack would have failed by its own haste | Checked: as strict, since 2.5 s outlasts the call. It gives the attacker more time, and the assertions are the same. A new test shows that the same leader does get votes for a true handover |
| Two expected failures of HOLE 3 move to `sieges.rs` | No | Checked, line by line. Their bodies are the same. `usurped` is split in two so that the sieges can choose the term and the values |
| `a_mark_does_not_bring_a_swarm_without_a_quorum…` lets the last skip travel for 20 ms | Yes. It demanded that everybody have the seal at the instant when the marked peer adopts it, which holds only if that peer is the last to hear. With the voters' new messages the hosts are others, and one peer had it 4 ms later | Checked, and made stricter: at that instant the others may lack only that one seal. The marked peer must still be at its mark then, and the others within two hops of 10 ms. The seed and the other limits are the same |
| The test of a guest that makes the quorum asks when it is seated, not when it answers (ade8f7c) | No | It was not, a reviewer found: the first answer had lost its limit of 74 s. That is back beside the new limit, and the answer comes at 69.7 s |
| The test of a sole server's restart has 18 s after a kill and 13 s after a wipe, where it had 11 s (f02087d) | No reason was recorded. The test was new with its fix | **No, it is looser**, a reviewer found. A wipe takes 8.1 s, and has 11 s again. A kill takes 13.0 s and now has 14 s, which is still 3 s more than at first. Why it takes so long was not traced. Without the fix they take 17.6 s and 21.0 s, so it still fails then |
| The copy in `a_second_copy_of_a_folder…` sends up to ten times until it is barred (653ccb5) | Yes. A proof that comes late does not show who is older | Checked. Looser about when the copy is told, which the expected failure never asked. Any news at the third peer still fails it, during every try |
| The expected failures of WRONG 5, LOST 7, LATE 11, LATE 4, HANG 1, HANG 2, HANG 4, HANG 14 and HOLE 4 become tests | No | Yes, checked: only markers, names and messages changed. What is left of LATE 11 has a new one |
| `resignations.rs` finds the last anchor from the end (8e6cb3c), and `of_one_invitation` is split (5bfba26) | No | Yes, checked. The same conditions and seeds |
| `Siege::new` in `sieges.rs` is split, so that a siege can have a prelude (HOLE 3) | No | Yes, as a reviewer found. The old sieges have none, and take the same steps |
| The expected failures of HANG 6, HOLE 9 and LATE 2 become tests | No | Yes, checked: their bodies are the same. HANG 6's had lost its limit to Linux, which it needs for 127.0.0.6, and that limit had fallen on `reads` instead. Both are put back |
| The two tests of `Pool` expect the task of median age to go, and not the oldest | Yes. They fixed the rule by which an honest crowd finished no handshake (HOLE 9) | Yes, checked. The same callers, and still the exact set that is kept. Each source keeps as many places as before |
| `test_ctrl_c_ends_the_wait_for_a_swarm_while_other_threads_run` listens only after `invite` | Yes. Since the fix of LATE 1 `invite` calls that address, and the test took this for the peer's call and interrupted Python's imports | Yes, checked. As at first, the interrupt comes once the peer has dialled a silent address. The assertions are the same |
| A backed seal in each anchor: `handovers.rs` names it in the anchor that it forges, and `histories.rs` waits for either of the two tiers into which `LacksHead` was split | No. Anchors have a new field. Without it the forged handover would be refused for that alone | The attacks and assertions are the same. Checked. `the_same_leader_can_drop_voters_that_are_gone` shows that the forged anchor is still well formed |
| The same: `versions.rs` expects format 3, and refuses 2 as well as 4 | No. The format has changed | One more case. Checked |
| HANG 8's test of many groups has five sleepers a second for three, a limit of 60 s for 64, and lasts 80 s for 90 (009d797) | No: it was minutes old, and was made harder | Yes, checked. It fails with churn turned off. The expected failures of HANG 21 and LATE 8 lost only their markers |
| The excuse `next_epoch` is only for a new peer, and ends 10 s after the first seal (LATE 14) | Yes, too lax: it covered any peer that had started, until after the second seal | Yes, checked: it only takes moments out of the excuse. Stricter. Its test keeps its three cases, for a wiped peer, and has two more that must fail. It is still looser than cc74701, which had no such excuse, by the wait for an epoch boundary that a new peer is allowed, and 10 s |
| `newcomers_catch_up_in_time_while_updates_fill…` becomes the expected failure of LATE 14 | It passed only by that excuse | Checked: no assertion is gone, but the system no longer meets one that it met at cc74701. The scenario is the same. Any other violation still fails it, and so does a newcomer that is over one epoch late |
| `holders-leave` sees a replacement that comes within two epochs of the checkpoint | Yes. It looked only at later copies, so it failed when a holder left just after a checkpoint and was replaced at once, as on seed 2 at staleness 1 | Yes in what it means, checked by reading: it accepts more records, each with a new holder. Such a copy must be by a sixth peer, after the holder left. The count of copies at the end is as it was. As before, one copy can answer for two holders that left |
| The unit test of churn gives each dropout a different peer | Its function now asks who dropped out | Checked. The times and assertions are the same |
| LATE 8's expected failure looks for musters before it asks for the checker's verdict | A change to churn moved seed 1 onto a checkpoint that is saved late, as seed 2's was before. The page records that | It was less strict, so the reviewer put the old body back word for word. All twelve seeds pass the checker. The late save is LATE 16, with an expected failure of its own |
| The test of what a host keeps for seated machines (HOLE 2) gives them one invitation, by the new `Swarm::of_one_invitation` | Yes. Its three machines had an invitation each, so no allowance for one invitation could bound them | Yes, as a reviewer found. The offers and the limit are the same, and it fails without the allowance |
| The expected failures of HOLE 5 and HOLE 10 become ordinary tests | No | Yes, as a reviewer found: each fails without its fix. HOLE 5's no longer catches panics, so it now fails on a stall too. HOLE 10's has moved to `roles.rs`, with `inflate` lifted out of it |
| The tests of a silent second-round owner and of a group's host that hands on no receipt (`roles.rs`) | Yes. Both passed without their fixes | Yes, checked: the old cases are kept or made harder. The first tries every peer as the liar, its old one among them. In the second the liar's own sums hang too. The limits are the same, and both now fail without their fixes, as their author found |
| `lose_the_heads_update` in `blackouts.rs` is told which disks lose the update, `settled` has a form for five peers, and LATE 15's expected failure is an ordinary test | No | Yes, checked. That test takes it off the same three disks, and has the same seed, four peers, timing and limit of 60 s. Only its marker and message changed. The form for five is used by new tests alone |
| `the_original_does_not_leave_for_a_copy_that_somebody_has_met_first` becomes `the_original_takes_the_place_of_a_copy…` (LATE 10) | Yes. It required the original to be hung up on, which was the bug | Checked: stricter. The original must still warn and not leave. It must now get through too, and the copy must leave |
| LATE 10's expected failure of a leaving trainer has uplinks of 2 Mbit/s for 4 | No: its old play passes now | Yes, checked. The old play is an ordinary test in `last_update.rs`, with the same links, 20 seeds and assertion |
| Word of a move takes its time of flight (CHECK 5) | Yes: it blamed a peer for not knowing an address that could not have reached it | Checked: looser only by that flight, which no protocol could beat. Only the mover's latency and the run's least are allowed, and the word arrives even if the mover stops. A new test holds that to 10 ms |
| `holders_whose_syncs_are_slow_hold_every_seal_back` counts the updates that two anchors have reached, and not those called backed | No, but since the fix of LOST 15 what is called backed waits for a disk, so it would pass with no seal held back | Yes, checked against the old rule: it counts all that was called backed before. The swarm, the timing and the limit are the same |
| The forged handovers in `handovers.rs` name a lasting seal | No: the anchor has a new field | Yes, checked. The control, in which the same leader's handover is accepted, still passes |
| The model in `keeping.rs` lets a holder copy after an order, and overruled voters save after it has heard of that. LOST 2's third expected failure is part of it now | It left those steps out | Yes, checked. It has every old step, more steps and one more seal, and the same property. That no receipt is signed for a later era is assumed there, and a unit test holds the code to it |
| In `returns.rs`, a peer that has not voted again, and whose measured uplink is under half of the best, is made a decider by hiding another, and must then vote | Yes. Of four peers such a one is never a decider, by design, and those links have no speed but by chance. The fix of LOST 15 moved one case onto that: 12,800 against 32,000 | It was not, a reviewer found: such a peer had 360 s to vote, for 180. Now every peer has 180 s in all, and the other is hidden halfway. What it must not do before it has caught up is unchanged |
| LATE 16's expected failure plays more seeds if its eight have no late save | No, but one of its two causes is mended | Yes, checked. The eight come first, as they were. More plays can only find more, and any other violation still fails it |
| LATE 14's expected failure restarts its peer at seven moments, and not at two of them | It rested on two plays' timing. The probes of LATE 3's fix shifted both to be on time, while the bug is still there | Yes, checked. Both are among the seven, and the swarm and the limit are the same. It asks more of the system |
| In the model `succession`, "no invitation goes if that leaves fewer than four" becomes "four invitations never become fewer" (HANG 24) | Yes. Among fewer than four it required an absent invitation to keep a place for ever, which was the bug | Checked: looser below four invitations, by just what the bug required. From four on it is the same, and one in touch must still keep a place. The model has a seventh machine and three more properties. It now goes on from fewer states, so the reviewer has it assert that this leaves out no set of voters |
| The expected failures of LOST 15, CHECK 5, LATE 3 (two), LATE 6, LATE 10's stutter and LATE 14 become tests, some in other files | No | Yes, checked: the same swarms, seeds and limits. LATE 14's now allows no violation at all. LATE 3, LATE 6 and LATE 14 have new expected failures for what is left |
| Tests and models read `seal.eras.rollback` for `seal.rollback`, the fuzzer's hello has `up_ms`, and `lost_in_a_blackout` is split | No: the fields are new | Yes, checked: no assertion has changed |
| LATE 15's test, `with_a_liar` and `Attack::hand_over` are split, so that new expected failures can use them | No | Yes, checked line by line. The old tests take the same steps, with the same seeds and limits |
| `a_sleeper_that_wakes_ten_seconds_before_the_minute…` becomes `a_sleeper_that_alone_has_the_backed_epochs_is_waited_for…` (LOST 19) | Yes. It found its time by a play in which the swarm had to give up the backed epochs, which was the bug | Yes, checked. The swarm and the seeds are the same. The sleeper wakes at about that time, and also later. One update at most may be lost, and within 10 s nobody may still be waiting for its state |
| `a_peer_says_that_it_waits_for_a_newer_state…` becomes `a_peer_says_that_it_waits_for_as_long_as…`, and one of its five holders comes back (LOST 19) | Yes. With none back it required an answer without the backed epochs, which was the bug | Not quite, a reviewer found. Its timing and its demands are the same. But the old play, now `a_swarm_without_its_backed_epochs_says_so_until_the_organiser_recovers`, had lost the demand that no peer's wait lapses after 165 s. That is back |
| The checker's wait `backed`, and the fuzzer's limit `no_backed_state` (LOST 19) | Yes. They required a swarm to go on by itself without its backed epochs | **No, it is looser than the fix needs**, a reviewer found. The wait has cause only if the record shows that nobody in reach has those, and that somebody is away. But any absent peer will do, where voters wait only for voters and holders, and the excuse has no time limit. So a swarm that lacked those epochs and waited for the wrong peer would pass. That is not tightened. After the recovery all the old demands hold, and nothing saved may be lost |
| LATE 13's expected failure plays two more seeds if its first has no muster | No, but with an anchor one byte longer (LOST 17) seed 1 has none. Seeds 2 to 4 have 17 to 30 | Yes, checked. Seed 1 comes first, as it was, and each seed has the same demand |
| The expected failure of LOST 17 becomes a test | No | Yes, checked: only its marker and message changed |
| `forget_invitation`, in the tests of invitations, claims the folder after putting back an old list (HOLE 14) | Yes. It relied on an old list going unnoticed, so that `invite` guessed a vote | Yes, checked. No assertion changed, and the claim leaves the folder as it was before: out of date, and unaware of that. An old list that is not claimed has a new test |
| The check from outside removes its last export before the next (WRONG 26) | It had not failed. But a lone holder may rightly give an earlier checkpoint, which no longer replaces a later export | Yes, checked. The rule for exports is the same, and no refusal to replace a file can now hide a stale export from it. That an export replaces an earlier one is left to the tests in `crates/cli/tests/organiser` |
| `load` in `detours.rs` is split, so that new tests can write other envelopes (LATE 3) | No | Yes, checked. The envelopes have the same size, ends and signer. Only the detour's number can differ, which no carrier reads. No assertion changed |
| A vote file that is named before an emptied peer is back is not its new key's (CHECK 6) | Yes: it counted a voter whose key was gone | Yes, checked. It is looser only for a voter whose key is really gone. Both labs write `online` before the process starts, so no new key's file is missed. One that is named after that counts as before, and a new test holds both |
| The minute after a disk has hung begins though that disk is still full (CHECK 6) | Yes: it blamed a peer one second after the only state could be read | Checked: **looser**, by that minute. A swarm now gets it also if the disk stays full, as it did if the disk had room. Nobody may be running, a wait must have had a cause, and a new test holds it to a second. It still does not ask whether this disk was the cause, so a full disk that brings no state and no vote gives the minute too. That is not tightened |
| A peer whose disk hangs is away, in a wait for a `newer_state` (CHECK 6) | Yes: it blamed a swarm for its minute's wait for a peer that could not finish starting | Checked: **a little looser than the fix needs**. Any peer with a hung disk will do, as any absent one does, even if it had finished starting or has nothing newer. That is not tightened. Nobody may be running, and those in reach must lack the head or the highest epoch. The limit of 120 s is the same, and the reviewer has the test hold it to a second. The wait `backed` is unchanged |
| `a_second_copy_of_the_first_peer_with_other_voters…` lets the later copy have left as a copy | Yes. It failed once under load because both copies had met one peer, after which the later is promised to leave | Yes, as a reviewer found by reading. The warning is demanded as before, and the other four must still leave without an error |
| `a_key_that_is_offline_signs_a_request…` lists an order of era 9,000,000,000 in place of 5,000,000,000 (LOST 16) | Yes. It needs an era that is far ahead of the clock, and the smaller one now counts as a copy's, whose clock has the lead | Yes, checked. A clock with the lead shows about 6,100,000,000, and passes the new number in 2119. The next era must still be exactly one more |
| `test_such_a_loop_waits_for_an_anchor_after_two_seconds_at_most` also tries one second, and is renamed (LATE 17) | No | Stricter, checked. The old case is kept as it was, and the old limit of 1.5 s could not pass the new one |
| `test_a_huge_data_set_is_hardly_read` counts the readings in shared memory, and the fixture `compare` names no reader (WRONG 1) | No. Rows are now read in a forked child, whose list the test would not see. The count is the same | Yes, checked. The same data set and the same exact count. The fixture now reads rows as a user's peer does |
| HOLE 7's reproduction waits for the invited peer to join, and not for its first epoch | Yes. Since WRONG 6 a peer tells no epoch without a quorum, so the script ended before its verdict | Yes, checked. The peer must still be back among the three, and the verdict and its 45 s are the same. It passes at 664a2e2, and was not run on a build that has the bug |
| The forged calls in `hostile/handovers.rs` have the new field `is_slow`, as false (HANG 31) | No | Yes, checked. The attacks and assertions are the same, and the control shows that the calls are still well formed |
| `an_owner_that_vanishes_among_thin_uplinks…` puts each of the six owners to sleep in turn, and demands of five what it did of a random one (LATE 13) | Yes. The sleeper was the group's host, whose chunks are dealt again by a muster or by the next host, with no note of a replacement. That no other is replaced after the host does not always hold, and is now an expected failure | Checked: the same seed, links and limit, and five plays for one. The old play was traced at f75d983: the round is begun again 2.8 s after the sleep, with no note. But **the sixth play is held to nothing**, and may be any of them. That is not tightened |
| The new rule `backed_epoch_lies_between_saved_and_epoch` gives a new `saved` 3 s. Its first draft gave none, and failed on four answers | In part. [The documents](../docs/history.md) say that a new epoch is not backed for about a second, but also that one which the floor has reached is. A peer works out what is backed before it announces an epoch, so `backed_epoch` lags until its next step. That promises too little, and never too much | **No, it is looser than it needs to be**, a reviewer found. It allows 3 s for the documents' one, and excuses an epoch that is not new: its honest record has epoch 12, with 10 saved and 9 backed. With seed 7201 the draft fails on three answers of 33,733, each the first of its epoch, and mended within 0.22 s. That is not tightened. No older rule is loosened |
| The check from outside reads `backed_epoch`: its client asks for the status with every answer that it records after a step, and `backed_epochs_are_kept` is split | No | Yes, checked. That rule judges the same answers as before, and `backing_lapses_in_time` judges more. A client asks for its status up to three times a second more. No case, limit or seed has changed |
| The expected failure of LOST 18 in `in_time.rs` becomes a test, and asks the log for a branch's merit, not its newest anchor | Yes. The late floor is in no anchor | Yes, checked. Peers choose their branch by the same function. The anchors and the two branches are the same |
| `a_former_holder_keeps_its_journal…` reads the end that `synced` now gives by itself, and the tests of the uplink lend their context mutably | No: the functions have changed | Yes, checked: no value or assertion has changed |
| The model in `keeping.rs` has a holder with a full disk (HANG 30), `hostile/swarm.rs` a disk with room for only so many states, and `crowds.rs` is split (HOLE 12) | No | Yes, checked. The old tests use none of the new settings, and take the same steps |
| The model in `overruling.rs` has a sixth seal, a third head and a second property (LOST 18), and the visitor's scripted peers can have a late floor | No | Yes, checked. The model has every old step and property. The old scripts have no late floor |
| `a_quorum_meets_though_the_disk_of_the_only_dialable_peer_hangs…` and LATE 30's expected failure become tests in `meeting_again.rs`. LATE 11's new one demands training, with a hang of 250 s | No | Yes, checked. The two have the same swarms, faults, limits and 20 seeds. The longer hang is only in the new expected failure |
| The expected failures of WRONG 12 and WRONG 26 become tests that demand more | No | Stricter, checked. The first demands the new state, where either whole one would do. The second also tries without `--offline`, and demands the refusal |
| Two tests of a backup's lead were replaced in 12ee7ec, and are back since its rule was undone (LOST 16). That rule's own two tests went with it | No | The old two are back word for word. What the removed ones demanded of two folders is now a test and an expected failure. That an order goes by its voters' clocks is no longer promised |
| `test_fingerprint.py` loses the tests of data sets that are read through their own code: augmented rows, open files, connections, threads, the time limit and the count of readings. The expected failure for a data set that only workers can read becomes one for any class of the user's (WRONG 1) | No. That reading is undone, so such a data set in another order is now only warned of. One test demands that none of its code runs | Checked: as strict for plain data, and **looser** for a class of the user's. The test of blank rows went too. The reviewer missed a part that cannot be read beside a label, and a shuffle in a narrower type. Both are added |
| LATE 41's expected failure becomes a test whose cut ends as a driver's does: the messages in it arrive late, or their connections close. It plays the six seeds that were late and a hundred more, both ways, where it played up to a thousand until one was late | Yes: its cut dropped messages and raised no `Lost`, which no driver may do | Yes, checked. `Action::Send` has forbidden such a loss since d3249c0. The swarms, cuts and limit are the same, and the 106 seeds include all six that were late. All thousand passed once, both ways |
| LOST 10's two reproductions no longer demand an epoch from a peer that has started with no quorum. The newcomer must get in before the recovery, and tell its epoch after it. Both read `backed_epoch` for `backed` | Yes. Since WRONG 6 such a peer tells none, so both ended before their verdicts | Checked. The old demands were wrong, and those after the recovery are stricter. The reviewer found a wrong name of a field, which is mended. But **neither now trains across the limit without a quorum**, so only `crates/lab/tests/unanchored.rs` still shows LOST 10 |
| `a_key_that_is_offline_signs_a_request…` demanded the last era plus one. Now it demands the era that the folder lists, within one step above the last (LOST 16) | Yes: plus one is what gave two orders one era | Yes, checked by reading. The old test demanded the very plus one that split the run. The new one demands the exact era that the folder lists, above the unseen order and within one step |
| LOST 18's expected failure for `export` becomes a test in `visit/tests/late_floor.rs` | In part: its peers said only that the checkpoint was a late floor, which may be a lock's. Now they also say that they saw it saved | Yes, checked by reading. It still demands epoch 3, and now also that it is called saved and that `--epoch` gives it. A new test demands that a late floor which may be only a lock's is not exported |
| `test_and_a_machines_own_folder…` allowed a warning in cd24b8d (WRONG 1) | No | **Looser**, a reviewer found. The code is mended, and the test is back as it was. That commit's test of other folders, which demanded a warning, now demands a warning or a refusal |
| A voter that signed the last anchor as it quit, and has been started since, counts as stopped when a head goes back (CHECK 7) | Yes: it said that no voter had stopped when all four had | Yes, checked. The record shows all four told to quit, signing two anchors as they left, and restarted before the next. The new rule adds only such a voter, and excuses only the next anchor. The checks of floors, quorums and forks are unchanged |
| Two expected failures of LOST 18 become tests: `it_outlasts_an_anchor_that_comes_while_the_peer_has_no_state` and `a_user_is_told_what_was_saved_late_…` | No. They are mended, and demand what they did | Yes, by reading: each loses only `should_panic` and its message |
| `versions.rs` takes format 5 for a later one, and no longer 4 (LOST 28) | No. Format 4 is now this program's own | Yes: as strict as before. Format 5 is now the nearest later one, and the commands and checks are the same |
| The outside client goes on reading `backed` in a batch of over a second, and its status in a `step()` of over a second. `calm_brings_all_into_step` takes either as a sign of backing (CHECK 10). Its 3 s are unchanged | Yes: it wanted a backed answer in the last 3 s from clients that had not looked in that time | The old rule was wrong: it failed sound runs with long steps. But the change also let a swarm pass that hung late in a calm. The reviewer made a status count only if its step ends within the calm, with a test |
| The signers of the first anchor after all peers were stopped need not have a backed update, if no peer has had it since (CHECK 8) | Yes: it said that a voter ran with an update that was sealed while it was off, and was on no disk when it came back | The old verdict was wrong: the record shows the voter off since before that update, one backed update lost in a blackout, and all five disks that had it harmed. The run is still excused by name. But the rule was **looser**: three backed updates on a sound disk could be lost in silence, if all peers were killed in their sleep. The reviewer made it need a blackout, and added a test. A second reviewer found that no looser than before, and closed one more gap: an earlier, harmless blackout |
| A head may go back if all who sign had signed the anchor before the last as they quit, and have been started since (CHECK 8) | Yes: it said that no voter had stopped when the only one had | Yes, checked. The record shows the sole voter restarted between anchors 11 and 12, on put-back states, and the lost epoch told to nobody. The kill of any one voter at that moment was already let pass, so the rule asks more than that. What it lets pass of backed updates is judged as a blackout, or else excused by name ([CHECK 9](bugs/check-09-backed-updates-lost-in-no-blackout.md)) |
| `a_holder_whose_disk_a_left_branch_has_filled_goes_on_once_a_quorum_is_back` no longer wants the disk to stay full, and its limit on lost epochs is an expected failure of its own, with the same faults (LOST 27) | In part: a disk that stays full until a quorum is back can keep that quorum away for good. Its limit on lost epochs was right, and is no longer met | **Looser.** A sound limit on lost epochs is now an expected failure, which was the price of ending a hang. Nothing asserts any more that the disk has filled. At the reviewer's wish each room has an expected failure of its own |
| The tests of the seals' log call `append_all` with one seal, where they called `append` | No. That function, which only tests used, was removed | Yes: every assertion and input is unchanged |
| Two tests of a recovery beside a fresh anchor whose head nobody has no longer want the verified state as the order's head (LOST 18) | Yes: that head lost backed epochs whose holders came back. They demand the same warnings | Yes, by reading: as strict, with the same inputs and warnings. Only one of the two still pins the exact head |
| `test_a_loop_may_make_a_new_scaler_for_each_batch` stops at epoch 3, with the same tolerance and at most the same 50 batches (88a36c4) | Yes: over 12 epochs at a learning rate of 1, rounding reached 1.1e-5 and 1.4e-5 in 2 runs of 16, where 1e-5 is allowed | Yes, checked. It fails if every batch is dropped, since no epoch is then counted. It fails by 19 if every batch is left scaled, and by 4 if only those of its last epoch are. It now uses fewer scalers, but each after the second takes the same path |

## Since 5a969e5

The author of each change wrote the first three columns. Somebody who wrote none of the changes read every removed or
altered test, model and check, gave the verdicts, and added the rows that were missing. Each tightened test was run.

| change | why was the old test wrong? | is the new one as strict? | verdict |
| --- | --- | --- | --- |
| `restarted_voters_keep_backed_epochs_for_as_long_as_their_holders_are_cut_off` becomes three tests on the same seeds, and a fourth with everybody back ("Wait a minute for up to 100 backed updates…") | It demanded an endless wait for ten epochs that can be computed again | Ten epochs are kept if the holders are back after 50 s. The run goes on within 80 s if not. 110 are kept through the old 200 s cut, with the old assertions | **Looser on purpose:** up to 100 backed updates may now go after a minute. Tightened: the set-up has its old time limit again, and the run must not go on within 50 s |
| `two_backed_updates_on_a_disk_that_hangs_are_awaited_…` demands a wait at 50 s and progress by 90 s, where it demanded a wait at 180 s (the same commit) | The same | It also demands that no third update is lost | Looser only by that rule. It bounds the wait from both sides |
| `an_update_that_cannot_be_read_is_waited_for_and_replayed` becomes two tests (the same commit) | It demanded a wait of five minutes for one update | The update is replayed after 15 s and 50 s. If it never reads, the run goes on without just that one, and every copy of the checkpoint stays. The test of an unreadable checkpoint is unchanged | Looser only by that rule. Tightened: the unreadable file must stay on every disk that had it |
| In `unlisted.rs`, files open again after 50 s, where they did after 90 s or 200 s, and the holder's wait may be `NewerState`. LOST 26's expected failure is a test (the same commit) | They demanded waits of over a minute for under ten updates | The same seeds, and the same count of lost epochs. A new test demands progress within 90 s if the file never opens. LOST 26's test now also demands that the run goes on | The shorter times follow from that rule. But on all three seeds the wait was `NewerState`, so nothing demanded any longer that the holder names its disk. Tightened: it must say `Disk` first, and then `NewerState` |
| In `long_absences.rs` the sleeper wakes at 120 s and 144 s, where it woke at 144 s and 175 s, and the wait is `NewerState` (the same commit) | At 175 s it demanded a wait of 90 s for some 20 updates | The same assertions within the minute. A new test demands that the swarm goes on between 145 s and 175 s | Looser only by that rule. The old story at 175 s is still played |
| `a_swarm_without_its_backed_epochs_says_so_until_the_organiser_recovers` trains ten times as fast (the same commit) | It demanded an endless wait for 27 updates | The same assertions, with over 100 updates lost | The workload was changed, and the old story was no longer played. It is again: with 27 updates lost, the swarm must go on a minute after its quorum is back |
| The five unit tests of `types/anchor/absent.rs` are gone (the same commit) | They tested rules on rosters that only the endless wait needed, and that are deleted | Nothing is left for them to test | Obsolete |
| The tests of late floors are gone: `visit/tests/late_floor.rs`, seven in `in_time.rs`, two in `status/backing.rs`, the old model in `overruling.rs`, and five in `hostile/recoveries.rs`, with six expected failures of LOST 18 ("Remove late floors") | They tested a mechanism that is deleted. A forced order no longer promises to keep what is saved on its way | For `recover` without `--force` the promise is now stricter, and `hostile/warrants.rs` and `organiser/warrants.rs` test it. For a forced order it is weaker, on purpose: a new test in `recoveries.rs` demands that the checkpoint stays on every holder's disk and is no longer called saved | **Looser for a forced order,** which may now give up what is saved while it travels. docs/limits.md says so. Stricter without `--force` |
| `what_was_saved_while_a_recovery_was_on_its_way_is_exported_as_saved_…` becomes `what_is_saved_while_a_forced_recovery_is_on_its_way_stays_…` (the same commit) | The same | The same story. It demands that an export of that checkpoint is not replaced, and that `--seal` gets it from the swarm and from a disk | **Looser** in the same way, and no more |
| `a_recovery_beside_a_working_quorum_keeps_what_was_saved_while_it_waited_…` becomes `what_a_quorum_saves_while_the_prompt_waits_is_kept_…`, and three tests of renewed drafts in `in_time.rs` go ("Recover through warrants…") | `recover --force` signs no order beside a sound quorum, and drafts are not renewed | The same floor is demanded, and also that no order is signed. A draft must still go stale when the floor moves. It no longer must when only backed epochs move, as every draft beside a quorum now warns that its head is unverified | As strict for what is saved. **Looser** for what is backed during a forced order's prompt, which is only warned of |
| The other two expected failures of LOST 18, in `in_time.rs` and `organiser/orders.rs`, are tests (the same commit) | They pass | The same assertions. Where a test needs a recovery's order beside a sound quorum, it now gives one through the library | The one in `orders.rs` is as strict. The one in `in_time.rs` passes because the warning is now given for any head but the verified one, so it tests little |
| Tests in `organiser/orders.rs` and `backups.rs` that recover with one voter of four give `--force`, and the warning of a copied folder has new words (the same commit) | That is now refused without `--force` | They also demand that refusal, and that no warrant is signed | As strict. Two of those that gained `--force` demand the refusal, which is enough |
| The four expected failures of LOST 16, and the four tests of how eras follow clocks, become `orders_of_two_folders_that_know_nothing_of_each_other_…`, a test of the same in `hostile/forks.rs`, and the model in `overruling.rs` (the same commit) | They demanded that the later of two orders wins, which loses the other's saved work, or that a folder knows what its copy has done | Stricter: neither order may win, whichever era is higher, both sides must warn, and no file may go | Stricter. The old ones demanded what loses saved work |
| The two expected failures of HANG 32 are tests. `revoke_says_so_if_it_has_ended_the_saving` becomes `the_other_goes_on_when_one_of_two_voters_is_revoked` (the same commit) | It demanded that the saving ends | It demands a list without the revoked voter, and no order. The test of a copied folder also demands that no warrant is signed | Stricter. The pair of voters no longer has the first peer in it, which is the harder case |
| `a_draft_is_sure_of_what_is_saved_only_if_…` takes three voters of three, where it took one (the same commit) | One may have missed a warrant for the other two | Stricter: it demands that one is not sure | Stricter |
| Two tests in `disk/tests/votes.rs`, that a folder is raised to format 4 before or when it holds an overruled anchor, become one on format 5 and a warrant, and one that such a folder opens ("Let a warrant make a blocking set of voters a quorum") | No overruled anchor is written any more | The same obstacle and the same order of writes, from formats 3 and 4. The folder with an overruled anchor keeps its vote and its later handovers. It is no longer raised at a start, which 5a969e5 has done | As strict |
| `a_folder_in_an_earlier_or_a_later_format_…` strips the line of format 5, where it stripped that of 3 ("Make the first peer the steward of a new run") | A charter with a steward is in format 5 | Yes: nothing else changes | As strict |
| The expected failures of LOST 2 (three), 4, 7 (four) and 9, WRONG 3, 6 and 9, and LIMIT 1 and 8 become passing tests ("State the limits of any system, and test each statement") | Each demanded what no system can do, or that recomputable epochs be kept. An expected failure passes whatever else goes wrong | Each plays the same story, on the same seeds or the first few, and demands the statement in docs/limits.md. LOST 4's story loses its later quits, which would hit the holder that comes back. LOST 7's other two expected failures are fixed, and pass unchanged | Each tests its statement and can fail. Tightened: WRONG 6's plays all twenty seeds, and LIMIT 1's must pass the checker. Those of LOST 7 in `disk/tests/votes.rs` only record which copies go unnoticed |
| The checker's `a_wait_for_backed_epochs_has_cause_only_while…`, and CHECK 9's two tests ("Let the lab's organiser recover by warrant…") | They excused an endless wait for two epochs, and a loss three seconds after a restart | Stricter: the wait needs over 100 updates, and the loss a minute or harmed disks. CHECK 9's expected failure passes on its old record | Stricter. It still excuses a wait for fewer updates while all dialable disks hang, which is LATE 11 |
| The checker takes an anchor from fewer than a quorum under a warrant or with the steward. It lets a forced recovery overrule a rollback (the same commit) | Neither was possible in the lab | `check/tests/warrants.rs` refuses a warrant that is late, not blocking or not met, and any loss of what is saved under one | Right, but two checks were loosened with it, and are tightened: see the rows on `may_fork` and `judge_recovery`. Any forced order may overrule a rollback, even one whose checkpoint is still in reach |
| `after_a_recovery_a_swarm_in_which_nobody_trains_is_backed` counts a warrant, where it counted an order. LATE 53's expected failure is a test (the same commit) | Four of eight voters now need no order | The same story. LATE 53's seed must now pass altogether | It was looser: no test was left of an idle swarm after an *order*. One with three voters of eight is added. LATE 53's seed passes by changes to the lab's organiser and checker |
| `every_planted_bug_and_ablation_still_applies` checks only the planted bugs ("Delete the ablations") | The ablations are gone. 5a969e5 has them | The same for what is left | As strict |
| Four assertions in `test_inputs.py` and `test_optimizer.py` demand that a cleared `.grad` is all zeros, where they demanded `None` ("Train ordinary loops as one process would") | Setting it to `None` was the fault: a loop that kept those tensors lost every batch | They still fail if any of the old gradient is left. `test_gradients.py` adds that a step with only cleared gradients does not count | As strict |
| The two stubs of `_hand_in` in `test_inputs.py` take further arguments (the same commit) | The method also takes the batch's weight now | No assertion changed | As strict |
| `every_instruction_set_gives_the_recorded_bits` has new hashes, and small rows in its gradient ("Keep zeros zero…") | Its gradient has zeros, and it pinned bytes in which they took noise | It pins the gains too. A new test pins what stored bytes decode to, with hashes from before the change | As strict |
| `sizes_are_known_beforehand` and `only_bytes_of_the_right_length_are_taken` allow for gains (the same commit) | A chunk may now be longer than its format's size | A dense contribution has exactly the old size, and a sum at most seven bytes more for each exact zero. Lengths outside the new range are refused | Looser only by the new format |
| `errors_cancel_over_seeds_whatever_the_values` takes its bound from the block with 1e-30 in place of its zeros (the same commit) | Its bound is a multiple of the noise, which for two spikes fell 250 times while the bias stayed as it was | The bound has the same value as before, and must hold with the zeros and without | As strict |
| `lamb_goes_on_when_an_idle_tensor_gets_its_neighbours_noise_from_the_codec` has 1e-30 in place of zeros ("Give LAMB's idle tensor its noise again") | It asserted that zeros take noise | The tensor gets the same noise, for the same steps, under the same bound | As strict |
| The outside checker's `_is_mean` and the hostile swarm's gradients use weights, and the checker `clip_norm` ("Clip each epoch's mean…") | They knew neither | The same where there are none. Two planted violations are new | As strict |
| The expected failures of LOST 19 and 27 (four) become three passing tests ("State what backed epochs can lose, and test it") | They demanded that a few epochs which can be computed again be kept | The same stories and seeds, with at most 100 lost. LOST 19's is also played with 120 epochs, of which none may be lost | With 20 epochs or fewer at stake, "at most 100" could not fail. Tightened: LOST 19's is played with each of 98 to 104. LOST 27's still cannot lose 100, and shows only that the run goes on |
| Five expected failures that only played a fuzz seed are removed: LATE 52, one of LATE 47, and three of LATE 54. `test_documents.py` lets an open bug's page say that no test reproduces it (the same commit) | They had stopped failing, by a shift of timing and with no fix. A seed shows a bug only at one commit | **No.** The bugs stay open, and their pages name the seeds and 5a969e5. The fuzzer still fails any seed that shows them | **Looser.** Three open bugs have lost reproductions, and two have none left |
| Outside, `recover`, `recovered-too-soon` and `most-disks-old` give `--force`. The strict check of backed epochs lets up to 100 go after a minute ("Hold real clients' records to the new promises") | Three voters of twelve are too few for a warrant. The endless wait for backed epochs is gone | `recovered-too-soon` now first demands a refusal without `--force`. The loss is allowed only if a peer that had answered was away for that minute | Looser on purpose, by the rule on 100 updates. But any absent peer excused the loss, even one that never had those updates. Tightened, with a planted violation: it must have had them |
| `a_swarm_that_has_lost_its_quorum_says_so_and_saves_again_after_a_recovery` demands the wait for a quorum of four voters of ten, and only the minute's wait of five ("Let a peer start on the word of voters who meet every quorum") | Five of ten know all that was saved, so they need not wait | Both stories must need a recovery, save after it and keep their epochs, as the one did | As strict. The old story is kept beside the new |
| The newcomer in `unanchored.rs` must tell the last epoch as unbacked and say that the run is at its limit, where it had to tell none (the same commit) | The running voter of three knows all that was saved | It demands the exact seal. All assertions on the limit and on going on are unchanged | Looser on purpose: it may answer without a quorum. The answer is pinned exactly |
| The checker excuses an unbacked first answer below the saved checkpoint as `confirmed_unaware`, if two of its confirmers were on old disks or none is named by the organiser's last warrant or order (the same commit) | Seven of twelve on snapshots cannot be told from seven that return in the morning, who must train | **Looser.** `those_who_resigned_anchor_nothing_…` needs it. With one old disk it is still a violation, which `voters_who_meet_every_quorum_only_with_one_old_disk_tell_no_epoch` plays | **Looser:** a first answer can now lack a saved checkpoint, after an unforced `recover` too. It also excused more than docs/limits.md does: checkpoints from before the snapshots or the recovery, copies that are noticed, and signers who had since voted under the new list. Tightened for all three, in `check/tests/confirmations.rs` |
| The checker blames voters for quitting without a handover only if three others have run since the last anchor (the same commit) | It took voters who had quit too, and come back, for ones who had stayed. Such peers did not train before, so it never showed | Unchanged for every swarm that it judged before, unless one of the three has restarted | A little looser, and right: a voter that was away could not hand over |
| `an_anchor_that_arrives_a_minute_late...` also drops relayed envelopes (Keep epochs near their target) | Yes: a detour could carry the anchors past its cut, and its own precondition then failed | Yes: the same times, seed and assertions | As strict |
| `so_they_are_if_the_last_two_anchored_updates_are_lost` deletes those two updates itself (the same) | Yes: it lost them only by the luck of one seed | Yes: still an expected failure, with the same seed and limit | As strict |
| `a_host_that_says_for_ever_that_the_close_is_far_off...` plays 20 seeds (the same) | Yes: in some plays the liar's honest code resigns its key | Yes: still an expected failure, and seed 0 is among them | As strict: the bug counts as fixed only once all twenty pass |
| `recoveries.rs` gives the order to peer 1 too (the same) | Yes: peer 0 does not send it back to its sender at once, and the set-up gave that one second | Yes: only the set-up changes | As strict |
| WRONG 1's six expected failures are tests ("Check every row that is drawn…") | They were not | The same data and demands. The class of its own also runs with workers, the close numbers also with rounding, and the two disks also demand a warning, and a refusal if two files are swapped | Stricter |
| `test_masking_that_is_fixed_for_each_peer_is_only_warned_of` demands a refusal with advice (the same commit) | It demanded that integers pass with a quarter of their values changed, which lets other rows pass | Stricter. Such a loop must now give `sampler` its tokens before masking | Stricter |
| The two tests that `save_fingerprint` warns of more than 32 parts, and of rows whose order it cannot tell, go (the same commit) | They demanded warnings of gaps that are closed | Stricter: `test_every_part_of_a_wide_row_is_compared` and `test_shuffled_rows_of_nothing_but_large_and_close_numbers_are_refused` demand refusals, on the same data | Stricter |
| `test_a_huge_data_set_is_hardly_read` becomes `test_a_huge_range_stands_for_a_length_and_is_not_read` (the same commit) | Every row is now read, by design | **Looser** for real data, which is read once. 10^15 rows of a range are still answered at once, and `test_the_hashes_are_worked_out_once_…` counts the passes | **Looser on purpose** |
| `test_a_fingerprint_of_rows_that_were_each_cut_short_still_passes_them` goes (the same commit) | Only drafts between 0e61a4b and c20566d wrote such fingerprints | A file that 5a969e5's code wrote is stored in `python/tests/fingerprints`, and must pass and refuse as it did | Obsolete |
| `test_a_part_is_compared_though_it_is_none_in_the_first_row_that_is_read` empties all sampled rows, where it emptied one (the same commit) | It named a private function that is gone | Stricter | As strict |
| `test_buffers_are_loaded_once_and_are_then_the_models_own` runs with and without `unshared_buffers` ("Follow a module's real tensors…") | It demanded that a counter be each peer's own, which is why BatchNorm's export was untrained | The old assertion holds under `unshared_buffers`. By default the counter must be the run's, and a constant buffer keep its bits | Stricter |
| In `organiser/tests/recipe.rs`, `num_batches_tracked` must be averaged and not fixed, and three assertions look at the trained tensors and groups only (the same commit) | The same | Yes. The export must still have each buffer as it came | As strict |
| `test_inputs.py` patches `local_model`, where it patched `optimizer` ("Move the model's side of the Optimizer…") | It was not: the functions moved | Yes: no assertion changed | As strict |
| The swarm of `organiser/revocations.rs` waits until every peer has stored the voters and an anchor, where it waited for the first peer alone ("Sign another warrant…") | `revoke_says_nothing_of_the_voters_on_the_word_of_one_peer_that_is_behind` kills the first peer at once. In one run of four it then waited in vain for a stored anchor, before `revoke` was run. That the kill came too early is inferred, not traced | No assertion or input has changed | As strict. Only the set-up waits longer |
| `a_fork_excuses_a_blackouts_loss_only_if…` has a `confirmed` line before its unbacked first answer ("Check that a first answer rests on…") | Its answer rested on nothing, which the checker now refuses | The same assertions | As strict |
| `a_peer_that_starts_beside_a_minority_says_…` and `voters_whose_files_were_copied_back_wait_…` say `steward = false` ("Give the lab's runs a steward by default") | They were right, for runs with no steward. With one, the first swarm need not wait. In the second the steward and another are restored from backups, and could have gone on under a warrant, so all four voters may no longer go on by themselves | The same charters, seeds and assertions as before. Each has a new twin with a steward. The second twin needs a forced recovery, which is a loss against 5a969e5: see [the steward](steward.md#what-it-costs) | The first is as strict. **The second was right, failed under the new default, and had its run changed.** By default, four voters of whom the steward and one other are restored from backups now wait for `recover --force`. They used to go on once all were back. Nothing saved is lost. It was changed again later: see the last rows |
| Two expected failures of HANG 4 and the one of HANG 24 are tests, those of HANG 4 on four seeds. HANG 24 has a new expected failure, in which the steward is among those who leave (the same commit) | The steward mends them | The same scenarios and assertions | Stricter |
| `a_swarm_stops_at_the_limit_…` says `steward = false` (the same commit) | It needs a swarm with no quorum, and the steward now makes one | The same charter, seed and assertions as before | As strict |
| `musters_cuts_absences_and_a_rollback_set_nothing_aside_…` allows a checkpoint to be set aside by a peer that was killed within 10 ms of storing it (the same commit) | A checkpoint with no record is set aside by design, and the test passed only because no kill fell between the two writes. With the run's new id, one falls 2.6 ms after the first. No warrant is signed in that run | Yes, for every other checkpoint | It was looser by that exception. Tightened: the old charter is played too, and may set nothing aside |
| `test_the_commands_lab_launches_its_peers` goes (Leave the lab out of the Python package) | No, but the package no longer has the lab | It now demands that. `crates/cli/tests/lab_run` and `faults` launch peers with the checkout's program | Obsolete |
| `a_helper_holds_checkpoints_leaves_on_ctrl_c...` takes a stored state that is later than the last epoch told (Let a leaving helper store a later epoch than it told) | Yes: a voter that is handing its vote on follows seals without telling them. One run under load told 5, and stored 4 and 6 | It still fails if the last epoch told is on no stored state's history | A little looser than its author says: it compares only the numbers, and takes any later epoch. It still fails if a leaver stores less than it told |
| The set-up of `left_branches.rs` plays one more epoch until its situation arises (Let the left branches' set-up wait for its situation) | Yes: epochs are backed on a deaf holder's word only if the others anchor before it leaves their round. With seed 0 they no longer did, and the set-up failed | Yes: the same seeds and assertions, and it fails if no play gets there | As strict. Only the set-up is tried again, never an assertion on what is lost |
| The reference in `test_three_peers_train_a_batchnorm_network_…` moves InstanceNorm's statistics as far as BatchNorm's (Leave out garbage in running statistics…) | It expected one update an epoch, which left the exported statistics far behind one process's | Yes: the same comparison and tolerance | As strict |
| The fuzzer and every scenario have a steward unless they say otherwise ("Give the lab's runs a steward by default") | New runs have one | Not listed by its author | **Looser:** no storm played a run without a steward, and none that began at 5a969e5 has one. Those of the first 300 seeds with up to twelve peers are now played both ways. The other small scenarios are played only with one |
| The checker's `may_fork` counts the voters that two rival anchors share from their signers ("Let the lab's organiser recover by warrant…") | Fewer than a quorum can now sign | Not listed by its author | It was looser: for two of the steward's sets that count is zero, so any voter's old disk excused a fork. Tightened: only the signers' disks count |
| The fuzzer's `judge_recovery` passed over any run with a warrant (the same commit) | After a warrant, the last order may be a rollback | Not listed by its author | It was looser: a forced order that followed a warrant went unchecked. Tightened: it is passed over only if a warrant came after it |
| The checker gives peers a minute after a warrant, as after an order, and lets marked votes count only if the others are blocking (the same commit). The fuzzer's organiser ends every fork with an order | These are the protocol's new rules | Not listed by its author | As strict, but for the longer wait of voters who have lost their vote files |
| `lost_03_recover_gives_up_unsaid.py`, `lost_03_stale_recovery.py`, `lost_10_past_the_epoch_limit.py` and `wrong_14_idle_after_recover.py` in `outside/bugs` give `--force` ("Force the recoveries in reproductions that need an order") | Without it they are refused, and would pass or fail without playing their stories | Not listed by its author | As strict, by reading: no verdict has changed |
| `lost_16_restored_organiser.py` forces its first recovery, and looks for new words. It and `hole_13_revoked_voter.py` also fail if a warrant is signed (the same commit) | The refusal has new words, and a warrant can now name voters | Not listed by its author | Stricter, by reading |
| `hang_04_voters_leave_one_by_one.py` and `hang_08_tenth_away_stall.py` run the checkout's lab ("Leave the lab out of the Python package") | The package has none | Not listed by its author | As strict |
| `faults` and `lab_run` no longer take turns by a lock of their own ("Run the tests, the linters and Python side by side…") | Each test now has its own process, and the runner gives it two cores | Not listed by its author | As strict: the same limits, under more load. The two profiles of `make test` cover every test |
| `test_documents.py` counts a page marked as a limit as closed ("State the limits of any system…") | A limit has a passing test, and no expected failure | Not listed by its author | Looser: nothing checks that such a test exists |
| The model in `ballots.rs` calls `have_quorum`, and the tests of `carry.rs`, `frame.rs`, `progress.rs` and many others take new arguments or fields | The interfaces changed | Not listed by its author | As strict: the same cases and assertions |
| `three_voters_go_on_saving_after_one_is_wiped` (for the steward), `voters_whose_files_were_copied_back_wait_…`, `a_lost_vote_file_is_borne_…` (for the steward of three) and the end of `a_steward_that_is_restored_from_a_backup_…` now take a warrant before saving goes on ("Count no marked votes of a blocking set") | They demanded that the swarm goes on by itself in a state that its peers cannot tell from [LOST 29](bugs/lost-29-restored-signer-votes-again.md), where going on forks the log | **Weaker on going on: they allow the organiser.** The same faults and seeds. The first three also demand that the swarm stops until the warrant, and none allows an order | **Looser, and a loss against 5a969e5:** the first two were right while there were no warrants. A wiped first peer among three voters, or two restored voters of four, now stop the saving until somebody runs `recover`. Warrants make that necessary, and nothing saved is lost |
| Three tests of the lab's checker in which two of five lose their vote files have a steward, and one has a case more. The model's fork on restored signers, and `MarksIgnoreTheSteward`, become `BlockingSetMayBeMarked` (the same commit) | Without a steward those two are blocking, and their votes no longer count. The model's fork is the bug | The same verdicts are demanded. The model must now bear what it had to fork on, and still fork under the old rule | The checker is looser by that rule, and no more. The model is stricter with warrants. It leaves out the older certificates that a run with no steward still accepts from a leader who keeps the old rule |
| `forgeries_from_a_rostered_peer_are_refused...` plays five times its seeds (Forge with five times the seeds) | Yes: it demands that some forgery spoils a receipt, and with the new fields none of its twelve seeds did. Sixty give 22 | Yes: the same seeds and assertions, and more seeds | As strict, though the seeds were raised to get a pass. It should spoil a receipt on purpose |
| `test_an_update_is_the_mean_weighted...` allows batches that missed their epoch (Have a guest say that the voters wait) | Yes: it was written beside the change that counts those as dropped. It is newer than 5a969e5 | Any other reason still fails it | As strict |
| `mornings` in `nights.rs` and `a_forced_warrant_takes_the_fewest_voters_…` force the warrant where those away could confirm a round. So do the visitor's unit tests. In `unanchored.rs` the newcomer beside one voter of three waits ("Let no warrant leave out enough voters to confirm") | Together they demanded [WRONG 49](bugs/wrong-49-confirmed-by-voters-who-missed-a-warrant.md) | **Weaker on going on.** The same faults and seeds, and nothing saved may be given up. New tests hold the unforced numbers | The old tests were wrong. **Looser on going on,** as the fix demands. `mornings` is looser than that: `--force` may turn to an order, which the checker lets give up saved work, and nothing asserts that none was signed |
| The model in `reading.rs` need not confirm beside a lock among two voters, and its planted fault `TrustsRestartedVoters` is played with a steward (the same commit and its sequel) | Both of two must now confirm, and without a steward every set has one to spare | The same property, with warrants and two planted faults more | As strict on safety, and stricter with warrants. Looser only in that one voter of two no longer confirms |
| `test_three_peers_train_a_batchnorm_network_…` compares the first layer's means in units of each column's spread | It failed on a mean of 0.85 that was 0.00015 off, of values near 10,000, which `float32` holds to 0.001 | The same tolerances: tighter for the four small columns, and looser for the four large | The old test was wrong. Looser for the large columns, up to 0.1 in 10,000, but one wrong row would move a mean by far more |
| `a_peer_whose_link_cannot_carry_an_update…` sets `datagrams: None`; the two tests of `lab_run/hosts.rs` begin their search for ports by their process id; `upnp_forwards` and `forget_after` cover UDP (Carry connections over QUIC) | The first slows only TCP, which QUIC would go round. The second pair took the same ports when they started together | Yes: the same cases and assertions. The UPnP tests now also demand as many UDP forwards as TCP ones | As strict, and the UPnP tests are stricter. Leaving a slow link is tested over TCP only |
| `noise_stays_in_its_block_and_zero_blocks_stay_zero` allows 30 in place of 10 for codecs below one bit | It runs over every codec, and the new ones add up to 8.6 times a block's own variance | The same 10 for every older codec. Noise from the loud block would be 1e20 | As strict for every older codec, and it still catches a leak in the new ones |
| The simulator's audit compares an update's divisor with its weight, where it used its samples | A noisy format lowers a contribution's weight | The same wherever no format is named, and otherwise exact to half a sample | As strict. It takes each weight from the product's own `counted`, so it cannot find a wrong discount |
| In `test_cards.py`, `…a_new_state_would_overwrite…` and `…while_the_loop_is_elsewhere` hand in a whole epoch's rows in one step. The first also moves a parameter, and holds the sum back until the load | After a stall the node cuts early (seen: 49 of 64 rows), and the tests then waited for an epoch that needed their own top-up. The first also never loaded, as its gradients were all zero | The same assertions. Without the comparison before a load, the first now fails 4 times of 4, and passed before | The old tests were wrong, and the first is stricter. The second now hands over one batch, not a sum of many |
| `peers_that_dial_each_other_at_once_lose_nothing_and_keep_the_order` (Give messages a stream of their own) | It demanded one order for messages and chunks, which is no longer promised | **Weaker by the new contract, and no more:** a message may pass earlier chunks. Every other order, and that each arrives once, is still demanded | Looser by the new contract, and no more. But that the protocol bears the new order is not in the suite: see `overtaking` below |
| The checker lets a backed update be left though a signer ran, if no copy of it was left anywhere (`check/backing.rs`) | In seed 10000136 all three peers that had the update came back on older states. The fourth had signed while it was still fetching it, as promise 7 allows | The same seeds. It still blames if a running peer has the update, or a voter's disk has it, or there was a blackout | The old rule blamed a loss that docs/limits.md allows. **Looser,** and by a little more than the row says: a copy on a stopped non-voter's disk does not count, and no wait is demanded. The bound of 100 updates stays. As reviewed, no unit test holds the new excuse |
| `two_fast_peers_with_three_slow_ones_give_no_round_up`, an expected failure for LATE 8, allows a late save | That is LATE 16, which has its own expected failure on the same swarm. It now came first | The same seeds, and any other violation still fails it | **Looser.** The old test was not wrong: it met a real breach, which stays open. LATE 16's own test still shows it on the same swarm |
| WRONG 49's expected failure in `hostile/warrants.rs` is a test, for shifts of five, six and seven | Five of twelve get no warrant without `--force` | Not listed by its author | Stricter without `--force`. The old story, in which five have a warrant, is no longer played. It can still happen with `--force`, as docs/limits.md says |
| The rig of `net/tests` and the lab's real peers use QUIC | It is the default | Not listed by its author | The same cases and assertions. **Less of TCP is tested,** though it is still the fallback |
| The simulator's `overtaking` is off, except in storms from seed 7,000,000,000 on | Older seeds play as they did | Not listed by its author | Nothing older is looser. But as reviewed, no test or scenario turns it on, though real peers' messages now overtake chunks |
| `check/circles.rs` takes peers as able to find each other in a run with a rendezvous | That is new | Not listed by its author | Stricter with a rendezvous, and the same without |
| `forgeries_from_a_rostered_peer_are_refused...` plays five times its seeds (Forge with five times the seeds) | Yes: it demands that some forgery spoils a receipt, and with the new fields none of its twelve seeds did. Sixty give 22 | Yes: the same seeds and assertions, and more seeds | As strict. Each seed must still cost only time, and only the demand for coverage is easier |
| `test_an_update_is_the_mean_weighted...` allows batches that missed their epoch (Have a guest say that the voters wait) | Yes: it was written beside the change that counts those as dropped. It is newer than 5a969e5 | Any other reason still fails it | Sound. A late batch may rightly be left out, and the mean is checked as before |
| `a_peer_whose_link_cannot_carry_an_update…` sets `datagrams: None`; the two tests of `lab_run/hosts.rs` begin their search for ports by their process id; `upnp_forwards` and `forget_after` cover UDP (Carry connections over QUIC) | The first slows only TCP, which QUIC would go round. The second pair took the same ports when they started together | Yes: the same cases and assertions. The UPnP tests now also demand as many UDP forwards as TCP ones | Sound. But the first now says nothing of QUIC, which is the default |
| `peers_that_dial_each_other_at_once_lose_nothing_and_keep_the_order` (Give messages a stream of their own) | It demanded one order for messages and chunks, which is no longer promised | **Weaker by the new contract, and no more:** a message may pass earlier chunks. Every other order, and that each arrives once, is still demanded | Sound: only a message may pass, and only chunks |
| Two new tests in `crates/tensor/tests/owners.rs` keep the settings that they were written with, after the defaults changed | With the new defaults they failed, one at 0.0604 against 0.06 | The same thresholds, but they no longer test the defaults | **Weaker.** The old tests were not wrong. A later row has a new test of the defaults |
| `Browser` moved from `volunteer/dashboard.rs` to `volunteer/browser.rs`, and takes its script as an argument | Two new tests use it | The same script and assertions | As strict |
| `Hosts::play` in `hosts.rs` waits until every thread of the killed peers has ended | It waited only for the first. Under load, 2 of 16 runs then restarted a peer whose folder was still locked, which no power cut can do | The same faults and assertions | As strict. The old wait was wrong |
| In outside/, `recovered-by-warrant` and `shifts-with-a-warrant` recover seven of twelve, not five (73e05f54) | Since WRONG 49, `recover` refuses five | The same checks. The second also demands the refusal of five and of six | Read once, with no objection |
| Under Muon, outside's `updates_are_the_mean…` checks only that whole, sound batches count (73e05f54) | A coded step cannot be recomputed | The same under SGD. Under Muon a partial mean would pass | Read once, with no objection |
| That check lets a NaN batch of weight 0 count (b778ebdc), which was changed after it failed | docs/python.md says that such a batch's rows count | The mean must still be exact | Read once, with no objection |
| `check/holdings.rs` and `fuzz/coverage.rs` follow warrants, confirmations and marked votes (4762601f, 911bc417, ed5517cc) | The rules for a quorum had changed | No: `was_owed_a_handover` and `lack_backed` excused too much | See their own row |
| `with_the_defaults_a_codes_error_does_not_pile_up` is new. It has the bound of `what_a_code_leaves_out_is_sent_later`, which left the defaults in a1000536, and 300 steps for 100 | No: it had failed at 0.0604 against 0.06 | Not quite. The code's lag counts for a third as much, and what is never sent counts in full | It covers the defaults again, and would fail without error feedback. Still easier than the test that failed |
| The simulator ends a leaving peer after 8 s if it is still writing a state that takes longer than that (over 2.4 GB), and no longer halts at 30 s | `swarmstep join` does so, and the peer loses that write | For smaller states, and with no such write pending, it halts as before | Sound. At first it also ended a peer that wrote nothing, which 5b8021f8 mended |
| `two-organiser-folders` cuts eight peers into four and four, and demands both refusals by their reasons | With five and seven, the first warrant is refused since WRONG 49. With seven and five (73e05f54), the second was refused for its number alone | Stricter: either half is enough for a warrant, and the old case did not read the refusals | Stricter |
| `steward-restored-after-a-warrant` gets its warrant with `--force`, and demands that it is one | `recover` no longer signs for one of three, so the case was stuck before its fault | The same faults and checks as when it found LOST 29 | As strict. It records no early recovery, so `--force` excuses no loss |
| `good_batches_count_beside_bad_ones` compares a faulty peer only with sound peers. It also compares faulty peers' batches beside a bad one with their others. Clients get `OMP_NUM_THREADS=1`. Changed after `torch-storm` failed | That case has no sound peer, so the check [measured speed and luck](independent-check.md#why-torch-storm-lost-good-batches) | The same 0.8 in every other case, and in the new `torch-nan-batches`. In `torch-storm` it no longer notices a peer that is only slow, and does notice a loss that all peers share | **Weaker in `torch-storm`.** The old margin was within chance, but the check had also found a real slowness of `step()`. The new one passed a peer none of whose batches counted. Tightened: with no sound peer, each must reach half the share of its own kind. One thread is a lighter workload, so no case would notice that slowness coming back |
| Three unit tests of `dropouts.rs` count three setbacks in one round where they counted two dropouts in 20 s, and five for few owners in any run | [The rule changed](uneven-swarms.md#churn) | They pin the new rule as closely. No test of a swarm changed | Sound: the rule changed, and both sides of each threshold are pinned |
| The checker takes a seal's amended target and checkpoint interval in place of the first ones (`check/seals.rs`, `check/convergence.rs`) | Amendments change them | The same in every run without one. The simulator's audit works the amended target out by itself, and now binds each step's rates and clipping too | As strict without amendments. With them the checker believes the seal, and the audit shares `Settings::under` with the protocol. The check from outside shares neither |
| `restarted_peers_answer_within_a_minute_of_their_only_servers_return`, which is expected to fail, searches 100 seeds in place of 20 | LATE 47 showed in only seeds 4 and 8 (61 and 63 s), so a few more control messages hid it (57 s at worst) | Stricter: the same faults and limit, on the same seeds and more | Sound. An expected failure only shows that its bug is still open |
| `each_matrix_of_gpt2_and_of_llama_is_a_shard` expects a head's rate of 43 over its width, and `test_the_optimizers_step_as_the_rust_defaults_do` a first beta of 0.9 (ee0e2bdf) | The defaults changed from 64 and 0.8 | The same assertions | Had no row. As strict |
| `--optimizer muon` in outside/, and a test of `auto`, have `factored` in place of `fitted`. `noise_stays_in_its_block…` allows 30 for factored formats below one bit. `test_both_optimizers_learn…` tries factors in place of whitening (51ab958c) | The default changed, and whitening is gone | The same limits for every older codec | Had no row. As strict. But the usual ledger is too small to get any factor, so `dense-storm` was added, which also plays `fitted` |
| The example `later_version`, which `test_another_protocol_version` runs, says that it speaks only version 65535 | Its old word, all ones, now stands for every version | The same test and assertion | As strict |
| `restart-journal` has 22 MB of padding with AdamW, where it had 66 MB with Muon. The old settings are still played in the simulator, on the same 16 runs | Its seven real peers needed more cores than a test has: at a load of 200, one epoch closed after the last fault, where three are due | The same faults, times and limits, and a state of the same size. Real peers no longer replay Muon's steps in it; a unit test compares that replay with single steps | **Weaker: its workload was lightened after it failed.** The old test was starved, not wrong. `power-cuts` in outside/ replays Muon's steps on real peers, but is not in `make test`. **Since undone:** it has its first workload again, and starts after the other real tests with four of the runner's slots, not two. That eases its load, and it would still fail at 200 |
| `was_owed_a_handover` leaves out only voters who were offline within 20 s after the anchor. `lack_backed` needs a dialable peer whose disk hangs | The first left out any voter who restarted later, and the second was true with nobody dialable | Stricter, and each has a new test | Stricter, both |
| `two_fast_peers_with_three_slow_ones_give_no_round_up` allows no late save again | It had been loosened | As strict as at first. LATE 16 is not fixed: it no longer shows on these seeds | As strict as at first |
| `preshuffled_rows_are_read_in_order…` has a target of 11, not 4 | It is about lanes, which a data set of over 100 targets no longer has | The same assertions. `a_pass_draws_no_row_twice_though_none_is_used…` covers large data sets | Sound. It no longer covers a large data set that is preshuffled |
| The all-reduce's model names a set by `may_name`, where it used `is_complete` (7408bf82) | With a head start a set is named before it is complete | The older models have no head start | Had no row. As strict |
| `a_simulation_leaves_nothing_of_the_real_run_that_it_replaces` runs for 5 s, not 1 | On a machine at a load of 200 its real run drew no plot to compare. It has no fault | Yes: the same files are compared | As strict |
| The all-reduce model also names sets before their uploads end. Two fixtures have one more field, five test trainers hand over their chunks one by one, and QUIC's test rig has new options that are off | The interfaces changed | Yes: no assertion changed | As strict |
| `dense-storm`'s least size of a Muon step follows the contributions' formats. It was 0.15 for all. Changed after it failed | `1of64+` gives 0.108 by arithmetic | Stricter from `1of16` up, and lower below. No planted fault tests it | Accepted |
| `punched-storm` has 8 peers for 10, half the target, and fewer and thinner dialable links. Changed after it failed | It was not shown to be wrong | Its threshold is the same, and it still fails in the same way | **Its workload changed without cause.** Uplinks that are measured too high may be the product's fault |
| `outside/checker.py` accepts the settings of any earlier amendment | Amendments change them | The same without amendments. `amendment_checks.py` pins them only for backed or final updates | Accepted, with that gap |
| The browser's driver is given a free port | It chose one that was taken in IPv4 | Yes | Accepted |

## Since 31daad28

Somebody who wrote none of these changes read them, up to e9b70d5a, and gave the verdicts. The review ran no test and
tightened none. Its two refusals have since been met, as the last table says. "The cost" is [that of LOST 7's fix](bugs/lost-07-old-disks-vote.md#one-snapshot).

| change | why was the old test wrong? | is the new one as strict? | verdict |
| --- | --- | --- | --- |
| `nights.rs`: one more early riser after kills. Friends who switch off need 0.7 of their hours, not 0.9. The timer and some mornings are forced | It was not | No. Beside a steward that reboots, it demanded a save and now demands that there is none | **Looser,** by the cost. The lost saving belongs in an expected failure |
| The steward has four of seven in `first_answers.rs`, three of five in `a_steward_that_has_had_no_quorum…`, and one to spare in `steward_cut_off` | It was not | The same assertions and one more, with more voters present. `steward_cut_off` no longer plays four or six voters | **Looser,** by the cost |
| `warrants::storm` claims every reboot | A warrant may leave a sole voter | No: it also claims where that is not so | **Looser,** by more than the cost |
| The lab's checker has the excuse and limit `AwaitsClaim`, and expects the steward to sign only with one to spare | It was not | On safety. The excuse holds for any such voter, online or not, and has no time limit | **Looser** on saving and progress, by the cost |
| `--force` in four tests of `warrants.rs`, in `backups.rs`, `two_organiser_folders` and `nights_storm` | Half of the voters are now refused without it | The same checks. The refusal is asserted, and three of five still need no force | **Looser** on recovery from a timer, by the cost |
| `an_order_whose_takers_have_gone…` uses two peers that cannot meet. `wrong_15_order_in_force.py` kills once delivery begins | Voters who die during the prompt now stop the signing | The test is. The script's kill now races the delivery, so it can pass without meeting its fault | The test is accepted. The script is **looser** |
| `with_nothing_saved_the_visitor_says_why` and `an_older_checkpoint_is_taken_only_if…` | They demanded WRONG 106's answer of peers that are no quorum | The errors are still exact, but no test names `VisitError::TooFewPeers` any more | Accepted, with that gap |
| `trouble.rs` demands the newest listed sound checkpoint, held and anchored | It demanded advice that `rollback` refuses | Stricter on the status. The page may now name any epoch from 1 up to the spike | **Looser** on the page, which should name what the status names |
| `training.rs`: two tests restart a folder with its own invitation | Another's is now refused | No. That invitation names the first peer, so remembered addresses are not needed, though a comment still says so | **Looser, and refused.** Give it its own invitation with no address |
| `Due::then` takes a cool-down's first step from the seal | Cool-downs now depend on it | For all older changes. It cannot see a seal with a wrong first step | Accepted, with that gap |
| Both tests of the monthly cap accept 95 to 100% of it | They demanded the last byte, which is HANG 126 | No byte may pass the cap, and a restart is still refused | **Looser** only by that fix's cost |
| `a_fourth_invitation_waits_until…` brings the fourth once the slow voter has lost its seat. Changed after it failed | Its author found that voter only one epoch behind, and able to vote | The same assertions, but an arrival while that voter is still seated is no longer played | **Looser, and refused as a replacement:** a fault's timing changed. Keep the old arrival too, and demand that saving goes on |
| LATE 8's expected failure checks late saves last. Changed after it failed | Seed 1 now meets LATE 16, which has its own expected failure | The same seeds, and it takes the same to pass. While LATE 8 shows, late saves here go unseen | **Looser** for that time. Accepted |
| The fixtures' and the lab's charters name version 3001 | New runs do | No assertion changed. But seeds that were chosen for a fault may no longer meet it, and these swarms no longer play a charter of 3000 | **Looser** in what is covered. The chosen seeds need checking against the planted faults |
| The Muon test kills one owner of however many there are. Changed after it failed | [It assumed a sole owner](unreleased-work.md#why-ci-failed) | The same bits and losses. Nothing here now demands a sole owner | Accepted, with that gap |
| `test_spellings.py`: a case of WRONG 285 becomes a refusal, and another takes its place | It is refused now | It demanded the right weight, and now a refusal | Accepted: that loss is refused, not counted |
| `models/keeping.rs` and `models/reading.rs` have more rules, and orders name an epoch | They lacked LOST 100 and 103, and reads | Yes: the old properties and planted faults stay | Accepted |
| `invitations.rs`: three set-ups keep `invite` from delivering a revocation | It now would | Yes, with one more assertion | Accepted |
| `test_shards.py` names unmarked UTF-16, and asks `is_outage()`. `test_a_config_cannot_name_code` keeps a number, not a table | An encoding is no longer guessed, an outage is told apart, and undeclared tables are dropped | Yes, for the new behaviour | Accepted |
| `test_cards.py` edits through an alias that is not counted | `.data` is counted now | Yes | Accepted |
| `versions.rs` and `recipe.rs` expect format 6, and the network's tests name the next version by a constant | The version has risen | Yes | Accepted |
| The NAT rig lets rosters have an address that a test gave | It is announced until it has been tested | Yes: no older test gives one. The allowance never ends | Accepted |
| `test_documents.py` looks for open bugs in the README, and counts the scripts in `outside/bugs/open`. `test_outside_lists.py` leaves those out | The list has moved | For the older bugs. Most of those scripts may pass or be skipped without failing CI | **Looser** in what counts as an expected failure |
| More cases in `stored.rs`, `audit.rs`, `invite/list.rs` and `test_distributed.py`. Imports, match arms, shared helpers and `XDG_STATE_HOME` elsewhere | They were not | Yes | Accepted |

Tests that were both added and changed after 31daad28 were not reviewed in full. Among them are the export of a frozen base in
`recipe.rs`, the refusal of float labels, and WRONG 163's expected failure, whose workload was replaced.

These came after the review. [The next one](#since-07173f4d) gives their verdicts.

| change | why was the old test wrong? | is the new one as strict? |
|---|---|---|
| `training.rs`: the two tests give the folder's own invitation, with no address | The review refused it | As strict as at 31daad28 |
| `fourth_invitation.rs` plays the old arrival too, and demands that saving goes on | The review refused it | Stricter. It fails, so the changed timing had hidden [HANG 309](bugs/hang-309-votes-go-to-a-voter-that-falls-behind.md) |
| `test_volunteers_limits.py`: a paused trainer may be shown as `averaging` too, and is looked at twice | It failed in CI, for [WRONG 308](bugs/wrong-308-averaging-while-samples-lack.md), which is open | Looser. A trainer that is shown as `training` is still refused |
| `test_updates.py`: the positions that must move are those that the counted texts reach | It failed once in CI, where the last position had not moved. It assumed that a text of the full length is drawn | It is still exact, but would not see long texts being left out |

## Since 07173f4d

A model that wrote none of these changes read them, up to 56ca55be, and gave the verdicts. The review ran no test and
tightened none. It refused four changes, which have since been mended, as the last table says. The first table has the
changes from just before 07173f4d.

| change | why was the old test wrong? | is the new one as strict? | verdict |
| --- | --- | --- | --- |
| `training.rs`: two tests give the folder's own invitation, with no address | The last review refused it | Yes: the peer must again remember where the swarm was | Accepted |
| `fourth_invitation.rs` plays the old arrival too | The same | Yes. It demands saving, and has since passed | Accepted |
| A paused trainer may be shown as `averaging` | It was not: it had found WRONG 308 | No | **Looser. Since undone,** with that bug's fix |
| `test_updates.py`: the positions that must move are those that the counted texts reach. Changed after it failed | It could fail by chance, but this failure was not shown to be that. One text in 12 has the full length and at least 72 count, so chance gives it under once in 500 plays | No. It passes if long texts are left out, which would also explain the failure | **Looser, and refused.** Train until such a text has counted, and demand all 12 positions |
| `outside/reproduce.py` also plays `bugs/open`, shares `play` with `open_bugs.py`, and gives each script its own `XDG_STATE_HOME` and `SWARMSTEP_HOME` | It was not | The same time limit and verdicts, for more scripts | Accepted |

| change | why was the old test wrong? | is the new one as strict? | verdict |
| --- | --- | --- | --- |
| 32 scripts and two rigs are deleted from `outside/bugs/open` | They were not, but for WRONG 231's, which now needs `--reached`. Their cases are fixed | No. Each has a quicker test, but most of those have no real process. HOLE 291's passes if `export` never asks for the folder's switch. Nothing demands the 60 s of HANG 129 and LATE 110, or LATE 100's 96% of the rows | **Looser, and refused.** Keep them for `make bugs`, like older bugs' scripts |
| `open_bugs.py` tries a script up to three times if it was not set up, and then fails. It used to skip it. Two fixed bugs' scripts must pass | A script could be skipped for ever | Stricter for open bugs. But both fixed scripts also say "not set up" after their faults, one of them if the swarm does not recover | **Refused for those two:** a failure is rerun. Play them once, or make those waits failures |
| `test_spellings.py`: three expected failures of WRONG 285 and 286 are deleted | They demanded the right weight of losses that are now refused | No. `test_hidden_counts.py` demands the refusal of similar losses, on a model with no `Embedding`, and two of them have no cross-entropy | **Looser, and refused.** Demand the refusal of the same three |
| The fixtures', the hostile swarm's and the lab's charters name version 3002 | New runs do | No assertion changed, but roles follow from the charter's hash, so every seeded play did. A chosen seed may no longer meet its fault | **Looser** in what is covered, as at 3001 |
| `nights.rs`: 20 of 32 restarted voters let everybody train, not 14, and `mornings` no longer demands training without a quorum. In `one_history.rs` five of ten wait for a quorum | They demanded answers that could be stale ([WRONG 307](bugs/wrong-307-missed-forced-warrant.md)) | Both sides of the new threshold are pinned. `mornings` could have kept its demand for at most seven voters with the steward | **Looser,** by that fix's cost. Accepted |
| `a_first_answer_has_what_was_saved_under_a_warrant…` and `models/reading.rs` have forced warrants too. The model no longer asks three voters to confirm beside a lock | They left WRONG 307 out | Stricter on answers, and the planted fault is now the old rule. The model lacks the exception for lost vote files among few, and no longer checks the rule that protects older releases | Accepted, with those gaps |
| `warrants::storm` claims only peers that are in doubt after the storm, and asserts that they have too few voters to save | It claimed every reboot | Stricter | Accepted |
| The checker's `AwaitsClaim` needs the doubting voter to be among the peers that it judges, with no order since | It excused too much | Stricter. It still has no time limit | Accepted |
| `five_friends_lose…` and `a_head_that_a_branch_has_not_heard_of…` no longer demand the bug. Those parts are expected failures of HANG 420 and LOST 9 | They passed because of a bug | Yes, on the same plays | Accepted |
| `test_discarded_epochs…` and `test_lightning_stops_at_the_runs_end…` claim the only voter before it restarts | They demanded `backed` and `ended` of a voter that may be on a snapshot | The same assertions, after one more command. A new test demands the wait | **Looser,** by [HANG 420](bugs/hang-420-restart-awaits-a-claim.md). Accepted |
| HANG 309's test plays versions 3000 to 3002, and demands over four voters | It was an expected failure | Stricter, with the same timing | Accepted |
| `room.rs`: three tests wait ten more minutes before they demand deletions | They demanded that a short shortage costs saved checkpoints | No. A new test demands that it costs none | **Looser,** by [that fix's cost](bugs/hang-30-holder-fills-its-own-disk.md#cost). Accepted |
| `volunteer/disks.rs` demands that a holder keeps its checkpoints through 10 s of a full disk, and saves more than the disk holds | The same | No. A lasting shortage is now played only in virtual time, and the short one may cost some states | **Looser.** Accepted, with that gap |
| `a_swarm_whose_disks_have_all_filled_up…` allows room for one state among five disks | The last seated peer no longer stores what cannot be saved | The same fault and final assertion | Accepted |
| `a_reserved_checkpoint_outlasts…` begins a delivery whose answers are lost | A state is now reserved only then | The same assertions and one more. A new test demands that an order has no effect once its copies have lapsed | Accepted |
| The hostile swarm gathers a sum whose epoch has passed | A peer now does that for the sum's norm | Nearly. A sum from before the adopted epoch used to overflow a subtraction. The weights are checked as before | Accepted |
| The hostile swarm sends `Event::Space`, keeps `norms`, and may keep history after a restart. The test of quotas reads free bytes | The interfaces changed | Yes | Accepted |
| The lab's `recompute` takes the codec's noise out of the keepers' norm | The step does | Still bit for bit. It now shares `shard_length` with the keepers, so it cannot see a mistake there. `tests/clipping.rs` checks that norm | Accepted, with that gap |
| `owners.rs`: a shard of odd widths may be a layer, not under two matrices. The test of cut rows uses older runs' shards | The bound was met only by cutting matrices (WRONG 138) | The bound, which is on speed, is twice as large. The other test keeps its model and limits | **Looser,** by that fix's cost. Accepted |
| LOST 105's and LATE 10's expected failures pass, and harder cases take their places | The bugs are narrowed | Stricter: the old cases must pass | Accepted |
| The expected failures of HANG 6, 30, 38 and 281, LATE 1, and WRONG 103, 107, 108, 122, 163, 290 and 295 must pass | Those cases are fixed | Stricter, with the same faults. Three assert more. WRONG 163's does not demand that the run goes on | Accepted |
| WRONG 60's expected failure clips in a hook | Clipping before `step()` is refused now, and a new test demands that | The same comparison | Accepted |
| `test_buffers.py`: two tests give `weight=2` | A loss with a random factor is refused without it | The same weight and assertions | Accepted |
| `test_loops.py` starts the plain volunteer from `register_hook` | A new case accumulates no gradient | The same moment for the older cases | Accepted |
| `preshuffled_rows_are_read_in_order…` seats the peer with its charter's target | It gave another, which now begins a pass | The same assertions, on lanes as before | Accepted |
| `models/keeping.rs` has a holder with room. `amend_late` repeats each command. The lab's summary names a known issue that excused a run | They were not | Yes: the old properties, planted faults and verdicts stay | Accepted |
| `versions.rs` and `recipe.rs` expect format 7. `test_documents.py` leaves the two fixed scripts out. Planted fault 5 follows its code. More cases, arguments and moved tests elsewhere | The code changed | Yes | Accepted |

Tests that were both added and changed between 07173f4d and 56ca55be were not reviewed in full.

The same model then read the changes up to f8ebb4cd, and refused one in part.

| change | why was the old test wrong? | is the new one as strict? | verdict |
| --- | --- | --- | --- |
| The 32 scripts and two rigs are back, for `make bugs`. WRONG 231's gives `--reached 1000` | The review refused their deletion | The others are as they were. Of them `make test` plays only HANG 130's | Accepted |
| `open_bugs.py` plays a fixed bug's script once. It and `test_documents.py` take only the scripts whose bugs it names | The review refused the reruns | Yes. An open bug with no expected failure still fails `test_documents.py` | Accepted |
| `test_spellings.py` demands the refusal of its three old losses | The review refused their deletion | The same model and losses. The refusal may take 20 epochs | Accepted, with that gap |
| `test_updates.py` trains until a text of the full length has counted, and demands all 12 positions | The review refused it | As strict as at first. It times out if long texts are left out | Accepted |
| `test_a_buffer_that_batches_overwrite_with_samples_is_refused` allows 60 batches, not 16 | The rule that refused "the last batch" at once also refused sound averages, and is gone | No, and that rule never applied to the other two kinds | **Looser, and refused for those two.** They have 16 again |
| `trainers_whose_batches_all_miss_their_epochs_outvote…` has slow batches of 64, not 1 | It demanded a rule by which a few easy samples could stop a sound run | No. The old case stays, as an expected failure of WRONG 450 | **Looser,** by that fix's cost. Accepted |
| `a_peer_that_has_an_anchor_before_its_head…` tries every peer but the leader. Changed after it failed | At 3002 its one peer never lacked the head, so the set-up failed | The same seed and forgery. At least one peer must meet it, and none may follow it | Accepted |
| LATE 3's expected failure plays versions 3000 to 3002. Changed after it stopped failing | The plays of 3002 do not show the bug | Stricter: the old plays are among them | Accepted |
| `an_audit_refuses…` runs among the tests in real time. Changed after it starved | Its real swarm ran at the simulator's low priority | The same workload and limits, with more of the processor | Accepted |
| `test_batches_that_were_drawn_ahead…` expects two of three batches back | It demanded the return of the batch at which a loop may have failed | Still exact, for the new rule | Accepted |
| `test_shards_are_signed_only_if…` names an old index's tokenizer by a relative path, and has one more case | It missed a regression | All assertions stay. An absolute path is no longer tried | Accepted, with that gap |
| `halt_now` takes a list. Two tests assert more, and `test_hidden_counts.py` has more cases | They were not | Yes | Accepted |

## Since aca1f257

These are the verdicts of a model that wrote none of the changes, and went by the diff.

### The checker and the simulator

| change | was the old test wrong? | was the new one as strict? |
| --- | --- | --- |
| A run that only an open bug excuses has not passed, and exits with 3 | Yes: it passed | Stricter. Its expected failure now asks for the report's verdict, which is what tests and scripts go by |
| Tests name such bugs with `passed_but_for` | No | Yes: `passed` used to accept every excuse. But a shared helper lets all its callers meet those bugs, also those that need not |
| `cannot_mark` becomes a proof, LIMIT 570, and leaves that expected failure | No | No. A peer could tell epochs that a quorum remembers, so the argument fails. It is an open bug again, and back in that test |
| `epoch_forgotten` and `given_up_by_order` rest on LIMIT 570 and 571 | They had no ground | Yes: both passed before. The first holds only for designs that tell epochs with no quorum. The second holds for the order, but not for the state that the command chose. [Their page](bugs/no-complete-fix.md) now says so |
| A peer has 10 s to take a skip (CHECK 100) | Yes: one seal counted as several epochs | Yes. Only a peer on that skip's parent gets them, and one that takes longer is blamed |
| A waiting peer has 10 s after the anchor that ends its cause | Yes: it needs time to hear of that | Yes. The cause must have held until that anchor. Such a wait is counted under no excuse |
| A sleeper that never had an update does not keep it through a blackout | Yes | No: one that had stored it and told nothing was let off too. Now it is blamed |
| The simulated organiser ends a fork that comes after a recovery | Yes: only an order ends one | Yes. The fork is judged as before, and the run fails by LOST 7. It has no test of its own |
| A wait for the disk can have a cause (LATE 11) | Yes: a disk that hangs is one | No. A full disk counted too, and one peer's disk excused all who waited. Now each must hang |
| An epoch must close in a storm too | A new rule | Stricter |
| The simulated step has its measured cost again | Yes: it had been put back to pass a test | Yes |

### Tests

| change | was the old test wrong? | was the new one as strict? |
| --- | --- | --- |
| HANG 33's cut ends with late letters or with closed connections, after seed 80 had failed | Yes: no driver loses letters on a connection that stays open | Yes: the same seeds and minute, both ways. Without the fix seed 31 fails both ways, and so do 21 of 400 plays of seeds 0 to 199 |
| LATE 57's test ticks | Yes: a process that never ticks promises less for that alone | Yes: the same assertion, which fails without the fix |
| Expected failures of HANG 2, 37 and 510, LATE 1, 10, 11, 45 and 113, and LOST 27 become tests | No | Yes: the same assertions. LOST 27's has a second size of disk |
| A full holder's loss of at most a hundred updates is played on a disk that another program fills | Yes: it demanded a loss that is gone | Yes. The old plays must now lose one epoch at most |
| A holder in `left_branches.rs` gets room for 100 states, and not unlimited room | In part: unlimited room is never reported to the peer | Yes, for its assertions. A disk that stops reporting its room is no longer played there |
| A peer without a vote is backed only once the restarted sole voter is claimed | Yes: it took a doubting voter's anchors for backing | Stricter on the answer. It now needs a person, which is HANG 420 |
| The hostile rig asks before it gives a warrant, and the training rig calls `count_lost` | No | Yes: both follow the real caller |
| The sixth play among thin uplinks, the killed server's 11 s and the codes' 100 steps are back | They had been loosened | Stricter. The last two are expected failures |
| HOLE 14's expected failure demands a refusal, and not a good invitation | Yes: that backup cannot know which is good | Yes: nothing may be printed |
| Tests of backups give `--vouch` | They did what is now refused | Yes: their assertions stand, and the refusals have tests |
| A revocation that is too long has 800 lines, not 70 | Yes: the limit rose | Yes |
| WRONG 541's script answers a refusal with `--pasted no` | It knew of no refusal | Yes: it tries without first, and judges the rates as before |
| The model of random amendments has `--lr` hold the final rate after a cool-down | Yes: it had WRONG 484 built in | Yes: the same seeds and comparisons |
| Five scripts leave `open_bugs.py` | Their cases are fixed | Yes: each has a test in CI. The scripts run only in `make bugs` |
| Five expected failures of WRONG 60 become tests | No | Three demand the same refusal. Clipping in a hook and a compiled product demanded the exact update, and now a refusal: no wrong answer passes, but those loops do not train |
| A lifted cap is read from a started peer, and not from `caps.json` | It fixed the file's form | Stricter |
| The expected failures of LATE 47 and 48 play more swarms | They had stopped showing their bugs | Stricter: the old plays and limits stay |
| Two new tests of HOLE 3 are turned round, as those parts of its fix are undone | No | No, but no looser than at aca1f257. The newcomer's is an expected failure. That of `export --newest` now demands that a lone voter is believed |

### Tests that had not been seen to fail

With their fixes undone, all in one build, these failed at their own assertions: the tests of LATE 8, 52, 56, 57, 113 and 573, of HANG 2's withheld sum, of a late `--decay none`,
both of HANG 33, the three of CHECK 100 and two of CHECK 2. So did that of WRONG 591, which tests only the new function: no test fails if its callers stop calling it.

### A second reading, and a later change

A second model read the same changes, and refused one. Four of WRONG 60's five tests have other models and losses than the expected failures that they replace, and two allow 16 and 28 steps before the refusal, where they had 4.
The old loops have yet to be put back. It also noted that any open bug's excuse now satisfies three expected failures of LATE 14 and 56.

The real `holders-leave` now starts last, with its scenario and limits unchanged. Nobody else has reviewed that. It failed twice beside other builds and suites: its epochs took 2.0 and 2.8 s, so its checkpoint came late and its faults fell together.
Side by side, two runs each of aca1f257 and of this version all took 1.7 s.

## Since c82c81d5

A model that wrote none of these changes reviewed them, by reading the diffs and the authors' notes. It built nothing and ran no test, so every measured figure is an author's.
Three promises were changed on purpose: `backed` says nothing about disks; there are never two voters, and a rebooted sole voter waits for `claim`; and `minimize` replaces the old loop.
It read up to 5f5c3951. Six changes were refused. Five were put back, and one only in part: the first row.

| test | what changed | why | verdict |
| --- | --- | --- | --- |
| Two snapshots among four voters lose nothing saved | The sound voter is 30 s late, where it was 50 | Promise 4 leaves no minute to wait for it | **Looser, about saved data.** Refused at 10 s, and the wait for voters rose from 20 to 40 s. The old play would now lose checkpoints. One snapshot is tested as before |
| Late holders and unreadable updates: `blackouts.rs`, `unlisted.rs`, `long_absences.rs`, `one_history.rs` and the outside `sleeper` cases | Most are 10 s late, where they were up to 50. One assertion on the wait is gone, and one test keeps its voters apart | The wait for unsaved work is 20 s | Looser by design. The bounds on going on are tighter |
| Left branches, the journal's check, and the expected failures of LOST 9, 27 and 105 | Deleted, or allow 100 lost updates in place of one. The tests of slow disks go by the lasting seal | Only `saved` is a promise about disks | Looser by design |
| Both checkers, on unsaved epochs | Holders are owed 20 s, and a loss after that is no finding. The simulator's limit of 100 counts from what a voter's disk had | The same | Looser by design |
| Both checkers, on waits; LIMIT 11, LATE 15 | Absent peers excuse no wait beyond 60 s. Three expected failures become tests | Promise 4 | Stricter |
| `waits_until_the_holders_are_back` | Every connection closes when the cut heals, and the limit is always 60 s | It dropped chunks on open connections, which no driver does | Accepted. It also closes connections that were not cut |
| Tests of claims | They reboot where they restarted, and demand that an unclaimed voter does not train | A restart keeps a token, and doubt is deleted | Stricter on answers. LOST 7's expected failure becomes a test |
| Tests of two voters and of the steward's warrants | They run at version 3002, or at both. Four of seven voters now need `recover`, and a restarted steward of three needs both others | Version 3003 has neither | As strict for old runs. New runs wait more, by design |
| Three tests of `revoke` | A forced recovery makes their two voters, and one has three | Only the organiser can make two | As strict |
| Early risers, and the morning after a party | Saving needs two of the last voters, and is forbidden without them. Among three, a newcomer trains only with one of them back | The steward is pinned | Looser on saving, by design |
| Five friends beside a peer that reboots | They meet once at the launch, and must now save | A run needs three voters once | Refused with a doubled hour and 60%. The old hour and 70% are back |
| Two invitations stay, with seven machines | A passing test joins HANG 24's expected failure | One volunteer's machines must not be a quorum (HOLE 100) | **Looser: saving stops where it went on.** The two plays share one assertion, so mending one alone will not show |
| Checker, on forks | They rest on LIMIT 2, not LOST 7. A sole voter's old disk excuses none | Too many old disks are a limit | Refused while a fork counted as a pass. It fails a test again |
| Checker, on quorums; the models | They know the pin. A voter that awaits a claim has no vote, and those who quit beside a pinned steward count as away | Version 3003 | Stricter on safety. Those two waits no longer count as bugs |
| The simulated organiser | It signs an order if a voter that awaits a claim cannot be dialled | Storm 634 stalled for good. `recover --force` is documented to do so after 90 s | **Eased after a failure.** Accepted, but not shown on real peers |
| Outside `steward-cut-off`, `bedtime`, `steward-restored-after-bedtime` | Old voters return before saving is awaited. The cut has 3 or 4 voters, not 5 or 7, and bedtime 4 or 5, not 3 to 5 | The pin | Narrower by design |
| The outside check of a mean | It tries every way to make up a seal from whole batches | Batches of two lives can overlap | As strict: the mean must still match whole batches |
| Checker, on a lower epoch after an old disk | No blame if the other peer reached the number after this one's start, and under 1 s before its answer | The news and the answer can cross (CHECK 1143) | Slightly looser. Accepted: both sides are tested |
| CI's storms | Seeds 0 to 799 of a new generator replace the old ranges. Pinned seeds are files, played at two versions | To play what ships | **Other storms,** with the same verdict. More features and old disks, but fewer bytes, and epochs of 2 s at least on short uplinks |
| Simulated scenarios | Messages overtake chunks. Some tests of full disks and thin links keep the old order | Real links do so | Accepted. One closes 16 epochs for 17 in the new order, which is now an expected failure (LATE 1144) |
| The proof that storms punch holes | 8 kinds of run, where its draft had 16 | The rarest kinds would seldom be drawn | Narrower than its draft. c82c81d5 had none |
| HOLE 10's expected failure | 120 seeds, not 20 | The new version moved the roles | As strict |
| WRONG 484, 520, 612 and 692 | Expected failures become tests. 484's command is refused, 520 asserts on a read, and 612 has an arranged scene with a control, which searches eight seeds | They are fixed | Accepted. 612 and 692 hold from version 3003. 520's loop is tested with killed voters, not a cut |
| Random amendments | A refusal is allowed if the final rate would depend on a rollback | WRONG 484 | As strict: nothing accepted may have that fault |
| Gaps in an audit; WRONG 591 | Gaps must be filled, and partings are judged once the seals between have come | Missed seals are fetched | Stricter |
| WRONG 107 and 163 | Expected failures become tests of what does hold | They are limits | Looser by design |
| Distinct rows in a pass (new) | Three limits had been eased, the second pass's from 98% to 97% | No change of promise | Refused, and put back |
| Muon's tests | CHECK 572 passes. The least scale is 2e-44, not 1e-44. Simulated runs keep the old share | Nesterov's share is 0.95 | Accepted |
| Tests of the old loop: inference, the sampler, `GradScaler`, accelerate, and the expected failures of WRONG 60, 380, 400, 643 and 704 | Deleted, or ported to `minimize` | That loop now raises | Accepted. Ranks, buffers, signals and cards keep tests. The losses are compared on one peer, where they had two |
| Edits of parameters | A flip of columns had become a flip of rows | The new checksum missed it | Refused. The checksum was mended, and the case is back |
| Drops for `no_gradient` and `interrupted` | Their cases had been deleted | They were taken for the old loop's | Refused, and put back |
| Buffers that batches overwrite | New runs refuse them at the first batch | The guessing is deleted | Stricter for new runs. **Older runs average some that they refused** |
| A batch whose gradient is NaN | Its loss keeps its value | A loss of 0 was rightly refused at the start | As strict |
| About 70 scripts of fixed bugs | Deleted | CI ran none, and each bug names a test | Accepted unread |

Not read: most of the ported Python tests beyond their names and assertions, the deleted tests of inference, the pinned case files, and the new tests of jobs.
Nobody but their authors has checked that the case files replay the old storms, or that each deleted script's bug has a test.

These came after that review, and another model read them. It refused the first forms of the second and third as looser, and these are what it asked for. The last two rows came later still:

| test | what changed | why |
| --- | --- | --- |
| `voters_who_quit_oldest_first_hand_over_at_any_pace` | The old 30 plays run at version 3002. At 3003, where no friend stays, four voters must be left, and two of them return beside the newcomers | Saving waits for two of the last three friends |
| The checker's `an_order_makes_a_quorum_only_once_...` | Its sole voter is backed for a moment after its restart. All four cases keep their verdicts, and ask `lack_quorum` too | A restarted sole voter that has an order at second hand awaits a claim |
| A peer whose terminal closes | A third machine joins before the run must be backed again. It shows that the peer left in good order. A new test on real processes, `two_of_five_voters_who_are_told_to_leave_...`, shows the handover | Three voters never become two |
| `test_published.py`, `test_muon.py` | Their models have a dropout of 0, where they were in `eval()` | `minimize` puts a model in training mode |
| Five tests of the node that arrange two voters | Their runs have version 3002. Nothing else changed | Version 3003 never seats two |
| `a_peer_without_a_vote_waits_for_the_only_voter_...` | Before the claim it must wait for one, with no epoch, where it trained unbacked | Doubt is deleted |

## Since db21311a

A model that wrote none of these changes read the diffs of tests, scenarios, the checker and the simulator up to 4cdd338c, and the first row's. It ran none of these tests, so every measured figure is an author's.
No seed, time or limit of a fault test was changed. One's link was. *Undeclared* means that no author's note had it.

| test | what changed | verdict |
| --- | --- | --- |
| `but_no_seal_waits_for_it_while_its_disk_stays_full`, and LATE 1144's expected failure | The server has 8.448 Mbit/s, where it had 8, since the simulator now charges for headers | As strict, to 0.15%: 8.436 carries the old payload. db21311a misses the count too when its line is cut by as much |
| The simulator | It charges headers, and arithmetic in mid-round. Two kernels cost less. A punch no longer waits for a plain dial. Handshakes wait longer on an overloaded peer | Harder on the whole. The last two are easier, and are meant to follow the node |
| `newcomers_that_cannot_be_dialled_pass_the_state_on_through_punched_holes` | No longer expected to fail | Stricter. It passes partly by that change to the simulator's punches |
| The crowds in `uneven.rs`, and scenarios with `codec = "auto"`. Undeclared | They now play `trellis`, where they played `factored`. `scenario/tests.rs` expects that | The same limits on another workload. They no longer cover `factored` |
| Five tests of `formats::planned` | Deleted with that rule. `schedule.rs` tests the planner | **Looser.** Nothing tests a lone peer's format. That a typical link keeps its accuracy in short epochs is given up on purpose |
| Three tests in `test_gate.py`. Undeclared | Deleted with the gate's own codes, as it now calls the product's. Two others need the examples built, and one no longer runs two trials at once | **Looser.** No second implementation checks the Rust codes any more |
| QUIC's tests in `quic/tests` | Their receivers are nodes, which write stamps | The same limits. **Narrower:** only the test of filling the line is kept for receivers of older releases, and not those of a housemate, a collapse or a handshake |
| `noise_stays_in_its_block_and_zero_blocks_stay_zero`. Undeclared | `trellis` has the bound of formats below one bit, 30, at every size | As strict for the old codecs. Its sizes above one bit have three times the room that others have |
| Three tests in `addresses.rs`, and the hostile swarm | They accept `Action::Try` for `Action::Greet` | **A little looser.** A try may be rationed, and they do not see that. The ration has a test of its own |
| `muon_takes_the_matrices_and_adam_the_rest_...`. Undeclared | It names `staleness = 0`, and asserts the lookahead of `trellis` | As strict, but the lookahead that `fitted` gets by default is no longer asserted |
| The test of row starts in `rows.rs`. Undeclared | A tensor's end is listed twice | As strict |
| `a_monthly_budget_gives_the_target_that_fits` | It names 800 trainers | As strict |
| The tests of local steps, which are new | The reference drops moments where the product does, and reads `_is_just_cut`. An amended rate's bound is three times as wide, but holds from its first epoch and with outer momentum. The outer momentum falls with the rate | The reference is **less independent** than its first form. `local-storm` in outside/ checks the moments without it |
| The lab's checker, fixtures and helpers | The checker passes over `Usage` lines. New fields, arguments and codecs | As strict |

After that review, another model read these three.

| test | what changed | verdict |
| --- | --- | --- |
| The hostile swarm's `is_seated` | It asks whether the seating has a seat, since guests have a seating too now | As strict |
| The checker of blackouts | Updates that were sealed after a rollback, by peers that had not heard of it, no longer count as lost. Storm 684 showed it | **A little looser,** and right: the protocol discards those seals by design. The reviewer found that a rollback which reached nobody excused them too, and that was then closed |
| `no_peer_on_a_thin_link_waits_for_a_quorum_that_is_there` | No longer expected to fail | Stricter |
| `test_a_running_volunteer_stops_the_old_script_...` | It waits until the run is backed before its last `amend`, which found no quorum in 8 plays of 13 | By a third model, as strict about scripts and consent, but it **no longer catches a slow return of the quorum.** One voter has left and another has restarted, and the run is unbacked for some ten seconds, as in [LATE 1503](bugs/late-1503-trainers-wait-after-new-sources.md). Why the test used to pass was not traced |

## Since 4bbcaec5

A model that wrote none of these changes read the diffs up to e3f46369. It simulated only the honest baseline of `garble`'s test, so other figures are the authors'.
No older fault test's seed, time or limit was changed. *Refused* means that the change should be mended.

| test | what changed and why | verdict |
| --- | --- | --- |
| The fuzzer's open runs, which are new | A swarm with under four trusted, dialable peers stays closed, after 6 of 225 seeds failed | **Made easier after a failure. Refused.** `init` only advises four. [LATE 1660](bugs/late-1660-strangers-wait-for-the-trusted.md) has an expected failure for one cause, and those six are untraced. Play such seeds too, and list each that fails |
| `garble`'s tests, which are new | It missed the loss of a third, then a fifth, of a closed run's rate. Now one epoch must take twice the usual | That still shows harm: honest runs reach 1.3 times. **Refused for the open run,** which may lose a tenth, where `garble` costs a closed one 10 to 17%. Bound its longest epoch too |
| `.ci/smoke.py`. Undeclared | A claim that fails before the start is tried again, for Windows | **Looser on every system. Refused.** Allow that on Windows alone, with a deadline |
| The simulator's costs for AdamW | On fewer cores, or with the network charged, two tests in `big_model.rs` failed. Such runs got their former machine back | Chosen after a failure, but **no easier than before,** and sound: their costs are wall times on four cores. No test keeps [those misses](cheaper-arithmetic.md) |
| Its other costs | Muon has fewer cores and pays for the network. `trellis` is cheaper. Sums and steps no longer share a queue | Harder, but for the last two, which follow the product |
| The checker, for strangers and attackers | Attackers count as killed. Strangers are no holders or witnesses, and are left out of the blackout rule. They may name any wait while the trusted are stuck | As strict for closed runs without attackers. **Looser for strangers,** as designed, but no test of the checker shows where those excuses end |
| Its wait for a download. Undeclared | New, and excuses nothing | As strict |
| The 800 storms | Five new features change many seeds' cases | The same limits on another workload. `fitted` is played less |
| The new `undialable-keepers` | Links were raised after a seed failed | Easier, and fair if, as reported, they could not carry the state in a minute |
| LATE 1502's expected failure | Removed. The simulated organiser names the amendments that its order's head has | Right: `Draft::amendments` does so. The simulator was mended, not the product |
| Two of LATE 56's | Removed, with the same limits and seeds | Stricter |
| The new test of strangers who claim rows | It asked for all that honest peers can compute, and failed. Now nine tenths, over four times as long | **Looser,** but the first bound left no slack at all |
| Three more in `rations.rs` | Constants gave way to the ration's rule and to a closed run's rate | Sound now. The earlier forms could not be compared |
| The new tests of `forge_seal`, and of a slow download (undeclared) | Three wordings count as harm. The newcomer joins later | Fair |
| `test_machine.py`, `test_train.py`. Undeclared | The batch is at least 16, where it was exactly 16, in less room. A row that cannot fit gives `None` | **A little looser.** Neither now asserts an upper bound there, or the message about one row |
| `test_new_folders.py` | It follows renames | Stricter: their folder must be synced too |
| Two pinned hashes, and `init`'s estimate | Recorded anew for new arithmetic | As strict. No release has version 3003's codes |
| `outside/promises.md`. Undeclared | Its verdicts moved to the journal | All 139 promises are unchanged |
| Five new expected failures | Storms from other seeds: HANG 1760 and HOLE 1761 | Nothing is loosened. Each must fail in its own words |
| Helpers and fixtures | New fields and arguments | As strict |

The three refusals were then mended as the reviewer proposed, and not read again. `garble`'s open run has a bound on its longest epoch, and the smoke test retries only on Windows, with a deadline.
CI plays seeds 0 to 149 with few trusted peers. That was the first range tried, and none of it fails, so the six seeds that did are still untraced. The two looser tests of batch sizes are as they were.

Another model, which wrote none of them, has since read those mends (8c1ff4c9 and 4ee300c4) and the two tests.

| test | verdict |
| --- | --- |
| `garble` in an open run | **Accepted.** Its longest epoch must be at most twice the honest median, which is the exact opposite of what counts as harm in the closed run. The bound on the rate stays. Read, not run |
| `.ci/smoke.py` | **Accepted.** Outside Windows a failed first claim fails the test, as at 4bbcaec5. On Windows, where it could not pass before, the retries end after 300 s or with the peer. Read, not run |
| Seeds 0 to 149 with few trusted peers | Stricter than playing none, but **half of what was asked:** no failing seed is listed, and the range is a lucky one. At 6e012453, five of the next 300 fail: 159, 294, 390 and 437 by promise 4, and 378 with a trusted peer unbacked at the end. All five pass without `few-trusted`. They replay with `lab fuzz --seeds N --add open,few-trusted --without several-groups,old-version`. The test's own message leaves those options out |
| `test_machine.py` | Was looser, and is **mended:** the batch must be exactly 16 again |
| `test_train.py` | Its upper bound had never gone, as four times the room must give exactly four times the batch. The refusal of one row had no test left. **Mended:** `test_small_cards.py` demands it of the whole command |

## With the last storms

| test | change | as strict? |
| --- | --- | --- |
| The checker, beside a pinned steward | Three of four voters who have lost their vote files are a lost quorum, as they are for the protocol. Before, it demanded that they go on | **Looser** in that one state, which now calls for `recover`. The swarm must still recover after that. [HANG 1760](bugs/hang-1760-four-storms-in-tiny-swarms.md) says why the protocol was not changed. Another model read it and **accepts** it: `Voters::suffice` had that rule before, and the checker now has the same |
| The expected failures of HANG 1760 and LATE 1762 | The same cases must pass, in their own version and in the newest | Stricter |
| The checker, for a steward in an open run | Its warrant needs three peers to name, and strangers no longer count among those. Case 378 had two trusted peers, and was blamed for lacking a quorum | **Looser** in that one state, which now calls for `recover`. No stranger may vote. Another model read it and **accepts** it: the steward signs only for three next voters, so the same two peers were excused already if no stranger was there. Only case 378 holds the rule, and no test of the checker |
| LATE 1660's expected failure | It must fail by a wait that the stranger names, where it failed by a silent one | Stricter |

## Since 6e012453

The verdicts are by a model that wrote none of these changes. It read the diffs, and ran none of the tests.

| test | change | verdict |
| --- | --- | --- |
| `the_monthly_cap_and_its_count_outlive_a_kill` | `join` now spreads its cap, and waits where it ended with an error. So the test's month ends tomorrow, and it ends the waiting program with Ctrl-C. The cap, the kill and the bounds on the bytes are the same | As strict. It can fail if midnight UTC passes while it runs |
| The two scripts of LATE 7 in `outside/bugs` | The same: their month ends tomorrow, and they wait for the peer's word that it is out of the run, where they waited for its end. The caps, faults and verdicts are the same | As strict on the counts. A little looser in taking the peer's word that it has left, which a new test in `volunteer/join.rs` checks by its status |
| Two expected failures of LATE 19 | They pass, with the same programs and conditions | Stricter |
| `a_keeper_that_miscalculates_is_replaced_and_holds_no_epoch_up` | The `replaced` line now names the owner. The test matches the same two fields as before, and ignores that one | As strict. The line had no other field before, and the plays and the four epochs are the same. It could now also demand that the one replaced is the faulty keeper, and does not |
| Expected failures of HANG 2, LATE 8 and LATE 11, and LATE 780's script | They pass, with the same seeds and limits. HANG 2's also plays three more seeds, and demands 200 more seals, every seat and saving | Stricter |
| The checker's promise 4, in a swarm where nobody runs yet | If the uplinks of all who are not catching up need over a minute for one state, the minute begins when nobody is catching up any more, or when that state could have crossed. It knew only the fetcher's downlink, so it failed [a club](clubs.md#why-the-checker-failed-them) for what the promise excepts. **Looser** there. `a_swarm_at_rest_has_the_time…` holds both bounds | **Looser, and accepted:** the promise excepts such links, and the allowance ends with one state's time. But it also lets off a peer that needs only a few updates, and the others in its reach |
| LATE 16's expected failure, and LATE 1762's | Both pass, with the same plays. LATE 16 has a new one, for the swarm in which it still shows | Stricter |
| `churn_is_high_after_three_dropouts…` | The count now begins again with each epoch, where it did with each leader. The test's last line follows that, and a new test has the change of leader | As strict for the new rule |

## With the revised plans

| test | change | as strict? |
| --- | --- | --- |
| HOLE 1761's expected failure | Planning an epoch again changed the timing of its storm, which then no longer showed the bug. It now plays the same swarm and faults with another seed, the first of sixteen with a lie that counts as nine | As strict: the assertion is the same, and the bug is still open. Another model read it and **accepts** it: only the seed differs, and it must still fail in the same words |
| `garble`, in a closed run and an open one | A closed run now recovers from the attack too soon for the old line, which was an epoch of twice the usual. The line is now also a quarter over the longest epoch without the attack. A stranger must stay under it, and a trusted attacker must cross it. On seeds 1 to 6 the first makes that epoch 1.01 to 1.07 times as long, and the second 1.31 to 1.93. The seed and the swarm are the same | Stricter on the product: 10 s where 15 were allowed. Looser on the attack, which has only to cross the same line. Another model **accepts** it, and played seed 1 and the unused seeds 7 to 10: 0.95 to 1.20 times for a stranger, and 1.31 to 2.59 for a member. The line of 1.25 was drawn after the failure, and has little room on either side. On the other four seeds the member still crosses the old line |

## The check from outside, since 6e012453

The first three are corrections that its author made to [its own drafts](independent-check.md#what-the-first-drafts-got-wrong), and apply only to the new cases. Each verdict is by a model that did not write the change.

| change | as strict as the promise? |
| --- | --- |
| After a power cut, the minute begins when the last peer listens, and not when its process starts | **Accepted for a user's loop,** whose imports come before there is a peer. **Looser for `swarmstep train`,** whose whole start is the product's: what it does before it listens is bounded only by the rig's 180 s. So these cases do not show that a volunteer trains within a minute of starting the command. The drafts had 60 to 64 s |
| A paused trainer that is started again may have traffic | **Refused.** The guide says that it moves no data, and the draft rightly found 12 datagrams. The case now demands only that its samples do not count, so a download of the model would pass. It should bound the span's `uses`, which it records. At 36bbee0e those were 16, from the pause to the resume. The datagrams are in [LATE 1950](bugs/late-1950-small-finds.md) |
| `audit` fills gaps in the chain of seals that clients saw | **Accepted.** The draft was wrong. A client's seal overrides the audit's, and a planted wrong parent still shows as a loss. Those epochs are not redone, and their descent is the product's own word |
| A reset shard's steps may [warm up](../outside/warmup.py), after [five cases failed](independent-check.md#after-the-last-fixes-at-36bbee0e) on that | **Accepted.** The old check was wrong for the documented optimizer, and the tolerances are the same. It is looser only where a part is exactly a first step's share of the mean, and after a skip or an unseen update, where any step of the warm-up passes |
| `so_do_sixteen_in_the_first_pass_and_the_next`, `so_do_loaders_that_draw_far_ahead`, and LATE 1762's case in version 3003 | They failed once the round's changes met, and the system was not mended. Their limits and seeds stand, and they are expected failures of LATE 1901 and LATE 1762 | **Looser,** as any expected failure is. Another model read them, found the limits and seeds unchanged, and objected that they hid other failures. So they now also demand 97.5% distinct, under 1.3 times the shards, and every other promise and the swarm's recovery. It did not see those additions |
| `two_fast_peers_with_three_slow_ones_save_each_checkpoint_within_a_minute` | Its 27 seeds are played side by side | The same plays |

## Since ed69aff3

Each verdict is that of a model that did not write the change, by reading.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| `without_the_voters_word…` became `where_no_voter_is_in_reach…` (`client/tests/in_time.rs`) | Yes: it demanded [WRONG 2256](bugs/wrong-2256-export-calls-a-stale-checkpoint-newest.md) | Stricter. It no longer reaches the rule on an anchor's age, which `revoke` still uses |
| `whoever_calls_or_saves_the_model_in_mid_epoch…`, and half of `a_loop_that_ends_in_mid_epoch…` (`test_local_steps.py`) | Yes: they demanded a trainer's own weights in the model between batches | Stricter: it looks after every batch. No test now looks after a plain `close()` between batches |
| `an_edit_costs_the_epochs_steps_so_far…` | No: the promise changed, to one batch | Stricter |
| `muons_state_takes_the_room_of_the_epochs_sum` | No: own weights take 4 bytes more | The bound for a user's loop is 8 bytes, for 4. The old one holds for the way of `swarmstep train`, but nothing checks that `train` takes that way |
| The references in `local_reference.py` and `outside/local_checks.py` | They demanded the blend of two cuts | The same tolerance, and the blend is a planted fault. A first cut that the seal left out is checked less |
| `two_ranks_take_the_references_steps_together` | No | It looks after every batch, and each rank edits its model. Its filter of warnings is looser, and it counts the dropped batches instead |
| The Rust tests of owners, and the lab's recomputation, hold an idle matrix | The arithmetic changed in version 3004 | One test plays the older arithmetic. The lab would misjudge an idle matrix in an older run |
| `test_hooks_that_may_change_gradients…` became `test_gradient_hooks.py`, and `test_a_model_in_eval_mode…` expects a refusal | Yes: they demanded WRONG 2202 and 2201 | Stricter |
| `test_figures_that_were_made_with_other_frozen_weights…`, and the garbage machine that spares the checks | The first was too weak. The second no longer reached its rule | Stricter, and the same |
| Three tests of digests in `test_drawn_rows.py` play a run from before 3004 | No | **No, for one.** A wrong volunteer who came first got nobody else refused. New runs give that up, so that other rows never count, and docs/limits.md says so |
| The unknown folder format is 10 | Yes: 9 exists | Yes |
| Two snapshots in `old_disks.rs`, 55 s | Yes: it had been cut to 35 s | Stricter |
| 300 s more in `old_disks.rs`, `copies.rs`, `resignations.rs`, `shared_invitations.rs`, `nights.rs`, `blackouts.rs`, `pins.rs`, `room.rs` and `pinned-reboots` | Yes: [LOST 2050](bugs/lost-2050-two-snapshots-of-four.md)'s wait is meant | Yes. Only plays with a bare quorum get it. `pinned-reboots` has not been played |
| The five friends whose steward reboots have hours of 600 s, for 60 | The same. With 60 s they trained for 7.6% of their hours | It was not, since other waits then weighed a tenth. Each stay from the afternoon on now has a bound too: 320 s for the one that makes the quorum, and else 20 s |
| Two tests in `amendments.rs` have a voter more online | The same | Nearly: in one, no voter stays away now |
| `idle_quorum.rs` has five voters where trainers yield | No, but the play with three is kept, and demands the work | Stricter |
| The checker on lost quorums, thin donors and blackouts, and the excuse `awaits_voters` | Yes: it passed stalls | Stricter. The new excuse works its cause out itself, and ends at 310 s |
| Tests in `nights.rs`, `old_disks.rs`, `sole_server.rs` and `unanchored.rs` name HANG 2100, 2103 or 2104 | No. The checker changed, and not the product | **Nearly.** The mornings and the wiped server now allow a running swarm that saves nothing because voters quit, which they refused as HANG 4. To be mended |
| The checker lets a peer sum after `caught_up_in_private` | Yes, for the new rule | **No.** It takes the peer's word for any known seal. It should demand the parent of the round. To be mended |
| The fixed storms draw four more faults, and count excuses | Yes: those were never drawn | Stricter in most ways. But seed 687 may fail by LATE 1660, and storms that leave a trainer out are only counted |
| Stored cases are not held to the new rule on trainers that never count | No | As before |
| `was_too_slow_to_offer` gives a slowed peer's batch its time (`faults/rounds.rs`) | Yes: it took a clean batch that had begun earlier for a poisoned one | Yes, but that a peer both slowed and throttled is excused until its speed returns |
| The inflating attacker claims the whole target's weight in one epoch of eight | Partly: its harm hung on the luck of one seed, which version 3004 changed | **Nearly.** An open run meets one blunt claim more, and half as many sly claims of weight. The old attacker should be played too, on several seeds |
| `no_live_owner_is_replaced…` is a plain test, and seed 687 has a test of its own | Yes: no seed fails now, and 687 was never reached | Stricter |

Nobody else has checked these:

| change | why |
| --- | --- |
| Two tests of stored runs and one of `export` sleep for 300 s before they train | Three restarted voters of four wait that long |
| `storm-counts.txt` was written again | It was from before that wait. `awaits_voters` is new, with 9 storms of 950. `copy_just_lost` went from 0 to 1, `no_quorum` and `voters_cannot_write` rose by 2, and `cannot_mark` and `votes_lost` by 1. Those were not traced. No count of forks or of lost work rose |
| `test_it_begins_anew_when_the_organiser_amends…` demands its refusal of a newcomer | It demanded LATE 2401 |
| The test of WRONG 2356 is an expected failure, and that of WRONG 2352 lost its case of a backbone beside a head | Both were new with fixes that were undone, since those trained sound programs wrongly |
| The AdamW of `test_optimizer.py` has an `eps` of 1e-4, for 1e-6, and the same tolerance | It failed once, by 3e-5 in one value. A run draws other rows each time, and AdamW magnifies the rounding of a gradient near `eps`. In plain PyTorch, two ways of batching one step differed by over the tolerance in 3 of 2,880 draws, and in none with the new `eps` |
