# The 400M model over home links

Codecs ([codecs](codecs.md)) make the bytes fewer. This is about what the protocol does with them. Every figure is
**simulated**, from one seed, with the codecs' measured costs on 4 cores and a step that takes 1.4 s:

    swarmstep lab sim scenarios/open-lexicon.toml --out DIR --set run.codec=rot2-4 \
        --set run.padding_mb=1600 --set run.padding_optimizer=adamw      # and --online 200

The village with `int8` needed no tuning: 230 epochs an hour, with 94% of DSL's samples used. With `f32` nothing changed:
once the codec is left out of the charter's hash, the village at 50 peers leaves the same record as before.

## The rates

Ten minutes each, unless it says otherwise. None of them broke a promise; the f32 run was stopped unchecked. *Full* is how much of their uplinks the dialable fibre peers use, over the whole run.

| codec | MB up, down | online | epochs an hour | longest, s | full | seated at the end | commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **rot2-4** | 103, 203 | 800 | **82** | 50 | 95% | 796 of 822 | 555ccf4 |
| rot2-4, for 25 minutes | 103, 203 | 200 | 75 | 58 | 96% | 197 of 211 | 555ccf4 |
| rot1-4 | 53, 203 | 800 | 88 | 49 | 95% | 786 of 822 | 9a9352b |
| rot2-4 | 103, 203 | 200 | 80 | 56 | 94% | 198 of 204 | just before it |
| rot1-4 | 53, 203 | 200 | 91 | 42 | 97% | 196 of 204 | the same |
| rot2-3 | 103, 153 | 200 | 94 | 43 | 89% | 199 of 204 | the same |
| rot2-2 | 103, 103 | 200 | 103 | 39 | 72% | 201 of 204 | the same |
| rot1-2 | 53, 103 | 200 | 136 | 30 | 87% | 200 of 204 | the same |
| int8 | 403, 403 | 200 | 49, not sustained | 86 | 97% | 167 of 204, falling | 9a9352b |
| f32 | 1600, 1600 | 200 | five in 772 s, then stopped | 208 | | 66 of 204 | 9a9352b |

Only `rot2-4` keeps the loss within 2% at the real batch in both seeds. No codec reached 150, and two things say why.

- **Cable's upload.** 103 MB take 24 s, and cannot begin before the seal that names the round. Summing, fetching and
  stepping add 9 s. So 2 bits up give about 105 at best. DSL, at 82 s, contributes nothing with any of these.
- **The dialable uplinks.** Six peers in ten get the whole update from the four that can be dialled. At 4 bits that fills
  them, and the seal waits for those who lack the last state. Hole punching would bring in the undialable fibre, whose
  uplinks are three quarters idle. With `int8` and `f32` the wait's 45 s do not suffice, and peers drop out of the roster.

We had expected timeouts and lists by chunk to break at 1,526 chunks. None did: control is under 1.5% of any peer's bytes.

## Seals were held for newcomers

The first run of `rot2-2` closed 80 an hour, with 19 s an epoch between draft and proposal. A guest that had been behind
for 15 s counted as a straggler, and with a state of 4.8 GB there always are some. Above 1 GB they no longer count
(9a9352b). That and the step's move to 4 cores, which saved 3 s, gave 103.

## Newcomers starved each other

Ten minutes hide what happens to newcomers. In 50 minutes of `rot1-4` at 64 peers, **no undialable newcomer ever caught
up**, and 51 of 85 were seated at the end. A download that outlasts an epoch needs every update too. Donors shared their
turn for catching up evenly, and it went on the updates. The same run, over its first 25 minutes:

| donors | epochs an hour | undialable newcomers that caught up, of 12 | seated peers that fell behind |
| --- | --- | --- | --- |
| serve all alike, one chunk in eight | 72 (over 50 minutes) | 0 | 0 |
| **serve the furthest first** (555ccf4) | 73 | 6 | 3 |
| that, and a third of the bytes | 71 | 7 | 5 |
| that, and half of the bytes | 66 | 9 | 10 |

More bytes only moved the shortage to those who are seated. The last two were trials, and were not committed.
All four runs broke promise 4, 2 to 5 times each.

## Newcomers at their own speed

We printed each download's sources and progress every two seconds. Three things showed.

- Newcomers that could be dialled took the state from dialable fibre alone, while undialable fibre idled.
- At each seal the download stopped until the *whole* update was there. One newcomer with 4% of the state waited over 50 s for it.
- Seated peers were often two epochs behind for some seconds, since the seal's wait ended while the last were still fetching.

