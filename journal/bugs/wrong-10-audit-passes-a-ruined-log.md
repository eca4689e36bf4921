# WRONG 10: `audit` passes a log of random bytes

**Fixed.** Only what one unfinished write can leave is taken for one; anything more fails the audit.

## How it showed

The review of b89677d found it.
`audit` exited with 0 when the last twelve records were zeroed, or all of `seals.log` or `older-seals.log` was random.

## Cause

Any unreadable tail counted as torn, however long, and the older log's was not even reported.

## Fix

Each record is synced before the next is begun, so a tail is torn only if it is one record. Its header says whether it is. Where the
header is lost too, the tail may be one and a half times as long as the record before it. The older log can have no torn tail. A peer no longer
cuts a damaged tail off when it starts, which would have turned it into a harmless-looking gap.

## Tests

`damage_that_reaches_beyond_the_last_seal_is_not_taken_for_a_torn_write_nor_cut_off`, in `crates/node/src/disk/tests`.

## Cost

A power cut that loses the header of a log's first record, or of one much longer than the last, but keeps its length, is called damage.
As docs/audit.md says, damage within the last record's length cannot be told from an unfinished write, and is reported as one.

## Attacks

Where several of the last records were damaged but their headers were not, each start cut one more off as torn, until the audit passed.
A record behind an unsound one is now damage too: `restarts_do_not_cut_damaged_seals_off_one_by_one`.

Of 1,024 ways to damage and tear the last four records, none lost more to five starts than to one. A last whole record whose header is damaged, with a few torn bytes behind it, is cut off with them as one torn write.
