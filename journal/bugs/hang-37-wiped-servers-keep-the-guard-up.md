# HANG 37: if all dialable peers are wiped while an update spreads, the swarm can stop for good

**Fixed.** It lasted until the dialable peers were stopped for a while. Nothing saved was lost.

## How it showed

The fuzzer found it, with seed 120000278 at 0e61a4b: "has not caught up". All four dialable peers of 40 were wiped within 4 s of a seal, before that seal was anchored. Everybody came back, and in 18 minutes no epoch closed and no anchor was made.
Of the 32 voters, 19 had the new state and could vote, where 20 are needed. Six had lost their vote files, and seven had missed the update.

The seed passes at 0c8a5b6 by chance. The test's scenario hung in all four plays, there and later.

## Cause

The update is left only with peers that cannot be dialled. The wiped ones download the state from those, and so have no update to pass on. The voters who missed it must download the state too, for which they need [witnesses](../../docs/history.md#whose-state).

The guard is meant to stay up only while the voters could make an anchor without those whom it shuts out (`runtime/witnesses.rs`). Here it did not fall, and nobody could meet it:

- The dialable voters hear a quorum, so they tell everybody that one witness is needed.
- They have lost their vote files, so they were no witnesses themselves (`Peer::testimony`).
- The voters who could be witnesses cannot be dialled, and nor can those who need one.

Without an anchor the wiped peers give no first answer and add up no gradients, so no epoch closes either.

## Fix

The guard stays as it is, and can now be met. A voter that cannot vote names its state in an answer (`Testimony::passes_on`) if all of this holds:

- It could be a witness but for its vote file: it has the state from witnesses or an anchor, or has stepped from such a state.
- Its own guard is one.
- The asker is a witness itself, lacks that state, and cannot be dialled.

Whoever hears a state named counts it towards the quorum that keeps a guard up. The last rule keeps that from lasting: voters that cannot vote never count each other, so their guards
and these answers end when those who can vote are no quorum.

A vote file guards against voting twice, and has no part in checking a state. So [the argument of HOLE 3](hole-03-one-member-replaces-the-weights.md#fix) is unchanged, and no guard falls sooner.
The other idea was to take a guard only from voters that name a state. It was not tried, since with no guard a member without a vote can impose its weights.

## Tests

`a_swarm_goes_on_after_all_its_dialable_peers_are_wiped_while_an_update_spreads`, in `crates/lab/tests/last_update.rs`, was the expected failure. Seed 120000278 passes at 0e61a4b with the fix added.

Two sieges in `crates/protocol/tests/hostile/sieges.rs` attack the fix, on three seeds each. The only honest dialable voters are wiped, and the anchors are stopped.
In one a voter offers false weights. In the other a member without a vote first scatters everybody, so that the wiped voters do name their states. Nobody adopts the weights, and the swarm saves again.

A tester, at cc7b9a9, wiped, emptied or put back the dialable voters on real processes while the others were paused, restarted or cut off. Every such swarm went on within 53 s, where bec331a hung. Of 343 simulated storms of this kind 21 failed before the fix and none with it. The three seeds pass.

## Cost

No new message or format. The swarm still stands until the anchor is stale and the guard has come down to one. A voter that cannot be dialled may keep its guard for 15 s longer.

Where a hostile voter has scattered the others, one witness is enough, which is [what is left of HOLE 3](hole-03-one-member-replaces-the-weights.md#what-is-left).
A wiped voter that has taken its weights there now passes them on, as any other voter does.

## Voters that lose only their vote files

The same tester deleted only `votes` on the three dialable voters of 13, while six slow voters slept through six epochs. With batches of 5 s on those, two runs of four were still stalled when they were stopped,
after 110 and 170 s. With batches of 0.5 s three runs took 63, 63 and 15 s. It is no regression: bec331a stalled in both cases. One run was traced. It went on when a laggard's own branch outgrew the others',
and six unbacked epochs were discarded. Nothing saved was lost.

The dialable voters resumed a state that was newer than the anchored head. `Origin::resume_at` left it without witnesses, and as they downloaded nothing, `admits` never asked for any.
So they had no state to pass on, and yet their guard stayed at one.

A state that is already held now counts as witnessed once enough witnesses name it, by the same rule as a download (`Replica::has_witnesses`). So a restart makes no witness that a download would not.

`and_if_they_have_lost_only_their_vote_files`, in `crates/protocol/tests/hostile/lost_votes.rs`, was the expected failure. This case was not played again on real processes.
