# HOLE 8: an owner swelled the seals until nothing could be saved

**Fixed.** A voucher names its owner's chunks, each once.

## How it showed

The review of b89677d found it.
An owner repeated its sums 300,000 times in its voucher, and honest deciders sealed 9.9 MB, which no holder can store.

## Cause

`receipt::assemble` let an index repeat if the hashes agreed.

## Fix

`assemble` refuses a second sum of any chunk, so no receipt or seal has one. A host bars an owner whose voucher is not for exactly
its own chunks, so the epoch closes without it.

## Tests

`crates/protocol/tests/hostile/vouchers.rs`, and `an_update_with_two_sums_of_one_chunk_is_refused_even_if_they_agree` in `crates/protocol/src/tests/seal.rs`.

## Cost

None.

## Attacks

Each of four members in turn signed vouchers with no sums, with one sum twice, with a chunk that does not exist, with every chunk, and with one chunk changed for the next.
Epochs closed, and each seal had one sum of each chunk.

Vouchers are also bounded in number. But gaps between samples swelled a seal to 10 MB after the fix of [HANG 1](hang-01-skipped-batches.md#attacks). A checkpoint now has room for that.
