# The independent check

Someone who had not seen the code listed the promises from the documents, and wrote their own client on
`swarmstep_node::Node`, their own fault driver and their own checker. The gradients were made so that the parameters show
which samples were counted and how often. Twelve swarms of 10 to 72 processes were killed, frozen, wiped, rolled back,
corrupted, poisoned and cut apart in network namespaces with kernel-limited links. It shares nothing with the lab, and is
not in this repository.

The five promises held in every run. What it found lay beside them.

| finding | at fd5914f | at 3fecc67 | what changed |
| --- | --- | --- | --- |
| a returning peer's first word was a stale state, with a newer peer of the invitation in reach | 43 lives | 0 | it announces nothing until it has found the swarm, and joins no muster until it has searched |
| a lower epoch was told after an old or emptied disk | 33 lives | 0 | the same |
| the longest wait for a seal, with a fault every 0.8 s | 52 s | 20 s | see below |

**The long wait was a wrong guess first.** We took it for the 13 s that a round is given, and let the swarm key's host give
up sooner. The next run waited 64 s. Its record showed peers computing one batch after each muster and then stopping: the
round that had just been replaced was still spoken of, with more heads, and drew them back as guests. Only a round with a
fresh sign of life now draws. On `scenarios/whirlwind.toml`, over 60 simulated seeds:

| | wait for an epoch once the churn stops: median, worst | epochs during its 50 s: median |
| --- | --- | --- |
| fa15eff | 15.0 s, 15.6 s | 0 |
| 35a08df | 1.5 s, 14.8 s | 2 |

So while a peer lives for about 13 s, a swarm of 14 still gets little done.

**Left as it is, and said in [the promises](../docs/promises.md):** a checkpoint that was saved on a branch that loses is
kept until a newer one is saved, but is not trained on. After everybody was killed, the swarm goes on from its last
checkpoint, with a skip. A peer with a full disk still votes.

The checker's author corrected two of its own rules after they raised false alarms. A review found both corrections too
loose, and they were tightened before the later runs.

## What a later check found in what users are shown

- **The status showed the swarm's newest epoch as the peer's,** before the mark was synced, and a lower one after a restart.
  It now shows only what was announced, and none until then. Showing the mark meanwhile was the other choice, but at
  staleness 1 that is ahead of the state, and it can be read before it is synced.
- **Discarded epochs were noted by the protocol and shown to nobody.** The lab read the note, and so passed.
- **A trainer with a 3 Mbit/s uplink fell behind again and again.** The kernel's token bucket lets a rested link carry
  128 kB at once. The peer took that for its speed, sent a whole gradient, and its own requests waited behind it. A link that
  has been seen full must now carry 512 KiB, half a gradient, or a second's load before it is believed to be faster.
  With eight peers, in the 50 s after one's link was slowed, that one was over an epoch behind for 3 s at staleness 0 and
  9 s at staleness 1, as late as the 44th and 49th second. In two runs of each after the change: 0 and 1.5 s, and 6 and 1.5 s,
  all within ten seconds of the slowing.

That check's clients were `swarmstep.Peer`, `swarmstep.Optimizer` and `swarmstep join`, at both stalenesses, with exports and a
revocation among the faults. A repeat at 56db49e found a hopeless link that was not told so
([slow-links-and-caps.md](slow-links-and-caps.md)). **At 15fca3f all 32 checks held**, over 14 swarms of 10 to 72 peers, 1,614
updates, 982 kills and 24 cuts, and all 46 planted violations were caught. The longest wait for a seal was 46 s. Its rule on
deleting checkpoints raised false alarms twice, and each correction was reviewed. It trains with SGD only, and through Python
it cannot see inside a round, so it aims its kills less exactly than the first did.

**At 9b0c5ae all 36 checks held**, over 20 swarms, and all 74 planted violations were caught. It now covers `int8` and `rot2-2` at
both stalenesses, and a 570 MB state that is stepped in place. The pass before, at 9564554, found that a peer would not start
on a full disk (fixed in a462965), and raised two false alarms. Their corrections were reviewed, and one was tightened afterwards.
Judged again by the tighter rule, 16 of the swarms held. The other four could not be judged again whole, as their gradient
patterns had been deleted. It does not cover `bf16`, a large state with a codec or AdamW, or packet loss.

## The closing checks

The check grew to 37 swarms: `bf16` and several `rot` codecs beside `f32` and `int8`, `Optimizer` with codecs and its default rule, a 554 MB
state under AdamW with newcomers in mid-run, packet loss, and jumps of the clock. Each pass lists the promises afresh, and reviews the last one's rules.
No pass found a wrong update, or saved data lost. Three found that the word *saved* was used too freely.

| at | verdict | what it found | mended in |
| --- | --- | --- | --- |
| 532af87 | 43 checks held | Outside the verdict: after everybody was off, new seals called a deleted checkpoint saved, for up to 20 s | 6624494 |
| e1412e0, 25 swarms | one failed | A peer deleted the last copy of an old checkpoint while the saved one had had two holders for 11 s | 6624494, 5cbe43d |
| 3277380 | three failed, in one epoch; all 47 held once the check's own search was corrected, which the next pass reviewed | A cut-off minority named a checkpoint whose last copy was gone, without any muster | e6ececf |
| e6ececf | 50 held | In the records of 3277380, two seals had dropped a checkpoint that their own rosters held | e6ececf |
| **38d02fb** | **all 51 held**, and all 154 planted violations were caught | | |

The last pass saw 3,915 updates, 1,827 kills, 331 freezes, 45 cuts, 36 blackouts and 784 restarts on old, empty or damaged disks, in swarms of 5 to 72.
It also saw the limits that [the promises](../docs/promises.md) state: three peers on old disks told a lower epoch after a blackout, 87 restarts first told a
stale state while no fresher peer of the invitation was in steady reach, and in 14 swarms a checkpoint was left on a losing branch. It does not cover
offering a gradient again after an abort, summing before catching up, lying donors, latency, real power cuts, LAMB or schedules.

**Our first mend was too narrow.** We took the stale word for a fault of musters, and filtered it there. The rule that holds is simpler: no
seal names a checkpoint that nobody in its roster lists. It has a price. If the holders all miss one roster and fewer than three peers
are left, `export` no longer offers that checkpoint, though it is on a disk. `export --newest` still works.

Reading the code beside the promises found worse. A checkpoint was deleted after a passing read error, or if
another version had written it (0428f86). After sixteen musters the saved checkpoint was no longer copied to new holders (947a8ea). No run had shown these.

## The check in the repository, and what it finds at e00b87c

The passes above judged the code by its own documents, which allowed that a saved checkpoint is left on a losing branch. So
they passed what they should have failed. [outside/](../outside/README.md) is a new check, by somebody else who had not read the Rust,
and reads each promise at its widest. `make outside` repeats it.

Against a release wheel of e00b87c, with seed 1, **17 of its 20 cases fail**. That version marks no answer as unconfirmed.

| case | at e00b87c |
| --- | --- |
| `holders-last` | Saved checkpoints 10, 20 and 30 are lost. Peers tell epoch 35 with untrained weights |
| `two-shifts` | Saved checkpoints 20, 30 and 40 are lost |
| `partition`, `loners` | In each, saved checkpoints 20 and 30 are lost |
| `old-disks-first` | Three peers tell epoch 12, after 44 or 45 |
| `blackouts` | They lose 5, 5 and 8 epochs |
| `one-peer`, `two-peers` | A blackout loses 5 epochs, and 6 |
| `edited-mark` | Honest peers tell epoch 4,000,000,000 |
| `storm` | Saved checkpoints 40 and 50 are lost, and 17 first answers are stale |
| `recover`, `rollback` | There is no `recover`, and no `export --epoch` |
| `lone-holder` | `export` says that no checkpoint is saved |
| `lora` | Three of four peers never answer, so nothing is saved |
| `nan-batches` | 3% of that peer's good batches count, against 97% of the others', and it is not told why |
| `fixed-seed` | 21 of 26 epochs close with too few different samples, and nobody is told |
| `damaged-disks` | Saved checkpoints 10 and 20 are lost, though one holder has 20 intact |
| `walk-through`, `turnover`, `dwindling` | Held |

No update was wrong. Outside `fixed-seed`, where the clients know no sample ids, each was recomputed from the batches handed in.

**Descent is read from the parameters.** Following seals' parents was the other choice. But that believes the code under test,
has gaps where a killed client had not yet read its seals, and says nothing of an exported file.

**Each peer has a network namespace.** A cut then moves its link to another bridge. TCP forwarders would have needed one for each pair
of peers, since a peer announces one address to all.

## On the way to one history

Release wheels of work in progress, with seed 1 unless it says otherwise. No run lost a saved checkpoint or applied a wrong update, no peer's
epoch went back, and no blackout lost more than one epoch. None of these had all the cases.

| code | held | failed |
| --- | --- | --- |
| with `backed`, before `rollback` | `holders-last`, `two-shifts`, `old-disks-first`, `blackouts`, `one-peer`, `two-peers`, `walk-through`, `storm` | `partition`, `loners`, `lone-holder` |
| with `rollback` (two drafts) | `recover`, `lone-holder`, `damaged-disks`, `dwindling`, `turnover`, `edited-mark`, and `storm` with seeds 3 to 5. Once their mends were in, `lora`, `nan-batches`, `fixed-seed` | `rollback`, with seeds 1 to 3, and `storm` with seed 2 |
| 6da8374 | `rollback`, with seeds 1 and 2 | `partition`, with seeds 1 and 2 |

- **A rollback stopped the swarm,** as those who lacked the checkpoint never fetched it. Mended in 6da8374.
- **A minority that is cut off tells its own new epochs as backed,** until 23 s after the cut: 13 to 16 epochs that no quorum
  ever saw, and that are then discarded. That is what `partition`, `loners` and that storm fail on. Not mended at 6da8374.

The checker at first counted its 15 s from the rival's save, and so missed that fault in one partition and in the storm.
It now counts from when the branches parted.

## After the last mends, at f915479

Somebody who wrote neither the code nor the check repeated it on a release wheel. **All 24 runs held:** the 20 cases with seed 1,
and `storm` and `partition` with the new seeds 101 and 102. Each was played once, and nothing in it was changed.

The checker judged 25,466 answers and 204 saved checkpoints, and recomputed all 2,529 updates. The clients handed in 80,680 batches
through 437 kills, 37 blackouts and 31 old or empty disks. Four cases ran at a time, beside `make test`. That was a light load:
where it was sampled, the load average was between 0.7 and 9, on 32 cores.

The brief, [the promises](../docs/promises.md) and [One history](../docs/history.md) were listed afresh. A client could see the following, but the check
neither tests them nor lists them as left out. Some were looked for once in these records.

| promise | what the check lacks | in these records |
| --- | --- | --- |
| A backed epoch is lost only in a blackout | It blames a backed answer only if a rival branch has saved, and allows 15 s | Every backed answer up to a second before the last calm's end is in the final history, but for those that the rollback undid |
| Users are told how many epochs were discarded (4c) | No rule | With seed 1 the losing peers of `partition`, `loners` and `two-shifts` were told. The counts were not checked |
| With no quorum, the branch with more closed epochs wins (4c) | No rule on which unsaved branch wins | |
| A blackout loses one epoch at most though a peer slept through it (8b) | No case: a blackout kills the sleepers too. This is what f915479 mends | |
| A full disk announces nothing (1b), and a finite gradient above the limit is refused (3d) | No case | |
| A peer that is cut off goes on alone. So do one of fewer than four voters and any with `go_on_alone`, a minute after a start | No rule for the first, and no case for the others | |
| A waiting peer names the right cause | Any line with "wait" in it passes | |
| No mark is believed more than 65,536 epochs ahead | It tries only 4 billion, and allows 100 million | The highest epoch was 407 |

