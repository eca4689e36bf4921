# A club's month

## The question

[The pin](the-pin.md) was measured on four days of a toy model, never with `go_on_alone`, and never for a month. Does a club at 400M get through 30 evenings with nobody acting as the organiser?

`python -m bench.club` writes and plays such months. Five or twelve friends on fibre, cable and DSL each have a usual hour, come on four days of five for three to five hours, and switch off without a word.
They all meet once at the start. The first peer only helps. A month of whole hours would take 25 minutes for five friends, so an hour lasted 600 s for five and 300 s for twelve. Downloads then weigh 6 and 12 times too much,
and the figure in brackets counts them at their true weight.

## Results

400M, usual hours from 16 to 21, one seed, before the last change below:

| the first peer | hours with training: five | twelve | stays with none, of 116 and 279 | the longest gap between saves |
| --- | --- | --- | --- | --- |
| stays on | 99.2% (99.9) | 97.5% (99.3) | 0, 0 | 45 h, 70 h |
| reboots nightly | **66% (67)** | **46% (48)** | 13, 64 | 46 h, 69 h |
| the same, with `go_on_alone` | 99.2% (99.9) | 98.3% (99.7) | 0, 0 | 45 h, 70 h |
| there is none | **56% (58)** | **40% (42)** | 21, 90 | 70 h, 70 h |
| the same, with `go_on_alone` | 91% (96) | not played | 2 | 71 h |

None needed an order or a claim, lost a saved checkpoint, or used an excuse that names a bug. Only the last row discarded more than two updates: 69 of 404, and 16 of its first answers lacked something saved.
Once the last who was needed had come and the downloads were done, first answers took 49 s at most in six of the nine months, and 67, 117 and **129 s** in the others. That last peer waited for a seal to seat it.

**The checker does not pass eight of these nine months.** With `go_on_alone` it blames the unproved first answers that the setting allows. And it allows a download only the time of the fetcher's own downlink,
where here one or two friends' uplinks set the pace: 1.6 GB takes six minutes from a cable line. The few such violations that we traced were all of that kind. With no first peer there are up to 78 a month,
or some 70 with `go_on_alone`, and most of those were not traced.

The four days of the toy model that the pin was first tried on, three seeds, for five and twelve friends: 99% and 99% with the first peer on, 66% and 18 to 47% with nightly reboots, and 99.8% and 99.7% with `go_on_alone` too.

## Why the checker failed them

We traced the 13 violations of eight days of five friends with no first peer. With a first peer those days had none. All were of peers that were catching up, or that waited for one who was. Two causes were the system's, and both made a peer fetch 1.6 GB for the sake of a few updates of 19 MB.

| cause | fix | its own gain |
| --- | --- | --- |
| A peer that had missed some epochs asked for their seals one by one. When its donor was too busy for one, it forgot that donor, and asked only last night's roster, whose lives had all ended. After 8 s it downloaded the state | It goes on asking that donor too (`peer/missed_seals.rs`) | Six epochs behind a cable line: 700 s to 33 |
| Its copy of the saved checkpoint went first on the link, and starved the replay that was about to pass that very state | It orders none of a copy while it replays through it, and stores the state as it passes (`storage/repair.rs`) | Eighteen behind: stuck at the seventh after 190 s, now done within 160 |

The rest is the donors' uplinks: sixteen updates take two minutes from DSL, and a state eleven. Promise 4 excepts that, but the checker knew only the fetcher's downlink. It now allows a swarm at rest the time of one state.
`a_friend_who_left_early_replays_the_evening_and_downloads_no_state` is the test.

The three months of five friends without `go_on_alone` were then played again, on the same seed. Their hours with training are as before, since those go on waiting for a quorum. The other six were not played.

| the first peer | violations in 30 days |
| --- | --- |
| stays on | 0 |
| reboots nightly | 1, not traced |
| there is none | 10, on five mornings. They are part of [LATE 54](bugs/late-54-three-untraced-waits.md#in-a-club) |

## What the pin costs

- **A reboot costs a third to a half of the hours,** and one stay in nine to one in four has no training at all. None of those mornings needed `recover`, since the awaited friends came later.
- **Saves are up to three days apart** among friends who all come in the evening.
- **Two who vanish within seconds can end the training.** If the rest are then no quorum, the steward is not pinned, and most of that evening's voters must meet again, or the organiser must run `recover`.

We also played toy months beside a first peer that stays on, with usual hours from 7 to 18. An hour lasted 60 s there, which makes such coincidences sixty times likelier than they are.

| friends, by seed | hours with training, at their true weight | the longest gap between saves |
| --- | --- | --- |
| five who switch off | 95, 100, 100, 100, 100 and **0%** | 46, 70, 69, 93 and 65 h, and **the whole month** |
| twelve who switch off | 95, 92, 95, **24**, 84 and 100% | 45, 85, 45, **585**, 136 and 36 h |
| the last three of those, if they quit in good order | 100% each | 69, 65 and 23 h |

So two of twelve such months had a week with no save. In the one that we traced, two of five voters died 3 s apart on the first evening, and four never met again.
Friends who all died at one bedtime trained in 72% and 84% of their hours over six days, and in 99% if they all quit then.

We first saw such collapses among friends who quit, too, and suspected the handover. The lab had drawn a friend as the first peer. Since then some of the twelve join a moment after the launch.

A steward that is pinned from the start would keep such a club training. But the run could then never lose it, and it changes who is a quorum, so it was not built. Nor was keeping the votes of voters who are off.

## What changed

**Voters are replaced at once when there are none to spare.** That takes a new roster, and a round with uploads under way put it off while its seal seemed near: within 24 s and sixteen uploads, which at 400M is minutes.
In the first month of twelve, three friends left within 28 s, and the list stuck at seven. Now the round begins again as soon as one more loss would cost the quorum. No rule of voting changed.

| evenings that end with the steward pinned, of five | 10 s between departures | 20 s | 40 s |
| --- | --- | --- | --- |
| five friends | 1 → 5 | 5 → 5 | 2 → 5 |
| twelve | 3 → **3** | 3 → 5 | 4 → 5 |

That is `friends_who_switch_off_soon_after_one_another…` on seeds 1 to 5. The two builds also differ in other work of that hour. It costs such a round its uploads. The two evenings that still failed were not traced. Played again after 6e012453, all five end pinned.

**A long download is a wait.** A peer that fetched a state named none for up to 460 s, or still named the quorum that had come meanwhile. After 20 s it now says whom the state comes from, and the longest silence in five months' records was 31 s.
The checker takes that word for no excuse. The warning that nothing is saved names the voters who are away.

**`init` asks.** We looked for settings that a small group should simply be given, and found none beyond the defaults. The steward depends on whether a machine stays on, and `go_on_alone` is a trade, so both are questions.
A shorter interval between checkpoints would wear the first peer's disk, and saves wait for meetings anyway. Letting only a few members vote was not simulated, so all still do.
