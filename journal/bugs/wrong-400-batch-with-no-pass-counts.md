# WRONG 400: a batch with no backward pass counted under a connector

**Fixed.** [The library now runs the backward pass](../minimize.md).

## The fix

A batch travels with its ids and is handed in alone, so no count can drift. A loss function that calls `backward()` is refused, and so is a `Trainer`'s own `training_step`.

The tests are the cases named WRONG 400 in `python/tests/test_losses.py`, and `test_what_ran_a_backward_pass_of_its_own_is_told_the_upgrade_step_before_it_joins`, in `test_users_parts.py`.

The rest of this page is about the code at c82c81d5, which has been deleted.

## How it showed

An accelerate loop called `loss.backward()` itself, and left every third batch out with `continue`. Those rows were sealed with no gradient, and 11 of 12 updates were wrong, by up to 41%.
A `Trainer` with a `training_step` of its own did the same. So did a batch that such a loop threw away with `zero_grad()`.

## Cause

The connector knew only of the passes that went through the framework's own call. If it had heard of none, it took every batch to have had one.

## Fix

It then goes by the passes that autograd shows. A step with fewer passes than batches raises, and a batch that was thrown away does not count.
It also notes how many passes follow a batch that was fetched by itself. If no more than that follow several batches, one was left out, and the step raises.

## Tests

`python/tests/test_users_parts.py`: `test_a_batch_that_had_no_backward_pass_is_refused`, whose case with two passes is expected to fail, `test_so_it_is_among_several_passes_once_the_loop_has_shown_how_many_a_batch_has`, and `test_a_batch_that_is_thrown_away_after_a_plain_backward_pass_does_not_count`.

## Cost, and what is left

A loop that adds several batches' losses before one `loss.backward()` is now refused, as it already was with `accelerator.backward`.

A loop that makes several passes for each batch, and leaves a batch out without `skip()`, still has those rows counted until some batch has come by itself. It draws two batches and then makes two passes, and so does a sound loop that fetches a step's batches first.

## Attacks

An independent test followed the error's advice in an accelerate loop that accumulates with its own `(loss / 3).backward()`. After a `skip()`, the rest of the step counted with a part of its gradient, and updates were 10 to 35% off, as in earlier releases.
The connector cannot know such a loop's divisor, so it now leaves that step out, and warns. `test_spellings.py` has `test_a_step_that_skip_cuts_short_does_not_count_with_a_part_of_its_gradient`.
If only the loop knows that it accumulates, a short step that comes before any full one still counts.
