# The pin

## The problem

At c82c81d5 the voters followed the evening's leavers down to two, and the steward of two could hand over by itself. So every night it could decide alone, and after a reboot nobody could tell its disk from a snapshot.
It then trained *in doubt*: its first answers could lack what was saved ([LOST 7](bugs/lost-07-old-disks-vote.md)), and nothing was saved until a person came ([HANG 420](bugs/hang-420-restart-awaits-a-claim.md)).
Friends who switched off without a word left four voters with no quorum, and trained in about half of their hours.

No design has everything. If the first peer can save with friends A, and after a reboot with friends B who share nobody with A, then a snapshot saves a second history.
Either a person vouches for each reboot, or saving waits for known friends. A month is sure to bring a reboot, so we chose the second. [The rules](../docs/history.md#the-steward) are in the manual.

## What it gains and costs

The simulator played four days of five and of twelve friends, who all meet once at the start and then keep their own hours. An hour took two minutes. Each cell has three seeds, at c82c81d5 and then with the pin.
The later runs also have the shorter wait after a power-off, which is worth about two points of the rows with reboots.

| friends | first peer | hours with training | the longest gap between saves |
| --- | --- | --- | --- |
| five, who switch off | stays on | 58% → 99% | 16 h → 16 h |
| twelve | | 31 to 57% → 99% | 22 to 62 h → the same |
| five, who quit | stays on | 99% → 99% | **10 h → 16 h** |
| twelve | | 99% → 99% | **12 to 19 h → 22 to 62 h** |
| five, who switch off | reboots nightly | 50% → 69% | 17 h → 16 h |
| twelve | | 29 to 54% → 30 to 56% | 22 to 63 h → the same |
| five, who quit | reboots nightly | **76% → 69%** | all four days → 16 h |
| twelve | | 32 to 49% → 30 to 56% | all four days → 22 to 62 h |

No run had an order or a claim, and none broke a promise. With nightly reboots, a morning has no training until two of the last three friends meet, and only `recover --force` or `go_on_alone` would end that sooner.
Neither `go_on_alone` nor a whole month was played here.

- **Saving waits for two of the last three friends,** however many others are online. A coarser model of 1,000 months had a week with no save in 2% to 8% of them, for friends who come on four days of five. Somebody may then run `recover --force`.
- **A rebooted steward waits for the same two** before anybody trains, unless the run has `go_on_alone`.
- **The steward no longer rescues five to seven voters** of whom too many die together. In return `recover` needs no `--force` there, and does not need the steward.
- **Three voters no longer become two.** With no steward, one of three who quits for good now takes a `recover`.

## Options

| option | outcome |
| --- | --- |
| Pin every list of four that has the steward | The first trial. It needs no handover, but four machines that are all there could not lose the steward |
| Pin once the roster has dropped the fourth | Built first. That took 2 to 5 s, and in one of the stories a second friend died 3.2 s after the first: 83% of the hours. It now pins as soon as the leader has lost the voter |
| New variants of every message that holds a list | Anchors, locks, warrants and confirmations all do. One more entry at the list's end keeps the old bytes and hashes, and older releases refuse it as out of order |
| Give a rebooted founder a new vote file, as a copy gets | One that then hears of three voters would count as having lost its file, and a steward of three then needs `recover --force`. It keeps its file, and casts no vote |
| Let a restart's [token](restart-token.md) keep a pinned steward's word | Built, and taken out. A folder that was moved leaves its original behind with the token, and that one old disk would speak alone |
| At bedtime, seat a volunteer's second machine to make up three | Built, and taken out. That list and the leavers' share only the steward, so only one of them can be a quorum, and [HOLE 100](bugs/hole-100-a-quorum-after-the-evening.md) says which |
| Delete the organiser's way of vouching | Every forced recovery beside a rebooted first peer would then need a claim too. It stays, but only from the command itself |

## What cannot be had

A script asked that `recover`, unforced, let a restarted steward save with one other voter of four and a newcomer ([HANG 124](bugs/hang-124-recover-says-that-nothing-is-needed.md)).
That warrant shares only the steward with the quorum of the steward and the other two. So one later snapshot forks the log, as `a_warrant_of_the_pinned_steward_and_one_other_does_not_bear_the_stewards_snapshot` shows.
`recover` still asks for `--force` there. The peers say for whom they wait, and save as soon as either is back.

## What was checked

`finality/models` has the pin with ballots, lost vote files, old disks, liars and the organiser's warrants. Each of these planted faults forks the log or gives a stale answer: a quorum without the pinned steward,
a restarted steward's word, its word without its lock or without the next voters, a warrant that lacks it, and its own warrant among four.

Raising the version moved the seeds' roles, and showed an older stall. Half of twelve voters quit together, three leaders in turn proposed in ballot 1, and the prevotes were split. A ballot lasts 6 s and a leaver stays for 4.
A leader now gives a ballot up as soon as it cannot be won.
