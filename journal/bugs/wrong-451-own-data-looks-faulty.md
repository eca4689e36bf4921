# WRONG 451: a volunteer whose own data gives far larger gradients is left out

**Open.** No fix is possible that still keeps faulty machines out.

**What a user can do.** Raise `outlier_factor`.

## How it showed

It was known since [the rule on outliers](../faulty-gradients.md) was built. A peer whose gradients are always over ten times the others' counts in no epoch, and the warnings name it.

## Why no peer can tell

Take two runs. In one, a volunteer's own data gives the gradient 20 g. In the other its data gives g, and its machine multiplies that by 20. Nobody else has the data, and the machine sends the same bytes in both.
So any rule counts it in both runs or in neither, and promise 3f asks for neither. The organiser can know, and says so with `outlier_factor`.

## Tests

`a_volunteer_counts_whose_own_data_gives_twenty_times_the_others_gradients`, in `crates/protocol/tests/hostile/outliers.rs`, is expected to fail.
