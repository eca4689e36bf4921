# HANG 2206: Lightning missed the run's end, and `Trainer` a restore

**Fixed.** Found by an independent test of the clients, by a model.

| how it showed | cause | fix |
| --- | --- | --- |
| If the run ended between batches, `fit` went through empty passes for ever | It asked only at the start and after a batch | It asks as each pass begins and ends too |
| After `load_best_model_at_end` and a resume, `restore()` did not lift the refusal | Only a load did, and the model needed none | `restore` does |

## Tests

`test_lightning_stops_if_the_run_ends_between_passes` and `test_restore_lifts_the_refusal_though_the_model_is_the_swarms_state_already`, in `python/tests/test_users_parts.py`.

## Cost

None.
