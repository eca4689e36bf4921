# LOST 102: `rollback` trusts a loan whose file has rotted

**Fixed.** Found by an independent test of the organiser's orders.

## How it showed

One byte of the only copy changed during the prompt. The order was signed, the holder then read the file and deleted it, and the run waited for good.

## Cause

The file was read once, when the loan began.

## Fix

Each holder reads its copy back when it reserves it ([LOST 100](lost-100-late-rollback.md)). With no sound copy nothing is ordered, and the run goes on as it was.

## Test

`a_file_that_is_lost_while_it_is_on_loan_is_no_copy`, in `crates/protocol/tests/hostile/rollbacks.rs`.

## Cost, and what is left

The old checkpoint itself is gone then, as it would be with no rollback. A lender serves it from the file, so there is no second copy in its memory to write back.
