# LATE 9: other ways of being late

**Open.** Some storms still leave a peer out of step for over a minute, and a few of the causes are known.

## How it showed

The review of b89677d found it.
At b89677d, 16 of 29,646 fresh storms of up to ten peers failed, nine of them because an undialable peer was late by a few seconds. Most looked like [LATE 4](late-04-updates-before-state.md).
Every change of the protocol shifts the seeds, so those named here and in [fuzzing.md](../fuzzing.md#what-still-fails) may now pass by chance.

## Cause

- **The handshake.** If the only peer that could introduce two others goes for good within about a second of a newcomer's first packet, or of a cut's healing, they never meet.
- Mended: a member replayed an old `Have`, which overwrote a donor's bitmap until the next seal (seed 11047811).
- A guest that is not starved is not waited for in its first 15 s (10210636).
- A peer in a round of its own drops the swarm's seals for 10 to 36 s, since `is_proven` wants them inherited from the anchored head (10266807).
- The host waits only a second for members that it has not heard from (10244652).
- An address moves 0.2 s before its peer sleeps, and nobody is told (77005631).
- At 400M a newcomer on DSL must fetch updates beside the state, and takes 19 minutes where the state alone needs 11.
- Mended: peers that were in a round with a sole server waited 13 s for it though it had restarted under a new id (10247738).
- A sole server is wiped while it alone has the newest state. Giving that up takes 15 to 25 s, and 28 downloads of the one before take over 30 s. The storm of 10247738 comes to this under other seeds:
  6 of 40 were late before old `Have`s were mended.
- Not traced: seeds 10201597, 10262202, 13004784 and 14000872.

## Fix

With the fix of WRONG 5, seed 10247738 missed its minute: the server gave up the newest tip just before its holder found it, and would not try it again for 10 s. A peer that has just
started now tries the first tip that it gave up again at once, on the word of a peer that has the state. That seed, in `crates/lab/tests/fuzz.rs`, failed without this. A unit test in `replica/tests.rs` holds the rule to one try, and to a tip that somebody has.

A peer whose round has gone quiet, and that can reach none of its deciders, greets the roster's addresses. If a new id answers at a decider's, it leaves the round.
A download for which no neighbour has had anything for 3 s tells them again what it has, and a peer answers a `Have` that repeats the last.

A shorter handshake would narrow the first cause, and only a public place to look would close it.

## Tests

`peers_meet_though_the_only_one_that_could_introduce_them_dies_during_a_handshake`, in `crates/lab/tests/known_issues.rs`. `peers_do_not_wait_for_their_round_to_stall_…` is in `sole_server.rs` beside it, and `an_old_have_from_the_only_donor_…` in `crates/protocol/src/transfer/exchange/tests.rs`. The other causes have no test of their own.

## Cost

A member that claims a state which it lacks can hold a starting peer up for 10 s more, once.
Up to four greetings every 0.7 s from a peer that has lost its deciders, for 10 s. A stalled download sends each neighbour a `Have` every 3 s.

Seed 20000347 ("waits for quorum without cause", at 72 s) fails now and at b89677d, and is not traced.

## Attacks

The test of the old `Have` fails without either half of its fix. Without the leaving of the round, a restarted server is in step after 21 s for 13, and a wiped one after 18 s for 8, so that test fails too.
By reading: a repeated `Have` draws at most two answers a second, and a stranger at a decider's address moves only a peer whose round is quiet and has lost every decider.

## What is left

In swarms with few dialable peers on thin uplinks, a peer may need more than a minute to be in step. It catches up by itself, and uses nothing unverified meanwhile.
After the handshake's case, or the moved address, it needs `--peer` with a live address. More dialable peers make all of these rarer.

## More seeds

These broke promise 4 too, and were not traced, so their cause may be another. One of the first two is [LATE 1660](late-1660-strangers-wait-for-the-trusted.md)'s.

| seed | commit | what was late |
| --- | --- | --- |
| 110008253, 110008688 | 047bd8a3 | an undialable peer on DSL, by two epochs |
| 110010631 | 72e0fdd2 | an epoch, which was still open after 120 s |
| 110011030 | release 0.2.0 | an undialable peer on DSL, by four epochs |
| 110011805 | release 0.2.0 | an undialable peer on DSL, which waited for its mark |
