# The round's trade-offs

Each variant was built at 94d118c, and taken out in the next commit. To run one again:

    git checkout 94d118c && cargo build --release --bin swarmstep
    SWARMSTEP_VARIANT=group-16 target/release/swarmstep lab sim scenarios/village.toml --out out/v \
        --set run.staleness=1 --set seed=31

All are simulated, at staleness 1, on seeds that had not been used: 31 to 33, and for open-lexicon 31 alone, for 240 s and
without its calm. No run had a violation. Figures are epochs an hour, with the longest epoch of those runs in brackets.

| variant | village | open-lexicon | death-mid-round |
| --- | --- | --- | --- |
| **as kept** | 179, 181, 179 (22.3 s) | 175 (21.4 s) | 248, 256, 248 (20.2 s) |
| `group-16` | 173, 171, 174 (25.9 s) | 165 (27.0 s) | |
| `group-64` | 179, 180, 180 (22.0 s) | 170 (32.6 s) | |
| `reshuffle` | 181, 180, 181 (22.6 s) | 176 (22.9 s) | |
| `overshoot-0` | 180, 181, 179 (23.1 s) | 175 (21.7 s) | 251, 258, 251 (17.0 s) |
| `overshoot-3` | 176, 177, 176 (24.3 s) | 173 (21.9 s) | 242, 250, 244 (21.1 s) |
| `overshoot-10` | 170, 169, 169 (24.3 s) | 165 (22.8 s) | |
| `drop-group` | 169, 165, 161 (49.0 s) | 175 (22.1 s) | 213, 163, 186 (74.6 s) |
| `equal-slices` | 131, 137, 114 (49.1 s) | 134 (32.9 s) | |
| `weak-reduce` | 175, 174, 172 (29.7 s) | 164 (23.9 s) | |
| `strong-reduce` | 178, 180, 178 (23.4 s) | 175 (21.5 s) | |
| `share-8` | 176, 179, 178 (25.5 s) | 175 (22.1 s) | |
| `share-4` | 180, 181, 179 (22.8 s) | 177 (21.5 s) | |

**Group size: 32.** With 16, a group has one or two fibre owners, so cable carries more of its sum upward: 3 s, not 1.1.
With 64 that takes 0.7 s and the rate is no better; an owner holds twice the parts, and one incident cost open-lexicon 12 s.

**Groups stay.** Reshuffling every epoch is as fast, which we had not expected: handshakes hide in the time spent
computing. But the simulator has no slow start and no cost for a handshake, and a peer that stays keeps a dozen connections
and not a dozen new ones each epoch. Nothing is gained by mixing either, since every replica gets the exact mean.

**Overshoot: one peer's share of the target**, which is 0.5% on village. Every percent over is a percent lost, because those
who cut last (fibre, 2 s before the close) already make up for what was lost earlier, so top-ups are seldom needed. None at
all is as good here, or up to 1% better. We keep one share for staleness 0, where a top-up idles everyone; on seed 11 that was
a tie too (97.0 and 96.9 on village, 154.1 and 153.9 on death-mid-round).

**A dead owner's chunks are sent again.** `drop-group` gives the group up for the round, and lets the others top up. That is
free among 25 groups, and ruinous among four or six. As kept, the two race: the forecast asks for top-ups if they would be
sooner, and the close takes whichever comes first.

**Everyone dialable reduces, by capacity, up to a sixth each; the strong spread.** Equal slices let DSL set the pace.
Sparing the strong for spreading (`weak-reduce`) saves them little, since reducing costs mostly downlink. Letting only the
strong reduce, or raising the cap to a quarter, takes 0.3 s off the close and is worth at most 1%, for half as much memory
again or twice as much for parts. They are 240 MB at a sixth, and the largest peer is near its 700 MB already.

TCP against QUIC is in [tcp-or-quic.md](tcp-or-quic.md), and staleness in [staleness.md](staleness.md).
