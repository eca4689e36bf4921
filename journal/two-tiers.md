# Two tiers: runs that take strangers

An ordinary run believes its members, so one liar can spoil it (HOLE 2, 3, 4, 10, 11 and 12). With `open = true`, a pass that may not vote is a *stranger*'s, and all others are *trusted*.
The aim is that a stranger has no power but its own gradient's. Nothing here checks that gradient. [The threat model](../docs/threat-model.md) says what remains.

## Roles

Only trusted peers lead, decide, own, keep, hold, relay or forward a seal. An open run has no hubs.

Dealing the roles was easy, and the work was in refusing. **Every message of a stranger passes one gate** (`peer/gate.rs`), whose `match` has no wildcard, so a new kind of message does not compile until somebody decides.
A stranger may ask, pass on what a hash or a signature proves, and offer its gradient.

The first design had each seal carry its deciders' passes. The gate makes that needless: a seal arrives only over a trusted peer's connection, or is named by one that did. So seals are no larger, and the trusted forward them all.

Strangers keep anchors too, and a trusted peer with no round asks them. Their states and journals are never restored from.

## Claims

- **One seat an invitation.** The roster names a stranger's invitation, and a peer listens to three of its machines besides the seated one.
- **A ration** (`types/ration.rs`): twice the median trusted peer's samples or twice an even share, from its own leases. Both ends work that out from the seals, so an honest stranger computes nothing in vain.
- **Weight:** at most one and a half times what the ration would weigh in the trusted peers' rows.
- **The forecast** (`allreduce/group_leader/strangers.rs`). A stranger could promise samples and send none, so that everybody else cuts early and then waits. The leader notes what it counts on, and looks when that is due. If most trusted members have delivered, a stranger that has not is a *defaulter*.
  The next roster says so, and no leader counts on it for 4 epochs, then 16, and so on up to 1,024. What it delivers in time still counts, so an honest one with bad luck loses little.
- **Stragglers.** A seal waits for strangers while the trusted uplinks are still spreading the update, and otherwise for a twentieth of the time in all.

## Parts

An owner measures each decoded part, and shrinks a stranger's to twice the median trusted one, allowing for weights and formats (`tensor/src/clip.rs`). That costs one more decoding of each part.
A set keeps up to three trusted contributions as yardsticks, and is not named without one. Trusted parts are never shrunk.

A floor for chunks that the trusted leave at zero was not built, so a stranger's part of such a chunk is shrunk to nothing.

`init` refuses local steps and averaged buffers, whose sizes have no such yardstick, and a data set too small to deal from.

## What it costs

All figures are simulated, in epochs an hour. `bad-company` has 160 peers, of whom 72 are trusted and 16 can attack:

| seed | closed, honest | open, honest | open, attacked |
| --- | --- | --- | --- |
| 1 | 416 | 411 | 406 |
| 2 | 411 | 405 | 401 |
| 3 | 404 | 395 | 393 |

No promise was broken, the saving went on, and no honest peer held more than 0.72 MB for the attackers.

Among 30 peers with two attackers, one seed each, an honest open run makes 508. Of 13 attacks the dearest was a false weight, at 461. With the roles alone, broken promises had left 168 and false lag 93.

The trusted must carry all the sums. `lexicon-400m`, with 110 online and the best quarter trusted, made 206 for 232, on one seed.

## What we got wrong

- **A delivered contribution looked overdue** while it waited for a trusted one. So the forecast slid, and the trusted never cut. With ten trusted peers in 200, mending that took the rate from 20 to 108.
- **The seals' statistics were believed.** One stranger set the loss that all saw, and ratcheted the weight of batches that give none. Both now come from trusted contributions (`Seal::believed`).
- **Leases only advise other peers, but bind a stranger.** One that had given up all its rows, or held fewer than a batch, never counted again. It now draws them again, and always holds a ration.
- [LATE 1660](bugs/late-1660-strangers-wait-for-the-trusted.md) is open.

## Tests

`crates/protocol/tests/hostile/strangers.rs` plays the six holes' attacks as a stranger, and `rations.rs` the false claims. The network's part is in `crates/node/src/net/tests/strangers.rs`.
