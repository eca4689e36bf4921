# LATE 2205: the rows that were kept for the checks disturbed a stream

**Fixed.** Found by independent tests of the clients and of the public guides, by models.

| how it showed | cause | fix |
| --- | --- | --- |
| A `collate` that pops ended the trainer at its first later trial | The checks kept the very rows that `collate` got | They keep copies: the first rows, and then one of each batch |
| With workers, batches of 256 ran out of file descriptors | Each tensor of each row came in its own shared memory | A worker pickles its rows into one object |
| Five short passes over one generator trained on 80 of its first 272 rows | Each call read 64 rows ahead | The optimizer keeps those for the next call, for its last eight iterators |

## Tests

The last three of `python/tests/test_checks_and_loaders.py`. Before, two failed and the one with workers hung.

## Cost

One row is copied for each batch.