## With the hard cases and the strict rules, at b89677d

On 2027-01-05, on a release build, by somebody who wrote none of the code. The cases were those of `make outside CASE=after-fixes SEED=4101 JOBS=5`, and `storm` with
seed 4102 too. Each was played once. The load average was 12 to 64 on 32 cores, with a median of 34. **12 runs held and 18 failed, all on known bugs.**
The checker judged 107,974 answers and 589 saved checkpoints, and recomputed all 6,227 updates, through 593 kills, 671 pauses, 51 blackouts and 35 old or empty disks.

| failed | bug | what the record shows | [promises](../outside/promises.md) broken |
| --- | --- | --- | --- |
| `recovered-too-soon`, `two-old-disks-of-four` | LOST 2, after LOST 3 and LOST 7 | Four saved checkpoints, and three, are on no disk | B7, B17 to B19, D1, D11, D12, D16, D17, D23, D27, D32 |
| `first-peer-restored-late`, `most-disks-old` | LOST 7 | Two saved histories. Epoch 0 is told as backed after 300. `export` writes the fork | B7, B13, B17 to B19, D1, D7, D11, D12, D16, D17, D26, D57 |
| `sleeper-and-last-update` | LOST 13 | A blackout loses 8 backed epochs | D13, D16 |
| `deciders-cut-off` | WRONG 5 | Two backed epochs are lost with no blackout | B17, D10, D16 |
| `old-disk-behind-a-cut`, `storm` 4102 | WRONG 6 | Epoch 21 after 70, and 78 after 86, both not backed | B7, B18 |
| `export-behind-a-cut` | WRONG 8 | It writes 20 after 30 was saved, with no caveat | B17, D26, D51 |
| `blinks`, `home-storm` | WRONG 9 | Backed and below what is saved, after pauses of about a second | B17, D11 |
| `one-empty-disk-of-three`, `early-quitter`, `half-leave` | HANG 4 | Nothing is saved again | B2, B18, D19 |
| `first-peer-wiped`, `named-peer-gone` | HANG 6, LATE 1 | Two peers never get in | B1, B13, B16, D25, D53 |
| `fork-holds-up-the-quorum` | HANG 7, after LOST 7 | Seven sound voters tell nothing | B13, D7, D18 |
| `one-bad-pair` | LATE 3 | Peers are not backed a minute into a calm | B13, D7 |

These held: `storm` 4101, `small-storm`, `exports-in-a-storm`, `full-disks`, `idle-turnover`, `recover`, `rollback`, `blackouts`, `damaged-disks`, `nan-batches`, `partition` and `edited-mark`.
No record broke B8 to B11, B14, B15, D3 to D5, D8, D21, D28, D9's counts or D35's 8 s. The other rows were not checked by these cases.

Of the 49 scripts of `make bugs`, 46 were run to their end, and each showed its bug. Those of HANG 2 and HANG 8 were not run, and `lost_10_beyond_the_limit.py` was stopped after seven minutes.
Three took a second run, for faults of their own. That of HANG 9 passed at first, since it slowed a peer that was no holder, and now picks a holder. One of WRONG 12 hung, since
a background job ignores the interrupt that it sends itself. One of LOST 10 lacked a package.

## After the fixes, at 2873105 and f4043c6

On 2027-01-05, on an optimised development build, by somebody who wrote none of the code: every case of `after-fixes` and four more, each seed played once, three to five at a time.
Seeds 73xx ran at 2873105, and seeds 74xx at f4043c6, where an epoch is backed only once it is anchored. Later commits were not checked. The load average was 12 to 118 on 32 cores, with a median of 27.
**Of 42 runs 32 held and 10 failed. None lost a saved checkpoint from the disks, lost a backed epoch beyond what a blackout or an order may, or applied a wrong update.**
The checker judged 122,727 answers and 636 saved checkpoints, and recomputed all 6,565 updates, through 907 kills, 938 pauses, 71 blackouts and 44 old or empty disks.

| failed | bug | what the record shows | [promises](../outside/promises.md) broken |
| --- | --- | --- | --- |
| `old-disk-behind-a-cut` 7317, `storm` 7404 | WRONG 6 | Behind a cut, epoch 26 after 70, and first answers that lack what is saved. None was backed | B7, B18 |
| `half-leave` 7415, `early-quitter` 7416, `one-empty-disk-of-three` 7417 | HANG 4 | Nothing is saved again | B2, B17, B18, D19 |
| `first-peer-wiped` 7418, `named-peer-gone` 7419 | HANG 6, LATE 1 | Two peers never get in | B1, B13, B16, D7, D25, D53 |
| `one-bad-pair` 7420 | LATE 3 | A minute into a calm, a peer tells nothing backed for up to 8 s | B13, D7 |
| `storm` 7301 | LIMIT 11, which is new: a cost of the fix for LOST 7 | After a blackout with one voter wiped, all first answer 60.2 s into the calm | B13, D7 |
| `recovered-too-soon` 7303 | None: the rules were wrong | They blamed what the order gave up. Five holders kept it, and said so | |

- **Held at 2873105:** `two-old-disks-of-four` 7302, `most-disks-old` 7304, `sleeper-and-last-update` 7305, `first-peer-restored-late` 7306, `few-disks-old` 7307, `many-musters` 7308, `full-disks` 7309,
  `exports-in-a-storm` 7310, `small-storm` 7311, `rollback` 7312, `recover` 7313, `blackouts` 7314, `damaged-disks` 7315, `export-behind-a-cut` 7316, `idle-turnover` 7318, `fork-holds-up-the-quorum` 7319,
  `partition` 7320, `nan-batches` 7321, `edited-mark` 7322, and with the new rules `recovered-too-soon` 7350.
- **Held at f4043c6:** `deciders-cut-off` 7401, `blinks` 7402, `sleeper-and-last-update` 7405, `recovered-too-soon` 7407, `blackouts` 7408, `partition` 7409 and `rollback` 7410.
- **Failed at f4043c6 as first judged, and held when the same records were judged by the second new rule:** `storm` 7403, `home-storm` 7406, `small-storm` 7414, `first-peer-twice` 7421 and `first-peer-restored-in-blackout` 7422.
- **All 16 runs of scripts passed:** those of LOST 3, 4, 6, 8 and 12 and two of LOST 5 at 2873105; and at f4043c6 those of LOST 7, LOST 12 and WRONG 14, and `lost_05_rotten_copies.py`.
  The other scripts were not run. The two of LOST 10 no longer reach the limit that they were written for.

**Two rules were replaced.** `recovered-too-soon` now excuses what its order gives up, if `recover` warned, no peer in reach had told it, and a disk still has it.
And a calm no longer demands that the newest epoch be backed at every instant, but that it or an ancestor was told as backed in the last 3 s. `home-storm` met that narrowly: between
the checker's looks it had gaps of 3.4 s.

**With epochs of 0.3 s only a quarter of a calm's answers are now backed.** So the rules on backed answers see fewer of them, and that `blinks` held once does not show that WRONG 9 is gone.

## Once more, at 4f41b44

On 2027-01-05, on an optimised development build, by somebody who wrote none of the code, with no rule changed. Each seed was played once, six at a time. The cases that are expected to fail were left out,
and later commits were not checked. The machine was lightly loaded: the load average was 1 to 19 on 32 cores, with a median of 3. **Of 19 runs 18 held, and one failed on WRONG 6, which is open.**
The checker judged 63,693 answers and 313 saved checkpoints, and recomputed all 3,107 updates.

- **Failed:** `storm` 8501, on one answer, by `returning_peers_catch_up_before_they_answer` (B18). A peer restarted on its own disk behind a cut, beside two others, and first told epoch 59, not backed, when 90 was saved.
- **Held:** `home-storm` 8502, `full-disks` 8503, `most-disks-old` 8504, `first-peer-restored-late` 8505, `storm` 8506, `blackouts` 8507, `recover` 8508, `two-old-disks-of-four` 8509, `recovered-too-soon` 8510,
  `fork-holds-up-the-quorum` 8511, `sleeper-and-last-update` 8512, `rollback` 8513, `deciders-cut-off` 8514, `partition` 8515, `damaged-disks` 8516, `first-peer-twice` 8517, `export-behind-a-cut` 8518
  and `first-peer-restored-in-blackout` 8519.
- **All 13 runs of scripts passed:** every one of LOST 3 (three), LOST 4, LOST 5 (three), LOST 6 (four), LOST 7 and LOST 12. The other scripts were not run.

## With two allowances confined, at cc74701

On 2027-01-05, on an optimised development build, by somebody who wrote none of the code. The rules on exports and on a calm's lag were [first tightened](changed-tests.md#two-allowances-confined-and-ten-changes-that-had-no-row).
All of `after-fixes`, `lone-holder` and `fixed-seed` were played with seed 6101, and four storms with 6102 and 6103 too: each once, four at a time. Later commits were not checked, and the scripts of `make bugs` were not run.
The load average was 20 to 134 on 32 cores, with a median of 103. **Of 39 runs 28 held and 11 failed, all on known bugs. None lost a saved checkpoint from the disks, lost a backed epoch beyond what a blackout or an order may, or applied a wrong update.**
The checker judged 133,136 answers and 832 saved checkpoints, and recomputed all 6,714 updates, through 835 kills, 844 pauses, 65 blackouts and 37 old or empty disks.

| failed | bug | what the record shows | [promises](../outside/promises.md) broken |
| --- | --- | --- | --- |
| `old-disk-behind-a-cut` 6101 | WRONG 6 | Behind a cut, an old disk and an empty one tell epoch 26 after 70, not backed | B7, B18, D11 |
| `home-storm` 6103 | WRONG 6 | A peer restarts on its own disk behind a cut, beside two others, and first tells 96, not backed, when 100 was saved | B18, D11 |
| `blinks` 6101, `small-storm` 6103 | WRONG 9 | After pauses of 0.3 to 1.4 s, nine answers are backed and one epoch below what is saved | B17, D11 |
| `one-empty-disk-of-three`, `early-quitter`, `half-leave`, all 6101 | HANG 4 | The peers reach 2 of 3 voters, 1 of 2 and 6 of 12, and say so. Nothing is saved again | B2, B17, B18, D19 |
| `first-peer-wiped`, `named-peer-gone`, both 6101 | HANG 6, LATE 1 | In each, two peers never get in | B1, B13, B16, D7, D25, D53 |
| `one-bad-pair` 6101 | LATE 3 | A minute into a calm, one of the pair is not backed, and the other is two epochs behind | B13, D7 |
| `storm` 6101 | LIMIT 11 | After a blackout with one voter's folder emptied, all first answer 60.9 s into the calm | B13, D7 |

