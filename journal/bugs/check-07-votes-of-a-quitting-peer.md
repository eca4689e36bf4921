# CHECK 7: the checker missed the restart of voters that had voted as they quit

**Fixed.** It blamed an anchor that the rule allows.

## How it showed

The fuzzer found it at cdce093, and 0c8a5b6 has it too. `lab fuzz --seeds 100004321` said: "anchor 0.14 has a head that goes back from the last one, though no voter has stopped".

| at | what happened to the four voters |
| --- | --- |
| 29.58 s | They seal a skip from epoch 0 to epoch 4 |
| 29.62 s | All are told to quit |
| 29.69 and 29.84 s | As they leave they make anchors 12 and 13, whose head is the skip |
| 30.34 s | All start again. The storm has put their stored states back, so none has the skip |
| 32.05 s | They make anchor 14, whose head is epoch 0 |

The skip had no update, and had been told to nobody. Nothing was saved before 122 s, and nothing saved was lost.

The same fault did lose backed updates, at the blackouts of 26.4 s and 62.2 s: four each time. Every voter was back, and no disk had them.
That is what is left of [LOST 19](lost-19-backed-epochs-given-up.md#what-is-left), and the lab prints it as the excuse `blackout_loss`.

## Cause

A head may go back if a voter has stopped since it voted for the last anchor. `crates/lab/src/check/anchors.rs` looked for an `offline` line since the anchor before that one.
But that line says when a peer was told to quit, and the peer votes until it has left. With two anchors in that time, the stop seemed to have come before the votes.

## Fix

A voter has also stopped if it was told to quit, signed the last anchor, and was started again only after that anchor.

## Tests

`a_head_may_go_back_after_the_restart_of_a_voter_that_signed_the_last_anchor_as_it_quit`, in `crates/lab/src/check/tests/history.rs`, failed before.
It has four cases that are still blamed: the voter's new process signed, it has not been started again, it did not sign, or it only slept. The seed passes, and plays out as before.

## Cost

The checker [lets this case pass](../changed-tests.md). The peers and the simulator are unchanged.
