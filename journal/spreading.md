# Who gets the update first

At 72e1e15 simulated village closed 161 epochs an hour at staleness 1 and 93 at staleness 0. Nothing in the record said
where the time went, so we first made the swarm key's host note each stage of a close (abc063e). All figures here are
simulated, on the tuning seeds 11 to 13, mostly on drafts of the commits named with the change behind a switch. The
ceilings (187 and 120) are worked out from the links, not measured.

## What the stages showed

| seconds, village, staleness 1 | before | dc3dd08 | now |
| --- | --- | --- | --- |
| the groups' sums reach the second round | 1.2 | 1.1 | 1.1 |
| **the proposer fetches the update** | **5.8** | 1.2 | 1.3 |
| the vote | 0.3 | 0.3 | 0.3 |
| from the last upload until cable behind a NAT has stepped | 9.4 | 6.8 | 5.9 (the mean peer; the others are medians) |

The deciders stood in the same queue as 200 others, and the next round could not begin without their seal. Behind that lay a
harder limit. Three peers in five cannot be dialled, so only the dialable tenth that has fibre can feed them: 19 updates
through 960 Mbit/s in each group is 7.9 s, however cleverly it is done. The total cannot shrink, but the **order** is free.

## What we did

A request now says what waits for it (`Urgency`), and a server takes the most urgent first.

| step | commit | village, staleness 1 | open-lexicon, staleness 1 | village, staleness 0 |
| --- | --- | --- | --- | --- |
| before | 72e1e15 | 162, 161 | 152 (seed 1, at 35a08df) | 93 |
| deciders first; then a group's first copy; then trainers; last, peers whose samples never count | | 166, 172 (200 s runs) | | |
| and aim one peer's share over the target, not 3% | dc3dd08 | 177, 174 | 172 (a draft of it) | 97 |
| the same, with [collapsing links](collapsing-links.md) mended, and paced reports | 4153ff4 | 176, 172 | 176, 173 | 100, 98 |
| strong peers behind NATs fetch one stripe each at once, to pass on, and the rest later | 4e63e10 | 176, 172 | 178, 176 | 101, 101 |
| among equals, the fastest trainer first and whole | 1862610 | 175, 172 | | 102, 102 |

Dialling the second round's owners 4 s ahead (4e63e10) took 0.2 s off open-lexicon's close, where they change every epoch.

## Why it stops there

DSL needs 42 s to upload 50 MB. Even at staleness 1 a gradient must be in within two epochs less a download, about 31 s, so
a fifth of the compute can never count at f32. **That leaves 187 epochs an hour**, of which we get about 95%. The rest is
samples that leave with their peers, a few percent that arrive just after the close, and cable idling for its state.

At staleness 0 an epoch is the wait for the update (6 s), then computing, then cable's upload (12.9 s, of which 11.4 s is
the link and 0.7 s the last whole batch), then the sums (1.1 s). Even an update that took no time to spread would give
only about 120. Fewer bytes are the way on for both.

## What failed

- **Larger windows** (16 or 32 chunks on order from the start) gained nothing, and with the fastest first they cost up to 15%,
  and once 43%. Slow downlinks then held many chunks for seconds, and their servers took their own uplinks for slow. Only
  parts and filler, and pieces for deciders and seeders, now count as evidence against an uplink.
- **Sources outside the group** for peers behind NATs: 178.3 and 176.8 on open-lexicon, against 177.7 and 176.7. Not kept.
- **Stopping early** when the forecast shows samples to spare (d3e4f2b). Open-lexicon offered 5% more than its target, so we
  expected that much. It gave 178.0 and 178.4 against 177.8 and 175.6, and one longest epoch rose from 21.9 s to 26.1 s,
  since the surplus had been covering for deaths. Taken out in 2a89f35.
- **A tighter estimate of the upload** (1% of margin, not 5%): within 0.5 epochs an hour.
- Serving idle peers last left those with a 25 Mbit/s downlink 22 s behind in 20 s epochs. A peer whose last update took
  two thirds of an epoch now goes first (18.7 s).
- **Letting every strong server fetch from all the second round's owners** was free in the simulator, and ruinous on real
  processes where all are equally strong. Stampede's 400 servers opened up to 12,800 connections in the same second of every
  epoch, the machine stalled on handshakes, owners were taken for dead, and fetching took 9 s. A chunk now enters a group
  over the connection by which its sum left, and strong owners adopt only the chunks of weak ones.

## Wrong guesses

We expected to need a second round in flight, so that uploads could begin before the last seal. Once the seal came 3 s
after the close and not 7.5 s, there was nothing left for that to gain.
