# CHECK 572: fault tests were loosened after they had failed

**Narrowed.** Some are back as they were, as tests or as expected failures. The others are listed here.

## How it showed

A reading of [the changed tests](../changed-tests.md) at 31daad28 found fifteen such changes.

## What is back

| test | now |
| --- | --- |
| `epochs_close_on_time_though_keepers_keep_dropping_out` | The simulator charges the step its measured cost, and it passes |
| `an_owner_that_vanishes_among_thin_uplinks…` | Its sixth play may replace no live owner either, and it passes |
| `peers_do_not_wait_for_their_round_to_stall_when_its_only_server_has_restarted` | The first bound of 11 s is an expected failure. All are seated 4.6 s after the restart, and report to the leader, which proposes its anchor only 8 s later |
| `what_a_code_leaves_out_is_sent_later` | With the defaults and 100 steps it is `nor_is_it_over_that_bound_after_a_hundred_steps`, which passes since Nesterov's share is the momentum |
| `whatever_the_codes_seed` | That test passes by its seed: about half of the seeds are over its bound, by up to a few percent. This plays others, and is an expected failure |
| Five setups in which messages wait behind chunks | They play QUIC's order too, and pass |
| `garble` | It is held to the same line on six seeds, and passes |
| The mornings of `nights.rs` that demanded a save, and the five friends who have never met | Expected failures of [HANG 2100](hang-2100-voters-who-quit-are-needed.md) and [HANG 2102](hang-2102-a-reboot-awaits-a-claim.md), beside the present tests |
| The pin after an evening | Five friends pass on eight seeds at each of three paces. Twelve do not on 2 of 24 plays, which is an expected failure of [HANG 4](hang-04-voters-leave-in-a-long-epoch.md) |
| Second uploads | Two of seeds 1 to 16 have them in a third epoch, which is an expected failure of LATE 1501 |
| Two invitations with seven machines | Its two plays are two expected failures of HANG 24, so that mending either shows |
| `hours-and-pauses`, from outside | A paused trainer that is started again may use the network 32 times, and not without bound |

## What is left

There was no time for these:

- The tests that allow a warrant or a loss of backed epochs, which follow [LOST 7](lost-07-old-disks-vote.md) and [LOST 19](lost-19-backed-epochs-given-up.md), and the deleted expected failures of LOST 18 and of LATE 47 and 54.
- The workload of `punched-storm`, the thresholds of `torch-storm` and `dense-storm`, and the outside checker's allowances for amendments and Muon.
- The lab's allowances for hung disks, forced orders and amended targets.
- From outside, `train`'s minute begins only when it listens, and any step of a warm-up passes after a skip.
- No second implementation checks the codes. The tests of two voters and of the steward's warrants have no twins in versions from 3003 on, which have neither.
- Strangers who claim rows may cost a tenth of the epochs, where that test's first form allowed none.
- `a_helper_holds_checkpoints…` compares only the epochs' numbers.
