# LATE 7: the monthly cap is forgotten on a full disk, or after a jump of the clock

**Narrowed.** The count is overwritten in place, a capped peer that cannot write it leaves, and the clock can come back to a month.

**What a user can do.** Set the clock first.

## How it showed

The review of b89677d found it.
A peer left at its cap of 100 MB with 10 MB on record, and started again. A clock that was in the next month for a second wiped the
count. One that was once ten years ahead made the cap renew in ten years.

## Cause

The count needed a new file for each write, and a failure was only logged. It knew one month, which only moved forward.

## Fix

Two copies of one length, as for the mark (`crates/node/src/disk/traffic.rs`). If a write still fails, a capped peer leaves and says
why. `Usage` remembers the last three other months that the clock has shown. When the clock goes back, what was moved meanwhile is
added to that month's count, and a month that is not remembered takes over the whole count.

## Tests

`the_months_count_outlives_a_full_disk` and `a_capped_peer_leaves_if_it_cannot_write_its_count_down`
(`crates/cli/tests/volunteer/disks.rs`), and the last two in `crates/node/src/caps/month.rs`. All failed before.

## Cost

What is moved while the clock is wrongly in the next month counts in both. A clock that stays in a wrong month is believed, and has
that month's cap. The file `traffic` has a new format.

## Attacks

Both first reproductions pass. What was moved while the clock was years behind, as on a machine that starts in 1970, was dropped when the clock was set. It now counts:
`what_is_moved_while_the_clock_is_years_behind_counts_in_the_true_month`, which failed before. From reading: a clock that goes back to a month that is remembered
adds to that month's old count, so a peer may leave before its true cap. It starts again once the clock is right.

It was still dropped if the true month had begun while the peer was off. The same test now has that case, which failed before. So was what a new folder moved
before its clock was first set. A month before 2026 is now known to be wrong: `what_a_new_folder_moves_before_its_clock_is_first_set_counts_in_the_true_month`, which failed before.

So was what a running peer had moved when its clock was set some months ahead. That is now carried over, as `what_a_running_peer_has_moved_still_counts_when_its_clock_is_set_months_ahead` shows, which failed before.
A peer whose machine sleeps through a whole calendar month looks the same, and counts those bytes twice.

## What is left

A clock that is set forward by one month looks like the month's end. One that is set further while the peer is off, from a month that could be true, looks like a peer that was off meanwhile, unless the folder remembers a later month. What it moved is then not counted in
the true month, which can see up to twice its cap. Set the clock before the first start. The expected failure is
`what_a_new_folder_moves_while_its_clock_is_some_months_behind_counts_in_the_true_month`.

The other way round, a peer whose clock was once ahead, and which is then off until after the month that it showed, counts the rest of its old month in the new one too.
