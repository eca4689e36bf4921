# One history

**The problem.** The first design let anybody start a branch, and the one with most epochs won. We had written that down as a
limit. It was a broken promise: with honest peers and intact disks the swarm deleted checkpoints that it had called saved, and
the lab called those runs clean. At e00b87c:

- After a blackout, peers that held nothing told their users the old epoch with untrained weights, and trained. When the holders
  came back they yielded to the longer branch, and deleted the saved checkpoints.
- Two halves that slept in turn did the same, and so could an ordinary partition.
- An ordinary blackout lost 2 to 9 epochs.
- One member could sign a history of its own, or edit its mark, and everybody followed.

Seventeen of the twenty cases of [the check from outside](independent-check.md) failed there. [docs/history.md](../docs/history.md) has
the rules that replaced it. The plan that we began from had two tiers, as chains with a finality gadget do, and we kept that. This
page is about where we left the plan. **Only the chosen option was built** in each case, so the reasons are arguments and not
measurements.

## Voters do not choose between branches

The plan had voters talk across branches, and choose among them by rule. That needs a way for 32 voters to reach each other when
they are in different rounds or in none, and most cannot be dialled. It also needs each to judge a branch whose state it lacks.

But peers who can reach each other already end in one round. So anchors are made inside a round, and only make final what a
quorum already follows. The round's roster gives a leader and a way to pass the anchor on, and each voter has the head's state.
The choice of branch stays with each peer, and gains only three tiers above the old rank.

The cost is that an anchor can come too soon. When five-donors heals, the two hundred could meet each other, anchor their old seal,
and so shut out the five's longer branch. A round that is not closing epochs therefore waits 30 s for its first anchor, if the last is stale.

**A quorum that is together but closes no epoch keeps its branch.** The plan let it take up a longer branch after a minute and three
epochs' time. We do not: fifteen peers at 0.1 samples a second, cut off together from five fast ones for 80 s, discard the five's 16 epochs
(simulated, 462ec17). None of those was ever called backed. While contributions are unsigned, that rule would let one member's made-up
branch in whenever an epoch is slow. Five-donors differs in that its two hundred are cut off from each other too.

## Anchors all the time

The plan made an anchor for four reasons: a checkpoint, new voters, a rival branch, and a member that had just started. Our first
draft followed it, and then needed a second notion of "a quorum is on my branch", counted from rosters. Rosters are unsigned, and
stale for a whole epoch.

Under churn one of those reasons holds in every epoch anyway. So we make one for each round and every 8 s, and "a quorum is here"
is simply "the last anchor is fresh". A plain anchor is about 2 kB.

## Our own two votes, and not Malachite

Malachite has Tendermint with no I/O. We did not try it. Tendermint has every voter hear every vote, and rotates the proposer among
the voters; ours often cannot dial each other, so votes must go through one member, who need not be a voter. Our certificate is
also odd, because of lost vote files. What is left once a leader gathers the votes is `Votes`, three short methods, and
[a model runs on that code](model-checking.md).

## Smaller departures

| the plan | what we did | why |
| --- | --- | --- |
| a voting key in the vote file | the peer's key signs, and the file has a random id | An honest peer needs only to know that it has forgotten. A liar lies with either |
| receipts, gathered before the vote | a signed flag in the precommit | A locked value may be decided hours later, and receipts inside it would be as old |
| an order carries receipts | its floor is not called saved until an anchor has three | The same rule as for any floor, and the key can stay offline |
| a rollback saves a skip seal | seals carry the rollback's era | Nobody has to make a seal while the swarm is stopped |
| one place for each invitation | each machine has one while there are fewer than four invitations | Else twelve machines on one invitation hang on one of them |
| newcomers start from an anchor in their invitation | they check every handover | Such a peer could not serve those with older invitations. At 100 handovers a day, half a year is about 60 MB; we did not measure the rate over days |
| five holders drawn for each checkpoint | the same five while they stay | The journal needs its base and its updates on one disk |

