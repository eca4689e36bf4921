# WRONG 3: after one `continue` the seals name the wrong rows

**A limit.** The very next `step()` raises, wherever in a pass the batch was left out. A loop that computes on another batch than the one that it drew cannot be noticed.

## How it showed

The review of b89677d found it.
A loop left out one batch without `skip()`. From then on every seal named other rows than were trained on, and with two batch sizes each got the other's weight.

## Cause

The sampler raised only if the loader's lead grew three times in a row.

## Fix

Every batch that has been drawn and that no step has taken must be with the DataLoader's workers, or with a prefetcher of which the sampler was told (`ahead=N`).
Otherwise `step()` raises before it hands anything in, until the loader is begun again. A first fix took the lead from the first step, and so missed a batch that was left out
before it or at the end of a pass. The workers' share is now read from the loader's iterator, which also shows `in_order=False`: that is refused. At the end of a pass a
prefetcher's batches cannot be told from ones that were left out, so those steps hand nothing in. A step that raises, for whatever reason, clears the gradients.

## Tests

In `python/tests/test_inputs.py`, and all failed before: `test_the_step_after_a_batch_that_was_left_out_unsaid…`, `test_two_steps_for_one_batch_are_refused`,
`test_a_batch_that_is_left_out_unsaid_is_noticed_wherever_it_is_in_a_pass`, the two with a prefetcher, `test_a_loader_that_gives_batches_out_of_order_is_refused`
and `test_the_gradient_of_an_interrupted_step_is_not_handed_in_with_the_next_batch`.

## Cost

A prefetcher must be declared, and then costs that many batches and one more at the end of each pass. One whose lead varies is refused, and so is a loop that fetches several batches
and then steps for each. The sampler reads private attributes of PyTorch's. If they change, loaders with workers are refused until their lead is given as `ahead`.

## Attacks

Not refused, rightly: workers with several depths of prefetching, persistent workers, samplers with a length, and accumulation mixed with `skip()` and a GradScaler.
But the gradient of a refused batch stayed in the model, and a loop that began its loader again, as it was told to, handed it in under other rows. So did
one that had accumulated batches left over at the end of a pass. Beginning a loader now clears the gradients: `test_the_gradient_of_a_batch_that_no_step_took…`.

That also cleared, unsaid, the gradient of a penalty that a sound loop had computed before a pass drew its first batch. They are now cleared only after a refused step, or
if the last pass or sampler left batches that no step has taken: `test_a_gradient_that_is_made_before_a_pass_draws_its_first_batch_is_kept`, which failed before.
A loader with workers that is left in mid-pass has always drawn such batches, so begin the next before any `backward()`.

A step that raised because its `loss` had several values had already taken its batch, so its gradient was then kept for the next pass. The loss is now read
first: `test_nor_is_that_of_a_step_whose_loss_was_no_number`, which failed before.

Against the second fix, these loops were neither refused nor warned, and left no worker behind: workers, persistent or not, one that raises for some batches followed by `skip()`,
accumulation under `GradScaler` and autocast, a compiled step, and models of four float types. Three unsound loops had a gradient counted under other rows. Each is mended, and has a test that failed before:

- `next(iter(loader))` in mid-pass began a new pass, whose first rows the loop's own batch then got. A pass's first step now hands nothing in if the loop may hold a batch
  of an earlier pass whose iterator still exists. With persistent workers that costs one batch after each pass that is left before a step.
- Behind a prefetcher, a second step for one batch named the last of the pass. That one no longer counts either, and a pass in which none would is refused.
- A step that raised before it took its batch cleared the gradient, and `step(batches=2)` then counted that batch without it. The step after one that raised now hands nothing in, if any batch was left.

Those mends made a sound loop lose steps in silence. With persistent workers, one that leaves the odd batches at the end of each pass loses the first step of the next, which in short passes is every step.
The sampler cannot tell that from a look at the loader, so the third such pass in a row now brings a warning: `test_a_loop_that_loses_the_first_step_of_pass_after_pass_is_told`, which failed before.
Seven habits of a loop, under four kinds of loader, named no wrong rows, and each that lost steps was warned. With persistent workers and a pass so short that they have drawn all of it, a `break` loses the next step too.

## Attempts on a kept batch

Four rules were tried as prototypes, on loops of 64 steps on one state. Each cell is how many steps the rule objects to.

| loop | the gradient's bits have come before | so have those of the model's input | that input is the same tensor object | nothing has read the drawn batch |
| --- | --- | --- | --- | --- |
| wrong: computes on a kept batch | 63 | 63 | 63 | 63 |
| wrong: the same, with dropout | 4 | 63 | 63 | 63 |
| wrong: adds noise to the kept batch, and moves the new one to its device | 0 | 0 | 0 | 0 |
| sound: plain | 0 | 0 | 0 | 0 |
| sound: the README's, with batches of one row | **7** | **7** | 0 | 0 |
| sound: a data set with two kinds of row | **62** | **62** | 0 | 0 |
| sound: the input is a whole graph, and the rows choose the loss | 0 | **63** | **63** | 0 |
| sound: copies each batch into one buffer | 0 | 0 | **63** | 0 |
| sound: hands the batch to native code by DLPack | 0 | 0 | 0 | **64** |

Each objects to a sound loop, and all miss an ordinary wrong one, so none was kept. Dropping the steps in place of refusing them is no better: it would give common rows less than their weight, and
the README's data set, which has 256 kinds of row, could not fill an epoch of 1,024 with batches of one. The last rule would also have to replace every loader's tensors by a subclass that notes each use.

No rule can be both sound and complete. Take a loop that draws rows B and computes on the kept rows A. Take another whose data set has A's contents in the rows B, and which computes on what it drew.
They draw the same ids, give the model the same values, and hand in the same bits. The second must count, so the first does. Looking at the rows does not end that, as the loss is the loop's own function
of them, and may be the same for different rows. Only a library that computed the gradient itself, from rows that it had read, would know, and that is no longer a PyTorch loop with three lines changed.

## What is left

The sampler counts batches, and cannot see which tensor the loop computes on: a loop that keeps a batch and uses it in place of another is not noticed.
The seal then names other rows than were trained on, and a row can count several times in an epoch. The rules above were tried, and are unsound.
The test of what does hold is `test_a_gradient_counts_under_the_ids_of_the_batch_that_was_drawn_and_no_id_counts_twice`.
