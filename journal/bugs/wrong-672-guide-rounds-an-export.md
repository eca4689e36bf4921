# WRONG 672: the guide's way of loading an export rounded the training away

**Fixed.**

## How it showed

An independent test of jobs trained SmolLM2-135M-Instruct for three epochs at a rate of 2e-5, and loaded the export as the guide said. 99.8% of the trained values were back at their first. The export was whole.

## Cause

`from_pretrained` gives a model in the type in which it was published, here bfloat16, and `load_state_dict` rounds into it.

## Fix

Both guides ask for float32, and say why.

## Tests

`test_an_export_is_not_rounded_to_the_type_in_which_its_model_was_published` runs the lines of [the guide to jobs](../../docs/jobs.md).

## Cost

None.
