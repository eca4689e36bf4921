# LATE 13: a swarm on thin links kept falling apart

**Narrowed.** Such a swarm stays together and saves. After a peer has died, live owners can still be replaced too.

## How it showed

Whoever checked the other fixes found it, in the simulator.
Twelve peers that cannot be dialled send contributions of 100 MB at 100 Mbit/s to two that take 10. In 4,000 s there were 439 musters and 8 epochs, and promise 4 was broken.

## On thin uplinks

An attack on the fix of [HANG 2](hang-02-owner-never-sums.md#attacks) found the same where everybody can be dialled, and all uplinks are thin. A reviewer played it again at 1096be3, with 40 MB and no faults.
Six peers on 2 Mbit/s had 31 to 128 musters in 2,400 s, all eight plays had peers out of step, and six saved nothing.

Real processes did it too, behind the kernel's own queues (`lab run --kernel-links`). On the lab's emulated links, which lose no packet, one run did not.

## Cause

A connection delivers in order, and a chunk of 256 kB takes 5 s on a fifth of 2 Mbit/s. Every message waits behind the chunks that were sent before it. Five things followed.

1. Bytes excused a missing heartbeat for only 10 s, so hosts and owners that were sending at full speed were found gone. The waits for rolls, reports, vouchers, votes and ordered chunks were as short.
   A peer whose questions were behind its own chunk heard nothing at all, and hung up.
2. Nothing bounded the chunks on one connection. Filler ignored even the limit for slow connections, and put 30 s of itself ahead of a host's heartbeat.
3. Acknowledgements came in bunches, so an uplink was read at up to four times its speed. When the reading fell again, its peer was barred as collapsed.
4. After a seal, those who had the update put their next parts first, for minutes. Those who lacked it gave it up, and began a branch of their own.
5. In real processes only: Noise made frames of 64 kB, and nothing of one can be read until all of it has come. On a share of a thin link that can take longer than the 3 s of silence after which a peer is gone.

## Fix

1. Each peer measures how long each connection holds its messages up (`hold_up.rs`), and adds that to those waits for as long as bytes keep coming. Whoever receives a slow chunk gives a sign of life each second.
   A host does not call a round wedged while chunks of its draft arrive. **Three seconds without a byte still mean that a peer is gone.**
2. A connection is given the chunks that it carries in about a second, and two at least. Filler counts.
3. A speed is read over longer where acknowledgements are held up. Their wait behind the receiver's own chunks is not held against either link.
4. A peer that has had nothing of an update for 6 s says so in its orders, and gets three chunks for each of its donor's parts.
5. Encrypted frames carry 16 kB at most.

## Tests

In `crates/lab/tests/round_endings.rs`, `a_swarm_whose_only_owners_have_thin_downlinks_stays_together` and `a_swarm_whose_uplinks_are_all_thin_stays_in_step` were the expected failures.
`an_owner_that_vanishes_among_thin_uplinks_is_replaced_within_seconds_and_no_other_is` is new. `hold_up.rs` has unit tests, and `a_long_write_is_encrypted_in_short_pieces` fails without the fifth fix.

Simulated with no faults, on seeds 1 to 4, at 0c8a5b6 and with the fix. Each play lasted 1,200 s after its first epoch, or 1,500 s in the first row, where no checkpoint was due.

| peers, and Mbit/s up and down | musters after the first seal | now | plays with peers out of step | now | checkpoints saved | now |
| --- | --- | --- | --- | --- | --- | --- |
| 12 hidden, and 2 on 100 and 10 | 69 to 98, or no epoch | 0 or 1 | 2 | 0 | | |
| 6 on 2 and 100 | 18 to 26 | 0 | 4 | 0 | 0 | 2 |
| 6 on 2 and 2 | 22 to 48 | 0 | 3 | 0 | 0 | 2 |
| 8 on 4 and 4 | 9 to 21 | 0 | 3 | 0 | 0 or 1 | 3 |

Six real processes with 20 MB, on kernel links of 2 and 100 Mbit/s, on a busy machine:

| | runs, and seconds of each | owners found gone | musters after the first | the second epoch, s |
| --- | --- | --- | --- | --- |
| 0c8a5b6 | one of 890 | 14 | 4 | 225 |
| a draft of the first four fixes | one of 900 | 13 | 3 | 260 |
| all five | two of 550 | 0 | 0 | 185 and 187 |

Fuzz seeds 0 to 299 all pass, before and after, and close 5,652 and 5,649 epochs.

## Two more causes

The fix of [HANG 31](hang-31-slow-vote-file.md) made two messages a byte longer, and the test of thin downlinks failed with five musters. It had passed by its seeds: 3 of seeds 1 to 36 had musters without that byte, and 2 with it.

6. An owner's acknowledgements all waited behind parts on its own downlink. Since no receiver was prompt, it took its uplink for full, read it at a twentieth of its speed, and was barred as collapsed. Half of the plays had such a bar.
   Now a receiver whose answer may be behind its own chunks is no sign of a full uplink.
7. That owner was also the group's host, and stepped down. Its roll lived on, but not its word that eight members lacked the last update, and their check-ins to the next host were held up. So the next seal left them two epochs behind.
   Now members who are only on such a roll count as not yet heard, and get the same bounded wait.

With both fixes none of the 36 plays has a muster after its first seal, or a bar for collapse. Either fix alone mends the play that failed. Six peers on 2 and 2 Mbit/s have the same epochs as before, on seeds 1 to 4.
`answers_that_wait_behind_their_senders_chunks_do_not_lower_the_speed` and `a_seal_waits_for_the_members_of_a_host_that_has_stepped_down_until_they_have_found_the_next` each fail without their fix.

## Attacks

At 69f08a4 a tester ran six storms on thin, flapping, lossy or distant links. None lost data or gave a wrong answer, though two missed the checker's 3 s for `backed` while all were in step.
With one link of seven collapsing, 138 epochs closed, against 144 at 0c8a5b6. Of 90 simulated plays on slow links with faults, 11 missed the promised minute, against 8 at 0c8a5b6. Those were not traced.

## Cost

- An order's `insists` has a second meaning (wire 18).
- A peer that sends bytes and no longer does its work is given up later: up to 30 s later for a heartbeat, and a minute for an answer. A member can feign that. Where chunks take under a third of a second, nothing is added.
- A member that says it is starved can take three quarters of another's uplink while that one uploads.
- An uplink that has really slowed is found later while its receivers are sending slow chunks. Where few can be dialled, a seal waits for the members of a host that has stepped down.
- A chunk is encrypted and written in four times as many pieces. What that costs on a fast link was not measured.
- Peers whose links keep stalling stay in their round for longer, so its parts compete for longer with a checkpoint that they are copying.
- The rates of the standard scenarios were not measured again.

## What was tried

Up to 9 s of silence were allowed on connections with a long hold-up. Peers on links that stall for 20 s in every 30 then stayed owners, and parts took their downlinks from the copy of the saved checkpoint.
`it_is_copied_over_links_that_stall_again_and_again` failed, so that was taken out.

## Two further causes

**The anchor of a checkpoint could reach a peer before the seal that it names,** since the two come over different connections. That peer left its round, said that it waited for a quorum, and did not train until it had the update: 30 s in the play that was traced.
`no_peer_on_a_thin_link_waits_for_a_quorum_that_is_there` had come to pass by its seeds, and other changes brought the bug back in seed 44. A running peer now stays in a round of which the floor is the seal (`Peer::awaits_own_seal`).
A round has only one, so that peer is merely behind. If the round stalls before the seal has come, it waits for the state as before.

**When a group's host died and the round was begun again, the news reached some members late.** It went down through that host, and to the deciders. An owner that was no decider was found gone in the new round, and its chunks were sent again.
The round's leader now tells the owners whose host has gone (`RoundLeader::relays`). That mends seed 13 of the expected failure.

## What is left

In its seed 17 a member had lost its seat 11 s after such a restart, and the new round fell apart. Held-up papers have been seen to draw a member back into the old round, which would explain it.
`no_live_owner_is_replaced_after_a_host_has_vanished_among_thin_uplinks` was its expected failure. Since the fix of [HANG 2000](hang-2000-thin-downlinks-stop-the-round.md) and the others of version 3004, none of its 39 seeds shows it.
We did not trace why, so it may be chance. **No test reproduces it.**

Saves on such links are often late, which is [LATE 16](late-16-checkpoint-saved-an-epoch-late.md). Three peers of six whose uplinks fall from 200 Mbit/s to 1 once fell apart too, and were not played again.
