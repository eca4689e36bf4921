# LATE 41: after a short cut, a scripted donor declined every request for most of a minute

**Fixed.** The fault was in the test's network. The protocol has not changed.

## How it showed

Whoever fixed HANG 33 found it among 300 scripted swarms, each of whose peers had been alone for 12 to 24 s. In two, the voters were on one branch within 14 s, and made no anchor for 45 s more. No real process was tried.

## Cause

A driver promises that messages to a peer arrive in order, or that it raises `Event::Lost` (see `Action::Send`). The test's cut dropped messages and raised nothing.

In seed 200 the donor sent chunks into the cut, 5 s before it healed. That was too late for it to hang up for silence, which takes 6 s. Those chunks were never acknowledged.
A receiver whose oldest chunk has stalled is sent no more (`Uplink::load_on`), so its orders waited and were declined. After 60 s the donor hung up on it (`Uplink::overdue`), and served it at once.
The low measured uplink was not the cause.

The node ends a session, and raises `Lost`, when either of its links ends or the other side begins afresh (`crates/node/src/net/sessions.rs`). A detour numbers its messages, and ends at a gap.
By reading, neither loses a chunk or its acknowledgement in silence. In 300 of the fuzzer's seeds, whose network has connections, a chunk was overdue 31 times, each time with a receiver that had been silent for that minute.
There, 32 acknowledgements came while an earlier chunk's was missing. Those were not traced, and no receiver that was talking had a chunk overdue.

## Fix

The test's cut now ends in each of the two ways that a driver allows: its messages arrive late, or their connections close. Of 1,000 seeds:

| the cut's messages | swarms that took over a minute | the slowest |
| --- | --- | --- |
| vanish, as before | 6 | 73 s |
| arrive late | 0 | 37 s |
| are lost with their connections | 0 | 23 s |

## Tests

`they_do_so_within_a_minute_whatever_the_cut_has_done_to_the_donors_measured_uplink`, in `crates/protocol/tests/hostile/sieges.rs`, plays those six seeds and a hundred more, both ways. It is [a changed test](../changed-tests.md).

## Cost

None. A receiver that does swallow a chunk still gets no other from that sender for a minute. Other scripted tests still drop messages in silence, so a delay of 60 s in one of them may have this cause.
