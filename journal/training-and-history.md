# Closing the wrong answers in training and history

What the work after c82c81d5 reached, and what it missed. Each decision has a page of its own.

| aim | reached | missed |
| --- | --- | --- |
| [The library runs the backward pass](minimize.md) | None of 88 loops is silently wrong, and one sound loop is refused. Eight volunteers under kills end within 0.3% of one process, for a tiny Llama and a tiny Mixtral | The checks cost 0.6% on distilgpt2, but 2 to 5% on short rows and toy models. The host still waits for a card with BatchNorm, listed buffers or several ranks. The package has about 11,700 lines, where 8,700 were expected. No fresh install was tried |
| Jobs with no code | [Rules from modules](roles-from-modules.md), balancing losses, start tokens, published data sets, rates for trained weights. [99% of a pass's rows are distinct](row-leases.md), from 65% | Models for which `transformers` computes no balancing loss get none, and `init` says so |
| Amendments | WRONG 484, 520, 612 and 692. `amend --script` and `--sources` | [HOLE 1200](bugs/hole-1200-replaced-script-runs-again.md), [HANG 1201](bugs/hang-1201-batch-size-costs-the-quorum.md) |
| [Nobody decides alone](the-pin.md) | LOST 7 and HANG 420. With the first peer on, friends who switch off train 99% of their hours, from 31 to 58% | Gaps between saves grew to as much as 62 hours. Part of HOLE 100 is left. HANG 124's case cannot be had safely. No month was played |
| One promise about disks | Peers answer 42 s after a power-off, from 70. HANG 122 | Against two snapshots among four voters, the sound voter may be 30 s late, where it could be 50. With exactly three voters, all must return |
| [Fuzz what ships](fuzzing.md) | A stream for each feature, and pinned cases as files | About 5,000 storms were played in place of 100,000, and few of them since the pin. A storm takes 4 to 5 core-seconds |
| [Count the rules](reasons.md) | Restarts, changes of leader and sends have reasons, which the fuzzer counts | No rule is removed, and the named durations rose from 220 to 225. There is no single timer or test of presence yet |
| Less source | 73 scripts and the inference of loops are gone, and the office is out of the node | The source has grown by about 2,600 lines |
| [The loss gate](one-process.md) | Its reference is one process. `factored` is about 6% above it, nearly all from the uploads' code | That gap is open. No graphics card could be had |

## Checks by others

Models that had only the documents used each feature.

- **Training.** About 120 losses and 45 data sets showed four silent faults: a model left in `eval()`, a noisy loss with another target, a TSV with no quoting, and `map`'s cache files. All four were mended, and a second tester confirmed that.
- **The promises.** On the pin as it landed, 25 cases on real peers held, with 17,653 answers and 284 saved checkpoints: clubs, snapshots of the steward, power-offs, and a rolling upgrade from c82c81d5. Ten faults that were planted in the record were all caught.
  That was before the wait for voters rose from 20 to 40 s. It did not try `go_on_alone`, revocation, rollbacks or undialable peers beside the pin.
- **The changed tests** are [listed with their verdicts](changed-tests.md#since-c82c81d5).

## What we got wrong

Eight changes that were built side by side kept 32 cores at a load of 50 to 130, and most of that was the compiler. That is why so few storms were played. The large changes also landed late and together, and broke five groups of tests that nobody had run on them.
