# WRONG 48: a replaced sampler, a module's extra state, and an interrupt among accumulated batches

**Fixed.** The first raises, the second is loaded, and the third costs one step.

## How it showed

A tester of the clients found all three at c20566d, on real processes. None gave a warning.

- A loop read two samplers of one optimizer side by side. Half of each gradient was of rows that no seal named.
- A module's `get_extra_state` gave a new tensor. Two peers with one `state_hash` each trained on a value of their own.
- A loop caught Ctrl-C in the first of two batches, called `zero_grad()` as its guide says, and went on to `step(batches=2)`. Seals named rows whose gradient was gone, in 54 epochs for 1,136 interrupts.

## Cause

A sampler that was replaced only ended its pass, and could begin another. The run's value was loaded into the copy. And only an interrupt inside `step` marked the drawn batches as spoiled.

## Fix

A replaced sampler raises `DataSetError`. After the first load, `set_extra_state` gets the loaded tensor. A `zero_grad()` in the handler of a `KeyboardInterrupt` spoils the batches that are drawn, so the next step is dropped.

## Tests

In `python/tests/test_optimizer.py`, `test_a_sampler_that_has_been_replaced_gives_no_rows`, `test_a_modules_extra_state_is_loaded_though_it_gives_only_a_copy` and
`test_a_step_is_dropped_if_an_interrupt_has_cost_it_one_of_its_batches` failed before.

## Attacks

A second tester, at cc7b9a9, kept accumulation right through 301 interrupts, and had extra state load in compiled and shared modules. It was not loaded inside `checkpoint_wrapper`, and a `set_extra_state` that wrote to parameters left the peer with other weights than the run's.
`test_so_it_is_behind_a_wrapper_that_hides_its_name` and `test_the_parameters_are_the_runs_though_set_extra_state_writes_to_them` failed before. Extra state that is not one tensor is no part of a run, and stays each peer's own.
A third, at 88a36c4, found that `set_extra_state` now read the peer's own random weights. The first load writes the parameters both before and after it, and that test's last line failed before.

## Cost

One step for each interrupt. A loop that clears a gradient at any other time, and still hands in its batch, names rows that it has not trained on, as in [WRONG 3](wrong-03-miscounted-batch.md).