**Not built:** the plan's rule for runs among strangers, that a branch counts only with signed contributions from a fifth of the
anchored roster. Contributions are not signed yet. Without it, five honest peers who trained alone and one member who made a branch
up look the same when no quorum is in touch, and the longest wins.

## What the fuzzer found

The first 9,600 new seeds had 127 failures (at 6cdc1f7), with the stricter checker and the fuzzer playing the organiser.

| seeds | cause | mend |
| --- | --- | --- |
| about 85 | After a rollback, a peer that lacked the checkpoint never asked for it. It was on the same branch, and along a branch we only went forward | Unless the tip is below the floor |
| 10000178 | After a blackout only an undialable peer had the state, and donors were drawn from the dialable | A host whose download has stalled asks its members |
| 10101264 | Two voters' disks filled up, and the roster still counted them | A waiting round is renewed when a card changes |
| 10247738 | Thirty peers restarted behind one thin uplink. One got no chunk for 10 s, gave the tip up, and began again | A tip that a fresh anchor names is not given up |
| 10248914 | A peer's own minute of waiting was over and the others' was not, so it told its user nothing | It votes, and goes on saying what the swarm waits for |
| 10284826 | A peer slept through a blackout. The others joined its stale round, which was running, and anchored it before the holders were back | For a minute no voter votes on a branch that lacks the anchored head |

[The models and the hostile tests](model-checking.md#what-was-found) found eight more holes.

## What it costs, and what was run

Epochs an hour, one run each, with the scenario's own seed unless another is given. No run had a violation. The simulated ones are at f915479.

| scenario | simulated | real processes | their commit, and machines |
| --- | --- | --- | --- |
| open-lexicon | 177.0 | **175.2** (seed 1402); 175.6 before anchors (seed 901) | f915479, 100 |
| village | 181.1 | 179.0 | f915479, 25 |
| stampede | 280.8 | 264.4; 278 before (seed 323). The machines were the limit | f915479, 25 |
| five-donors | 231.7 | 200.9. The five's work was adopted. The machines were the limit | 462ec17, 26 |
| evening-rush | 129.1 | 116.8 | bd19fdc, 26 |
| dark-night | 623.3 | 635.5 | bd19fdc, 1 |
| rough-day | 759.7 | 776.9, and 823.5 with seed 19007, which used to lose a saved checkpoint | bd19fdc, 1 |
| whirlwind | 1,315 | 1,366 | bd19fdc, 1 |
| demo | 1,102 | 1,099 | bd19fdc, 1 |
| death-mid-round | 261.9 | 262.1 | f915479, 1 |
| collapsing-links | 163.8 | 147.6 | f915479, 1 |
| partition-heal | 163.5 | not run | |
| lexicon-peak | 199.5 | not run | |
| full-group | 90.8 | not run | |
| cable-town | 72.8 | not run | |
| behind-nat | 87.1 | not run | |

So anchors cost open-lexicon nothing that one run can show. Its hosts used 49% of their CPU, against 46% in the last run before, and 20 of them were the limit,
against 6. We did not find out how much of that is ours. [Power cuts](earlier-measurements.md#the-holders-come-back-last) lost no epoch, and
[31 of 100,000 fuzz seeds still fail](fuzzing.md#what-still-fails).

## Wrong guesses

- That a holder could delete whatever the newest anchor does not name. Three receipts belong to one certificate, and a holder may never
  see it. A model showed a saved checkpoint deleted with no fault at all.
- That keeping the oldest floor of each power of two in age gives even gaps. It left ages 30 and 110 as neighbours.
- That a blackout leaves no round running. A laptop that sleeps through it brings one back.
- That `backed` could follow the tip. The user's epoch may still be an old one.
- That a fresh anchor was enough for `backed`. The check from outside saw four of twelve peers call sixteen epochs of their own backed,
  in the 24 s after a cut. So the roster is counted after all, but only to withdraw that word.
