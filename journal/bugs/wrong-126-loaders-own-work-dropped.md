# WRONG 126: a loader's own `__iter__`, and Lightning's reloading, were dropped

**Fixed.** Found by an independent test of the connectors.

## How it showed

Raw batches were trained on, up to 143% off. A curriculum under `reload_dataloaders_every_n_epochs` stayed at its first stage.

## Cause

Any subclass of `DataLoader` was replaced by a plain one. Under Lightning one loader took the place of the module's hook.

## Fix

A class that iterates in its own way is refused. Lightning calls the hook whenever it would, and each loader that it returns is replaced.

## Tests

`python/tests/test_users_parts.py`, `test_a_loader_that_keeps_rows_out_or_changes_batches_is_refused`. `python/tests/test_users_parts.py`, `test_lightning_reloads_its_loader_and_may_ask_for_it_or_for_the_optimizer_at_any_time`.

## Cost, and what is left

Such a subclass must move its work into `collate_fn`.
