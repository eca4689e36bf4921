# HOLE 291: `export` uses the public DHT although the folder remembers that it is off

**Fixed.** Every command that calls on the swarm goes by the folder's switch.

## How it showed

An independent test of a volunteer's limits found it. After a `join` with `SWARMSTEP_DHT=0`, and with no peer online, `export --dir` without the variable asked a mock name server for the public DHT's hosts. `join` did not.

## Cause

`Visit::begin` in `crates/node/src/visit.rs` makes its own config, and does not read `caps.json`.
So does `find_members`, for `invite` and `revoke`.

## Fix

Both must now be told which DHT to use. The commands read the switch in `--dir` and in its `first-peer`, and `export --invitation` in the run's default folder. A file that cannot be read counts as off.
`SWARMSTEP_DHT` overrules the folder, as it does for `join`.

## Tests

`commands_keep_off_the_public_dht_if_their_folder_or_the_first_peers_in_it_says_so`, in `crates/cli/src/join/caps.rs`.
