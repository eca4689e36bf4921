# Keeping an epoch near its target

## The problem

Four quick trainers with the default settings made epochs of up to 512 samples for a target of 128. At staleness 1 each
peer computed ahead while the epoch before closed, and stopped only when it had the whole target by itself. All four piles then
arrived together, and the host summed all that it had. So the batch was four times the one that the run was tuned for.

The aim: at most a tenth over the target, plus one batch for each peer. Large swarms on home links were already within
that (village: 0 to 6% over), and must not get slower.

## Options

| option | why not, or what it did |
| --- | --- |
| Only leave contributions out at the host | Contributions count whole. Two piles of 100 for a target of 128 cannot be trimmed. With four full piles, three peers' work is thrown away |
| Only cap each pile at the peer's share of the swarm's speed | Where links set the pace, compute is a third in surplus and the slow links miss the close. A cap would make the swarm wait for them. Not built |
| Shares from the last seal | They lock in: whoever came first keeps 91% of every epoch among equal peers. Not built |
| **Both, with a floor** | Built. A contribution may always reach a tenth of the target, and trimming can handle any number of those. Only larger ones are held to a share. So no peer of a large swarm is capped |

The group's host deals the shares at the close, by the members' paces, out of what the swarm asked of that group. A top-up stops at
what the forecast says is lacking. The swarm's host asks each group for its part of the target, and no longer for all that it has.

A peer goes beyond its share while the forecast says that it is needed. The forecast can be 0.7 s late, so a peer that does over a
tenth of its share in that time stops early. With epochs of more than 7 s of compute, no peer does.

## Wrong guesses

Each showed in `crates/protocol/tests/hostile/overshoot.rs`, with a target of 600 and batches of 2.

| draft | largest epoch | cause |
| --- | --- | --- |
| A share counts from the next epoch | 904 | Work on that epoch has begun when the share is dealt, so a newcomer's share came on top of the old ones. It now counts from the epoch after |
| Trim in one order | 726 | Another order got within the bound. Each rotation is tried now |
| No quota after 3 s without a forecast | 712 | That is also the time to replace a silent host. It is 12 s now |
| Shares by the paces at the close | 692 | A peer that has cut its sixth contribution has no pace, so the others' shares were too large. I blamed the forecast first, and removed the going beyond a share. The figures stayed the same to the sample, so that is back |
| A quota of the share or a tenth, whatever the batches | | With batches of a third of a share the epoch needed nearly every peer. Beside a throttled peer, `every-nuisance` sealed 2.4 to 2.9 epochs in 15 s, and none in 2 plays of 32, where 5a969e5 sealed 3.6. A trimmed sum is over by less than its smallest input, so a contribution may now be up to seven batches larger. That gives 3.5 to 3.6 |
| Shares by the mean time of a batch | | A trainer that had stopped kept its share, and every epoch needed top-ups. An overdue batch now counts as a slow one |

One hostile test then closed one epoch in two minutes beside a liar, where it had closed two. A round is left for twice as long after each
restart that cost uploads, but a peer counted a restart only if it had itself uploaded. An owner that holds parts counts it too now.

## Results

| | before | after |
| --- | --- | --- |
| four real peers, target 128, batches of 8 | up to 512 | 136 to 160 (the bound is 172), one run |
| scripted: 8 swarms of 1 to 70 peers at both stalenesses | | every epoch within the bound |
| scripted: 40 plays of five peers, one frozen for 8 s | | 38 within the bound throughout; in two, one epoch was over it |
| simulated village, seeds 2 to 4, epochs an hour | 182.5, 174.3, 175.8 | 181.7, 174.5, 175.5 |

## What is left

- The bound is not proved. A quick peer that believes itself alone for a second can go beyond its share before the others check in. So can all, when
  a frozen host leaves them without a forecast for 12 s.
- While owners keep dropping out, the forecast aims a quarter over the target, and only whole groups can be left out afterwards.
- A contribution that is left out is wasted, with its rows. In a swarm of over ten quick peers that can be half of the work.
