# LATE 100: rows that were drawn or undone never come back in their pass

**Fixed.** They return to the pass.

## How it showed

An independent test of the Python package found it at 31daad28.
A pass had 73% to 84% of the rows, where 98% are promised. That was so with a loader that draws ahead and is left early, after a rollback, and after the target was lowered.

## Cause

`Pass` strikes rows as they are drawn or sealed, and nothing puts them back. It is made only from the first charter's target.

## Fix

A sampler gives back the batches that no step took when its next pass begins, and they are drawn first. `Pass` remembers what each step counted, and takes that back at a seal with fewer steps. Passes begin whenever the target allows them.

## Tests

`test_batches_that_were_drawn_ahead_and_never_used_are_drawn_again`, in `python/tests/test_drawn_rows.py`. `rows_whose_step_is_undone_return_to_the_pass` and `one_that_is_lowered_lets_passes_begin`, among the protocol's tests of rows.

## Cost, and what is left

A peer remembers up to a million stretches of rows, in 24 MB. A batch that is abandoned four times is left for the next pass, since it may be what makes the loop fail. In a job of several ranks, only rank 0 gives batches back.

## Attacks

An independent test found that a rollback put a stream's ids into the pass, which ended every trainer that drew rows. It also found that the batch at which a loop had failed came back first. Both are mended.
