# WRONG 35: `frozen = []` was ignored in a run that starts from an export

**Fixed.** `init` refuses it and says what to do, and always says if the weights fix more than the recipe does.

## How it showed

A tester of the clients and the organiser's tools found it at 0c8a5b6, on real processes. A first run froze a tensor. A second began from its export with `frozen = []`, to train everything. `init` succeeded, and the tensor was fixed for good.
The tester also read that `init` prints no `skip_epochs` for an export without an optimizer's state.

## Cause

An export lists every fixed tensor in its metadata, and `frozen` only adds to that list. The guide did not say so. The schedule's count was read only with the optimizer's state.

## Fix

Neither the charter nor the list tells a frozen parameter from a buffer, which must never be trained, so `frozen` cannot take anything off it. An empty `frozen` is refused if the weights fix a tensor of floats
(`crates/organiser/src/recipe/tensors.rs`). With any other, or none, `init` prints what only the weights fix. To train such a tensor, load the export and write it anew with `save_weights`.
`init` prints `skip_epochs` for every export.

## Tests

`a_recipe_that_wants_nothing_frozen_is_refused_if_its_weights_fix_what_could_be_trained`, in `crates/organiser/tests/recipe.rs`, and `init_says_what_a_run_from_an_export_inherits`, in
`crates/cli/tests/organiser/init.rs`. Both failed before.

## Attacks

A tester at 69f08a4 tried tied and frozen tensors and buffers, with both kinds of export. The refusals were right.

## Cost

`frozen = []` is also refused where the weights fix only buffers. Leave it out there.
