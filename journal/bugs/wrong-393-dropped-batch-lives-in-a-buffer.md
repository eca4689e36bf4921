# WRONG 393: a dropped batch's garbage lived on in a buffer

**Fixed.** No later batch hands it in.

## How it showed

An independent test of the connectors found it. A model kept its largest input in a buffer. After one batch of garbage had been dropped, the peer was left out as faulty for 66 batches, or if it trained alone the run took the garbage up.

## Cause

The fix for buffers that a loop sets only once repeats each change until the state has taken it up. It did not ask whether the batch had been sound.

## Fix

An unsound batch's changes are forgotten. A float that has grown over a hundred times is never repeated, since the loop may have skipped that batch, or the swarm have left it out.

## Tests

`test_garbage_that_a_dropped_batch_leaves_in_a_buffer_goes_with_no_later_one`, in `python/tests/test_buffers.py`.

## Cost, and what is left

A loop that sets a buffer just beside an unsound batch must set it again. So it must if it raises one over a hundred times beside a batch that does not count, and `step()` then warns.
