# Ten thousand

**The problem.** Open-lexicon scaled to 10,000 online should keep its epoch within 1.25 times that of 800, and control traffic
within 5% of a peer's bytes. There are then 312 groups, and somebody leaves every 0.7 s. [docs/scaling.md](../docs/scaling.md) has the
result. All figures here are simulated.

A run of that size takes half an hour, so we changed what looked wrong on paper first, and ran the old code afterwards.

## The old code had already met the epoch's target

| 10,000 online, 50 MB | seed, seconds | epochs an hour | epoch: median, longest | gathering | slowest catch-up | control: median, greatest |
| --- | --- | --- | --- | --- | --- | --- |
| before (ea79045) | 12, 150 | 168 | 21.3 s, 23.2 s | 2.3 s | 87 s | 0.44%, **9.8%** |
| 1 to 4 (a draft of 87abda7) | 12, 150 | 172 | 21.0 s, 21.4 s | 1.9 s | 18 s | 0.44%, **10.7%** |
| 1 to 5 (1940007) | 32, 300 | 169 | 21.0 s, 23.3 s | 2.2 s | 57 s | 0.44%, 1.8% |
| with later work on other things (f0debd0) | 33, 200 | 168 | 21.0 s, 24.6 s | 2.8 s | 146 s | 0.43%, 2.1% |

The first two rows are seven epochs each, so their difference may be chance, and we did not measure 1 to 4 one by one. Only 5 was
needed for a target. At 800 the rate was 176.6 before and 176.5 with a draft of 1 to 3 (seed 11). On village it was 175.7 and 173.1 before, and
176.2 and 172.5 with 1 to 4 (seeds 11 and 12).

1. **Large papers go down a tree** (2829183, `peer/broadcast.rs`). The seal to 312 hosts is over a second of a fibre uplink, and a
   first roster is tens of seconds of DSL. The relays are the strongest receivers, named in the message. Those who cannot be
   dialled are sent their own copy where that is affordable, since a relay may have no connection to them.
2. **A reserve of one group in 64** (`allreduce/round_leader/spare_samples.rs`), so that a group which loses an owner in the close is left behind.
3. **The first rounds.** Their roles are dealt before any uplink is measured. A swarm key's host that is too slow for its
   followers now hands on to a better one, and a large roster is given time to gather before guests can replace it (2fc3fd8).
4. **The swarm key's host** sends the named set only to owners, and with 500 followers takes stock every 40 ms, not every 4.
5. **Newcomers get a large seal from their own group** (1940007). All of them ask the invitation's four peers first, and both their
   number and the seal grow with the swarm. The greatest share of control had been 0.6% at 800, 1.2% at 3,200 and 10% at 10,000.

The fuzzer's swarms are too small to reach most of this. So we also ran it with the thresholds lowered until every swarm
relayed, kept a reserve, handed on and turned newcomers away: 400 seeds before 5 and 300 with it, and none failed.

## What failed

- **One muster for everybody** (f5731c8, taken out in f82c191). The lobby's host musters after 22 s, when about 2,400 have had their
  turn, and the round then grows by regrouping two to five times. That looked wasteful, so we let it wait for all 10,000. With a host on
  cable, and 2 MB of padding, the first seal came at 78 s or later against 66 s. With one on DSL the round never began: it mustered four times
  in 149 s. A small first round is what measures the uplinks.
- **Planning for the reserve** in the forecast (2829183, taken out in 87abda7). At 3,200 it overshot the target by up to 4.7%, for a
  reserve of 1%. The forecast errs late, so the reserve arrives a moment after the target anyway.

## Still open

- At 3,200 on seed 32 the second epoch took 41 s. It has 712 lines that say an owner was replaced, though few peers left. They
  begin 4 s after the first seal, with owners taken for gone. We did not find the cause. At f0debd0, which mends a bug in
  dealing chunks, the same seed had no epoch over 20.6 s in its first three. That proves little, since the roles were drawn differently.
- **A few newcomers to 10,000 are slow to catch up**: 146, 144 and 72 s among 275 on seed 33, 57 and 51 s among 418 on seed 32, and 87 s
  with the old code. The median is 3 to 5 s. All but one had arrived 34 to 38 s after the first close, so it may be a
  leftover of the launch. We did not trace it. The checker says nothing, since promise 4 binds only after 60 s without churn.

## Wrong guesses

- That the slowest of 312 groups would set the pace. Without a reserve the sums took 1.1 s longer than at 800, and nearly that is
  explained by 82 MB through each second-round owner's downlink.
- That the seal would be the control traffic to worry about. It is, but only for those who hand it to newcomers.
