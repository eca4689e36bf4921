# WRONG 2251: `shard` dropped or garbled text in silence

**Fixed.** Independent tests of public data and of the volunteer's path, by models, found it.

| file | what happened | cause | now |
| --- | --- | --- | --- |
| `.bz2` with a damaged later stream, or a sound `.xz` with padding | 100 to 600 documents of thousands were read | Python's readers take whatever fails at a stream's start for trailing rubbish | One reader goes through the libraries' decompressors, stream by stream, to the file's end |
| `.jsonl` cut inside a letter, or ending in zeros | Half was taken, with one "bad line" | The encoding was judged before the line's end | A last line that is no JSON and has no end is cut short. So is a line with a long stretch of zeros |
| `.json` cut short, or `.csv` in another encoding, in a folder | Skipped, as having "no such --column" | One reason was given for every error | Only `NoText` is skipped |
| Parquet with a flipped bit | 534 garbled words | pyarrow checks pages only if asked | It is asked |
| An Arrow stream with zeros in it, or two joined | The rest was dropped. We found this by reading | Four zero bytes end a stream | Bytes after the end are refused |

Three sound kinds of file were refused, and are now read: `zstd --long=31`, text that Parquet stores as bytes, and `.parquet.gzip`. The first takes the `zstandard` package, since pyarrow's reader has no setting for the window.

A CSV that is cut inside its last field, and an Arrow stream that is cut between two batches, still cannot be told from whole ones.

## Tests

`python/tests/test_whole_files.py`, from `test_every_stream_of_a_packed_file_is_read_or_the_file_is_refused` on.
