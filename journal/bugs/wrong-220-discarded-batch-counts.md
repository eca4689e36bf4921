# WRONG 220: a batch that a connector's loop threw away still counted

**Fixed.** Found by an independent test of the clients.

## How it showed

After `zero_grad()` with no step, the next step named both batches and added both losses. Updates were up to 49% off.

## Cause

The connector counted backward passes, whether or not their gradients were still there.

## Fix

Passes that were cleared lose their loss, and their batch unless it has had another pass.

## Tests

`test_a_batch_whose_gradient_the_loop_throws_away_does_not_count`, at c82c81d5. Only the connector for accelerate had this bug, and it is gone.
