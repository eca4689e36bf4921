# WRONG 1040: Muon took a mixture's stacked experts for one matrix

**Fixed.** Each tensor's rule [comes from its module](../roles-from-modules.md). A run that began earlier keeps its rules.

## How it showed

An expert's step was 0.12 of a dense layer's, and was not orthogonalised. Wide biases, depthwise kernels and high matrices had the wrong rule too, and Nesterov's share was 0.9 whatever `momentum` was.

## Cause

The rule was guessed from a tensor's name and shape.

## Tests

`test_each_expert_steps_as_a_dense_matrix_does` and the others in `python/tests/test_roles.py`. `a_stored_run_still_steps_a_stack_as_one_matrix`, in `crates/tensor/tests/owners.rs`.
