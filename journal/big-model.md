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

More bytes only move the shortage to those who are seated. The last two were trials, and were not committed.

## What is still wrong

- **All four of those runs break promise 4**, 2 to 5 times each: an undialable newcomer on fibre is not there after 60 s
  and the 77 s that its own link needs. With 4 bits down, donors have too little to spare.
- With `rot2-4` at 200 peers no rule was broken, but somebody comes or goes so often there that the sixty seconds seldom
  run out. Newcomers on fibre and cable who had to download took 2 to 8.5 minutes, and longer as the run went on. So the
  82 of a ten-minute run flatters, and we do not know that 75 lasts for hours.
- A newcomer on DSL gains about 3% of the state an epoch, since the updates take most of its downlink. None finished in any run.
