# The transport: what it costs, and why it is built this way

Measured at cb73186 on a shared 32-core Xeon (load average 12 to 25), with

    cargo test --release -p swarmstep-node costs -- --ignored --nocapture --test-threads 1

## Noise or TLS

2 GB in chunks of 256 KiB over loopback, with sender and receiver on one thread. Three runs each.

| encryption | seconds a GB, both ends together | round trips to the first message, after TCP's |
| --- | --- | --- |
| Noise (ChaCha20) | 1.96, 2.01, 2.02 | 2.6 |
| libp2p-tls 0.7 as published | 1.97, 1.87, 2.00 | 2.6 |
| libp2p-tls with ChaCha20 struck from its source | 1.15, 1.21, 1.16 | 2.6 |

The guess was that TLS would win through AES-NI. But libp2p-tls puts ChaCha20 first and has no setting for it, so as
published it ties with Noise, and it needs a C library (aws-lc) as well. **Noise stays.** A peer that sends and receives
100 MB an epoch spends 0.2 s on it. AES would save 40% of that, for a fork or a certificate verifier of our own.

## yamux's window

This missed what a router's queue does to it, and [the node has since gone over to mplex](kernel-links.md).

Through a relay of 300 Mbit/s and 150 ms, a new connection carried its first 10 MB at 81 Mbit/s, the next 42 MB at 288 and
the next 210 MB at 299. The window starts at 256 KiB and doubles, so a cold connection loses about 0.75 s, and a warm one
nothing.

Read from its source and not seen to happen: yamux stops reading while it cannot write its answer to a ping. If both ends
got there at once the connection would stall, until the protocol hung up on the silent peer.

## Libraries that were left out

- **libp2p-tcp** listens with `SO_REUSEPORT`, so a second peer on a port in use would start and take half of the first one's
  calls. `transport/tcp.rs` replaces it.
- **identify and AutoNAT.** Every connection begins with our hello anyway, which now also says how each end sees the other
  and where it can be dialled. A call back is then one signal and one ordinary dial, and the hello of any inbound
  connection is the proof. Neither library was timed. Hole punching will need the observed addresses fed to it.
- **Kademlia's housekeeping.** It dials an old entry whenever a full bucket is offered a new one, and its bootstrap looks up
  a key in every far bucket. `net/routing.rs` evicts without dialling, and ends a bootstrap after its first lookup.

## The allocator

A throwaway program made and freed chunks of 256 KiB on four threads, in the order of 20 epochs of a 50 MB model. About
200 MB were live at its peak. One run each.

| allocator | peak MB | MB at rest | CPU seconds |
| --- | --- | --- | --- |
| glibc | 255 | 225 | 1.1 |
| **glibc, one arena** | 205 | 153 | 1.4 |
| glibc, every chunk mapped by itself | 208 | 105 | 2.6 |
| mimalloc | 302 | 300 | 2.0 |
| mimalloc, purging at once | 287 | 153 | 2.2 |
| jemalloc | 295 | 256 | 3.2 |
| jemalloc, one arena | 209 | 157 | 2.7 |

So the command asks glibc for one arena (`crates/cli/src/allocator.rs`). The node, being a library, leaves that to it.
