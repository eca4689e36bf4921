# LATE 2266: a loop that ramps its gradient's scale is taken for a faulty machine

**Open.** It is loud, and nothing wrong is trained. It came with [the machine's test](../proving-gradients.md), and a test of that, by a model, found it.

**What a user can do.** Take the ramp from the loss function's `epoch`. The warning says so.

## How it showed

A loop ramped a gradient reversal before a frozen critic. 719 of 745 batches were left out, and the run stood at epoch 3. An on-policy step whose loop annealed the temperature did the same. ed69aff3 trains both.

## Cause

The same loss beside a gradient that is 1.4 times too large or too small is taken for a fault, and the known answer is never renewed. The loop's own setting may be anywhere, so nothing tells the two apart.

The test was kept, since without it a machine that scales its gradients [counts in silence](wrong-450-faults-that-look-sound.md).

## What could be done

No fix has been tried. The known answer could follow a slow drift, or the verdict could need a wrong backward pass of the package's own.

## Test

`test_a_loop_that_ramps_a_reversal_is_not_taken_for_a_faulty_machine`, in `python/tests/test_soundness.py`, is an expected failure.