- **Held with 6101:** `small-storm`, `home-storm`, `exports-in-a-storm`, `first-peer-restored-late`, `recovered-too-soon`, `two-old-disks-of-four`, `most-disks-old`, `sleeper-and-last-update`, `deciders-cut-off`, `export-behind-a-cut`,
  `fork-holds-up-the-quorum`, `full-disks`, `idle-turnover`, `recover`, `rollback`, `blackouts`, `damaged-disks`, `nan-batches`, `partition`, `edited-mark`, `lone-holder` and `fixed-seed`.
- **Held with 6102:** `storm`, `small-storm`, `home-storm` and `exports-in-a-storm`. **With 6103:** `storm` and `exports-in-a-storm`.
- **Exports.** Both of `lone-holder` said that a newer checkpoint may exist, so the looser rule would have passed any age. Both had the newest. With the checkpoint before it put into that record, both fail.
  Both of `export-behind-a-cut` said so too, and lacked only what was saved behind the cut.

The other rows of the list stand as after the fixes. Those that are "not checked" there were not checked here, but for D33's equal gradients, which held in `fixed-seed`.

## After the fixes of that day, at d118485

On 2027-01-05, on an optimised development build, by somebody who wrote none of the code, with no rule changed. All of `after-fixes` was played with seed 6201: each once, five at a time. The scripts of `make bugs` were not run.
Later commits were not checked, among them those that back an epoch only by a second anchor. The load average was 68 to 198 on 32 cores, with a median of 122.
**Of 29 runs 23 held and 6 failed: five on known bugs, and one on LATE 15, which is new. None lost a saved checkpoint from the disks, lost a backed epoch beyond what a blackout or an order may, or applied a wrong update.**
The checker judged 86,282 answers and 443 saved checkpoints, and recomputed all 4,092 updates.

| failed | bug | what the record shows | [promises](../outside/promises.md) broken |
| --- | --- | --- | --- |
| `sleeper-and-last-update` | [LATE 15](bugs/late-15-minute-with-nobody-away.md) | With every voter back, 15 of 16 peers first answer 81 s into the calm | B13, D7 |
| `blinks`, `home-storm` | WRONG 9 | After pauses of 0.35 to 1.1 s, six answers are backed and one or two epochs below what is saved | B17, D11 |
| `one-empty-disk-of-three`, `early-quitter` | HANG 4 | The peers reach 2 of 3 voters and 1 of 2, and say so. Nothing is saved again. Those who start meanwhile now give no answer at all, which is a cost of the fix of WRONG 6 | B2, B17, B18, D19 |
| `one-bad-pair` | LATE 3 | A minute into a calm, one peer is 12 epochs behind, and is one of the pair. The others tell nothing backed for 5 to 10 s, five times in that calm | B13, D7 |

- **Held, and had failed at cc74701:** `old-disk-behind-a-cut`, `half-leave`, `first-peer-wiped`, `named-peer-gone`, `storm` and `small-storm`. The storms drew other faults.
- **Held again:** `exports-in-a-storm`, `first-peer-restored-late`, `recovered-too-soon`, `two-old-disks-of-four`, `most-disks-old`, `deciders-cut-off`, `export-behind-a-cut`, `fork-holds-up-the-quorum`,
  `full-disks`, `idle-turnover`, `recover`, `rollback`, `blackouts`, `damaged-disks`, `nan-batches`, `partition` and `edited-mark`.

## With the second anchor, at 3e1efd7

On 2027-01-06, on a release build, by somebody who wrote none of the code, with no rule changed. All of `after-fixes` was played with seed 6401, ten more cases with 6402 and 6403, and 24 runs of new fault mixes
with 6411 to 6438: each once, up to eleven at a time. Later commits were not checked. The load average was 17 to 124 on 32 cores, with a median of 62.
**Of 63 runs 46 held and 17 failed; of `after-fixes`, 22 of 29 held. Two lost backed epochs with no blackout. None lost a saved checkpoint, told a lower epoch, or applied a wrong update.**
The checker judged 238,058 answers and 1,645 saved checkpoints, and recomputed all 10,481 updates. A second checker, written for this pass, read the same records and found no other loss.
It also held `backed_epoch` against the final history in the new mixes. Neither it nor the mixes are in this repository.

