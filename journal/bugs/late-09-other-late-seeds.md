# LATE 9: other ways of being late

**Open.** Some storms still leave a peer out of step for over a minute, and a few of the causes are known.

## How it showed

At b89677d, 16 of 29,646 fresh storms of up to ten peers failed, nine of them because an undialable peer was late by a few seconds. Most looked like [LATE 4](late-04-updates-before-state.md).
Every change of the protocol shifts the seeds, so those named here and in [fuzzing.md](../fuzzing.md#what-still-fails) may now pass by chance.

## Cause

- **The handshake.** If the only peer that could introduce two others goes for good within about a second of a newcomer's first packet, or of a cut's healing, they never meet.
- A member replays an old `Have`, which overwrites a donor's bitmap until the next seal (seed 11047811).
- A guest is not waited for in its first 15 s (10210636), and `Stragglers::on_open` forgets that a peer was starved, so one `Slow` report frees the seal.
- A peer in a round of its own drops the swarm's seals for 10 to 36 s, since `is_proven` wants them inherited from the anchored head (10266807).
- The host waits only a second for members that it has not heard from (10244652).
- An address moves 0.2 s before its peer sleeps, and nobody is told (77005631).
- At 400M a newcomer on DSL must fetch updates beside the state, and takes 19 minutes where the state alone needs 11.
- Peers that were in a round with a sole server wait 13 s for it though it has restarted under a new id, if that round had begun. In seed 10247738 such a wait and 28 downloads took 53 s of the minute.
  Its storm broke no promise under 200 other seeds, but one of them took 58 s.
- Not traced: seeds 10201597, 10262202, 13004784 and 14000872.

## Fix

With the fix of WRONG 5, seed 10247738 missed its minute: the server gave up the newest tip just before its holder found it, and would not try it again for 10 s. A peer that has just
started now tries the first tip that it gave up again at once, on the word of a peer that has the state. That seed, in `crates/lab/tests/fuzz.rs`, failed without this.

Tried at b89677d, and not kept: forgetting neighbours that have had nothing to offer for 3 s mended 11047811. Waiting for new guests and remembering starvation mended four seeds,
but not the rate: their storms under other seeds failed 11 times in 180, against 8. A shorter handshake would narrow the first cause, and only a public place to look would close it.

## Tests

`peers_meet_though_the_only_one_that_could_introduce_them_dies_during_a_handshake`, in `crates/lab/tests/known_issues.rs`. The other causes have no test of their own.

## Cost

A member that claims a state which it lacks can hold a starting peer up for 10 s more, once.

Seed 20000347 ("waits for quorum without cause", at 72 s) fails now and at b89677d, and is not traced.

## What is left

In swarms with few dialable peers on thin uplinks, a peer may need more than a minute to be in step. It catches up by itself, and uses nothing unverified meanwhile.
After the handshake's case, or the moved address, it needs `--peer` with a live address. More dialable peers make all of these rarer.
