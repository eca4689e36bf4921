# A smaller step, and an exact cut

## The problem

lexicon-400m closed 208 to 214 epochs an hour at 131 MB, against targets of 220 and 100. With uploads of 1 of 8 it closed only 4 an hour more, so bytes were not all that bound it.
Counting the record's samples showed why: 3.9% more were offered than the target. Half of those came too late, and half swelled the epoch.

## The cut

The forecast gives the time at which the *last needed* upload ends. Once the slow uploads are under way that time no longer moves, so fibre computed until then, though enough had been cut.

Simulated with 200 online, uploads of 1 of 8 and seed 403, where compute allows 229. Each row is one run of twelve epochs, with the simulator's earlier costs.

| | epochs an hour | samples of the slowest machines that counted, in ten epochs | |
| --- | --- | --- | --- |
| a step of 1 of 32 | 217.4 | 684 | With 1 of 16 it was 215.1, in a longer run |
| **and an upload counts from when it may be named** | 222.4 | 588 | Chosen. It changes nothing where there is no head start |
| in its place, curves centred and aged by 0.3 s | 222.5 | 572 | As good, but it changes every swarm |
| the first, and a slow batch waits if the next epoch's forecast says that it would end late | 222.1 | 636 | That forecast exists only during the close |
| and a cut waits for the running batch | 221.9 | 648 | No batch of the fast classes was dropped, but as many samples came late |
| in its place, a head start more counts as in reach | 222.3 | 648 | Kept |
| **and the slow batch goes by the last epochs' lengths** | 222.3 | 708 | Chosen |

Those that lost were trials of a few lines, and were not committed. With 800 online the last row but one closed 225 an hour, of 232, at 93 MB. Its busiest hundredth moved 408 MB,
so a fast owner now has at most 2.5 even shares of its group's sum, not 3. That change was not measured alone.

## The step

At width 64, with 180 contributors and uploads of 1 of 8+, one run each:

| step | MB at 400M | held-out loss |
| --- | --- | --- |
| 1 of 16 | 19 | 2.8748 |
| **1 of 32** | 12.5 | 2.8756 |
| the same with lookahead 5 for 3 | | 2.8849 |
| 1 of 64 | 8.6 | 2.8975 |

We expected the longer lag to want more lookahead. Stored runs name `factored`, so the smaller step is a codec of its own, `lean`.

## Which uploads

[Both `lean` and `lean-1of8` pass the gate](loss-gate.md#with-four-times-the-batch), and the rule is then to choose by the hours to a loss. At a quarter of that batch, 23% more epochs gained 0.013 nats.
By that slope `lean` needs 1.1 to 1.2 times the epochs of the old default, and `lean-1of8` 1.45 times. No gain in rate makes up for that, so `init` chooses `lean`.

## The factors' products

They now take four rows at a time, in explicit vectors, with the same bits. In three pairs of runs on a busy machine, encoding took 6.4, 4.1 and 6.0 ns a value before, and 3.9, 4.1 and 3.5 after.
A part of a sum of 64 took 1.6, 1.3 and 1.7 ns, and then 1.2, 1.3 and 1.1. The rotation is now the largest share.
