# WRONG 692: a pause that was set for later undoes a confirmed end

**Fixed.** From protocol version 3003 the strongest halt counts, until a resume.

## How it showed

An independent test of the operator's tools suspected it, and a run of five peers showed it. After `amend --pause --from 40` a trainer went on alone to epoch 39.
The others had `--end` confirmed at epoch 16. When the trainer returned, the run was paused, and `--close` was refused.

## Cause

Epoch numbers never fall, so the ended run skipped to 39. Amendments apply in the order of their epochs, so the pause counted over the end.

## Fix

The first fix signed withdrawals together with the end. That left out `--end --from`, which can itself be taken back.

`Settings::with` now combines halts by the strongest. A halt that is signed for another's own epoch still replaces it, or an upgrade would turn such a pause back into an end.
`--pause` on an ended run is refused, since it would do nothing.

Seals of older versions keep their reading. For such a run `amend` refuses to sign an end before a pause, in either order, and names `--upgrade`.
It also refuses a halt before one of version 3000's resumes that took another back, since a skip can come to that too.

## Tests

`nor_one_that_was_set_for_an_epoch` and the two after it, in `crates/cli/src/amend/tests.rs`.
