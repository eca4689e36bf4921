# LATE 706: a look at one layer's gradient was taken for clipping

**Fixed.** Such a loop trains.

## How it showed

An independent test of the fixes to batch weights found it, before any release had it.
A loop called `autograd.grad` for its last layer, as for an adaptive weight, and then assigned the gradients of another loss. Its sixth step was refused.

## Cause

The assigned gradient was compared with the sum of both calls' results.

## Fix

They are compared only if all calls were for the same parameters.

## Tests

`test_a_look_at_one_layers_gradient_is_no_part_of_the_one_that_is_assigned`, in `python/tests/test_hand_clipping.py`, which failed before.

## Cost

Clipping by hand is not seen in such a loop.
