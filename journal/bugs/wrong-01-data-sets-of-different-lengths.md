# WRONG 1: data sets of different lengths are accepted, and rows count twice

**Fixed.** Every row that is drawn is checked against the run's fingerprint, and without one [against the first trainer's](../one-reference.md). [checking-rows](../checking-rows.md) has that design. The rest of this page is about the first fingerprint, which runs that have begun still use.

## How it showed

The review of b89677d found it.
With the README's run file, two trainers with 8,192 and 20,000 rows counted up to 73 rows twice in an epoch, with no warning.

## Cause

A sample's id is a place in a shuffle that depends on the count of rows. Without `rows` in the charter, each peer used its own count.

## Fix

`sampler` and `draw` raise `DataSetError` in such a run, and say what the organiser must do. The README's run file has `rows`.

That left data sets of one length with other contents or in another order. The organiser now puts a fingerprint in the charter (`python/swarmstep/data/fingerprint.py`), and each peer holds its own data to that
before it draws a row. Peers do not compare with each other, as two could not tell which of them is right, and a wrong one could shut others out.

A hash would refuse rows that are only rounded otherwise. So each part of 32 fixed rows is reduced to 32 signed sums, which keep distances. A row is foreign if it is further from the organiser's
than rounding explains, and is no nearer to that than to another of the organiser's rows. Over eight foreign rows are refused, and any clear difference is warned of.

Only plain data is read: an array, a tensor, a list, or a `TensorDataset`, `Subset` or `ConcatDataset` of those. Any other data set is warned of, and the loop is told to give `sampler` what its rows are made from.

## Tests

`test_rows_are_not_drawn_in_a_run_that_does_not_say_how_many_there_are` (`python/tests/test_inputs.py`), which failed before.
`python/tests/test_fingerprint.py` has the wrong data sets that are refused, and the sound ones that are not. With the comparison switched off, its tests of refusals fail. The first reproduction passes.

## Cost

A run without `rows` can be trained only by loops with data of their own.

With a fingerprint, each sampler reads 32 rows once. The charter grows by 5.5 kB for each part of a row, up to 64, and as much again for a text with slashes. That is version 18 of the wire.
A charter without one keeps its bytes and its id, so folders stay at format 3. An older program takes a charter that has one for unsigned.

A DataLoader's data set must be as long as the run's, even if its first rows are the right ones, or its length counts batches: `Subset` sets it. A loop with a `Dataset` of its own must hand over the tensor or list behind it, or it is warned and not compared. `save_fingerprint` raises for such a data set.
Rows that a peer has changed much beforehand, or has spread over other folders, cannot be told from other contents. That peer is refused, and told to give `sampler` the rows as they were.

## Attacks

`Peer.draw` with a count of its own is refused too, and now has a test. The examples and the README's walk-through still run.

**Reading a data set through its own code was tried twice, and undone.** Each time a tester of the Python client broke sound loops with it, which is worse than the bug.

- At e48ece8 rows were read in the loop's process, or in an extra worker. A file that the data set opened then was shared by readers forked later, and up to 265 of 15,360 rows were others than those named.
  The extra worker ran `worker_init_fn(0)` a second time, and waited for ever for a lock that the real one had.
- At b7a8ef8 they were read in a forked child that was thrown away, with its files opened anew. The next tester still got wrong rows, hangs and crashes in sound loops.

`test_a_data_sets_own_code_is_never_run_here_or_in_a_child` now holds that neither happens. The same two testers found these, and each has a test in `python/tests/test_fingerprint.py` that failed before.

- A string counted as a path only if that machine had such a file, so the same rows were refused: `test_a_list_of_files_passes_whether_or_not_they_are_there`. Comparing only what follows the last slash then missed
  dates, and files of one name in many folders. Now only the folders that all 32 rows share are left out: `test_what_tells_strings_apart_may_come_before_their_last_slash`.
- One column of Unix times or fill values set the room for rounding in all, so a shuffle passed. Now rows are compared a second time, with no sum counting for more than ten usual ones, and `save_fingerprint` warns if its own rows
  would pass in another order. Three such tables are among the sets of `test_the_same_rows_pass_in_silence_and_in_another_order_are_refused`.
