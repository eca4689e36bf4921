# HOLE 291: `export` uses the public DHT although the folder remembers that it is off

**Open.** Keep `SWARMSTEP_DHT=0` set for `export` and the organiser's commands.

## How it showed

An independent test of a volunteer's limits found it. After a `join` with `SWARMSTEP_DHT=0`, and with no peer online, `export --dir` without the variable asked a mock name server for the public DHT's hosts. `join` did not.

## Cause

`Visit::begin` in `crates/node/src/visit.rs` makes its own config, and does not read `caps.json`.

## A likely fix

Pass the folder's switch to `Visit::begin`. This has not been tried.
