# WRONG 451: a volunteer whose own data gives far larger gradients is left out

**Narrowed.** With `minimize` and the frameworks, a volunteer whose own rows are far harder or easier counts. One whose rows have another scale is left out, and so is a `Peer` loop.

**What a user can do.** Raise `outlier_factor`.

## How it showed

It was known since [the rule on outliers](../faulty-gradients.md) was built. A peer whose gradients are always over ten times the others' counts in no epoch, and the warnings name it.

## Fix

This page said that no fix is possible. That overlooked that the machine can be asked other questions. From version 3004 on a trainer [proves](../proving-gradients.md) its gradients, and they then count whatever their norm.
A stream shares no rows with the run, so it proves them only if its gradient on made-up weights is within ten times the run's. Those weights have learned nothing, so hard rows and easy ones are alike there.

Rows or a loss of another scale are not, and stay with the rule on norms. We chose that: a volunteer who has forgotten to normalise their images would else ruin the model in silence.

## Why no other peer can tell

Take two runs. In one, a volunteer's own data gives the gradient 20 g. In the other its data gives g, and its machine multiplies that by 20. Nobody else has the data, and the machine sends the same bytes in both.
So any rule counts it in both runs or in neither, and promise 3f asks for neither. The organiser can know, and says so with `outlier_factor`.

## Tests

`a_trainer_that_proves_its_gradients_counts_whatever_their_size` and `test_a_stream_is_proved_however_hard_its_rows_are_unless_they_have_another_scale` show the fix.
For a trainer with no proof, `a_volunteer_counts_whose_own_data_gives_twenty_times_the_others_gradients`, in `crates/protocol/tests/hostile/outliers.rs`, is expected to fail.
