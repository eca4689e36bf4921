# WRONG 486: `amend --close` says that a restarted peer will leave, and it waits for ever

**Fixed.** The organiser's signature is enough to let it go.

## How it showed

An independent test of the organiser's tools found it at 07173f4d. A run had ended, most peers were off, and a holder was restarted. It still waited for a quorum 130 s after the close.

## Cause

A peer left only on a seal that closed the run, and one that waits for a quorum makes no seal.

## Fix

A peer with no quorum whose newest amendment is a close leaves after 10 s without such a seal. It does not call its state the run's last.

## Tests

`a_holder_that_has_restarted_since_the_end_leaves_when_the_run_is_closed_without_a_quorum`, in `crates/cli/tests/organiser/amendments.rs`.
