# WRONG 152: a restored folder checks only a list's first row

**Fixed.** It asks the peers about every row.

## How it showed

An independent test of the organiser's tools found it. With four peers online, `invite --from --renew` gave Ben an invitation that they knew to be revoked.

## Cause

Only the invitation with which the command looked for peers was put to them.

## Fix

A folder that is a copy asks about each invitation, leaves out the revoked, and names those for which no peer has answered.

## Tests

`a_backup_asks_the_swarm_about_every_row_of_a_list` in crates/cli/tests/invitations.rs.

## Cost

In a copy, one connection for each row and peer, four at a time. By arithmetic that is minutes for 3,000 rows across the internet.
