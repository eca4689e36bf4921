# Amendments, the end of a run, and upgrades

## The problem

Nothing in a charter could change. A new rate meant a new run and new invitations. At a rate of 0 peers computed and uploaded for ever, and a new release split the swarm.
A change must reach every replica at the same step, including one that replays a journal, carries a download through seals, or joins on another branch.

## Where the settings live

Each seal carries the whole signed list, and for each entry the epoch and the step at which it came into force. So a seal alone gives its own settings, those of the step before, and those of the next.
None of the alternatives was built: they were ruled out by argument.

| option | why not |
| --- | --- |
| Gossip the list, and apply it by epoch | A peer that hears late steps to other bits, and a cut-off branch seals what nobody else can check |
| An order in the anchor log | No epoch waits for an anchor, so the same holds. An order also replaces the voters |
| The seal names the list's hash | Every reader of a seal then needs a second fetch that can fail: a state file, a journal, `export`, `audit` |
| The seal has only the present settings | AdamW's lookahead takes back the last step at that step's rate, and `audit` would lose the changes in its gaps |
| Change only at a skip | Simpler, but each change would cost an epoch's work. A skip is now only for one that is overdue, or for a run that closes nothing |

Seals have no version field. Their last field was an option, and is now an enum whose third variant has the list, so an unamended seal keeps its bytes. On the wire an unchanged list is not sent.
The halt is written in the seal though it follows from the rest: old seals went on past their schedule's end, and working it out for them would have changed which are checkpoints, and so their ancestry.

About 80 places read the target or the codec from the peer's charter. Giving each a seal would have made every later one a chance to forget. So that charter is replaced between rounds, and only jobs
that outlive a round carry their own.

## What confirmed means

A rollback goes to a seal that lacks the amendment, and "lower the rate, then roll back" is the main use. So peers also keep the newest list beside their handovers, which are synced before a vote.
An anchor whose head has the list thus proves that a quorum has it on disk, with no new vote or receipt. A peer tells its leaders of a list that its round's parent lacks, and that one rule covers
delivery, rollback, lost branches and restarts. Waiting for a saved checkpoint would have taken up to a whole interval, and would not have outlasted a rollback.

## The end

A schedule that reaches 0 ends the run at the step whose rate is 0, and not one before: that step takes the lookahead off. One that ends above 0 goes on, as it did.
Holders cannot tell that an export is complete, since it takes chunks from five of them, and any member can export. So they stay until the organiser closes the run. Voters stay too, or nothing could confirm that.

## Upgrades

The handshake's number keeps its place, with the count of older versions in its upper half. The transport's version and the protocol's became one, so that an amendment can name it. It begins at 3000,
above the 2021 that older releases compare it with, so they too advise an upgrade. The trial release is this tree with a few edits, built without optimisation. A run-time switch would have been cheaper, but would put
test code in the product, and could not add a message that the older binary really cannot decode.

## What was checked

The simulator works out each update's settings by itself, and mixes the rates and the clipping into its symbolic states. From seed 1000000000000 on, storms have 2 to 8 amendments,
which the organiser stops sending once they are confirmed. Of the first 216 seeds three failed, and real peers found two more bugs:

| found by | what was wrong | now |
| --- | --- | --- |
| seeds 96 and 208 of that range | A skip for an amendment left a straggler two epochs behind | It waits for stragglers, as an update does |
| seed 205 | A peer on an old disk came to a pause that had long been lifted, from an epoch that it could never reach | A halted run skips to its resumption |
| a real trainer that stood still | It is always forecast to need as long again, so no seal came, and the command waited for ever | A close that is over a minute off is given up |
| Python | A batch that missed its epoch was let go only at the next batch, and a halted run has none, so `step()` hung | The node lets it go at once |

Two further ranges, from 300 and (with `--one-state`) from 500, were stopped before their ends, on 1f264f75. Four seeds had failed by then:

| seed of that range | what the checker said | |
| --- | --- | --- |
| 572 | A saved checkpoint was deleted. Two branches had each paused by a skip on one state, and the loser's holders deleted their files of it. The saved one's five holders kept theirs | Such a twin is now kept |
| 313, 352 | A wait for a newer state had no cause, at the instant of the anchor that ended it, 30 ms and 4 ms before the peer said so | [Mended since](fuzzing.md#three-seeds-that-amendments-left-untraced) |
| 568 | A peer with a replaced disk told epoch 6, after 7 on a branch of its own | [The checker's mistake](fuzzing.md#three-seeds-that-amendments-left-untraced) |

Seeds 700 to 799 passed on a later commit, with overlapping rounds.

Five PyTorch peers, of which one was killed every 10 or 18 s, went through a new rate, codec, target and clipping, a pause, a rate of 0.3, a rollback, a cool-down and `--close`, once with AdamW and once with Muon.
All five finished with the bits of the last file of `export --follow`. Each `amend` took 6 to 9 s, with epochs of about a second.

## What is left

- Two copies of the organiser's folder can each sign a list. The anchored one counts. If a rollback then goes back beyond both, a peer that slept with the other may get that sealed first. `amend` then shows what is left out.
- A peer cannot tell that the organiser has signed something of which it has not heard, so a cut-off branch goes on under the old settings, or past a pause, until it meets the others.
- A trainer that is away at the end waits for a quorum, like any peer that starts, if the others have all left without `stay()`.
- The sampler's heuristics for leaving a lane keep the first target.

## Found by reading

A reviewer who had not written the code found two faults that no seed had.

- **A run that halted on an ordinary checkpoint never saved it, if slow disks had left that one out.** The skip that halts it is no new checkpoint. Holders now store the one that they left out.
- **Rows were dealt by the first target.** After a large rise, a pass could have fewer rows left than an epoch needs.

One is not mended: when a batch of up to eight replayed steps ends on a wrong hash three times, its first update is blamed. That costs a download.

## A value that is already in force

`amend` signed only what differed from the settings at its epoch. So `--lr 1 --checkpoint-every 7 --from 12` at a rate of 1, and then `--lr 0.25 --from 8`, left the rate at 0.25 for good.
A value that is named with `--from` is now signed, unless that very amendment is signed already. Keeping every change would have been wrong too: `--cool-down` works out a peak rate that nobody named,
and that would have undone a later `--lr`. It names one only if the fall begins off the peak, as it did.
