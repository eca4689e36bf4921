# WRONG 149: a second invitation in a folder takes the first's credit

**Fixed.** A folder refuses an invitation in another name.

## How it showed

An independent test of the organiser's tools found it. Carl joined from the folder in which Ada had trained, and all her samples became his.

## Cause

Seals name keys, and a key's name is that of its last pass.

## Fix

The name is checked against the folder's own pass before the charter is handed out, and so before `train` reads the folder's consent. It is checked again when the peer starts.

## Tests

`a_folder_serves_one_volunteer_for_good_whatever_their_invitation` in crates/node/src/disk/tests/mod.rs.

## Cost

A volunteer who is invited under a new name needs a new folder.

## What is left

A peer of 31daad28 does not refuse.
