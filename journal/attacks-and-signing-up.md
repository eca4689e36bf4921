# Attacks in the lab, and signing up

[An open run](two-tiers.md) promises that a stranger has no power but its own gradient's. That needed attackers written apart from the defence, and a way in that needs no organiser. All rates are simulated, in epochs an hour.

## Where an attacker lies

| option | why, or why not |
| --- | --- |
| switches in the protocol | Not built. Volunteers would run them |
| a lying trainer under an honest peer | Kept only for real processes (`noise`, `flip`). The peer keeps to its own ration, so it tests the wrong end |
| **an honest peer whose messages are changed on their way out** | Chosen. It stays in step at no cost, and no limit of its own holds it back. The protocol only had to export its messages' types |

Simulated gradients have no values, so each chunk now carries how much of its length is lies. An attacker's part counts as held until the receiver drops its last handle. A peer's other memory is not measured.

## Each attack does harm

Two of 30 peers attack for 180 s (`crates/lab/tests/attacks.rs`; one seed). Without them the closed run makes 517, and the open one 508.

| attack | closed run | open run, with roles alone | and with rations and shrinking |
| --- | --- | --- | --- |
| `noise`, `flip`, `forge_part` | a lie counts as 500 to 260,000 peers | the same | held |
| `inflate` | as 11 | as 2,400 | held |
| `wrong_sum`, `forge_seal` | an honest peer takes a false update, or a false state | held | held |
| `stall`, `sybil`, `dawdle` | 93, 75, 93 | 168, 199, 93 | held |
| `usurp`, `slander`, `leech` | 210, 56, 75 | held, held, 463 and a stranger falls behind | held |
| `hoard` | an owner keeps 29 contributions for one invitation | 451 | held |
| `ambush`, `garble` | over a fifth slower; 10 to 17% | not run | held |

"Held" is no violation, and nine tenths of the rate of a run whose attackers just leave.

**Wrong guesses.** `forge_seal` did nothing to a closed run until the quorum was away, since fresh anchors already stop it. One machine could not `hoard`, since an owner takes six inputs from a seat: it took twenty more.
`forge_part` does its harm only by its own oversized chunks. Parts under others' names were already refused.

| bad-company, seeds 15, 101 and 102 | | | |
| --- | --- | --- | --- |
| with its attacks | 405.7 | 385.3 | 380.0 |
| without | 409.9 | 390.2 | 385.2 |

That is 1.0 to 1.3%, with no violation, and the worst chunk was a tenth false. On seed 15, shorter runs gave 398 with the lab's seven further attacks, and with all 16 rogues alike 408 (`ambush`), 368 (`leech`) and 360 (`dawdle`).
So the last two cost 10 and 12%. Dawdlers withhold their tenth of the compute, but leeches do not: their requests still take the trusted uplinks.

The fuzzer found strangers that named no wait, and a round that never closed beside one trusted peer. Both are mended. [LATE 1660](bugs/late-1660-strangers-wait-for-the-trusted.md) is left.

## Signing up

An invitation's "may vote" byte became `Rights`, whose third value is a stranger with a first epoch. Older invitations keep their bytes. Every peer holds a caller to the epoch of its newest anchor, which no stranger can raise.
Because the pass itself says "stranger", a courier with no charter knows whose word not to take.

**Trust is not granted by an amendment.** That was the plan, since it needs nothing from the volunteer. But the form that hands out the stock knows every secret, so promoting an invitation would promote the form and any thief.
`invite NAME --trusted` gives a new secret instead, which the volunteer must paste once. Promoting one machine's key would spare that, and was not built.

A name's secret is the same with any rights, and a trusted pass is public. A tester showed that a backup of the folder could so give a stranger's secret to a trusted invitation. In an open run, a backup now only renews.

## How many must be trusted

200 online, 8,192 samples an epoch, the best links trusted first; one short run each (150 or 200 s), so 5% may be chance.

| trusted | all | 50 | 34 | 20 | 10 | 50 of any class |
| --- | --- | --- | --- | --- | --- | --- |
| lexicon-400m | 211 | 194 | | 141 | 85 | 82 |
| open-lexicon (50 MB, `f32`) | 179 | | 177 | 175 | 20, and 108 since that round was mended | |

At 400M an epoch took about 8.6 s plus 340 s over the number of trusted fibre machines. That is 35 MB/s for each, counted in the finest format, and `init` gives such sums half of an epoch. It errs high for `f32`, which is cheaper to sum.
An earlier trial, with cheaper simulated arithmetic, had found a tenth enough. These runs came before owners were dealt chunks by what they can take, and were not repeated.
