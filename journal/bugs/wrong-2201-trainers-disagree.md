# WRONG 2201: trainers had other rows, losses or units, and nothing compared them

**Fixed.** Found by independent tests of the clients and of the operator's tools, by models.

## How it showed

| who | updates were off by up to |
| --- | --- |
| With no fingerprint, a volunteer with the rows in another order | 44% |
| The same, with another loss | 104% |
| A compiled Lightning program, which counted rows where the plain one counted tokens | 61% |
| A rank above 0 with another split of the data, also with a fingerprint | all 20 were wrong |
| A volunteer with one BatchNorm in `eval()`, who was only warned | 245% |
| Any volunteer, if the fingerprint's model had other frozen weights | 57% |

## Cause

Only a fingerprint said what was right, only rank 0's rows were compared with it, and each connector took the first count that passed.

## Fix

[Seals carry the first trainer's reference](../one-reference.md), and every rank is held to it or to the fingerprint. A guessed count is scaled to the run's unit. Other modes are refused.
`save_fingerprint` makes up frozen weights too, if they have no more than 16 million values. Otherwise, and with an older fingerprint, a loss that cannot be compared with the organiser's is held to the first trainer's.

## Tests

`python/tests/test_first_trainer.py`, `test_every_rank_is_held_to_rank_0s_rows_and_loss` in `python/tests/test_distributed.py`, and `crates/protocol/src/tests/reference.rs`.

## Cost

See [the design](../one-reference.md#what-it-costs). A run of an earlier version needs `amend --upgrade` for most of this.
