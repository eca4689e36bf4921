# HANG 31: a voter whose disk took seconds to sync stopped all anchors

**Fixed.** A ballot waits for the votes that are being written.

## How it showed

A tester of the core found it at 0c8a5b6, on real processes. With one voter of three, or two of five, whose `fsync` took 2 to 7 s, seven runs of eight saved nothing for as long as that lasted.
Epochs closed, but none was backed, and a peer that restarted never answered.

## Cause

A vote leaves only after a write of the vote file, which is two syncs, and may wait behind an earlier write. The leader gave a ballot up after 6 s, and dropped the vote that then came for it.
With quick epochs the voters also turned to the next leader every few seconds, who began again. The voter did not resign, since each write ended within 15 s.

## Fix

- A voter's report says whether it is writing a vote. While a quorum has voted in a ballot and one of them is, the ballot lasts 32 s.
- The leader tells the voters so. They then stay with it until the anchor is made or the ballot fails, and for 64 s at most.

## Tests

`checkpoints_are_saved_though_every_quorum_has_a_voter_whose_votes_take_seconds_to_write`, in `crates/protocol/tests/hostile/disks.rs`, failed before.
The tester's case with one voter of three at 2.5 s a sync now saves and backs on real processes, and the restarted peer answers (one run).

## Attacks

A second tester, at 69f08a4, slowed only the vote file, to 4.5 and 7 s a write. Checkpoints were saved, and a restarted peer answered within 42 s.

But with every sync of that disk at 2.5 s, the first case still ended the saving after a few minutes: `saved` stayed at 30 up to epoch 108. The status's files and the log of seals are written whether or not the last write is done,
on the thread that stores states, so its queue grew without end. Such a write is now folded into one of its kind that is waiting (`merge` in `crates/node/src/driver/storage.rs`), and seals that wait together share one record.
`what_comes_by_the_clock_does_not_pile_up_before_a_state_on_a_slow_disk` there fails without that.

A third tester, at c73ec37, played that case again: checkpoints 20 to 100 were each saved within 46 s. Those seals then had a record each under one sync, so after an imitated power cut `audit` spoke of tampering.
Now their record's header is synced first: `so_it_does_after_a_tear_in_seals_that_were_written_together` failed before. An older program calls such a record damaged, and one failed write leaves up to 64 seals out of the log.

At 4fb538e two more testers tried it. With one voter of three at 11 s a vote, saving went on and a restarted peer answered in 56 s, and five storms with two such voters held.
`audit` passed after imitated power cuts at six points of a shared record. By reading, one flipped bit in the last such record passes for a tear, and drops all its seals from the log.

## Cost

One more byte in a report and in a call (wire version 18). A voter whose disk hangs can prolong one ballot to 15 s. A leader that lies keeps its turn for up to 64 s, and a voter that lies can prolong a failing ballot to 32 s.
Anchors come at the pace of the slowest disk that a quorum needs, so with writes of over 6 s peers are unbacked between them.

## Anchors that take over 30 s

A second tester found, at 69f08a4, that from about 9 s a write anchors came but did little. Nobody was backed, a restarted peer gave no answer in 150 s, and the holders deleted nothing.
An anchor takes three writes in a row, and a peer forgot a round 30 s after it had left it. So each anchor named a round that nobody remembered, and did not count as fresh.

A peer now remembers a round for 128 s, if it has stayed on that round's branch and no later round is anchored (`runtime/recent_rounds.rs`). After a muster it is 30 s as before, since the voters may then be elsewhere.
That alone stopped the saving where epochs are quick, as the first test above showed: holders that were now backed deleted the proposed floor for room before they had a lock on it. They now keep it (`make_room`).
`peers_are_backed_and_answer_and_delete_though_every_anchor_takes_over_half_a_minute`, in `crates/protocol/tests/hostile/disks.rs`, failed before.
On real processes at 9 and 13 s a write, peers are now backed after each anchor, and the restarted peer answers in 70 and 75 s. Holders had 16 states at most, and deleted at each anchor.

A muster in mid-ballot costs such a swarm one anchor. While no anchor comes, a peer keeps the plans of 128 s of rounds in memory, and still 512 at most.
