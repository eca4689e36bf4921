# WRONG 1: data sets of different lengths are accepted, and rows count twice

**Narrowed.** Rows are drawn only in a run whose charter says how many there are. If it has a fingerprint too, a data set with other contents or in another order is refused, as far as 32 rows show that.

## How it showed

The review of b89677d found it.
With the README's run file, two trainers with 8,192 and 20,000 rows counted up to 73 rows twice in an epoch, with no warning.

## Cause

A sample's id is a place in a shuffle that depends on the count of rows. Without `rows` in the charter, each peer used its own count.

## Fix

`sampler` and `draw` raise `DataSetError` in such a run, and say what the organiser must do. The README's run file has `rows`.

That left data sets of one length with other contents or in another order. The organiser now puts a fingerprint in the charter (`python/swarmstep/fingerprint.py`), and each peer holds its own data to that
before it draws a row. Peers do not compare with each other, as two could not tell which of them is right, and a wrong one could shut others out.

A hash would refuse sound loops. So each part of 32 fixed rows is reduced to 32 signed sums, which keep distances, and both sides read each row twice. A row is foreign if it is further from the organiser's
than nine rows in ten moved between two readings, with room for rounding, and is no nearer to that than to another of the organiser's rows. Over eight foreign rows are refused, and any clear difference is warned of.

Rows are read in a forked child that is then thrown away (`python/swarmstep/isolation.py`), so the loop's process keeps its random state and has no file opened for it. The child opens anew the files that it
inherits, and cannot read its parent's connections. If it fails, or gives no row for 30 s, the peer warns that its data set was not compared. A plain array, tensor or `TensorDataset` is read in place.

## Tests

`test_rows_are_not_drawn_in_a_run_that_does_not_say_how_many_there_are` (`python/tests/test_inputs.py`), which failed before.
`python/tests/test_fingerprint.py` has the wrong data sets that are refused, and the sound ones that are not. With the comparison switched off, its tests of refusals fail. The first reproduction passes.

## Cost

A run without `rows` can be trained only by loops with data of their own.

With a fingerprint, each sampler reads 64 rows once, and forks for that. The charter grows by 11 kB for each part of a row, up to eight. That is version 18 of the wire.
A charter without one keeps its bytes and its id, so folders stay at format 3. An older program takes a charter that has one for unsigned.

Some data sets are warned of and not compared: those that need a `worker_init_fn`, a thread, an open connection or a GPU of the loop's process; off Linux, those with a file open already; on Windows, all but
plain arrays and tensors. `save_fingerprint` raises for them, but on Windows, where it reads in place. A part that is the same in all of a peer's rows is only warned of, as it may be a blank for a failed reading.

Augmentation that is the same at each reading, but differs between peers, cannot be told from other contents. If it is strong the peer is refused, and told to give `sampler` the rows as they were before it.

## Attacks

`Peer.draw` with a count of its own is refused too, and now has a test. The examples and the README's walk-through still run.

Data sets of 1,024 rows were compared with themselves, and with a shuffle of themselves, under 200 seeds each:

| rows | the same order: refused | shuffled: refused |
| --- | --- | --- |
| masked, scaled or given noise at random; beside a label, cropped, or flipped often or seldom; with noisy labels | 0 of 1,400 (one warning) | 1,400 |
| masked by a seed of the peer's and the row's number | 1 of 200 (the rest are warned) | 200 |
| flipped by such a seed | 197 of 200 | 200 |
| flipped one time in ten, with no label | 0 of 147 | 121 |

In that row's other 53, `save_fingerprint` had said that the rows change too much to be told apart. A first rule allowed for the largest change between two readings,
and so missed 7 of 198 shuffles of masked rows.

A tester of the Python client then found four faults at e48ece8, three of them in sound loops. Each has tests in `python/tests/test_fingerprint.py` that failed before.

- Without a DataLoader, rows were read in the loop's process. A file that the data set opened then was shared by readers forked later, and up to 265 of 15,360 rows were others than those named.
  They are now read in the child: `test_no_file_is_left_open_for_later_workers_to_share`.
- With a DataLoader, an extra worker ran `worker_init_fn(0)` a second time, and waited for ever for a lock or a slot that the real one had. No such function is run any more:
  `test_each_worker_is_set_up_once_and_rows_that_the_loader_wraps_are_compared`, and `test_a_reading_that_gives_no_row_is_warned_of` for the new time limit.
- A string counted as a path only if that machine had such a file, so the same rows were refused. Now its form decides, and only what follows the last separator is compared:
  `test_a_list_of_files_passes_whether_or_not_they_are_there`.
- One column of Unix times or fill values set the room for rounding in all, so a shuffle passed. Now rows are compared a second time, with no sum counting for more than ten usual ones, and `save_fingerprint` warns if its own rows
  would pass in another order. Three such tables are among the sets of `test_the_same_rows_pass_in_silence_and_in_another_order_are_refused`.

Tables whose columns differ in scale by up to ten million were compared under 80 seeds, with eleven kinds of rounding and noise. The second comparison refused no sound one that the first had not.
Both before and after, one in 80 was refused when rounded to bfloat16, and one when given noise that is fixed for the peer.

## What is left

One row can still have different ids at two peers, and count twice in an epoch:

- In a run without `fingerprint`. `init` says so. It is not demanded, since older runs have none and some data sets cannot have one. The expected failure is `test_a_peer_that_has_the_rows_in_another_order_is_refused`.
- If the difference is in rows that are not read. Reading all would take a pass over the data set at each start. The expected failure is `test_a_data_set_with_two_rows_swapped_is_refused`.
- If the data set is changed after the first batch, since it is compared once. The expected failure is `test_a_data_set_that_is_shuffled_after_the_first_batch_is_refused`.
- If the child cannot read the rows, which is warned of. The expected failure is `test_a_shuffled_data_set_that_its_workers_must_open_is_refused`.
- If most of a row's numbers are large and differ too little for their size, of which `save_fingerprint` warns where it can tell. The expected failure is `test_shuffled_rows_of_nothing_but_large_and_close_numbers_are_refused`.
- If the only parts that differ are those that augmentation changes as much, or the loop gives `sampler` or `draw` only a length.
