# Shortening the round at 400M

## The problem

With [owners that step](owners-optimizer.md) and [fitted uploads](small-codes.md), lexicon-400m closed 178 epochs an hour where compute allows 237.
Cable's upload of 53 MB takes 12.1 s at 35 Mbit/s, so if nothing else took time the rate would be compute's. The rest of an epoch was 7.5 s:

| from the seal, 200 online | s | the least that it could take |
| --- | --- | --- |
| until cable has cut and encoded | 1.0 to 2.5 | 0.3, for the seal and the layout to arrive |
| cable's upload | 12.4 | 12.1 |
| until fibre's have arrived too | 0.5 to 1.2 | 0 |
| the groups sum, and send 153 MB each | 3.2 | 1.1 to send with all their dialable uplinks, and 0.7 to sum |
| the keepers step | 0.9 | 0.5 with fifty of them |
| the deciders fetch, apply and vote | 1.8 | 0.3 to fetch, 0.5 to apply, 0.2 for messages |

## What we tried

Simulated with 200 online for 130 s, on one seed, so a difference under 3 is noise. Each row differs from its control in one change, except where it says so.

| change | epochs an hour, without and with | verdict |
| --- | --- | --- |
| A fast owner may have 22% of its group's chunks, not a sixth | 183, 191 | **Kept.** Three fibre owners had left cable 45% of the sum to send. The busiest peers move 550 MB, not 470 |
| Cut up to 0.75 s early, not 0.15, for the forecast's age | 187, 191 | **Kept.** The close had waited for fibre |
| A slow machine's batch is tagged for the epoch that it can reach, and its format follows its last share | its samples used: 46%, 73% | **Kept.** The two were not measured apart |
| Begin a long upload by the last epochs' timing, ahead of the forecast (dcaa08a1) | 189, 191. **With `fitted-1of8`: 221, 189** | Removed |
| Newcomers get an eighth of a busy uplink's bytes, not of its chunks (e0de1416) | 191, 191. With no fibre: 123, 124 | Removed. These runs had only a few newcomers, so a crowd may need it |
| Owners with under a fifth of the fast ones' uplink get no chunks | 178, 169 | Lost, and the busiest moved 775 MB. It was a two-line trial, and was not committed |
| Group sums of 2 bits, not 3 | 178, 182 | Not taken: it adds noise, and [the gate](loss-gate.md) has no room |
| `fitted-1of4`, with both of the two rows above | 178, 202 | The same |

Two more changes were made from reading the code, and were not timed. A state that is only the weights has as many chunks as an update, and was taken for one.
And an owner kept a sixteenth of the state's size in parts, which had become 100 MB, so a fibre owner would have written 270 MB to its disk in each epoch.

## With 800 online

| code | scenario | seed | epochs an hour | MB: mean, busiest hundredth | worst class's samples used | longest epoch, s |
| --- | --- | --- | --- | --- | --- | --- |
| with both removed changes (8604d18b) | whole, half of it calm | 101 | 196.4 | 132, 590 | 66% | 22 |
| the same, `fitted-2bit` | the same | 101 | 188.8 | 160, 731 | 65% | 32 |
| the same, `fitted` | 170 s of churn | 13 | 192.5 | 131, 585 | 65% | 21 |
| without them (b9d2e305) | 400 s of churn | 201 | 187.9 | 137, 580 | 73% | 21 |
| | | 202 | **177.8** | 143, 648 | 61% | 28 |
| | | 203 | 184.4 | 135, 589 | 73% | 26 |

None broke a promise, but only the first two had a calm. The median epoch rose from 18.1 s to 19.0 s, so at this size the early cut was worth about 9 an hour, not 2. The seeds differ, so that is not certain.
It should come back in a form that acts only when the last epoch had samples to spare.

## Wrong guesses

- That to cut early costs nothing, since the next batch counts toward the next epoch. It moves samples from this epoch to the next. Where compute sets the pace, this epoch then falls short and
  needs a second upload from everybody, and the next is early: 14 s and 22 s in turn. We saw that only because we tried a codec that we had not tuned for.
- That the wait for the first forecast was worth 2 s. With 200 online most of that was the forecast's lateness, which a wider margin removes.

## What is left

**Cable's uplink is idle for 6 s of every 18.5.** A smaller code reaches 221 an hour, but fails the gate. The other way is to upload for the next epoch while this one is summed and sealed.
That needs groups and layouts that outlast a seal.

With no fibre the rate is 124, and with a tenth dialable 101. In the second, sending the groups' sums takes 15 s.
