# LATE 6: a newcomer to an old run must first check every handover

**Narrowed.** The time to join no longer grows with the run's age, if the founder's peer runs now and then and the organiser has given no order.

## How it showed

The review of b89677d found it. With stays of two hours there are about 96 handovers a day: 17,500 and 69 MB in half a year. A newcomer to such a run with a tiny model took 73 to 98 s from 10 Mbit/s uplinks,
31 s from 35 Mbit/s, and 227 s with 41,400 handovers. The state's download comes on top.

## Cause

A peer trusts only the charter, so it fetched the handovers from there on, 64 at a time, and checked each batch before it asked for the next. Until nearly all are in,
the swarm's seals are beyond its `epoch_limit`, and `Peer::is_better` refuses them.

## Fix

The founder, which is the peer that `swarmstep init` makes, is the charter's only voter. So a newcomer has always believed any handover that the founder signs.
The founder now signs every 32nd of its own log, or the last when it comes back from an absence. That is a **shortcut** (`types/anchor/log/shortcut.rs`). Every peer keeps the newest
on its disk, and sends a newcomer that and what follows it, in one message.

Only a log that has nothing but the charter's anchor takes a shortcut. So a false one could as well have been an ordinary anchor, which was believed before, and no other key gains anything.

Once it has caught up, the newcomer fills the gap at leisure, since peers that were long away need those handovers (`peer/backfill.rs`). It goes backwards, where each names the one before by hash,
so former voters cannot fill the gap with a fork. It checks their votes too.

A visitor (`export`, `recover`) is sent the whole log by any peer that has it, as [before](lost-11-old-run-cannot-be-exported.md), and a shortcut by the others. If it is left halfway with only those others, it chooses nothing, and says why.

## Tests

In `crates/protocol/tests/hostile/shortcuts.rs`: `a_peer_with_an_empty_disk_is_backed_before_it_has_fetched_every_handover`, which was the expected failure, and tests of a blackout, of restarts while the gap
is filled, and of serving it afterwards. Forged shortcuts, forks in the gap and torn writes are in `crates/protocol/src/types/anchor/log/shortcut/tests.rs`, and visitors in `crates/protocol/src/client/tests/in_time.rs`.
The models are unchanged, since no rule on votes is. Few fuzzed plays reach 32 handovers, so the fuzzer was also run on a build with a shortcut at every second one.

The expected failure is `without_the_founder_a_peer_with_an_empty_disk_is_backed_before_it_has_fetched_every_handover`, in `crates/protocol/tests/hostile/known_issues.rs`.

## Cost

One more kind of proof and two more messages, in version 17 of the wire and format 3 of folders. A newcomer still downloads the whole log, in a quarter of an hour or more for each half year. Until then:

- it cannot bring a peer up to date whose log ends in the gap. If every whole log were lost meanwhile, such a peer would need an empty folder;
- it refuses a log that forked in the gap without warning of the conflict, and so does a visitor that took the shortcut from it.

## Attacks

A tester made two runs of about 45 handovers on real processes, with kills while the gap was being filled, slow and full disks, a rollback, blackouts and an emptied founder. All held. Forged shortcuts were only read.

## What is left

Newcomers are later by about a minute, on slow links, for each half year since the founder's peer last ran, or since the organiser's last order. They get in by themselves. So it is for a peer that
comes back with a log that old, and for a newcomer whose first informant holds the shortcut back. Any order begins the log anew, so `swarmstep recover --force` ends the delay for a while.

Without the founder, the growth cannot be removed by signatures alone. A newcomer may believe a list of voters only on the word of the organiser, or of a quorum of a list that it already believes. Voters who have left for good
sign nothing more. So if each list's voters leave, the proof has a link for each list, and a newcomer that skips one link cannot tell it from a forged one. These were weighed:

| | why not |
| --- | --- |
| Believe what several peers agree on, or check a sample of the links | One member with many keys, or a newcomer's only way in, could then give it any history |
| Skip ahead on the votes of those few known voters who are still there | Eight former voters could do what takes twenty |
| Let the founder sign after an order too | The order may be meant to take its vote away |
| Name a handover in the invitation | Invitations do not expire, so old ones would be as slow, and `invite` would need the swarm |
| Let former voters who come back sign shortcuts, a quorum for each old list | Sound, and it would help a run whose volunteers return. Their signatures would have to be gathered over days. Not tried |
| Send each handover as its difference from the last | By estimate half the bytes, and the same growth. Not tried |
