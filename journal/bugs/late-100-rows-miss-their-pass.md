# LATE 100: rows that were drawn or undone never come back in their pass

**Open.** No fix has been tried.

## How it showed

An independent test of the Python package found it at 31daad28.
A pass had 73% to 84% of the rows, where 98% are promised. That was so with a loader that draws ahead and is left early, after a rollback, and after the target was lowered.

## Cause

`Pass` strikes rows as they are drawn or sealed, and nothing puts them back. It is made only from the first charter's target.

## Tests

[Its script](../../outside/bugs/open/late_100_a_pass_leaves_out_prefetched_rows.py) is expected to fail.

## What is left

Give back abandoned batches and the rows of discarded epochs, and make a pass whenever the target allows one.
