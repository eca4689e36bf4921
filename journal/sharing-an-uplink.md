# Sharing an uplink between the round and downloads

## The problem

A few peers that downloaded a large state over thin downlinks stopped the round ([HANG 2000](bugs/hang-2000-thin-downlinks-stop-the-round.md)).
Where links are short, the minute of promise 4 and the round cannot both be had. So a download that can meet the minute should get what it needs, and one that cannot should not hold the round up.

## The rule

An asker goes by the best pace that its chunks have had over 3 s in the last 30, and by whether full donors were refusing it then.

| at that pace the whole download takes | it claims |
| --- | --- |
| up to 75 s | what it needs |
| up to 120 s, if donors set the pace and it is in its first minute, or if it takes all that they have | the same |
| longer | only a part of half an uplink, which all such askers share. A weak donor that is uploading gives them none |

A pace over 3 s reads up to a quarter too high, since chunks from several donors end together.

## What each change gained

Simulated, seed 1, one run each. The cells have the longest epoch and the slowest download, in seconds. Epochs usually take 10 s, 11 s and 26 s.
"Six thin" is `scenarios/links/thin-newcomers.toml`, played for 370 s, where the checker allows a download 199 s. "Eight middling" have 130 Mbit/s, and fetch 1.6 GB from three on fibre and five on cable, where it allows 158 s.
"Four on cable" give 1.6 GB to three on fibre. In every row but the first, stragglers' delays are no evidence of a collapse.

| | six thin | eight middling | four on cable |
| --- | --- | --- | --- |
| before | 97; 176 | 123; 134 | |
| no claim above 1.25 times the pace; chunks leave the window by the clock | 19; 188 | | 130; 107 |
| and claims fade to nothing between 60 and 120 s | 19; 195 | | 59; 162 |
| the same, with no clock | 21; over 210 | | 70; 148 |
| no claim for the late, and scarce donors are held for a minute only | 19; 194 | 15; over 170 | 87; 172 |
| the same, but the late have a third of an uplink | 19; 189 | 21; 165 | 89; 153 |
| or half | 21; 180 | 19; 154 | 95; 141 |
| half, and scarce donors are held for two minutes | 19; 177 | 23; 149 | 130; 107 |
| the same, with no clock | 21; over 210 | 23; 157 | |
| as chosen: the clock only on fast links, and crowds are allowed more | 20; 194 | 25; 134 | 131; 109 |

## What failed, and wrong guesses

- **Giving the late only what the round leaves** broke promise 4 for seven of the eight middling. The round plans its uploads to fill the links, so it leaves less than we guessed.
- **Judging by the pace alone** took cable in a crowd for hopeless. With 25 joining 100 the last on cable needed 82 s, and with 20 of 100 wiped 60 s. So an asker notes who set its pace.
  We took that crowd's ten violations for new, but the code before has ten on that seed too, and no epoch in 70 s. The chosen rule has seven, and an epoch of 67 s.
- **The clock on every link** was best in the simulator, and wrong on real peers. `scenarios/links/thin-crowd.toml` then had three owners replaced as collapsed and an epoch of 32 s. With no clock it had none, and 21 s.
  We guess that late answers, coming all at once, raised a thin link's measured speed. That was not traced. Such answers no longer measure the link, and thin links have no clock.
- **The clock with AdamW,** whose updates are large, made the longest epoch 57 s, where it was 48 before and 40 without. It is used only where owners step.
- Five donors and 200 stragglers were played once, for 310 s, by the row "half, and scarce donors are held for two minutes". 19 epochs closed where 28 would have, and the longest took 34 s. 176 were in step, and two owners were replaced as collapsed.
  That run took hints of up to 96 neighbours, whose gain was not measured apart.
- **Holding a claim to 1.25 times the asker's pace** broke promise 4 in `scenarios/uneven/short-rounds.toml`. With one change switched off at a time, the slowest newcomer took 58.7 s without that limit, 60.9 s with it, and 59.6 s with none of this page's changes.
  An asker cannot use more than its link carries anyway, so the limit is gone. The table above was measured with it.
- **The clock for a lone straggler** made a friend who replays an evening stop saying why it was late. The room is now freed only while the donor has other receivers.

## What is left

- On real peers the chosen rule still had one owner on fibre replaced as collapsed in `thin-crowd.toml`, 14 s after the join, and an epoch of 43 s. The cause was not traced, and the clock is a suspect.
  All these real runs had 17 peers on five busy cores, a build with assertions, and `padding_width = 128`. Each said that the machine set the pace.
- `thin-newcomers.toml` on real peers, played in the same way, had epochs of 19 s at most where 11 are usual, and no collapse.
- The real runs and the seeds of `open-evening` were played before the last two changes above.
- In three seeds of `open-evening` the slowest newcomer took 92, 80 and 59 s, where it had taken 94, 63 and 57. That is three violations for two.
- Where a few thin donors can bring the state within two minutes, the round still waits for that: 131 s with four on cable. To keep it going cost the download half as long again, and gained one epoch.
- A crowd that fills all uplinks, and needs up to two minutes, holds the round for its first minute.
- A thin download is slower, since it needs a part of every update that is sealed meanwhile. The checker's allowance leaves those bytes out, and at 15 Mbit/s they alone put 520 MB beyond it.
