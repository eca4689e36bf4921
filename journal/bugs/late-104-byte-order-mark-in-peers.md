# LATE 104: a byte order mark in `peers` stops the commands

**Fixed.** The folder's lists are decoded by their mark.

## How it showed

An independent test of the organiser's tools found it. `revoke` said that line 1 of the file made no sense.

## Cause

The mark was read as part of the first line.

## Fix

`Office::lines` decodes with `encoding_rs`, which takes UTF-8 and UTF-16 by their marks.

## Tests

`the_list_of_peers_is_read_as_windows_editors_save_it` in crates/cli/tests/invitations.rs.
