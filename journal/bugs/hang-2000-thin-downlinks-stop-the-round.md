# HANG 2000: downloads over thin downlinks stop the round, and sound donors are taken for collapsed

**Narrowed.** A download that cannot meet the minute leaves the round half of every uplink, and its delays are not held against its donors.
One run of real peers on an overloaded machine still replaced one owner as collapsed, which [was not traced](../sharing-an-uplink.md#what-is-left). The round still waits for a crowd, or for a few thin donors, that can finish within two minutes.
**No test reproduces it.**

## How it showed

A test of the system's limits, by a model, found it on real peers. Six newcomers with 30 Mbit/s down took five sound peers from 10 s an epoch to 90.
With eleven at 15 Mbit/s, donors on fibre said that their links had collapsed. Among 200 peers with 400M parameters, one epoch replaced 22 sound owners and took 260 s.

## Cause

- An asker that was late claimed four times its need, and one with a thin link is late from the start. Donors added the claims up to 96%.
- Its chunks held the donor's window until they were acknowledged, seconds after they had left.
- Nine late receivers of any kind were proof of a collapse. The donor then cut its speed to a sixteenth, and hung up on all.
- An asker took hints of other stragglers only below 14 neighbours, so it never asked those who had just caught up.

## Fix

An asker judges by its pace whether it can be in time, and claims accordingly (`transfer/catch_up_share.rs`). A straggler's chunk is no evidence about the link, and on a fast link it holds the window only until it must have left (`transfer/uplink.rs`).
For a large state, hints are taken up to 96 neighbours. [The trials](../sharing-an-uplink.md) have the figures, and the cases in which the round still waits.

## Tests

`crates/lab/tests/stragglers.rs`, and `stragglers_that_keep_a_link_waiting_never_have_it_taken_for_clogged`.

## Cost

The six newcomers need 194 s and not 176, simulated, since they also fetch the updates that are sealed meanwhile. A straggler may have more connections.
