# What only appeared at full size

We expected the first run on a hundred machines to fail, or to fall well short of the simulator. It closed 173 epochs an
hour against 178. [The results](earlier-measurements.md#on-a-hundred-machines) held three faults all the same, and none showed in the rate. The
third is [links that only seem to collapse](collapsing-links.md#links-that-only-seem-to-collapse).

## One owner for a whole group

In partition-heal two peers passed 3 GB, where the next took 1 GB. Both hosted a group on the small side of the cut, just
after its muster. A new host starts with a stand-in layout that gives it every chunk, and stops moving chunks once anything is
offered. After a muster members *arrive* with offers, so the stand-in was never replaced: one peer took in all of 34 members'
gradients. The simulator had the same bug, but it counts no memory, and we had put its long epochs after a cut down to the cut.

Now the stand-in is never kept (1c89e72). Simulated, five-donors for 150 s with 120 peers cut off together, at nine moments
across an epoch:

| longest epoch, s | | | | | | | | | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d5691f6 | 68 | 50 | 64 | 37 | 33 | 35 | 107 | 89 | 39 |
| with the fix | 22 | 50 | 30 | 37 | 35 | 35 | 50 | 39 | 40 |

## Two epochs behind at the start

Simulating partition-heal for comparison broke promise 4, long before its cut: three DSL peers still lacked the first update
when the second was sealed. The first round deals its roles before any uplink is measured, so its update spreads slowly, and the
second comes soon, because peers have computed ahead. A seal already waited 3 s for such peers. But that is counted from when
the samples are in, and the close takes 3 s anyway, so it held nothing back.

Open-lexicon had not shown it because its churn never stops for a minute at the start, and the promise holds only in a calm.

| partition-heal's first 45 s, 21 seeds, simulated | runs with a violation |
| --- | --- |
| 09b7f62 | 11 |
| waiting up to 9 s in the epoch after a muster (9b55601) | 0 |

The median epoch moved by 0.3 s at most. We did not lengthen the wait in every epoch, since one slow link would then set the
pace. So a seated peer that needs nearly a whole epoch for each update still has no margin.

Fuzz seed 4431 then showed a second hole: a round that began with enough samples sealed in 0.3 s, before those who were behind
had checked in to say so. No seal is now made in a round's first second unless the whole roster has been heard (c936895).
