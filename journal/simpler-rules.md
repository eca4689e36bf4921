# Three simpler rules that we did not keep

The speed work left the round with rules that were each added for one failure. We tried a general rule in place of each
group of them. 4a48b9e has all three; each was measured alone, in the simulator, against de5c6fc.

## One brake on replacing owners

`allreduce/eviction.rs` has three: a gap between reliefs, a cap of a third on collapses, and a threefold doubt once half are gone.
In their place, every owner that was barred added 1 s to the doubt and began it afresh. Staleness 1, seeds 1 to 5:

| | epochs an hour: mean, least | longest epoch: mean, worst |
| --- | --- | --- |
| collapsing-links, three brakes | 168, 161 | 29 s, 36 s |
| one | 165, 151 | 33 s, 49 s |
| evening-rush, three brakes | 139, 120 | 44 s, 59 s |
| one | 124, 115 | 63 s, 86 s |

It replaced about as many owners on evening-rush (491 against 504). Our guess is that where many links do collapse at once,
it is too slow to be rid of them; we did not trace it.

## One grace for stragglers

`allreduce/round_leader/stragglers.rs` waits 9 s and not 3 s after a muster, because the update then spreads slowly. We counted
every wait from the draft instead, and gave all rounds 3 s. On the start of open-lexicon (`--online 200 --set duration_s=25
--set event.0.at_s=24`, seeds 1 to 19 and 40), seed 9 then left three peers two epochs behind, which breaks promise 4. As it is, no
seed did. The rate was the same, 212 against 211 epochs an hour.

Taking out the wait for those who are yet unheard as well changed nothing more on those seeds. It stays, since it mended a
failure that we saw (c936895), and costs at most a second.

A wait that is sized by the laggard's own progress may still be the general rule. Check-ins do not carry that, and we did not
build it.

## Announcing a draft again within groups

The swarm's host announces a draft each time that it is made, and a group's host only when it differs. Doing the same in
groups gained nothing on death-mid-round, seeds 1 to 4: 152.5 epochs an hour either way at staleness 0, and 251.7 against 251.4
at staleness 1.

## How the moves of code were checked

The simulator is deterministic, so we compared records: fuzz seeds 0 to 199, and 200 s each of death-mid-round and
collapsing-links. All 202 were the same to the byte after cdad738. After de5c6fc 15 differed, because the swarm's host no
longer sends itself its `Bequest`, and each message to itself gives its uplink another turn. With that message sent and
ignored, all 202 were the same again.
