# WRONG 3: after one `continue` the seals name the wrong rows

**Narrowed.** The very next `step()` raises, unless the batch was left out where counting cannot show it.

## How it showed

A loop left out one batch without `skip()`. From then on every seal named other rows than were trained on, and with two batch sizes each got the other's weight.

## Cause

The sampler raised only if the loader's lead grew three times in a row.

## Fix

The lead must stay what it was at the first step, or fall at the end of a sampler that has a length. Otherwise `step()` raises before it hands anything in, until the loader is begun again.

## Tests

`test_the_step_after_a_batch_that_was_left_out_unsaid…` and `test_two_steps_for_one_batch_are_refused` (`python/tests/test_inputs.py`) failed before. `test_a_batch_that_is_left_out_unsaid_before_the_first_step_is_noticed` is the expected failure.

## Cost

A prefetcher whose lead varies is refused, and so is a loop that fetches several batches and then steps for each.

## Attacks

Not refused, rightly: workers with several depths of prefetching, persistent workers, samplers with a length, and accumulation mixed with `skip()` and a GradScaler.
But the gradient of a refused batch stayed in the model, and a loop that began its loader again, as it was told to, handed it in under other rows. So did
one that had accumulated batches left over at the end of a pass. Beginning a loader now clears the gradients: `test_the_gradient_of_a_batch_that_no_step_took…`.

That also cleared, unsaid, the gradient of a penalty that a sound loop had computed before a pass drew its first batch. They are now cleared only after a refused step, or
if the last pass or sampler left batches that no step has taken: `test_a_gradient_that_is_made_before_a_pass_draws_its_first_batch_is_kept`, which failed before.
A loader with workers that is left in mid-pass has always drawn such batches, so begin the next before any `backward()`.

A step that raised because its `loss` had several values had already taken its batch, so its gradient was then kept for the next pass. The loss is now read
first: `test_nor_is_that_of_a_step_whose_loss_was_no_number`, which failed before.

## What is left

A batch that is left out without `skip()` before a loader's first step, or among the last that a sampler with a length has drawn ahead, looks the same as reading ahead. The seals then name that peer's rows one batch late. Call `skip()` for every batch that is left out. Only a loader of our own, which would see each batch reach the loop, could tell.

Read, and not reproduced: an interrupt between taking a batch and handing it in may leave its gradient for the next step. Call `zero_grad()` after catching one.
