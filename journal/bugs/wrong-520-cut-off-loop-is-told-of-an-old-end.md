# WRONG 520: a busy loop that is cut off is told of an end that has been taken back

**Fixed.** A loop that comes for an end which its peer already had is told only after a read of the voters.

## How it showed

An independent test of the fix for [WRONG 295](wrong-295-end-is-told-after-a-resume.md) found it, and 07173f4d has it too. A loop was in a batch of a minute as the run ended. Its peer confirmed the end, and was then cut off, awake.
The organiser resumed the run, which saved epoch 117. The loop's next `step()` told it `ended` at epoch 25.

## Cause

The peer asked the voters when it had the last state, and not when its loop came for the answer.

## Fix

`wait`, in `crates/python/src/node.rs`, makes the read that `backed` makes, if the peer was at the end when the call began. A loop that was waiting already needs none, since its peer's own read came during the call.
A close is never taken back, and `go_on_alone` asks for no proof, so those need none either.

## Cost

The peer cannot tell a cut from voters who have been switched off. So a slow loop that outlasts them waits for a minute (`patience_s`), and then gets `StoppedError`, where it used to be told `ended`.
A pinned steward answers alone, so the first peer is enough. Before the pin, one of four trials beside the first peer got that error.

## Tests

`python/tests/test_late_ends.py`, and `a_peer_that_is_cut_off_through_a_resume_cannot_confirm_the_old_end_for_its_loop` in `crates/protocol/tests/hostile/amendments.rs`.
