# WRONG 520: a busy loop that is cut off is told of an end that has been taken back

**Open.** Nothing saved is lost. The trainer has to be started again.

## How it showed

An independent test of the fix for [WRONG 295](wrong-295-end-is-told-after-a-resume.md) found it, and 07173f4d has it too. A loop was in a batch of a minute as the run ended. Its peer confirmed the end, and was then cut off, awake.
The organiser resumed the run, which saved epoch 117. The loop's next `step()` told it `ended` at epoch 25.

## Cause

The peer asks the voters when it has the last state, and not when its loop comes for the answer (`crates/protocol/src/peer/finish.rs`).

## Tests

`a_peer_that_is_cut_off_through_a_resume_stops_telling_of_the_old_end`, in `crates/protocol/tests/hostile/amendments.rs`, is expected to fail.

## What is left

No fix has been tried. The peer cannot tell that cut from an end after which the voters have been switched off. If it asked again, every slow loop that outlasts them would wait for ever.
