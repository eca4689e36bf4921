# WRONG 643: a short step shrank if the loop accumulated by hand

**Fixed.** [Nothing is accumulated before it is handed in](../minimize.md), so there are no short steps.

## The fix

A volunteer who still divides by N is refused if the run has the organiser's reference: see the case named WRONG 643 of `test_a_faulty_loss_is_refused_before_any_wrong_update`, in `python/tests/test_losses.py`. Without that, [the first trainer's](../one-reference.md) takes its place.

The rest of this page is about the code at c82c81d5, which has been deleted.

## How it showed

An independent test of the clients found it at aca1f257, with a script (`outside/bugs/open/wrong_643_accelerate_by_hand_shrinks_short_steps.py` at c82c81d5).
An accelerate loop called `accelerator.backward(loss / 4)`. A step that `skip()` or the end of a pass had cut short had only a part of its gradient, and updates were up to 34% off.

## Cause

Only the framework's own divisor was made up for.

## Fix

Once a step of N batches has had each loss divided by N, a shorter one with that coefficient is scaled up, in any loop. If the loop has itself scaled the gradient up, it is left alone.

## Tests

`test_a_short_step_counts_as_fully_as_any_other`, in `python/tests/test_accumulation.py`, which failed before.
`test_a_short_step_before_any_whole_one_counts_fully_too` is expected to fail. No fix for that has been tried.

## Cost

A short step is dropped if it is not known how the loop has scaled its gradient, as on a graphics card in most steps. One that comes before any whole step counts as the loop made it, as it would in one process.