The options are in bb63788, behind switches, and 94f2b32 keeps the winners. Each row is 25 minutes at 64 online with seed 1, which is
short of dialable fibre. The times are medians for cable and for fibre, both behind a NAT.

| | epochs an hour | cable, s | fibre, s | seated peers that fell behind | violations |
| --- | --- | --- | --- | --- | --- |
| before | 70 | 384 | 394 | 57 | 6 |
| **all that we kept** | 68 | 154 | 103 | 2 | 1 |
| but half of the bytes for catching up, not 70% | 69 | 177 | 176 | 4 | 1 |
| but 4 first donors, not 12 | 71 | 230 | 164 | 4 | 2 |
| but dialable peers do not prefer undialable sources | 63 | 150 | 106 | 5 | 1 |
| but the seal waits 45 s at most, not 75 s | 64 | 164 | 110 | 128 | 25 |
| and among those who are behind, the weakest link first | 63 | 147 | 104 | 0 | 0 |

Every row but the first fetches only the needed part of each update. Telling undialable fibre whom to dial gave 89 epochs an
hour on seeds 2 and 3, against 85 and 87 without.

| median and slowest, s | epochs an hour | fibre | cable | DSL | median without DSL, by thirds | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 64 online, an hour, seed 1: before | 68 | 426, 1,127 | 544, 1,078 | 3,193 | 347, 553, 942 | 13 |
| after | 68 | 110, 196 | 159, 250 | 1,054, 1,274 | 149, 149, 175 | 1 |
| the same with `rot1-4`, seed 2: before | 84 | 301, 548 | 298, 446 | 2,531 | 221, 330, 320 | 9 |
| after, on a draft | 92 | 94, 118 | 155, 175 | 1,218, 1,386 | 152, 149, 148 | 0 |
| `rot1-4`, seed 5: after | 99 | 115, 144 | 155, 183 | 1,455, 1,552 | 123, 149, 157 | 0 |
| 200 online, seed 1: before, 20 minutes | 76 | 187, 247 | 258, 618 | none | 199, 229, 325 | 8 |
| after, an hour, on a draft | 82 | 95, 122 | 150, 184 | 1,119, 1,164 | 148, 146, 147 | 0 |

Arrivals go on until five minutes before the end. [The capacity plan](../docs/capacity.md#a-newcomer) has more seeds, and 800 online.
States under 512 MB are served as before. The village gave 184, 174 and 176 epochs an hour before and 183, 175 and 176 after (seeds 2 to 4),
five-donors 229 and 230, and death-mid-round 262 and 263.

### Wrong guesses

- We had taken more bytes for newcomers to move the shortage to the seated. It does only if the seal will not wait for them.
  Served quickly, a newcomer needs fewer updates, and on most seeds the swarm got faster.
- We hoped that partial updates would be enough. Alone, on a quarter of the model and of the links, they made things worse:
  14 violations against 7.
- We expected undialable fibre to matter most for newcomers' states. Telling it of newcomers gained nothing by itself on
  seed 1 (63 epochs an hour either way). The gain came once every dialable peer preferred it, for updates too.

## The first epoch

One first epoch at 800 online took 543 s (`rot1-2`, seed 401, at 532af87). Nobody was downloading: simulated peers all have the first
state. The roster is mustered, and chunks are dealt, before any uplink is measured, so cable and DSL host and own as much as fibre.
When the sums began to flow, over a hundred owners were replaced within 30 s, each time with parts to be sent again. That took
the complete samples back under the target, and the next close came 460 s later. We did not change it.

## What is still wrong

- **DSL breaks promise 4 in a long calm.** The checker allows 60 s and the state's 640 s. If an update takes the share *u* of an epoch,
  the least is about 640 s × −ln(1 − *u*) / *u*, or 990 s at 44 s an epoch. We take about 15% more, since the link idles during each
  step. With the calm from 520 s on, seed 1 at 64 had three such violations and no other. We left the rule alone, since we do not
  meet that bound either.
- With seed 1 at 64, dialable fibre fell to one peer for eleven undialable ones. A newcomer on cable was then late, and on a draft
  one on fibre too. The scenario of the regression test (`crates/lab/tests/big_model.rs`) is as tight: of seeds 1 to 3, the third was 14 s late.
- A seated peer is still two epochs behind for a few seconds now and then: 11 times in the hour at 200, mostly DSL. In a calm that would be a violation.
- A real peer that joins before the first seal without the first weights downloads AdamW's slots, though they are all zero.
- None of this has run on real processes at 400M.
