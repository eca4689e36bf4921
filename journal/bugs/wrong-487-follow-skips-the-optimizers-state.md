# WRONG 487: `export --follow --optimizer` takes a file without the optimizer's state for its own

**Fixed.** It writes the newest file again if that has less than was asked for.

## How it showed

An independent test of the organiser's tools found it at 07173f4d. After a plain `--follow` into the same folder, it wrote nothing, and said that the last checkpoint was there.

## Cause

It asked only whether a file of that name existed.

## Fix

An export says whether it is an adapter, all the weights, or a whole state. A file that has more than was asked for is never replaced.

## Tests

`a_follower_adds_the_optimizers_state_to_the_last_file_and_never_takes_it_out`, in `crates/cli/tests/organiser/amendments.rs`.
