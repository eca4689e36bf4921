# Sharing the sums, and what made real epochs slow

## The problem

On [800 real peers](where-the-time-goes.md) the dialable fibre took three quarters of all parts. Each such peer received 400 MB an epoch, at up to 460 of its 500 Mbit/s, with its network's thread 80 to 90% busy.
Dialable cable has more downlink between them, and used next to none. Chunks were dealt by uplink alone.

## What the real records showed

| seen | cause | now |
| --- | --- | --- |
| A second epoch of 50 s, and one of 36 s with 128 peers | The round's leader had been replaced. Its successor planned at once, from the first groups' means, and chose windows of 45 and 29 s | It keeps the plan that it was told, or waits for every group |
| 26 owners taken for gone after the first seal | Not the journals. Leaders that were drawn before any uplink was measured needed up to 5 s to hand the seal out | Strong members pass it on, and an owner that is heard from is waited for. Simulated first seals still lose some owners |
| A first epoch of 78 s | 21 s to start, 33 s until the uploads had ended, and 18 s for sums and a vote among peers that were drawn blind | Not mended: see below |
| The slowest group 4 to 6 s late | A busy owner was replaced as stuck. Often it was the group's leader, which then stepped down, and its successor had all summed again. Other groups had one machine that was twice as slow | A leader that still takes chunks at a good pace stays, and has a smaller share. Slow sums lower a share too |
| Owners replaced as collapsed after they had sent their sums | Nobody was waiting for them | They stay, and a keeper has 1.5 s of doubt |

**None of these remedies has been timed on many real peers.**

## The options

| option | why not, or what it did |
| --- | --- |
| Undialable fibre sums for the members that it can dial | Over half of the bytes are its own, and could not go there. It needs two kinds of group. Not built |
| Undialable fibre keeps shards | That moves about a sixteenth of a dialable fibre peer's work (worked out). Not built |
| **Deal by measured capacity, in larger groups** | Built. Cable is held back by the sum that it must send, and half as many groups halve that. Fibre's share of the parts fell from about 75% to half |

A capacity is the best sustained downlink, or half the speed of sums that had others waiting, whichever is less. It takes five spare bits of a peer info, since chunks are dealt before anybody has checked in.
Telling each other of chunks costs as the square of a group's size, so updates spread in circles of 64.

## What each change gained

lexicon-400m at 8,192 samples with 200 online, simulated. All rows are **one run of seed 813,** of 8 to 15 epochs, so differences under 15 an hour are noise. The simulator's costs changed between the two tables.

| with the earlier costs | epochs an hour | worth |
| --- | --- | --- |
| before | 441 | 0.25 |
| capacities, in three groups of 67 | 449 | 0.26 |
| and in two of 100 | 474 | 0.22 |
| and the last shards go to quick keepers | 471, and 471 on seed 815 | 0.23 |

With 800 online, on seed 816, that was 395 before and 474 after, with the blind round dealt again. Before the last row a keeper on DSL held two of four proposals up by 1.5 s.

| with [shared cores and the cheaper trellis](cheaper-arithmetic.md) | epochs an hour | from the last sum to the proposal, s |
| --- | --- | --- |
| all of the above | 421 | 1.1 to 1.9 |
| deciders step each band as it comes, and changes to the planner's top-ups | 450 | 0.5 to 0.9 |
| their own shards go first, and leaders and deciders own less | 451 | 0.4 to 0.6 |

## The result

Simulated, with churn, on new seeds. None broke a promise. The old code was not played with the present costs.

| samples, online | seeds | epochs an hour | worth | |
| --- | --- | --- | --- | --- |
| 8,192, 200, for 90 s | 9101 to 9105 | **406**, 458, 453, 415, 447 | 0.20 to 0.22 | Before the last change to capacities, after which seed 9102 gave 453 over 60 s. The two slow seeds had three newcomers or more |
| 8,192, 800, for 50 s | 916 | 409 | 0.20 | Five epochs, the second among them, and before deciders' own shards went first |
| 32,768, 200, for 70 s | 9106, 9107 | 213, 215 | 0.45 | Four epochs each |
| deaths-at-the-peak | 51 | 189 | 0.37 | The longest epoch took **41 s**, and was not traced |

## Links that collapse

An owner's claim to a good uplink used to fade over 4 s, and a doubt of 4 s followed. One whose chunks get through in neither direction now says so at once, and the doubt is 1.5 s. After 3 s it gives up its keys unasked.
The runs had collapsing-links' events at 400M, with 100 online. **That is no gain over the old code,** which had the earlier costs, and only makes up for a loss that came with the other changes.

| epochs an hour; the longest that ended | seed 5, earlier costs | seed 6 |
| --- | --- | --- |
| the old code | 120; 41 s | 185; 29 s |
| the other changes | 95; 45 s | 162; 45 s |
| and the quicker verdict | 121; 27 s | 186; 29 s |

Each run of seed 5 also ended in an epoch that was still open, in the last row after 69 s.

## What lost

| tried | result |
| --- | --- |
| Beginning the first round again once uplinks are measured (until the commit "Do not deal a blind round again") | With 800 online the old round outlived the news of the new one, had more heads, and drew peers back as guests. The first epoch took 56 s, not 35 |
| Groups of 128 in the blind round | A leader on DSL lost 28 members their seats, and the second epoch took 21 s |
| A quick upload's lead is at most the window (until the commit "Let a quick upload lead by more than the window again") | 438 against 450 |
| A forecast that aims 3% over the target, not 8% | No clear gain, and one epoch had only 2% to spare. A change of one line |

## Wrong guesses

- That the speed of sums could be measured in bytes, and then in the last update's parts. The first epoch's are coarse, so fibre looked no better than cable.
  At 32,768 samples the third epoch then took 29 and 37 s, with many sound owners replaced. We first blamed the quicker verdict on collapses, and taking that out changed nothing.
- That a decider's early step is free. It took turns with its own shards, and the draft came up to 2 s later.

## What stands in the way

- **Samples.** A trainer idles from its cut until it has the next state, which comes 1.7 s after the seal, since the step and the encoding share its cores. So a fifth of the members compute one more batch, and uploads end at 7 s where the window ends at 5.2.
- **Newcomers.** Their downloads take their donors' uplinks, and epochs meanwhile take 9 to 11 s. We saw that in both slow seeds, and did not trace it further.
- **Departures.** With 800 online a named member leaves in about one epoch in four. Its group sums again, and the preview is void. That costs 2 to 3 s.
- **The first two epochs,** whose roles are drawn blind. At 800 the second takes 12 s.
- **Bytes.** Below 1.2 bits a sample's worth goes nearly as its bytes. So 110 MB an epoch at 32,768 samples would cost about a third of the effective samples (worked out), and the planner was given no price on them.
- **A leader whose link collapses while it sends no chunks** does not notice, and its followers wait up to 20 s. An owner's collapse also loses its own contribution, so its whole group sums again.