| failed | bug | what the record shows | [promises](../outside/promises.md) broken |
| --- | --- | --- | --- |
| Holders cut off, 6431 and 6435 | [What is left of WRONG 5](bugs/wrong-05-backed-epoch-discarded.md#what-is-left), which is listed as fixed | 31 and 32 backed epochs are lost, with every disk whole and the holders running | B17, D10 |
| `small-storm`, `half-leave` and `named-peer-gone` 6401; `moving-storm` and `flapping` 6402; `crowd-churn` 6403; mixes 6418, 6419 and 6422 to 6424 | New: the newest epoch is seldom backed where epochs take under a second | In a calm a peer tells nothing as backed for 3 to 6 s, while all are in step and saving | B13 and D7, as the checker reads them |
| `blinks` 6401 | WRONG 9 | After pauses of 0.8 to 1.5 s, eleven answers are backed and one epoch below what is saved | B17, D11 |
| `one-empty-disk-of-three`, `early-quitter`, both 6401 | HANG 4 | Nothing is saved again, and those who start give no answer. New: those seven are also told, falsely, to use smaller batches | B2, B17, B18, D18, D19 |
| `one-bad-pair` 6401 | LATE 3 | A minute into a calm, two peers are two epochs behind, and nothing is told as backed for up to 15 s | B13, D7 |

- **The holders cut off.** Of fifteen peers, one holder is killed at checkpoint 50. Some thirty epochs later the holders are cut off for 85 s, the others are restarted, and the first is started again.
  After their minute those go on from update 50, and at the healing the holders yield to them. Both sides warn. With cuts of 30, 50, 57 and 64 s (6433, 6436 to 6438) nothing was lost.
- **The gaps in `backed` need no fault.** 6419 is four peers left alone, with epochs of 0.8 s. Its twin 6420 held, with such gaps earlier in its calm. In both, `backed_epoch` was never more than two behind.
  A new head is anchored once a second, and the next seal often comes before the second anchor. The rule allows 3 s, the documents say "about a second", and a read in Python waits only after 5 s.
  To see whether the gaps hid anything, the eleven records were judged again with 7 s allowed, and showed no other flaw. They still count as failed.
- **Held with 6401:** `storm`, `home-storm`, `exports-in-a-storm`, `first-peer-restored-late`, `recovered-too-soon`, `two-old-disks-of-four`, `most-disks-old`, `sleeper-and-last-update`, `deciders-cut-off`, `old-disk-behind-a-cut`,
  `export-behind-a-cut`, `first-peer-wiped`, `fork-holds-up-the-quorum`, `full-disks`, `idle-turnover`, `recover`, `rollback`, `blackouts`, `damaged-disks`, `nan-batches`, `partition` and `edited-mark`.
- **Held with 6402:** `sleeper`, `sleeper-since-the-checkpoint`, `crash-loop`, `early-storm`, `generations` and `alone-storm`. **With 6403:** `slow-storm`.
- **The other mixes held, but for those gaps:** a majority that shifts every few seconds (6411, 6426); voters who resign and come back behind cuts (6412, 6421); rolling restarts (6413, 6424); a folder that goes back in place or loses
  some files (6414, 6422, 6425); a cut and then a blackout (6415, 6423); full disks among cuts and pauses (6416); leavers and wipes with two dialable peers (6417); six rollbacks among cuts, pauses and blackouts (6418); and a fault every 0.7 s (6432, 6434).
- **Backed is not newest.** With no pause, a peer that was cut off told an epoch as backed 15 s into the cut, 20 updates below what was saved (6415). That is L7, and within the 24 s.
- **Of the 39 reproductions of lost data and wrong answers, 35 passed.** `blinks` showed WRONG 9, and `first-peer-restored-in-blackout` failed on the gaps alone, both with seed 1. The two scripts of LOST 10 fail for other reasons than their bug.
  In one a newcomer tells no epoch without a quorum, as the fix of WRONG 6 has it. The other never saw `backed` in the status of a trainer without pauses, in 180 s, and so did not reach its fault. That is probably the gaps again, but it keeps no record.

The rows that were "not checked" after the fixes were not checked here, and nor were the reproductions of holes, hangs and lateness run.

## After the fixes that followed, at 1182215

On 2027-01-06, on a release build, by somebody who wrote none of the code, with no rule changed. All of `after-fixes` was played with seed 6501: each once, five at a time. Later commits were not checked.
The load average was 58 to 122 on 32 cores, with a median of 89. **Of 33 runs 29 held and 4 failed, all on known bugs. None lost a saved checkpoint from the disks, lost a backed epoch beyond what a blackout or an order may, told a lower epoch, or applied a wrong update.**
The checker judged 90,534 answers and 559 saved checkpoints, and recomputed all 4,781 updates, through 604 kills, 596 pauses, 52 blackouts and 29 old or empty disks.

| failed | bug | what the record shows | [promises](../outside/promises.md) broken |
| --- | --- | --- | --- |
| `blinks`, `home-storm` | WRONG 9 | After pauses of 0.65 to 1.24 s, five answers are backed and one or two epochs below what is saved. All are in the final history | B17, D11 |
| `one-empty-disk-of-three`, `early-quitter` | HANG 4 | The peers reach 2 of 3 voters and 1 of 2, and say so. Nothing is saved again, and the seven who start give no answer | B2, B13, B17, B18, D7, D19 |

- **Held, and had failed at 3e1efd7:** `small-storm`, `half-leave`, `named-peer-gone` and `one-bad-pair`. The last also held with seeds 1 and 2, which had failed after the fix of LATE 3, so it is no longer expected to fail.
  No run failed on the gaps in `backed` (LATE 17), and no waiting peer in the two cases of HANG 4 was told to use smaller batches (LATE 18).
- **Held, and new in the set:** `three-of-one-invitation-stay`, `fourth-invitation-and-restarts`, `once-full-voter-stays` and `idle-quorum`.
- **Held again:** `storm`, `exports-in-a-storm`, `first-peer-restored-late`, `recovered-too-soon`, `two-old-disks-of-four`, `most-disks-old`, `sleeper-and-last-update`, `deciders-cut-off`, `old-disk-behind-a-cut`,
  `export-behind-a-cut`, `first-peer-wiped`, `fork-holds-up-the-quorum`, `full-disks`, `idle-turnover`, `recover`, `rollback`, `blackouts`, `damaged-disks`, `nan-batches`, `partition` and `edited-mark`.
- **What the rules excused.** A second reading of the records, with no allowances, found backed updates missing from the final history in three runs. The blackout of `sleeper-and-last-update` lost one, as it may.
  `rollback` undid 20. The order in `recovered-too-soon` gave up 38 that had been saved, with a warning, and holders kept them. That is L9, against B19 at its widest.
- **The checker does not read `backed_epoch`,** and only about a third of the answers are backed. On slow disks almost none is. So one more run, seed 6503, recorded `backed_epoch` too: six peers, syncs of 12 to 40 s,
  and two blackouts with a sleeper. It held, and lost no update that `backed_epoch` had covered, in 1,648 answers. That case and its rule are not in this repository.
- **Of the 29 runs of scripts for lost data and wrong answers, 23 were run to their end, and all passed.** Those of WRONG 11 and WRONG 14 and `wrong_12_model_is_not_the_state.py` were stopped for lack of time, with no verdict.
  That of WRONG 15 and the two of LOST 10 were not run, and nor were the cases that `make bugs` lists beside the scripts, but as part of `after-fixes`.

The cut that lost backed epochs at 3e1efd7 is in no case, and was not played again. The rows that were "not checked" after the fixes were not checked here, and nor were the other reproductions of holes, hangs and lateness run.

## At b22b046

On 2027-01-06, on a release build, by another who wrote none of the code. All of `after-fixes` was played with seed 6601: each once, four at a time, at a load average of 5 to 27.
**Of 33 runs 28 held and 5 failed, all on known bugs. No check for lost data, a lower epoch or a wrong update failed.** The checker judged 88,385 answers and 565 saved checkpoints, and recomputed all 4,698 updates,
through 596 kills, 648 pauses, 54 blackouts and 31 old or empty disks.

| failed | bug | what the record shows |
| --- | --- | --- |
| `storm` | LIMIT 11 | A voter was wiped just before a blackout. All waited for it, said so, and answered 68.3 s into the calm |
| `home-storm`, `blinks` | WRONG 9 | After pauses of 0.65 to 1.30 s, six backed answers are one or two epochs below what is saved |
| `one-empty-disk-of-three`, `early-quitter` | HANG 4 | As at 1182215 |

Outside those cases, the same tester still lost saved epochs to `recover`: see [LOST 18](bugs/lost-18-recovery-puts-the-floor-back.md#what-is-left). One start of 16 peers, among 53, did not get them all to epoch 3 in 150 s. Its logs were not kept.

## At 0c8a5b6

On 2027-01-06, on a release build, by another who wrote none of the code. All of `after-fixes` was played with seed 7101, with no rule changed, at a load average of 17 to 69. It was then played with 7102, at 70 to 90, with
new rules for `backed_epoch`. Each case was played once, four at a time. **Of 66 runs 57 held and 9 failed: 4 with 7101, and 5 with 7102. No check for lost data, a lower epoch or a wrong update failed.**
The checker judged 168,937 answers and 1,029 saved checkpoints, and recomputed all 8,912 updates, through 1,142 kills, 1,190 pauses, 101 blackouts and 66 old or empty disks.

| failed | bug | what the record shows |
| --- | --- | --- |
| `blinks`, both seeds; `home-storm` 7101 | WRONG 9 | After pauses of 0.41 to 1.37 s, seven backed answers are one or two epochs below what is saved |
| `one-empty-disk-of-three`, `early-quitter`, both seeds | HANG 4 | As at 1182215 |
| `home-storm`, `one-bad-pair`, both 7102 | [LATE 17](bugs/late-17-backed-false-for-seconds.md), which was listed as fixed | In a calm, with all in step and saving, five peers told nothing as backed for up to 3.8 s. A read begins to wait after 1.5 s, and may wait for 2 s, which is more than the check's 3 s. With 7101 no such gap was over 2.9 s |

- **The checker now reads `backed_epoch`.** A client asks for its status after each step that it records. What that covers must be in the final history, as for `backed`. It must lapse in 24 s, and lie between `saved` and `epoch`.
  All three held, in 31,679 answers. The last rule's first draft allowed no delay, and failed in three runs, on four answers in which a new epoch was saved and not yet backed. The documents allow that for about a second,
  so the rule now gives a new `saved` 3 s, and the same records were judged again.
- **What the rules excused,** with each seed: the blackout of `sleeper-and-last-update` lost one backed epoch, `rollback` undid what it named, and the order in `recovered-too-soon` gave up 38 saved updates, with a warning (L9).
- **Thirty runs of other mixes lost nothing that was saved or that `backed_epoch` had covered,** but for what five rollbacks undid. They had slow, failing and hung disks, blackouts on those, damaged files, clocks up to 80 days apart,
  holders cut off while the others restart, and orders in a storm. A second checker also read 90,046 statuses and 202 exports from folders. Neither it nor the mixes are in this repository. Thirteen of those runs failed a rule:
  - In nine, a trainer read `backed` for parameters that the swarm had passed during its batch, just after a pause of 0.11 s or less. That is WRONG 9: backed is not newest.
  - In one, `swarmstep status` called a running peer stopped, two minutes after its disk had room again. It had started on a full disk. That is [the cost of HANG 19](bugs/hang-19-refusals-to-start.md#cost), and lasts until the peer is restarted.
  - In two, `audit` rightly refused a log that the mix had damaged. In one more, and in one of the nine, a rule of the second checker did not allow for rollbacks.

## At 664a2e2

On 2027-01-06, on a release build, by another who wrote none of the code, with no rule changed. All of `after-fixes` was played with seed 7201: each once, five at a time, at a load average of 21 to 65.
**Of 33 runs 30 held and 3 failed, all on known bugs. No check for lost data, a lower epoch or a wrong update failed.** The checker judged 87,201 answers and 501 saved checkpoints, and recomputed all 4,442 updates,
through 580 kills, 588 pauses, 49 blackouts and 29 old or empty disks.

| failed | bug | what the record shows |
| --- | --- | --- |
| `blinks` | WRONG 9 | After pauses of 0.55 to 1.49 s, five backed answers are one or two epochs below what is saved. All are in the final history |
| `one-empty-disk-of-three`, `early-quitter` | HANG 4 | As at 1182215 |

- **`home-storm` and `one-bad-pair` held.** They had failed on LATE 17 with seed 7102, but under more load than this.
- **What the rules excused.** A second reading, with no allowances, found updates that were backed or saved missing from the final history in three runs. The blackout of `sleeper-and-last-update` lost one backed epoch,
  `rollback` undid 20 saved updates, and the order in `recovered-too-soon` gave up 38, with a warning (L9). In three of 33,733 answers `backed_epoch` was one below `saved`, for 0.22 s at most ([changed-tests.md](changed-tests.md#later-changes)).
- **Later commits were not checked.** They include the fixes of HANG 31 and HANG 33, and further ones of LATE 13 and LOST 18. Of the reproductions only the script of HOLE 7 was run, and it passed.

## At 69f08a4

On 2027-01-06, on a release build, by another who wrote none of the code, with no rule changed. All of `after-fixes` was played with seed 7301: each once, four at a time, at a load average of 23 to 100.
**Of 33 runs 30 held and 3 failed, all on known bugs. No check for lost data, a lower epoch or a wrong update failed.** The checker judged 90,648 answers and 529 saved checkpoints, and recomputed all 4,546 updates,
through 560 kills, 594 pauses, 50 blackouts and 31 old or empty disks.

| failed | bug | what the record shows |
| --- | --- | --- |
| `blinks` | WRONG 9 | After pauses of 0.50 to 1.44 s, four backed answers are one or two epochs below what is saved. All are in the final history |
| `one-empty-disk-of-three`, `early-quitter` | HANG 4 | As at 1182215 |

- **Of 43 more cases, each played once, 42 held.** Seven that `make bugs` lists had seed 1, and the others 7301. `stutter` showed WRONG 9: after a pause of 1.15 s, epoch 11 was backed while 15 was saved.
  Only `crowd`, `crowd-churn`, `heavy`, `large`, `stragglers` and `starved` were not played.
- **What the rules excused.** A second checker, which has no allowances and is not in this repository, read all the records but that of `fixed-seed`, and recomputed 9,797 updates. The blackout of `sleeper-and-last-update` lost one backed epoch,
  `rollback` undid 20 saved updates, and the order in `recovered-too-soon` gave up 38, with a warning (L9). Two exports behind a cut were older than what was saved, and said that they might be.
- **Backed is not newest, with no pause too.** In `after-fixes`, the runs with those two orders aside, 429 backed answers in the middle of a batch lacked a checkpoint that another peer had been told was saved, 1.8 s before at most.
  In 412 the peer had not been paused in the last 5 s. [WRONG 9's page](bugs/wrong-09-stale-after-a-pause.md#what-is-left) allows that.
- **All 55 runs of the scripts of `make bugs` came to their end, and 52 passed.** `hang_04_emptied_voter.py` shows [what is left of HANG 4](bugs/hang-04-voters-leave-in-a-long-epoch.md#what-is-left).
  The two of LOST 10 fail for another reason than their bug, and its page does not say so: each waits for an epoch from a peer that has started with no quorum, and such a peer now tells none.
  `lost_10_past_the_epoch_limit.py` fails in the same way with a lead of 60,000, which was its control. Its `recover` works, and the swarm is backed again.

The rows that were "not checked" after the fixes were checked only as far as those cases and scripts reach.

## At 4fb538e

On 2027-01-06, on a release build, by another who wrote none of the code, with no rule changed. All of `after-fixes` was played with seed 7401: each once, six at a time, at a load average of 35 to 56.
**Of 33 runs 29 held and 4 failed, all on known bugs. No check for lost data, a lower epoch or a wrong update failed.** The checker judged 84,411 answers and 496 saved checkpoints, and recomputed all 4,395 updates,
through 613 kills, 657 pauses, 56 blackouts and 29 old or empty disks.

| failed | bug | what the record shows |
| --- | --- | --- |
| `storm` | LIMIT 11 | One of ten voters was wiped between blackouts, and no epoch closed from then until the calm. All waited for its old key, said so, and answered 64.2 s into the calm |
| `blinks` | WRONG 9 | After pauses of 0.95 to 1.27 s, five backed answers are one or two epochs below what is saved. All are in the final history |
| `one-empty-disk-of-three`, `early-quitter` | HANG 4 | As at 1182215 |

- **What the rules excused.** The second checker of 69f08a4 read all 33 records, and recomputed the same 4,395 updates. The blackout of `sleeper-and-last-update` lost one backed epoch, `rollback` undid 22 backed updates, 20 of them saved,
  and the order in `recovered-too-soon` gave up 38 saved ones, with a warning (L9). Two exports behind a cut were older than what was saved, and said that they might be.
- **Backed is not newest, as before.** The runs with those two orders aside, 331 backed answers in the middle of a batch lacked a checkpoint that another peer had been told was saved, 1.7 s before at most.
  In 321 the peer had not been paused in the last 5 s.

No other case was played, not even the new `small-packets-only`, and no script of `make bugs` was run. The rows that were "not checked" after the fixes were not checked here.

## At 0e61a4b

On 2027-01-06, on a release build, by another who wrote none of the code, with no rule changed. All of `after-fixes` was played with seed 7501: each once, five at a time, at a load average of 24 to 65.
**Of 33 runs 30 held and 3 failed, all on known bugs. No check for lost data, a lower epoch or a wrong update failed.** The checker judged 88,975 answers and 528 saved checkpoints, and recomputed all 4,569 updates,
through 563 kills, 599 pauses, 49 blackouts and 31 old or empty disks.

| failed | bug | what the record shows |
| --- | --- | --- |
| `blinks` | WRONG 9 | After pauses of 0.75 to 1.47 s, nine backed answers are one or two epochs below what is saved. All are in the final history |
| `one-empty-disk-of-three`, `early-quitter` | HANG 4 | As at 1182215 |

**Of 26 more cases, each played once with seed 7502, 24 held and 2 failed.** The load average was 20 to 90, and all 2,587 updates were recomputed.

| failed | bug | what the record shows |
| --- | --- | --- |
| `crowd-churn` | WRONG 9 | After pauses of 0.5 s, two backed answers are one epoch below what is saved |
| `crowd-churn`, `stragglers` | [CHECK 10](bugs/check-10-silent-client-called-unbacked.md), new | `calm_brings_all_into_step` wants a backed answer in the last 3 s, of clients that answered nothing for longer: five whose batches take up to 6 s, and 35 that waited in `step()` for epochs of 8 s. Their newest epoch was not yet backed, and `backed_epoch` was one behind at most. With 10 s allowed, that rule finds nothing in either record. They still count as failed |

- **Held with 7502:** `small-packets-only`, `alone-storm`, `fixed-seed`, `walk-through`, `lone-holder`, `one-peer`, `two-peers`, `lora`, `over-the-limit`, `thin-lines`, `moving-storm`, `slow-storm`, `sleeper`, `crash-loop`, `first-peer-twice`,
  `fork-recovered`, `one-old-disk-of-three`, `many-musters`, `disks-fill-in-turn`, `flapping`, `turnover`, `short-cuts`, `blackout-unsaved` and `generations`.
- **What the rules excused.** A second checker, with no allowances, read all those records but that of `lone-holder`. The blackout of `sleeper-and-last-update` lost one backed epoch, `rollback` undid 20 saved updates, and the order in
  `recovered-too-soon` gave up 38, with a warning (L9). Two exports behind a cut were older than what was saved, and said that they might be. In 11 runs of `after-fixes`, 168 epoch numbers were each told with more than one state (L10).
- **Backed is not newest, as before.** In `after-fixes`, the runs with those two orders aside, 369 backed answers lacked a checkpoint that another peer had been told was saved, 1.8 s before at most. In 355 the peer had not been paused in the last 5 s.
- **Of the 55 runs of the scripts of `make bugs`, 54 passed,** both of LOST 10 among them. `hang_04_emptied_voter.py` shows [what is left of HANG 4](bugs/hang-04-voters-leave-in-a-long-epoch.md#what-is-left).

**A new load tried the promises that those cases touch least, and found no bug.** Neither it nor its checker is in this repository. Eight `swarmstep.Optimizer` loops trained a model with tied and frozen tensors, groups and a schedule, with unequal batches,
skips, NaNs, edited parameters and a `GradScaler`. Their wall clocks were up to 200 days off either way, and jumped. Nine runs (7511 to 7519) had 253 kills, 193 pauses, cuts, 12 blackouts, 16 old or empty disks and 13 renamed folders.

| promises | what the record shows |
| --- | --- |
| D30, D46 to D48 | 1,192 of 1,193 updates were recomputed from their rows in one process. With `f32`, AdamW, its default for staleness 1, LAMB and SGD with momentum all agree within 0.0000003, after rollbacks too. So do the moments of 182 exported states, within 0.00001 plus 0.1%. No skipped, NaN or edited batch counted |
| D31 | With `bf16`, `int8` and `rot2-4` every state had the same bits in all models and exports. The steps' slope against the exact ones is 1.0000, 1.0000 and 0.9996 |
| D26, D38, D41, D59 | Nothing was wrong in 944 exports (`--offline` and `--newest` too), 6,151 statuses or 523 audits, all taken among the faults |
| D28, D29, D50, D53 | Nine revocations were signed offline and delivered with two peers off. Each put its peer out, and again when it came back beside those two, and none of its later samples counted. Seven rollbacks by `sign` stayed in force. A second peer in a folder was refused 12 times of 12 |
| D36 to D39, D54 (one run, 7521) | A peer with a monthly cap of 100 MB was killed 34 times, left after 88 MB on the wire, and did not start again. One capped at 40 kB/s sent 28 on average, 42 in its worst 10 s and 73 in its worst second, going by the kernel's counts. A hopeless link left after 317 s with both speeds, and a peer that was cut off for 330 s stayed, warned, and was in step in 4 s. 1,500 connections of junk did no harm. The page refused other hosts, and no log had an invitation |

Four of the nine failed as first judged, all by faults of the tester's. In two the driver's `rollback` was rightly refused (`--yes` with `--offline`, and an epoch that was not kept). One rule took `param_groups` to show the next step's rate, where at staleness 1 it can be
that of the step after. One did not allow for a checkpoint that was saved while a rollback was being signed. Those two rules were corrected, and the same records judged again. In the last run the driver took a peer that was still leaving for stopped. Four planted violations were all caught.

Not checked: B3, B4, B12, B21, D6, D43, D52's power cuts, D56, D58, D60, D61, and L11 to L14.

## At 88a36c4

On 2027-01-06, on a release build, by another who wrote none of the code, and who changed no rule. The client and one rule have had [CHECK 10](bugs/check-10-silent-client-called-unbacked.md)'s fix since 0e61a4b.
All of `after-fixes` was played with seed 7601: each once, eight at a time, at a load average of 41 to 116. Later commits were not checked, among them 3841ce3, which changes `recover`, and two that change how `Optimizer` loads extra state.
**Of 33 runs 29 held and 4 failed, all on known bugs. No check for lost data, a lower epoch or a wrong update failed.** The checker judged 89,015 answers and 522 saved checkpoints, and recomputed all 4,506 updates,
through 567 kills, 593 pauses, 52 blackouts and 30 old or empty disks.

| failed | bug | what the record shows |
| --- | --- | --- |
| `blinks` | WRONG 9 | After pauses of 0.53 to 1.36 s, twelve backed answers are one or two epochs below what is saved. All are in the final history, and each peer had the checkpoint within 0.24 s |
| `two-old-disks-of-four` | WRONG 9 | Before any disk was replaced, a peer was paused for 0.11 s while its disk was copied. In mid-batch it then told epoch 19 as backed, 0.14 s after another had been told that 20 was saved. It told 20 within 0.01 s. The case's other checks held |
| `one-empty-disk-of-three`, `early-quitter` | HANG 4 | As at 1182215 |

- **Nine more cases, each played once with seed 7602, all held,** and all 1,230 updates were recomputed: `first-peer-restored-in-blackout`, `first-peer-twice`, `one-old-disk-of-three`, `disks-fill-in-turn`, `fork-recovered`,
  `many-musters`, `lora`, `blackout-unsaved` and `stragglers`, which had failed on CHECK 10.
- **What the rules excused.** The second checker of 0e61a4b, with no allowances, read all 42 records. The blackout of `sleeper-and-last-update` lost one backed epoch, `rollback` undid 24 backed updates, 20 of them saved, and the order in
  `recovered-too-soon` gave up 38 saved ones, with a warning (L9). Two exports behind a cut were older than what was saved, and said that they might be. In 10 runs of `after-fixes`, 181 epoch numbers were each told with more than one state (L10).
- **Backed is not newest, as before.** In `after-fixes`, the runs with those two orders aside, 515 backed answers lacked a checkpoint that another peer had been told was saved, 1.9 s before at most. In 490 the peer had not been paused in the last 5 s.
- **Of the 55 runs of the scripts of `make bugs`, 54 passed.** `hang_04_emptied_voter.py` shows [what is left of HANG 4](bugs/hang-04-voters-leave-in-a-long-epoch.md#what-is-left).

The other 41 cases, `crowd-churn` among them, and the new load of 0e61a4b were not played again. What was not checked there was not checked here.

## At 18c0948 and 2d15504

On 2027-01-06, on release builds, by two more who wrote none of the code, and who changed no rule. Each played every case of `after-fixes` once. **No check for lost data, a lower epoch or a wrong update failed.**

| commit | seed | held, of 33 | answers | saved checkpoints | updates, all recomputed | WRONG 9 | HANG 4 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18c0948 | 7701 | 30 | 88,696 | 541 | 4,613 | `blinks` | `one-empty-disk-of-three`, `early-quitter` |
| 2d15504 | 7801 | 29 | 87,091 | 520 | 4,484 | `blinks`, `home-storm` | the same two |

The stale answers came after pauses of 0.46 to 1.30 s, and all are in the final history.

## Warrants and the steward, at 3986557

On 2027-01-08, by somebody who wrote none of that code, on optimised development builds and a busy machine. The aim was to lose a saved checkpoint or get a wrong answer
with the default settings. The cases came from reading the code for weak spots, and are in [history_cases.py](../outside/history_cases.py). No check was changed.
**It found one fork, [LOST 29](bugs/lost-29-restored-signer-votes-again.md), which is fixed, and one wrong answer, [WRONG 49](bugs/wrong-49-confirmed-by-voters-who-missed-a-warrant.md), which is open.**
The designs had admitted both. Whoever ran the check also wrote the fix, so the runs after it are not independent of that.

| build | cases | seeds | held | answers | saved checkpoints | updates, all recomputed |
| --- | --- | --- | --- | --- | --- | --- |
| 23b0c62 | the new ones, with eight storms and three upgrades | 7101 to 7108 | 16 of 18 | 43,469 | 640 | 5,033 |
| 91c4bb6, with the fix | 34 older cases on the history, and that of LOST 29 | 7201 | 33 of 35 | 64,868 | 376 | 4,095 |
| the same | storms in which the steward is restored again and again | 7301 to 7308 | 4 of 8 | 13,186 | 237 | 1,678 |
| 3986557 | the new ones, an upgrade, and nine older cases | 7402, 7403 | 15 of 18 | 35,059 | 321 | 2,254 |

| failed | bug | what the record shows |
| --- | --- | --- |
| `steward-restored-after-a-warrant`, before the fix | LOST 29 | Two saved histories. It held twice after the fix |
| `shifts-with-a-warrant`, twice | WRONG 49 | Seven first answers lack the saved checkpoint. None is backed |
| four storms with a restored steward | HANG 4 | It was restored while there were one or two voters, as there are after any bedtime. Nobody trains again, and `recover` asks for `--force`. Nothing saved is lost |
| `two-old-disks-of-four` | HANG 4, WRONG 9 | The steward and one other are restored. With all four online nobody trains. **Before there was a steward, the swarm went on.** One answer was stale after a pause |
| `storm`, twice | LIMIT 11 | The first answers came within 62 s of the calm, after the minute for a voter whose folder had been emptied |
| `blinks` | WRONG 9 | Eight backed answers lack a checkpoint that was saved during a short pause |

`one-empty-disk-of-three` and `early-quitter` held, which had always failed.

**Did each case test anything?** A swarm *trained* in each five seconds in which a client saw an update.

| cases | trained | what happened in them |
| --- | --- | --- |
| `steward-cut-off` | 99% or more | The steward saved with one voter and two newcomers. The other side got no first answer, and `recover` refused them throughout |
| `bedtime`, `steward-restored-after-bedtime` | 34% to 43% | The steward saved with newcomers. The old voters then waited, as they must, and all went on once the others were back |
| `two-organiser-folders` | 99% or more | A warrant for five. The folder and its backup both refused the seven |
| `revoked-down-to-two` | 100% | Two revocations, and saving with newcomers afterwards |
| upgrades | 98% or more | Peers of 5a969e5, plain, after a recovery and after a rollback. A minority was upgraded and saved under a warrant beside the rest, who then followed. The case needs the old package, and is not in the repository |
| `nights-storm` | 85% to 98% in seven, 28% and 59% in two | 15 replaced folders, and 7 warrants from the timer. Seed 7107 tested little but waiting |
| storms with a restored steward | 6% to 97% | Seeds 7306 and 7307 stalled early, and tested little after that. The case is `nights-storm` with the timer and with the steward's folder replaced, and is not in the repository |
| `storm`, `small-storm`, `home-storm`, `exports-in-a-storm` | 36% to 100% | Kills, pauses and, in most, cuts or blackouts. There were 15 exports in the last. None runs `recover` |
| older cases with a blackout and a minority that is back first | 20% to 76% | The rest of the time is the wait that they test |
| `fork-recovered`, `fork-holds-up-the-quorum`, `first-peer-twice` | 38% to 100% | **They test less than their names say:** a copy has no vote, so there is no fork. No case on real peers now ends a fork |
| `idle-turnover` | 11% | It is idle by design |
| the other older cases | 92% or more | Each played its fault, and saved or sealed afterwards |

**Also seen.** With `recover` on a timer, a steward that is left alone becomes the only voter, which its own rules avoid. One snapshot of its disk could then fork the log. That was not played.

**Not tried:** snapshots of whole disks, more than 13 peers, power cuts, and warrants with voters that cannot be dialled or with an offline key.

## Muon, QUIC and the stricter recover

On 2027-01-08, in half an hour, by somebody who wrote none of that code. The builds were optimised development builds, and **the load was 50 to 200 on 32 cores.**
Storms lasted 80 or 100 s.

| build, seed | optimizer | held | failed |
| --- | --- | --- | --- |
| 243d1cea, 9101 | Muon | `owners-storm`, `home-storm`, `partition`, `blackouts`, `rollback` | `shifts-with-a-warrant`, `storm` |
| | SGD | `recovered-by-warrant`, `two-organiser-folders`; `torch-storm` once a check was corrected | |
| 59f6a16b, 9202 | Muon | `owners-storm`, `turnover`, `nan-batches`, `damaged-disks` | `storm`, `small-packets-only`, `torch-storm` |
| | SGD | | `home-storm`, `torch-storm` |
| b9d2e305, 9303 | Muon | `owners-storm`, `steward-cut-off`, `old-disks-first` | `shifts-with-a-warrant`, `storm` |
| | SGD | `two-organiser-folders`, `bedtime` | `shifts-with-a-warrant`, `recovered-by-warrant`, `steward-restored-after-a-warrant` |

**No run had a wrong answer, a lost save, or a first answer without a saved checkpoint.** All failures but the last two were of `calm_brings_all_into_step`, and none was played again on its seed.

| failed | what the record shows |
| --- | --- |
| `shifts-with-a-warrant` 9101 | LIMIT 11. With all twelve online, they waited the minute for one voter, after one folder was emptied and one restored. First answers came 68 s into the calm |
| `storm` 9101 | One peer was not backed for 3.3 s, where 3 are allowed. **It tested little but waiting:** nobody answered between its first blackout and the calm |
| `storm`, `small-packets-only`, `home-storm` 9202 | Peers were not backed for 3 to 11 s. `home-storm` sealed only six epochs in its calm of 90 s |
| `torch-storm` 9202, twice | A restarted PyTorch client gave no answer in the calm, and under Muon `everybody_counts_in_a_calm` failed for it. Under SGD others were not backed too, and 40% of that client's good batches counted, against 64% of the others' |
| `shifts-with-a-warrant`, `storm` 9303 | No answer at 60 s, as in 9101; and four peers not backed |
| `recovered-by-warrant` 9303 | **It tested nothing:** at a load of about 200 it closed 33 of its first 35 epochs in 180 s |
| `steward-restored-after-a-warrant` 9303 | **It tested nothing, and must be rewritten.** It expects `recover` to sign for one of three, which is now refused, as the guide says. So LOST 29 was not checked |

During seed 9202 the load was about 190, and just after it `import torch` got 2 s of a processor in 29 s. So starvation is the likely cause there, but that is not shown.

**`recover`** refused five and six of twelve, and signed for seven. It exits with 2 when it refuses, where the guide says 1.

**The rig.** A UDP echo showed that cuts, blocks of pairs and blocks by size stop UDP. The rule for undialable peers covered only TCP, and now covers UDP too.
No batch crossed a cut, and most packets were UDP in every run. Four violations that were planted in a real record under Muon were each caught: other batches, a stray column, a cut that was not real, and a save on the losing branch.

**Changed tests, which nobody else has checked yet.**

- Three cases recover seven of twelve, where they had five. `shifts-with-a-warrant` also demands the refusals, and brings two of the seven back on an old and an empty disk.
- `torch-storm` is the first case with both weights and NaN batches, and 19 of its epochs failed as they counted a NaN batch. All 21 such batches had weight 0, whose rows count by docs/python.md, and each mean was right to 0.0000002.
  The check now allows that, and the same record was judged again.
- The first plays of the two new storms ended on a mistake in the rig, after one fault.

**Not tried:** a card, blocked UDP, routers, a faulty keeper, `fitted`'s weights, more than one group, and the other cases of `after-fixes`. Muon's steps are not recomputed, so a partial mean would pass there.

## Why `torch-storm` lost good batches

With SGD and seed 9202, `good_batches_count_beside_bad_ones` failed at 1dba4433: 53% of one peer's good batches counted, against 72%. It failed in all three further plays, at loads of 70 to 220. Bad batches were not the cause.

| good batches counted | PyTorch clients | NumPy clients | PyTorch, under a tag with a bad batch | PyTorch, under other tags |
| --- | --- | --- | --- | --- |
| 1dba4433 | 37% | 79% | 9 of 17 | 36% |
| `step()` keeps small tensors off the pool of threads | 54% | 75% | 6 of 11 | 54% |
| and each client has one thread | 64%, and the worst 52% | 75% | 64% of 156 | 64% |

- **PyTorch's pool of threads.** Each client had 32, and on the busy machine any operation on over 32,768 values waited about 0.15 s for them. `step()` had three such operations, which took 4.4 s in 12 steps, beside the loop's own 3.0 s.
  So these clients made one batch an epoch, often late. `step()` now adds and clears tensors of up to 262,144 values on its own thread. The rig gives PyTorch one thread, as it did NumPy.
- **Chance.** Eight peers reach this target in 0.3 s, sooner than a forecast can stop them, so whole contributions are left out as surplus. The worst client had about 25 contributions, so its share varies by about 9 points, and the check allowed 15.
  The NumPy clients also start sooner, and have the first epochs to themselves.

The check compared each peer with the others, who in this case have bad batches too. So it measured speed and luck, and would have passed if every bad batch had spoiled its contribution on every peer.
[Its replacement](changed-tests.md#since-5a969e5) holds on all three records, and so did one play of the new case `torch-nan-batches`.

`two-organiser-folders` and `steward-restored-after-a-warrant` were rewritten, and each held in one play. So LOST 29 is checked again.

## Amendments, journals, factors and holes

On 2027-01-08, by somebody who wrote none of that code. The builds were optimised development builds, on 32 cores. Storms lasted 80 or 90 s, and no case was played again on its seed with the same optimizer.

| build, seeds, load | optimizer | held | failed |
| --- | --- | --- | --- |
| ee0e2bdf, 10101, 170 to 260 | SGD | `paused-and-ended`, `amended-rollback`, `amended-storm` | `amended-blackouts` (the rig) |
| | Muon | | `dense-storm` (WRONG 9, and a wrong bound), `power-cuts` (LIMIT 11) |
| 01ee01c6, 10202 to 10204, 95 to 225 | SGD | `amended-recovery`, `amended-owners`, `long-uploads`, `punched-storm`, `rolling-upgrade`, `storm`, `owners-storm` | `punched-storm` (the rig), `amended-blackouts` (LIMIT 11) |
| | Muon | `dense-storm`, `paused-and-ended`, `amended-rollback`, `punched-storm`, `long-uploads` | `power-cuts` (LIMIT 11, WRONG 9, the download), `amended-storm` (WRONG 9) |
| fea23e54, 10305 and 10306, 76 to 131 | SGD | `short-passes`, `torch-storm`, `damaged-disks`, `home-storm`, `blackouts`, `recover` | |
| | Muon | `amended-recovery`, `amended-owners`, `storm`, `short-passes` | |
| 470835a3, 10407 to 10409, 61 to 116 | SGD | `amended-storm`, `long-uploads`, `paused-and-ended`, `storm`, `amended-rollback`, `short-passes` | `punched-storm` (no holes) |
| | Muon | `paused-and-ended`, `amended-storm`, `long-uploads`, `owners-storm`, `amended-rollback` | `dense-storm` (WRONG 9), `power-cuts` (LIMIT 11, WRONG 9, the download) |

**36 of 46 held. No run lost a save or a confirmed amendment, or had a wrong update.** Two trained for under a quarter of their time: `damaged-disks` and the first `paused-and-ended`.

| failure | what the record shows |
| --- | --- |
| **The download, which is new** | A peer restarts, catches up by replay, and stores checkpoint 12. After the next blackout it downloads that checkpoint again, and rewrites the file. That was so of all five such peers in three runs. It answered as soon as the others, on fast links. The cause was not traced |
| LIMIT 11 | One disk of seven or eight is emptied in a blackout. All are online, and all wait the minute for that voter: first answers came after 65 to 73 s |
| WRONG 9 | After a pause of 0.02 to 0.6 s amid a batch, a client's epoch was backed and one behind a saved checkpoint |
| **No holes, which is new** | Only 0.4 MB went through holes. In a probe with the same links, the two dialable peers took their uplinks of 1.5 MB/s for 5 and 36 MB/s, at which nobody need punch. The rig's shaper passes bursts of 128 kB, which may be why. The two runs that held had only 6 and 8 MB go through holes |
| The rig | Its files were replaced while `amended-blackouts` ran. The first `punched-storm` said that it had tested nothing, as only 0.1 MB went through holes. It now has fewer dialable peers and a larger update |
| A wrong bound | `dense-storm` first demanded 0.15 of Muon's exact step, a guess, and `1of64+` gave 0.11 to 0.14. The documented variance predicts 0.11. The bound is now 0.8 of that prediction, which is 0.36 at one bit. **It was changed after it failed, and nobody else has checked it** |

**The usual ledger gets no factors,** since a chunk of it has 315 bytes for them and one row's takes 2,100. So `dense-storm` has 104 matrices of 128 by 256. Most are stepped by an Adam with no memory and a huge `eps`, which is linear.
Least squares then finds each large contribution at 1.00 to 1.02 of its due, in its factors and in the rest, and small ones within their error.
Of Muon's exact step, the coded one has 0.73 with `1bit+`, 0.66 with `1of4+`, and 0.41 with `fitted` at one bit.

**`amend` leaves out a value that is in force already,** as its source shows. So a value that is named for a later epoch does not come back there if another amendment changes it sooner. The difference that it shows is true.

**Not tried:** several groups, real NATs, a power cut that loses unsynced writes, journals under AdamW, an offline key, `export --follow`, and most of `after-fixes`.

## From 31daad28 to e41b91c9

The builds after 31daad28 are of [the unreleased work](unreleased-work.md).
On 2027-01-08 and 09, by a model that wrote none of the product. The builds were optimised development builds, and storms lasted 90 s.
**No run lost a save or a confirmed amendment, lowered an epoch, or had a wrong update.** WRONG 9 still shows.

### Before the last changes

Three cases ran at a time, about half of them under Muon.

| build, seeds, load | held | failed |
| --- | --- | --- |
| 31daad28, 11001 to 11003, 40 to 96 | 67 of 71 | `home-storm` (WRONG 9), `two-old-disks-of-four` (HANG 4), `shifts-with-a-warrant` (LIMIT 11, 65 s), `starved` (not backed in time) |
| 48d883a0, those and 11201, 115 to 196 | 9 of 12 | `dense-storm` (WRONG 9), `amended-storm` and `storm` (not backed in time) |

*Not backed in time* means that a client in a calm told nothing as backed for over 3 s. In each of the five such records that were read, a `step()` had lasted 2.3 to 3.1 s, and the client's next answer was
backed. That points to a starved machine, but does not prove it. The rule was not changed, and these runs count as failed.

`idle-turnover` and `paused-and-ended` trained for under a quarter of their time, as they are meant to. Twelve more runs never began, since the checker gave `lean` to a build that lacked it. One play of `mixed-releases` had the same build on both sides.
Those thirteen are not counted. The first count of faults took a polite leaving at its end, and did not warn of a case that got stuck before any fault. Both are mended.

### The last check

**It is incomplete.** It began on bb79556a, and went on with e41b91c9 once the last changes to QUIC, eviction and punching had landed. **Of the runs on bb79556a 6 of 18 held, and on e41b91c9 37 of 45.**
They had 105,173 answers, 583 saved checkpoints and 4,708 updates. Muon had the codec `lean`.

The load was 100 to 300 on 32 cores, and at first twelve cases together got 1.4 cores. Then the check had priority for six minutes, in which most of the runs that held were played.
`punched-storm` and `sleeper-and-last-update` were played again then, on another seed, to tell starvation from a fault. Both plays are listed. The earlier build in `mixed-releases` was 31daad28.

| build | case | seed | optimizer | trained | faults in that time | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| bb79556a | `amended-blackouts` | 12002 | SGD | 55% | 51 of 51 | **failed.** LIMIT 11: after an emptied disk, first answers came within 71 s |
| bb79556a | `amended-recovery` | 12002 | Muon | 50% | 17 of 17 | held |
| bb79556a | `blackout-unsaved` | 12001 | SGD | 51% | 5 of 5 | **failed.** Starved: it did not reach an epoch that it needs in 180 s, so it missed its purpose |
| bb79556a | `disks-fill-in-turn` | 12002 | SGD | 100% | 6 of 6 | held |
| bb79556a | `first-peer-restored` | 12002 | Muon | 85% | 1 of 1 | **failed.** Not backed in time |
| bb79556a | `first-peer-restored-in-blackout` | 12001 | SGD | 60% | 16 of 16 | held |
| bb79556a | `first-peer-restored-late` | 12002 | SGD | 100% | 0 of 0 | **failed.** Starved: it did not reach an epoch that it needs in 180 s, so it missed its purpose |
| bb79556a | `flapping` | 12001 | SGD | 88% | 8 of 13 | **failed.** Not backed in time |
| bb79556a | `full-disks` | 12001 | Muon | 88% | 30 of 32 | **failed.** Not backed in time |
| bb79556a | `generations` | 12001 | Muon | 48% | 15 of 15 | **failed.** Not backed in time |
| bb79556a | `idle-turnover` | 12002 | Muon | 24% | 1 of 19 | held, but tested little |
| bb79556a | `many-musters` | 12002 | Muon | 44% | 26 of 27 | held |
| bb79556a | `paused-and-ended` | 12001 | Muon | 27% | 4 of 20 | held |
| bb79556a | `shifts-with-a-warrant` | 12001 | Muon | 18% | 24 of 50 | **failed.** LIMIT 11: first answers came within 75 s |
| bb79556a | `sleeper-and-last-update` | 12002 | Muon | 33% | 31 of 31 | **failed.** First answers came 81 s into the calm, with the epoch that was to be lost. Probably starved, but not traced |
| bb79556a | `turnover` | 12001 | SGD | 71% | 8 of 8 | **failed.** Not backed in time, and no save in one calm |
| bb79556a | `turnover-of-one-invitation` | 12002 | Muon | 50% | 3 of 5 | **failed.** Not backed in time |
| bb79556a | `two-old-disks-of-four` | 12001 | Muon | 30% | 9 of 9 | **failed.** HANG 4 |
| e41b91c9 | `amended-rollback` | 12001 | SGD | 93% | 2 of 2 | **failed.** The rig. It chose checkpoint 15 from the disks, and `export` then rightly said that none in reach kept it. Only the peer that was cut off still had it. No rollback was played |
| e41b91c9 | `amended-storm` | 12002 | SGD | 89% | 19 of 25 | held |
| e41b91c9 | `blackouts` | 12001 | Muon | 62% | 72 of 72 | held |
| e41b91c9 | `crowd` | 12001 | SGD | 100% | 0 of 0 | **failed.** Starved: it did not reach an epoch that it needs in 180 s, so it missed its purpose |
| e41b91c9 | `dense-storm` | 12001 | Muon | 93% | 11 of 11 | held |
| e41b91c9 | `early-quitter` | 12002 | SGD | 100% | 1 of 1 | held |
| e41b91c9 | `edited-mark` | 12002 | SGD | 98% | 1 of 1 | held |
| e41b91c9 | `exports-in-a-storm` | 12002 | SGD | 94% | 4 of 4 | held |
| e41b91c9 | `fixed-seed` | 12002 | SGD | 100% | 0 of 0 | held |
| e41b91c9 | `followed-export` | 12001 | Muon | 89% | 14 of 16 | **failed.** Not backed in time |
| e41b91c9 | `fork-holds-up-the-quorum` | 12001 | Muon | 34% | 17 of 17 | held |
| e41b91c9 | `fourth-invitation-visits` | 12001 | SGD | 100% | 2 of 2 | held |
| e41b91c9 | `home-storm` | 12001 | Muon | 72% | 12 of 33 | held |
| e41b91c9 | `idle-quorum` | 12001 | SGD | 96% | 1 of 1 | held |
| e41b91c9 | `lone-holder` | 12002 | SGD | 53% | 13 of 13 | held |
| e41b91c9 | `long-uploads` | 12001 | SGD | 100% | 0 of 0 | **failed.** Starved: it did not reach an epoch that it needs in 180 s, so it missed its purpose |
| e41b91c9 | `lora` | 12002 | SGD | 100% | 0 of 0 | held |
| e41b91c9 | `mixed-releases` | 12001 | SGD | 93% | 32 of 33 | **failed.** Not backed in time |
| e41b91c9 | `most-disks-old-together` | 12001 | Muon | 61% | 33 of 33 | held |
| e41b91c9 | `nights-storm` | 12002 | SGD | 98% | 10 of 10 | held |
| e41b91c9 | `once-full-voter-stays` | 12001 | Muon | 88% | 7 of 7 | held |
| e41b91c9 | `one-peer` | 12002 | SGD | 94% | 3 of 3 | held |
| e41b91c9 | `over-the-limit` | 12002 | Muon | 100% | 0 of 0 | held |
| e41b91c9 | `owners-storm` | 12002 | Muon | 92% | 22 of 22 | held |
| e41b91c9 | `partition` | 12002 | SGD | 98% | 9 of 9 | held |
| e41b91c9 | `power-cuts` | 12001 | Muon | 66% | 31 of 31 | **failed.** LIMIT 11, after the emptied disk. The check for needless downloads held |
| e41b91c9 | `punched-storm` | 12002 | SGD | 100% | 0 of 0 | **failed.** Starved: it did not reach an epoch that it needs in 180 s, so it missed its purpose |
| e41b91c9 | `punched-storm` | 12003 | Muon | 67% | 14 of 14 | **failed.** WRONG 9, after a pause of 0.09 s. Holes were used |
| e41b91c9 | `punched-storm` | 12004 | SGD | 100% | 13 of 13 | held |
| e41b91c9 | `recover` | 12001 | SGD | 37% | 24 of 24 | held |
| e41b91c9 | `recovered-by-warrant` | 12002 | Muon | 63% | 24 of 24 | held |
| e41b91c9 | `rollback` | 12001 | Muon | 90% | 28 of 28 | held |
| e41b91c9 | `short-passes` | 12001 | SGD | 82% | 20 of 20 | held |
| e41b91c9 | `sleeper-and-last-update` | 12004 | Muon | 41% | 31 of 31 | held |
| e41b91c9 | `sleeper-since-the-checkpoint` | 12001 | SGD | 81% | 23 of 23 | held |
| e41b91c9 | `slow-storm` | 12002 | Muon | 100% | 13 of 13 | held |
| e41b91c9 | `storm` | 12002 | SGD | 37% | 42 of 60 | held |
| e41b91c9 | `stutter` | 12002 | SGD | 92% | 80 of 88 | held |
| e41b91c9 | `three-of-one-invitation-stay` | 12001 | Muon | 99% | 2 of 2 | held |
| e41b91c9 | `two-organiser-folders` | 12002 | Muon | 88% | 2 of 2 | held |
| e41b91c9 | `two-peers` | 12002 | Muon | 75% | 6 of 6 | held |
| e41b91c9 | `two-shifts` | 12001 | Muon | 80% | 12 of 12 | held |
| e41b91c9 | `udp-blocked` | 12001 | SGD | 80% | 18 of 20 | held |
| e41b91c9 | `walk-through` | 12001 | Muon | 100% | 1 of 1 | held |
| e41b91c9 | `weights-and-clipping` | 12001 | SGD | 99% | 2 of 2 | held |

**Not played in the last check: 51 of 111 cases.** These 15 were not played on any of the four builds: `heavy`, `large`, `stragglers`, `first-peer-wiped`, `most-disks-old`, `one-old-disk-of-three`, `one-empty-disk-of-three`, `old-disk-behind-a-cut`, `named-peer-gone`, `steward-restored-after-bedtime`, `steward-restored-after-a-warrant`, `revoked-down-to-two`, `torch-nan-batches`, `amended-owners`, `rolling-upgrade`.
The others were played only before the last changes: `holders-last`, `loners`, `old-disks-first`, `dwindling`, `damaged-disks`, `nan-batches`, `crowd-churn`, `revolving`, `starved`, `moving-storm`, `alone-storm`, `early-storm`, `small-storm`, `full-holders`, `blinks`, `thin-lines`, `short-cuts`, `deciders-cut-off`, `naps`, `export-behind-a-cut`, `bad-pairs`, `many-bad-pairs`, `blackout-of-two`, `recovered-too-soon`, `crash-loop`, `one-bad-pair`, `small-packets-only`, `sleeper`, `half-leave`, `fourth-invitation-and-restarts`, `first-peer-twice`, `few-disks-old`, `fork-recovered`, `steward-cut-off`, `bedtime`, `torch-storm`.

## Previews, trellis and local steps, from db21311a to 4cdd338c

A model that wrote none of the product checked the rebuilt round. **No peer was given a wrong or unsealed state in any record.** Two cases failed on time.

Any case under Muon reaches the planner and previews, but there the ledger could not show a partial mean. None had `trellis`, local steps, a matrix large enough for integers, or enough work for an undialable keeper.
So [five cases](../outside/preview_cases.py) were added. They kill, freeze and cut off keepers, and give them old and empty disks, between an epoch's last batch and its seal. With `--optimizer keepers` any case's steps are recomputed exactly.

| promise | how the record is held to it |
| --- | --- |
| No user gets a previewed step, or a trainer's own weights | Every answer's epoch and hash are a seal's, and all peers have the same bits for a hash |
| An update is made of whole contributions with its tag | In `f32`, recomputed to 0.00001. Under `trellis`, by least squares in each matrix, with nine formats in one run |
| With local steps a seal is the weighted mean of the movements that it names, a second one has the first, and first moments keep only sealed batches | Each batch's share of the step is worked out. A last step that was cut short is only bounded |

**They can fail.** Violations are [planted in records](../python/tests/test_outside_previews.py). And in a copy of e88a643a, keepers kept a previewed step when the named set changed. `previews-in-groups` and `local-storm` caught that, with seed 14602.
In `previews-storm` no set changed. That copy also counted that 98% of drafts met a preview. Sets changed seldom, 11 times at keepers in three runs, so a rarer fault there could be missed.

| build, load on 32 cores | held | failed |
| --- | --- | --- |
| e88a643a, seeds 14600 to 14603, 90 to 175 | `previews-storm`, `previews-in-groups`, `trellis-storm`, `local-storm` twice, `hidden-keepers` twice, `torch-storm`, `dense-storm` (whose package was replaced in mid-run) | Two drafts of `hidden-keepers`, by the rig: it wrote the ledger into the wrong tensor, and a shell's end sent its peers SIGHUP |
| a040013a, 14610 and 14611, 50 to 80 | `previews-storm`, `trellis-storm`, `local-storm` twice. With `keepers`: `storm`, `owners-storm`, `blackouts`, `partition`, `nan-batches`, `weights-and-clipping`. With Muon: `long-uploads` | `home-storm` 14611, with `keepers` |
| 985cb041, 14620 and 14621, 28 to 44 | `previews-in-groups`. With `keepers`: `small-storm`, `rollback`, `turnover`, `damaged-disks`, `old-disks-first`, `deciders-cut-off`, `full-disks`, `blinks`. With Muon: `power-cuts`, `nights-storm`, `paused-and-ended`, `half-leave`. With SGD: `amended-storm`, `recover` | `punched-storm` 14620, with Muon |
| 4cdd338c, 14630 and 14631, 39 to 73, on six cores | `previews-storm` twice, `previews-in-groups`, `hidden-keepers`, `trellis-storm`, `local-storm` twice. With `keepers`: `storm`, `partition`. With Muon: `home-storm`, `owners-storm`, `blackouts`, `long-uploads`. With SGD: `exports-in-a-storm` | `punched-storm` 14620, with Muon |

- **`home-storm`: not backed in time.** A peer whose batches take up to 2.25 s had no backed answer for 3.16 s, where 3 are allowed. Epochs took 0.5 s, and its `backed_epoch` kept up. That seed was not played again.
- **`punched-storm`: no newcomer is in step after 180 s,** so no fault was played. The first peer has 1 Mbit/s, and needs 67 s for one copy of the state. Each epoch adds a whole state to the newcomers' downloads, though an update is 99 kB.
  a040013a and db21311a do the same, so it is older than these changes. At e41b91c9 the case got past its start. The cause was not traced. It is noted under [LATE 56](bugs/late-56-a-crowd-is-late.md).

**Not checked:** 82 of the 108 older cases; `trellis` in several groups, or through punched holes; local steps with Muon, a lossy codec, outer momentum, clipping, amendments or several ranks; optimizer states that are kept over a night;
Muon's momentum after a void preview; mixed releases; and timeouts that stretch, beyond what the machine's load brought about. The simulator's storms draw neither `trellis` nor local steps.

## Volunteers and strangers, from 6e012453

A model that wrote none of the product read today's documents, added D103 to D124 to [the promises](../outside/promises.md), and wrote the set `volunteers`. [The verdicts](verdicts-by-commit.md#added-since-4bbcaec5) are beside the older ones.
**No record had a wrong answer or lost anything saved.** It found [HANG 1900](bugs/hang-1900-steward-from-a-backup.md) and [LATE 1901](bugs/late-1901-a-short-pass-repeats-rows.md).

### The older cases

Of the 49 in `after-fixes`, 38 held with seed 19001. Up to twelve cases shared five cores, beside compilers, with a load of 100 to 165 on 32. Epochs that take 0.3 s on an idle machine took 1.5.

| failed | on |
| --- | --- |
| `home-storm`, `early-quitter`, `half-leave`, `named-peer-gone`, `one-bad-pair`, `full-disks` | Peers had no backed answer for over 3 s, late in a calm. They trained and saved meanwhile. It is probably the load |
| `first-peer-restored-late` | It did not reach epoch 300 in 180 s, so its fault was not played |
| `amended-rollback` | The voters no longer named its checkpoint when `rollback` came. The guide says to pause first, and the case does not |
| `steward-restored-after-a-warrant` | HANG 1900. It had not been played since `recover` began to ask for `--force` there |
| `two-old-disks-of-four`, `power-cuts` | HANG 4, and a needless download, as before |

### The new cases, and later commits

| commit, seeds, load on 32 cores | held | failed |
| --- | --- | --- |
| 6e012453, 19010 to 19017, 70 to 165 | The set `volunteers`, but for these. [Drafts](#what-the-first-drafts-got-wrong) failed before some held | `pinned-backup`, `short-passes`. `connectors` had only a draft |
| 0ec21531, 19002, about 90, three cases on five cores | `connectors`, and the eight that the first three rows above name | `short-passes` |
| 701b7f02, 19003, 86 to 123, five cases on five cores | 16 of the 18 in `volunteers`, `storm`, `blackouts` | `pinned-backup`, `short-passes` |

The second row replays cases that had failed, on another commit and with less load. It makes the load the likely cause, and does not undo those failures.

### The new checks can fail

Each has [violations planted in records](../python/tests/test_outside_volunteers.py). And these were planted in a copy of the product, and played with seeds 19020 and 19021:

| planted | case | it found |
| --- | --- | --- |
| A batch weighs by its rows, and not its count | `minimize-storm` | all 54 updates, the first three 3 to 6% of a step off |
| Every fourth row is the first data set's | `amended-data` | 77.5% for 70% |
| A stranger's part may be three times the median, and its ration is tripled | `lying-stranger` | 45 epochs by the first, and 16 by the second |
| The steward is never pinned | `pinned-reboots` | a newcomer that could not train, and a save without the steward |
| A sole voter always trusts its disk | `sole-voter-reboots` | an answer before the claim |
| The month's count is not read at a start | `caps` | 300% of the cap |
| The peer stays in the run outside its hours | `hours-and-pauses` | 30,547 datagrams |

### What the first drafts got wrong

- **They counted the minute from the start of the process.** PyTorch took over 20 s to load, and the voters then wait 40 s for one who is away. So `minimize-storm`, `amended-data` and `local-power-offs` had their first answers after 60 to 64 s.
  The new cases now count from when a peer listens. A volunteer with a slow start does wait that long.
- **A snapshot by a hard link was noticed,** twice: by the folder's time of birth, and by a mark on the replaced file. The first of those showed HANG 1900. The case now fails if the steward notices.
- **A paused trainer that is started again asks for the run's rules,** in 12 datagrams, and the draft called that traffic in a pause. It also took an old count in `status` for a sign that a trainer was back.
  In that run `swarmstep train` took 9.2 s to end on SIGTERM, where 9 are allowed.
- **`connectors` seemed to lose every saved checkpoint.** Two trainers that record nothing had closed epoch 56 alone, so the checker's chain of seals had a gap. `audit` showed it whole, and now fills such gaps.
  That draft also slept in `collate`, which the checks of a loss call so often that a trainer's start took 50 s, and a calm saved nothing.
- They compared a stranger's weight in tokens with others' rows, looked for a warning's text where `status --json` has its kind, asked for a status before there was a folder, and awaited an answer from a revoked peer.

For an epoch after two restarts, a swarm of six said that seven peers were online. That has no page.

### Not checked

Loss of unsynced writes in a power cut. Buffers, a fingerprint and several ranks with a real model. The steps of a real model under Muon, local steps or shrinking, of which only the seals, the bits and the saving are checked.
Strangers who collude or have a patched peer, and open runs with several groups. The spreading of a cap over the month, and `--step-aside`. Mixed formats in rounds of under a second.

## After the last fixes, at 36bbee0e

A model that wrote neither the product nor the cases played `--case after-fixes --seed 19100 --jobs 12` once, in 22 minutes. A full CI ran beside it, and the load was 81 to 156 on 32 cores.
All 67 cases had their turn, with 120,958 answers, 5,843 updates and 841 saved checkpoints. The seed is even, so the cases that choose by it had staleness 0.

**55 held and 12 failed, five of them as `WRONG`.** Those five were the check's own error, as is shown below. Nothing saved was lost, no stall was new, and no case was played again.

| failed | on |
| --- | --- |
| `previews-storm`, `hidden-keepers`, `mixed-formats`, `trellis-storm`, `dense-storm` | `WRONG`: an update was not the mean of its batches |
| `pinned-backup`, `steward-restored-after-a-warrant` | HANG 1900 |
| `two-old-disks-of-four` | HANG 4 |
| `short-passes` | LATE 1901, with 97.7% distinct |
| `edited-mark`, `half-leave`, `home-storm` | Late in a calm, a peer had no backed answer for up to 5.5 s, where 3 are allowed. All had the same states, and trained and saved throughout. It is probably the load, but the last two failed so at 6e012453 too. It is in [LATE 1950](bugs/late-1950-small-finds.md) |

`power-cuts` held this time. `sole-voter-reboots` and `idle-turnover` held, but trained for under a fifth of their time.

### The five wrong means

The check reads the mean from the step of an Adam that is linear. Since 84097d2b a shard that has lost its state [warms up again](lost-shards.md), over ten steps, and the check did not know that.
In the first two records, every row of all 56 updates is the exact mean times a share of that warm-up, to about 1e-7. The share rises by one step in each epoch, or begins again.

The check [now follows the warm-up](../outside/warmup.py), which [another model reviewed](changed-tests.md#the-check-from-outside-since-6e012453). **Judged again, all five records hold.**
With the heaviest contribution struck from the seals of the first four, it blames each of the 88 epochs.

The records also show what the warm-up costs a small swarm with a fault every few epochs. In `hidden-keepers` no row took over half a step in the last 11 epochs. What that does to the loss was not measured.

### Beside the cases

- **A paused trainer's machine has traffic.** For the 160 s that were watched, its machine received 5.5 kB a second and sent 2.7, though no datagram reached a program. The check counts only those that do.
  Probably the others keep dialling it, since the invitations there name every peer.
- **The fix of [LOST 1861](bugs/lost-1861-copy-from-a-forked-log.md) is sound but narrow,** by reading alone. A peer forgets the fork at a restart and at each anchor of its own log, until it next meets the other.
  A copy that it fetches meanwhile can still become a spare, which is kept only while there is room. Those who signed keep theirs, and [the limits](../docs/limits.md#what-is-saved) say so of further copies.
- Reading the fix of [HANG 1862](bugs/hang-1862-halt-taken-back-hides-a-resume.md) found no hole.

One fix came later, to the order in which a saved checkpoint is copied. With it `blackouts`, `recover`, `half-leave`, `idle-quorum`, `hidden-keepers`, `first-peer-wiped`, `damaged-disks` and `edited-mark` were played once on seed 19102, by the fix's author, and all held.