- The same rows as float16 could be refused. The fingerprint now notes each part's precision, and where the two sides differ in it, the narrower sets the room: `test_a_narrower_type_on_either_side_is_not_refused`.

A third tester, at 6e6d27b, had thirteen kinds of plain data pass, and be refused when shuffled. The first reproduction, the walk-through and both examples ran. That tester found three faults, each now with a test that failed before.

- A PIL image beside a label was left out in silence, so another order within classes passed, and up to 207 rows counted twice in an epoch. Both sides are now warned of a part that is not read:
  `test_so_are_both_sides_if_a_part_beside_a_label_cannot_be_read`. It is still not compared.
- So was a part that is `None` in some rows. It now counts as empty there: `test_a_part_that_some_rows_lack_is_compared`.
- A path that follows other text was refused under another folder: `test_and_so_may_those_that_follow_other_text`.

A fourth, at c73ec37, had rows with missing values, ragged boxes, chats and dates pass, and be refused in another order. The tests for that tester's two finds failed before.

- The last of those fixes refused sound paths under a folder with the name of one in the data set: `test_and_a_machines_own_folder_may_have_the_name_of_one_in_the_data_set`.
- An image after eight labels, or tokens after 40 of NumPy's zeros, were left out in silence. All of the first 32 parts are now kept: `test_and_so_is_one_that_comes_late_in_a_row`.

A fifth, at cdce093, found that each of those changes had brought a fault. Choosing the eight parts that differ most dropped a file's name for eight texts of its class, and NumPy's numbers in a tuple were merged into one part.
Both are cases of that last test now. And a text with a varying number of paths was refused: `test_and_one_text_may_have_any_number_of_paths`.

Letting what follows the last slash decide was worse. A sixth tester, at 4fb538e, had it pass shuffled web pages with a warning, pass other files in silence, and refuse sound paths. So a text is whole again, and is sketched
under both of the earlier rules for shared folders. It is foreign only if it is so under both. The tests from `test_and_these_sound_rows_pass_too` to `test_other_files_never_pass_in_silence` have that tester's cases.

A seventh, at 1c8011a, compared 43 data sets. Many `None`s used up the 32 parts, and now come last: `test_parts_that_are_none_leave_room_for_a_later_one` failed before.
Sound paths that do not all begin in one folder, or are bytes under another folder, are refused, with the expected failure `test_files_may_be_spread_over_two_disks`. That is kept, since the rule that let them pass also let wrong rows pass in silence.

An eighth, at 0e61a4b, compared about 40 pairs of data sets, and found three things. The tests failed before.

- The seventh's fix chose the parts row by row. So it passed other rows if a part was `None` in the first that was read, and refused sound ones with their keys in another order.
  Now the organiser chooses for all rows at once, and the others read what the fingerprint names: `test_a_part_is_compared_though_it_is_none_in_…` and `test_wide_rows_with_nones_may_…`.
- A loader whose own data set was longer than the list given to `sampler` counted up to 62 rows of 256 twice: `test_a_loader_whose_own_data_set_has_another_length_is_refused`.
- A dictionary's keys were left out in silence, and are now warned of: `test_a_dictionarys_keys_are_warned_of`.

A ninth, at c20566d, found that the first of those changes refused the organiser's own rows under a fingerprint of 0e61a4b, if they had over 32 parts. New fingerprints now say `whole_rows`, and older ones are read as they were made:
`test_a_fingerprint_of_rows_that_were_each_cut_short_still_passes_them` failed before. An older program can still refuse such rows under a new fingerprint.

A tenth, at cc7b9a9, trained under five such older fingerprints, and none was refused or warned of.

## What is left

That design had six expected failures: no fingerprint, two swapped rows, a shuffle after the first batch, a class of the user's own, large and close numbers, and files on two disks. All now pass.
`whole_rows` is gone, since only drafts wrote fingerprints without it. [The limits](../../docs/limits.md#rows-that-are-not-compared) say what is still not compared.
