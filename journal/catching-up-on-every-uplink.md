# Catching up on every uplink

## The problem

Three kinds of swarm broke promise 4: a batch of machines that joins a 1.3B model, an early riser who finds the fibre gone, and friends who come back together. The aim is 1.25 times what the links allow, with 85% of each usable.
We counted the state's chunks by donor, receiver and ten seconds. All figures are simulated, one run each.

## What the counts showed

- **Half of a batch got next to nothing for 90 s,** since donors served the furthest first. So their uplinks idled too. That rule is right where updates are large. A keepers' step is 1% of the state.
- **Donors were drawn anew at each seal,** twelve at random. Weak undialable members were never asked.
- **The simulator dropped most punches among newcomers.** It ignored a punch while a plain dial of that address was under way, and newcomers keep dialling each other's untested addresses. A node does not do that.
  So part of the gain below is the simulator's, and real peers may have had it before.
- **A download stood still after a seal,** for up to 30 s. It needs the step, whose small chunks each waited for a turn that was sized for a state's.

| the last in step, s | classroom, seed 1 | early-riser, seed 11 | ten join three | one joins ten | three join four |
| --- | --- | --- | --- | --- | --- |
| before | 187 | 160 | | | |
| all mates as donors, punches to the whole group, even service | 134 | 91 | 68 | 91 | over 220 |
| and the simulator mended, and twice as much on order | | | 40 | 89 | 141 |
| and members get a step before stragglers get the state | | | 39 | 109 | 157 |
| and a step that holds a download up gets every other turn | | | 41 | 92 | 161 |
| the links allow | 98 | | 39 | 60 | 108 |

The last three columns are the tests in `crates/lab/tests/uneven.rs`. Other work landed between the rows, and the moment of a seal moves a figure by 20 s. The changes in one row were not measured apart.
The early riser's 160 s were partly the simulator's fault too.

At 8,192 samples with 100 online, two newcomers on cable need 57 s, where their own links allow 50. Twelve need 82 s, and break promise 4.

A guest now computes for the next epoch while it waits for its seat. It has no lease, so it draws rows as a peer does that has used its lease up. That was not run with a Python trainer.

## What gained nothing clear

| the last in step, s; and epochs an hour | twelve join 100 | one joins ten | three join four | early-riser, seed 21 |
| --- | --- | --- | --- | --- |
| as it is | 82; 327 | 92; 145 | 155; 113 | 63; 151 |
| without members' steps first | 76; 319 | 87; 146 | 152; 105 | 71; 149 |
| and four times as many turns for stragglers | 70; 306 | 82; 144 | 154; 107 | 69; 149 |

Each trades epochs for the wait. Neither trial was committed.

## What stands in the way

- **Thin uplinks must also carry the round.** Donors on cable give about 31 of their 39 chunks in ten seconds, and less after a seal. So a download takes 1.5 times what the links allow, while that epoch takes three to five times its usual length.
- **Those who replay do not share.** In `friends` three each fetch about 280 MB of updates from the same two cable uplinks, beside a fourth who downloads the state. They need 93 to 146 s.
- **The checker allows for a newcomer's own link, and not for its donors'.** So `early-riser` and `friends` still count as violations, even where no protocol could keep the minute. It was left as it is.
- A member that waits long for a step on such uplinks begins to download the state, and gives that up. That was not traced.
