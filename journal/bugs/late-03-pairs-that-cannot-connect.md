# LATE 3: pairs that cannot connect stall rounds, start branches, and are never counted

**Open.** Two dialable peers that cannot reach each other slow the whole swarm for as long as that lasts.

## How it showed

In the outside check's `one-bad-pair`, `bad-pairs` and `many-bad-pairs`, peers were at times unbacked or two epochs behind, long after any churn. One pair among eight peers left 19 of 179 epochs.
Among 200 simulated peers, with 0.5% and 2% of the pairs broken, 181 epochs an hour became 133 and 106, and 7 and 17 peers were never counted. No data was lost.

## Cause

Every role takes a live, dialable peer to be within everybody's reach.

- A peer gives up its host, and the next in line redirects it back, again and again (`round/follower.rs`). It misses the roster, or musters a branch.
- A contribution must reach every owner of its group. One complaint bars nobody, and groups last, so it can be left out of every epoch (`round/reducer.rs`).
- By reading, one broken pair in the second round holds everybody for 9 s.

## Fix

A detour of 180 lines beneath all roles, in `Context::send_with`, was tried at b89677d. It is not in the tree.

- When a rostered peer has owed an answer for 1 s, probe it through a random second-round owner. It answers both ways, unless it has just heard the sender.
- A detoured message, with no direct byte for 1 s, sets the route. Call `on_lost` first, so that parts are sent again.
- Everything then goes that way, over one hop, in an envelope that signs sender, receiver, message and the payload's hash, and keeps the class of traffic.
- Any direct byte ends the route, and a direct knock is tried every 15 s. `Event::Lost` is ignored for a routed peer, but losing the carrier loses those behind it.

That gave 179 of 179 epochs, and 178 an hour at 2%. With 2% broken, 2 of 100 storms failed in place of 23; in both the only dialable peer was the unreachable one.
It still lacked a counter against replays, a budget for carriers, and a detour for the lobby's greetings, and it changes the wire format.

## Tests

`one_pair_that_cannot_connect_leaves_everybody_backed` in `crates/protocol/tests/hostile/known_issues.rs`, and
`pairs_that_cannot_connect_cost_a_swarm_less_than_half_of_its_epochs` in `crates/lab/tests/harsh_faults.rs`. `lab fuzz --add broken-pairs` finds more.

## Cost

None, as nothing was changed.

## What is left

Among hundreds of homes some such pairs are certain. Epochs are slower, and the two peers may be unbacked, fall behind, or train for nothing. No warning names the cause.
In fuzz seed 1291, with `--add old-disks,empty-folders,broken-pairs,full-disks`, a peer was still waiting after 2,986 s. That was not traced.
Mend the firewall or the route between them, or stop one of the two.
