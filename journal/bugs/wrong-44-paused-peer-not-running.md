# WRONG 44: `status` said that a paused peer is not running

**Fixed.** It says "not answering (it may be paused)".

## How it showed

A tester of the operator's tools saw it on a real process that was stopped with SIGSTOP. The dashboard said the same. Nothing was lost.

## Cause

`status` asks the peer over loopback. After any failure it showed what the folder has, with the phase `stopped`.

## Fix

A call to a peer that has ended is refused at once. One that gets no answer in 3 s now gives the phase `not_answering`, with what the folder has (`ask` in `crates/watch/src/folder.rs`).

## Tests

`a_paused_peer_is_not_said_to_be_not_running`, in `crates/cli/tests/volunteer/join.rs`, failed before. It also checks that a peer which has left or was killed is still "not running".

## Attacks

A second tester, at c20566d, paused a helper and a trainer, and killed a paused peer. `status` was right each time. The dashboard and the metrics were not tried.

## Cost

`phase` has one more value, in the JSON and in the metrics. `up` is 0 for it, as before. If a killed peer's port passes to a program that takes calls and answers none, that peer is called not answering too.
