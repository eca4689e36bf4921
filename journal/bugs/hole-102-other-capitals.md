# HOLE 102: other capitals give a revoked name a new invitation

**Fixed.** All commands compare names in one way.

## How it showed

An independent test of the organiser's tools found it. "mallory jones" was revoked, and the sheet's capitals were tidied. The same row got a new invitation.

## Cause

Capitals were ignored within a list, and nowhere else.

## Fix

`names::identity` ignores capitals, blanks and Unicode's forms of one letter. `invite`, lists and `revoke` take a name for the one in the folder that has the same identity.
An older folder may have two such spellings as two people. The exact one is then taken, a third is refused, and `revoke` names the other.

## Tests

`a_name_is_revoked_as_the_sheet_has_it_and_stays_so_in_other_capitals` in crates/cli/tests/invitations.rs, and the test in crates/cli/src/names.rs.

## Attacks

An independent test had 31daad28 invite "alex" before a backup and "Alex" after it. The backup's `revoke Alex` then expelled alex. A folder that may lack some names now takes the name as it is spelt, and says which like ones stay.
The test is `a_backup_revokes_the_name_as_it_is_spelt_and_says_that_a_namesake_stays`.
