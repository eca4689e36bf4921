# LATE 111: one missed PCP renewal loses the mapping

**Fixed.** The nonce outlasts a failed renewal and a kill.

## How it showed

An independent test of home networks found it at 31daad28.
On a mock router that checks nonces, every request after one missed renewal was refused, and the port stayed open after the peer had left. miniupnpd does not show it.

## Cause

Any error drops the mapping, and the next request has a new nonce (`crates/node/src/net/port_mapping/pcp.rs`).

## Fix

It is taken from the peer's public key.

## Tests

[The finder's script](../../outside/bugs/open/late_111_pcp_port_is_lost_after_one_missed_renewal.py) must pass.
