# Caps and hours

## The problem

`train --hours` and `pause` stopped only the computing. The peer went on following, summing and serving, and held the card. On a toy run a volunteer outside its hours used up a cap of 10 MB within two minutes, with no sample counted.
And work is dealt by uplink, so the faster a capped link was, the sooner its month was over.

## Leaving

| option | outcome |
| --- | --- |
| The loop leaves between batches | Not built. A club's peer often waits for others inside a call, and a script has no such place |
| **A thread closes the node** | Chosen. The loop's next call raises, wherever it is. So `--hours` and `pause` now work for scripts too |
| Drop the model, and empty PyTorch's cache | Kept for Windows. A CUDA context and compiled code stay |
| **Replace the process** | Chosen elsewhere. The waiting process has never imported PyTorch. It was tried with no card: a test checks that under half of the memory is left, and no socket |

A pause becomes an absence after five minutes. That is arithmetic: a follower at 400M moves some 5 MB a second, so by then it has spent a download of the state.

The peer leaves as at Ctrl-C: it resigns its vote, finishes its part of the round and stores its state. Its shards go to other keepers, **but their momentum does not.**
In a club of five that would be 640 MB from a home uplink, and [resets have cost no loss that showed](muon-on-every-member.md).

## Spreading the cap

| option | outcome |
| --- | --- |
| Slow the link to the cap's mean rate | A peer that cannot carry an update an epoch is of no use at all |
| Each day gets what is left, over the days that are left | A peer whose download is larger than a day's share would come daily, and never train |
| **Each day adds an equal share** | Chosen. A stay may overdraw until it has moved twice what joining took, and then days are skipped |

Days turn at midnight UTC, so the capped members of a club come back together, which saving needs. `train` and `join` spread. A user's own loop has nobody to start it again, and leaves at the whole cap as before.
`join` at first did so too. It now stays as a process, and starts a new peer when the date or the folder's cap allows. It also waits for the next month, where it used to end with an error: otherwise each month's last day would end it.
The stored count was padded with zeros, which read as "the first of the month" in its two new fields.

## Serving nobody

A capped peer says so in its roster entry. While its group has a dialable member with no cap, it gives its uplink as zero, so it is last in line for every role. It owns chunks only if no other candidate is left, and an asker
orders from it only after a second in which nobody else has had anything, or six with no progress. So it still hands on the only copy of a checkpoint, and carries a run that has no other server, with a warning.

We first meant it to give a tiny uplink and no flag. But in a club where all have caps, all would then stand back together, and every estimate of time would be wrong.
The donors' quota would not do either: an asker insists after 24 s, and a large state always takes longer.

Simulated, `scenarios/uneven/club.toml` at 400M, with caps on four of the twelve, one seed:

| | no caps | caps |
| --- | --- | --- |
| a capped member on cable that can be dialled sends, GB an hour | 11.4 | **2.2** |
| one on fibre that cannot | 14.7 | **3.3** |
| the uncapped member on fibre | 23.8 | 32.5 |
| epochs an hour | 130 | 117 |
| what a counted sample is worth, over the whole run | 0.55 | **0.30** |

**The smallest format is dear.** It is `t0.25` here, in place of about `t1.2`, and its noise is in everybody's update. Each epoch's download is not made smaller, so it buys less time than its bytes suggest.
The best format for a given number of bytes is probably a middle one, which was not tried. Runs with local steps have one format, and lose nothing.

Runs before version 3003 have no flag, so there a capped peer only takes the smallest format.

## What was checked

`crates/lab/tests/caps.rs` has the traffic, a run whose only servers are capped, and capped holders of the only copies. `python/tests/test_absences.py` has real processes. `lab fuzz --add caps` gives caps to most classes of a storm, and 70 such seeds passed.
By hand, on four real peers in a network namespace, a capped first peer was the only one that could be dialled, and left in a pause. It warned of both. The others trained apart, said who was away, and saved again when it was back.
