# HANG 590: a panic in the QUIC library aborts the whole process

**Fixed.** The library's first panic ends that peer's QUIC, and the peer goes on by TCP.

## How it showed

noq 1.7.0 once aborted a test, on a batch that began with a short handshake packet. A reading of it found a second panic, which a stranger's `min_ack_delay` could cause.
Both were [only avoided](../quic.md), by our settings. A review of the journal noted that any further one would still end the peer, and the training loop with it.

## Cause

The library panics while it holds a lock, which poisons that. Its destructors take the same lock, and a panic in a destructor during another aborts the process.

## Fix

`crates/node/src/quic/breaker.rs` runs the library's tasks, and holds its endpoint, handshakes, connections and streams. It catches the first panic.
From then on each of them fails without calling the library, and is leaked. The peer warns, loses its QUIC connections, and makes new ones by TCP.

That alone still aborted, since a task drops its own handle as it unwinds. So the tasks are polled from within an unwinding of our own, where the standard library poisons no lock.
That rests on how poisoning is implemented, and the tests would show a change. It can go once noq's destructors bear a poisoned lock.

## Tests

In `crates/node/src/net/tests/quic_panics.rs`, a socket panics under each of the library's two locks when a stranger calls: `a_peer_outlives_a_panic_in_a_connections_task` and
`a_peer_outlives_a_panic_in_the_endpoints_task`. Both aborted before. The panics are planted, since we know of no packet that causes one under our settings.

## Cost

Each poll of a task takes about 5 µs more, as measured by itself on a loaded Linux machine. Four downloads of 537 MB between namespaces cost the donor 2.3 to 2.7 s of processor time each, for 2.1 to 2.4 s at aca1f257, and the newcomer likewise.
After a panic the peer has no QUIC and punches no holes until its process is restarted, and keeps the UDP port and those connections' buffers. So the two settings stay.
A second panic within the very call that has panicked would still abort. A peer of `lab run` still exits on any panic, so that the lab finds them.
