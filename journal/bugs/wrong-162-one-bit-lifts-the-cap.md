# WRONG 162: one bit in `caps.json` lifted the cap

**Fixed.** The file has a checksum.

## How it showed

An independent test of disks found it. `max_lonthly_bytes` was ignored.

## Cause

Unknown keys were allowed, and nothing guarded the digits.

## Fix

Either kind of damage now stops the start. Older versions ignore the checksum.

## Tests

`no_flipped_bit_changes_a_cap` and `an_older_file_has_no_checksum_and_is_read_unless_a_name_is_damaged`, in `crates/cli/src/join/caps.rs`.

## Cost, and what is left

The file cannot be edited by hand. An older one gets its checksum only when a limit changes.
