# Short rounds, real peers and local steps: what was reached

From db21311a. Each row's page has the method, each change's own gain, and what failed.

| | before | aim | reached |
| --- | --- | --- | --- |
| [800 real peers at 400M](where-the-time-goes.md), an epoch | 156 s, then 38 | twice the limit of 15 s | 78 and 50 s, then 21 to 26 |
| 128 real peers, epochs an hour at 32,768 and 8,192 samples | 175 with 100 peers | 205 and 420 | 196 and 344 with `factored`; 167 and 230 with `trellis`, the default |
| [Simulated at 8,192](one-planner.md), the worst of five seeds | 278 | 450 | 382; 380 and 384 with 800 online |
| its worth, and the uploaded bytes that count | 0.19, 44% | 0.19, 90% | 0.22, 94% |
| [Simulated at 32,768](wavefront.md) | 198, once headers are charged | 220 on 110 MB | 205 and 222, on 148 MB |
| [Uneven swarms](muon-on-every-member.md), share of compute | 46 to 91% | 85% | 50 to 91%. Three of ten got worse, and servers-by-night fell from 69 to 50% |
| The longest epoch when a tenth die, and when the fibre leaves | 48 s, 121 s | 35 s, 70 s | 33 and 42 s; 87 to 111 s |
| [Crowds](catching-up-on-every-uplink.md), over what the links allow | | 1.25 | 1.06 to 1.5. Two kinds still break promise 4 |
| [An owner's QUIC](network-costs.md), core-seconds a GB, on a quiet machine in four runs each | 10.5 to 11.4 | 6.5 | 6.3 to 7.7 |
| [Muon](fast-arithmetic.md), core-seconds | 39 to 42 | 33 | 23 to 24 with AVX-512, and 41 to 54 without |
| [300 peers on four cores](overload.md), the first epoch | never | | 49 to 53 s |
| Healing's share of the rate, and memory's growth an epoch | | 80%, none | 74 and 85%; 0.5 to 0.7 kB |
| [Loss over one process](trellis.md), at the same settings | 7.4% | 2% | 5.8%. No code of these bytes can reach 2%; `trellis-3.2` has 1.5% |
| [Local steps](local-steps.md), eight real volunteers | | the same loss on a fifteenth | that in coded bytes, and a seventh to a ninth on the wire. A fiftieth costs 7% |

## What to do next, in order

1. **Let undialable fibre sum,** or make sums cheaper. The dialable fibre's processors and links set the pace at full size.
2. **Have `init` count arithmetic,** so that it takes `factored` for short epochs. `trellis` has not been optimised.
3. **The second epoch at full size,** and [the newcomers](bugs/late-1500-newcomers-beside-short-rounds.md), whom the planner leaves nothing.
4. **Have the fuzzer draw `trellis`, local steps and undialable keepers.** It plays none of them, and only some 700 new seeds were played, each before some later change.
5. servers-by-night's fall, [repeated uploads](bugs/late-1501-top-ups-repeat.md), and links that collapse at 400M, where epochs take up to two minutes.

## Not run

No graphics card could be started. The larger models of finality, `make planted`, `make demo` and the comparison with hivemind were not run again. The planner's last mix of formats was not put through the gate, though mixes near it were.
`nor_is_it_over_that_bound_after_a_hundred_steps` passes by chance, at 0.059997 against 0.06, and the old arithmetic fails it on half of all seeds.
