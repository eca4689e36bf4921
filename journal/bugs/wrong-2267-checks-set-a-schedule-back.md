# WRONG 2267: the checks set a schedule back to epoch 0

**Fixed.** It came with [the machine's test](../proving-gradients.md), and no release had it. A test of that, by a model, found it.

## How it showed

A loss had `if epoch <= 3: model.beta = epoch / 3`. The machine's test tells the loss that the epoch is 0, all through a run, so `beta` stayed 0. 45 of 50 updates were off, with no warning.

A loss with a guard of its own could also end its trainer, since the made-up weights tripped that and only some kinds of error were caught.

## Fix

The numbers and texts in the model's modules are put back after such calls (`Objective.schedule_kept`). Any error on made-up weights only means that nothing can be compared.

What a loss keeps elsewhere, as in a global, is not put back. The guide says to keep no state.

## Tests

`test_what_a_loss_sets_in_its_first_epochs_does_not_come_back` and the next, in `python/tests/test_odd_programs.py`.
