# HANG 130: a port that is taken once is given up for good

**Fixed.** The peer takes its usual port again once that is free.

## How it showed

An independent test of home networks found it at 31daad28.
Port 4001 was taken for five seconds as the first peer started without `--listen`. It took another with no warning, and kept that through restarts, so the swarm stayed split. A peer that its router once gave another outside port keeps that too.

## Cause

The fallback is stored as the folder's port, and renewals begin at the port that is held.

## Fix

It warns, keeps the spare port in a file of its own, and tries the usual one each second. It then listens on both. Only `--listen` replaces the usual port.
A router's other outside port is given up after half a minute in which no call has proved it, and the peer's own is asked for again.

## Tests

`a_peer_whose_usual_port_was_taken_answers_at_both_once_that_is_free`, in `crates/node/src/net/tests/moves.rs`, and `only_a_chosen_port_replaces_the_usual_one`, in `crates/node/src/disk/addresses.rs`. [The finder's script](../../outside/bugs/open/hang_130_another_outside_port_is_kept_for_good.py) covers the outside port.

## Cost, and what is left

Until the next start, calls to the regained port use TCP alone. An outside port that has been proved is kept, since taking the usual one could take it from a housemate that is restarting.

## Attacks

An independent test found two flaws. The fix took the port from a peer that was restarting, which then could not start. It must now have been free for 20 s (`a_port_is_not_taken_from_a_program_that_restarts`). A program that is away for longer still loses it.
The router was never asked for the regained port. It now is, unless the peer has an address already ([the script](../../outside/bugs/open/hang_130_regained_port_is_not_forwarded.py)).
