# WRONG 1044: `init` advised rates that spoil trained weights

**Fixed.** The advice and the default rates [follow the weights](../rates-for-trained-weights.md).

## How it showed

It said to use Muon and leave out `lr`. That took distilgpt2's loss on other text from 3.90 to 5.28 in 40 steps.

## Cause

The advice looked only at the model's size.

## Tests

`test_muons_default_rate_suits_the_weights_and_a_recipe_that_is_used_again_keeps_it`, in `python/tests/test_roles.py`.
