# LATE 3: pairs that cannot connect stall rounds, start branches, and are never counted

**Narrowed.** Two peers that cannot connect talk through a third. Where no one peer can reach both, it is as it was.

**What a user can do.** Mend the route, or stop one of the two.

## How it showed

The review of b89677d found it with the outside check's `one-bad-pair`, `bad-pairs` and `many-bad-pairs`. Peers were at times unbacked or two epochs behind, long after any churn. One pair among eight peers left 19 of 179 epochs.
Among 200 simulated peers, with 0.5% and 2% of the pairs broken, 181 epochs an hour became 133 and 106, and 7 and 17 peers were never counted. No data was lost.

## Cause

Every role takes a live, dialable peer to be within everybody's reach.

- A peer gives up its host, and the next in line redirects it back, again and again (`allreduce/follower.rs`). It misses the roster, or musters a branch.
- A contribution must reach every owner of its group. One complaint bars nobody, and groups last, so it can be left out of every epoch (`allreduce/reducer.rs`).
- By reading, one broken pair in the second round holds everybody for 9 s.

## Fix

One detour beneath all roles, in `crates/protocol/src/detour`. [The protocol](../../docs/protocol.md#when-things-go-wrong) has its rules. It gives the roles what a connection does, so none of them changed.

| a carrier or its user might | but |
| --- | --- |
| forge | The sender signs each envelope, with its chunk and the carrier's id. A detour opens only with a pass that is not revoked, and that invitation's allowances apply ([HOLE 2](hole-02-unread-answers-fill-memory.md), [HOLE 5](hole-05-parts-from-another-sender.md)) |
| replay, or drop some | Messages are numbered, and no detour's number is opened twice. A gap ends the detour |
| hold word back, so that a dead or paused peer seems alive | Each envelope names a time that the receiver's own clock had passed. After 3 s it is not read. A shorter delay is added to the age of any anchor or round that it tells of |
| have a peer copy much for little ([HOLE 1](hole-01-papers-kill-a-peer.md)) | One envelope in makes at most one out, over one hop, to an address from the carrier's own roster |
| fill a queue, or use up a monthly cap | Each hop has a window, and the carrier a budget that closed epochs earn. The caps count at the sockets, so they include what is carried |

| | before | now | no pair broken |
| --- | --- | --- | --- |
| `scenarios/faults/broken-pairs.toml`: epochs | 34 | 87 | |
| 200 simulated peers, half of them dialable, with 2% of the pairs broken: epochs an hour, one run each | 77 | 201 | 222 |
| `lab fuzz --seeds 0..1300 --add broken-pairs`: failures | 31 | 5 | |
| `one-bad-pair` on real processes, seeds 1 and 2: updates | | 230 and 128 | 230 and 130 |

## Tests

`crates/protocol/tests/hostile/detours.rs`. The tests of a broken pair fail without the probe. The signature, the numbers of messages and of detours, the age, the pass, the budget and
the window were each taken out in turn, and each time a test failed. `one_pair_that_cannot_connect_leaves_everybody_backed` there, and
`pairs_that_cannot_connect_cost_a_swarm_less_than_half_of_its_epochs` in `crates/lab/tests/harsh_faults.rs`, were this bug's expected failures.

From outside, `bad-pairs` and `many-bad-pairs` hold, and `one-bad-pair` with seed 3. Its seeds 1 and 2 at first failed, as they did with no pair blocked, because
[too few answers were backed](wrong-05-backed-epoch-discarded.md#cost). Both held when a tester ran them at ace7f90, with 210 and 115 updates.

## Attacks

A tester of the detours ran real processes at ace7f90. With pairs blocked, the check held through blackouts, restarts, churn, an emptied disk, routes that refuse at once and pairs that
break and mend every few seconds. It held with 8% of all packets lost too. The first two rows below were found by running, and the rest by reading. None lost data or gave a wrong answer.

| what was found | now | its test, which failed first |
| --- | --- | --- |
| A carrier earned only for more closed epochs than it had ever seen. After a rollback, or a longer branch that lost, it earned nothing, and this bug was back: three peers closed no update for 40 to 50 s. A forged count would have done the same until a restart | It earns whenever its tip's count rises | `a_carrier_goes_on_earning_after_its_longer_branch_has_lost` |
| A path that drops only large packets passed each knock, which ended the detour, and stuck at the next chunk. The swarm ran at a third to a fifth of its speed | [Only a large ping ends a second detour](#paths-that-drop-only-large-packets) | `a_path_that_drops_only_large_packets_stalls_nobody` |
| An envelope of the greatest length grew by the carrier's running count, so that its receiver would close the connection to an honest carrier | Nobody sends or forwards one of over 8 MB | `a_carrier_forwards_nothing_that_is_too_long_for_its_receiver` |
| One key could have detours as 128 lives at once | A new life's detour closes that of any other | `one_key_has_a_detour_for_only_one_life_at_a_time` |
| A revoked peer that kept silent kept its detour | It is closed at the next review, five times a second | `a_revocation_ends_the_detour_of_a_peer_that_says_nothing` |
| A member can spend others' budgets with the answers that it draws from them | [Both ends are charged](#one-member-that-floods-a-carrier) | `one_invitation_cannot_use_up_a_carrier_with_the_answers_that_it_draws` |

The first row's cases were run again. After a lost branch, seeds 1 and 2 held, at 18 to 29 updates in 10 s where there had been 2 or none. Two earlier runs were on a build that also left out knocks, as told below.
After a rollback by 110 epochs the check held, at 10 to 12 throughout. After a lost branch the swarm kept its speed, but the check failed: the carrier had no backed answer for 3.1 s, and 3 are allowed.
Such gaps come in one of the two later runs too, and in the tester's runs with no lost branch, though not in the seconds that are judged. They were not traced. Only about a third of the answers
are backed at that speed ([WRONG 5](wrong-05-backed-epoch-discarded.md#cost)).

Another tester, at cdce093, ran real processes with broken, narrow and flapping paths. Every check held, also in two cases that fail at c73ec37. With collapsing links and no broken pair, real peers sealed 61 times against 58 before,
and 60 simulated seeds made 87.4 epochs an hour against 89.7, which may be chance. One run of `bad-pairs` stalled for 58 s. That did not come again in some 80 tries, and was not traced.

## Paths that drop only large packets

The direct way was always tried with a knock of one byte. Now a pair whose detour has once been ended so tries with a ping of 9 kB, which is returned whole, so large packets must pass both ways. Each repeat takes
a new connection, since the last ping may be stuck in the old one. `a_detour_lasts_until_large_packets_pass` has the stricter test.

A first version pinged from the first detour on, and had a prober insist on a detour after 2 s, which mends one-way paths too. In `small-packets-only`, five real processes then closed 106 epochs in 90 s,
where they had closed 30 (seed 1, both ways) and 42 (seed 2, one way). But `collapsing-links` with `--online 40`, in which no pair is broken, made 83 epochs an hour for 91 over 21 seeds, and seeds 3 and 9
broke a promise. Single seeds range from 25 to 125 either way, so that may be chance. It was not traced, and that version was left out. A prototype of the present one made 104 for 108 on eight of the seeds
that had fallen most, and broke no promise. The present one has not been run on real processes.

An earlier attempt left out knocks for up to a minute, once a way had broken three times in quick succession. It also kept pairs on a detour whose path was whole, which failed
`an_anchor_that_arrives_a_minute_late_backs_nobody_though_its_round_is_still_open`, so it was taken out.

## One member that floods a carrier

A carrier charged each envelope to its sender, so the answers that a member drew from others used up their budgets and the carrier's. Charging the receiver would let it do the same with junk.
Now an envelope is charged to the pair of invitations, to each of the two, and to the whole, whose limits are as 2 to 3 to 4 (`runtime/detour/budget.rs`). So one invitation leaves each of the others
a third of its share, and all of them a quarter of the whole. `one_invitation_that_floods_everybody_leaves_them_a_share_of_a_carrier` tries both answers and junk.

Four keys that read nothing could also fill all the room that a peer has for unread envelopes. Now one invitation has three quarters of it
(`one_invitation_cannot_stop_a_carrier_with_keys_that_read_nothing`). Both tests failed first. Neither attack was run on real processes.

With this change and the first version of the ping, `lab fuzz --seeds 42000000..42000200 --add broken-pairs` has no failure.

## Cost

- Two more kinds of message (wire 17), and two more for narrow paths (wire 18).
- A pair's second detour that was not needed ends half a round trip later than with a knock, and for 18 kB from each end. A narrow path is dialled anew every 15 s.
- Two invitations share one budget for both directions, where each had its own.
- A peer that is dead, paused or slow is probed too: 200 bytes a second from each who waits for it, and a dial by the carrier. A swarm in which everybody answers within a second sends nothing more.
  Orders for chunks set off no probe, since they often wait that long.
- The first use of a pair costs a second or so, and again after 90 s without a message. A detour's bytes cross the carrier's link both ways, outside its own window, and it can read them.
- A peer that dies behind a detour is noticed by 3 s of silence, and not at once. A hostile carrier can make that 6 s.

## What is left

- **A pair that no one peer can join** is as it was, with no warning. The expected failure is `a_pair_that_no_one_peer_can_join_leaves_everybody_backed`, in `crates/protocol/tests/hostile/known_issues.rs`.
  In all five seeds that still fail (108, 228, 511, 704 and 1171) the broken pairs leave no path at all. That is a partition, which the lab's checker does not see as one.
- Only members of a roster are probed, and only members carry. So the lobby's greetings take no detour, and a newcomer must reach one of its invitation's peers by itself.
- A detour on which a chunk takes over 3 s keeps ending. That is read from the code.
- **Two hostile invitations can keep any peer from carrying**, as [the threat model](../../docs/threat-model.md#what-is-not) says, and so bring this bug back for pairs that are broken. One can take three quarters
  of each carrier's budget. The expected failure is `two_invitations_cannot_use_up_a_carrier`, in `crates/protocol/tests/hostile/detours.rs`. By reading, receivers that are still being dialled count as one
  more invitation, so a member with keys in the roster that stall their handshakes has two for as long as those dials last.
- By reading, an envelope of 8 MB holds up all else from its carrier to its receiver, for 7 s at 10 Mbit/s. And detours are not checked for copies of one key as connections are, so a key can be
  one life on a connection and another on a detour.
- **A path that drops large packets one way only** may get no detour for minutes. The peer whose chunk is stuck still hears the other, and takes its probes for impatience. The expected failure is
  `a_path_that_drops_large_packets_one_way_gets_a_detour_soon`, in the same file. Insisting, as told above, passed it.
- Orders for chunks set off no probe. So a pair that has nothing else to say stays on a narrow path, and its chunks come from another donor a second or so late.

Seed 1291, with `--add old-disks,empty-folders,broken-pairs,full-disks`, once left a peer waiting for 2,986 s. It passes now, but did just before this fix too, so that wait was never traced.
Its four pairs are broken for under half a minute each, so it is unlikely to have been this bug.
