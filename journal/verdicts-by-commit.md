# Verdicts on each promise, by commit

This stood beside [the list of promises](../outside/promises.md) until 4bbcaec5. "Now" is no later than that.

This lists what the project's brief, its owner's rules and its documents promised at b89677d. It was made by models that wrote none of
the code, and [the check from outside](../outside/README.md) is held against it. **No row may be dropped or weakened:** a promise that the documents later
withdraw still counts as broken. Each is read at its widest, and the ids are stable. Rows B21, B22 and D45 to D61 come from a second reading, and [D62 and later](#added-since-5a969e5) from today's documents.

An *answer* is what a client is told: `epoch`, `parameters`, `backed`, `saved`. Two columns are the verdict **at b89677d**, and stay as they are.
The next is that of [42 runs after the fixes](independent-check.md#after-the-fixes-at-2873105-and-f4043c6). It speaks of those runs alone: what is left of
[an open or narrowed bug](bugs/README.md) overrides a "held" there too. [Later runs](independent-check.md#with-two-allowances-confined-at-cc74701) are in the journal.

**The last two columns are the current ones.** One has [the records at 0e61a4b](independent-check.md#at-0e61a4b), and [later ones](independent-check.md#at-88a36c4) broke no other row, but for [WRONG 49](independent-check.md#warrants-and-the-steward-at-3986557), which is fixed. The *verdict now* adds
[the known issues](../docs/limits.md): a promise is broken if what is left of any bug breaks it, whether or not a record showed that. "Held" there means that no breach is known, as far as the records reach.

- *Records* gives the number of runs, of 220, in which clients' records bore a promise out, or else the cases that break it.
- *Also broken by* gives the bugs that scripts, Rust tests and the simulator showed. Any of them overrides a "held".

Bugs are named by their ids, such as LOST 2. Each has a file in `journal/bugs/`.

Some rows that are "not checked" below were tried by hand at b89677d. Apart from the bugs named, these held: D14 with clocks up to 400 days apart (11 runs),
D26's `--offline` and `--force`, D29 (3), D31 (10), D36's caps and `--history`, D38 (10), D41 with damaged logs, D46's `GradScaler`, and D50's `sign`.

## The brief, and the owner's rules

| id | promise | how a client's record can show a breach | records at b89677d | also broken by | records after the fixes | records at 0e61a4b | **verdict now** |
| --- | --- | --- | --- | --- | --- | --- | --- |
| B1 | "no central server", "without any coordinator" | With any one peer or the organiser gone for good, no epoch, save or newcomer | BROKEN: named-peer-gone (LATE 1), first-peer-wiped (HANG 6) | | BROKEN: HANG 6, LATE 1 | held: first-peer-wiped, named-peer-gone | BROKEN: HANG 4, HANG 6, LATE 1, LATE 6 |
| B2 | "Peers join, quit mid-step, sleep, or run ten times slower" | No new epoch or save under such churn; a peer ends by itself | BROKEN: early-quitter, half-leave (HANG 4) | HANG 1, HANG 5, HANG 8, LATE 10 | BROKEN: HANG 4 | BROKEN: early-quitter (HANG 4) | BROKEN: HANG 4, HANG 8, HANG 24, LATE 10, LIMIT 3 |
| B3 | 3,000 desktops, 800 online, 400M; "50 MB of padding", "1,000 peers" | Any row breaks at that size | not checked: 70 peers and 545 MB at most | HANG 2, HANG 8, LATE 5, LOST 14 | not checked | not checked | BROKEN: LATE 9, LIMIT 4, LIMIT 9 |
| B4 | Failure 1: "groups form lopsided or not at all, and the round misses its deadline" | With several groups, epochs stall or peers never count | held, 5, at three groups only | HANG 8 | not checked | not checked | BROKEN: HANG 8, LATE 8, LATE 13, LIMIT 10 |
| B5 | Failure 2: survivors "hang until timeout or apply an average that is partly mixed" | A long gap after a kill; an update that is no mean of whole batches | held, 220, for the mean; no stall in a calm | HANG 2, HANG 3 | held | held | BROKEN: HANG 2, HANG 8, LATE 13; not for the mean |
| B6 | Failure 3: stragglers saturate five donors, "step rate drops to nothing" | No epochs after a healing; late stragglers | held, 5, at 30 stragglers | LATE 4 | not checked | held, at 30 stragglers; the case failed on CHECK 10 | BROKEN: LATE 47, LIMIT 10 |
| B7 | "Each peer's epoch number never decreases" | A lower epoch, across restarts and disks too | BROKEN: old-disk-behind-a-cut (WRONG 6), LOST 7; held with own disks | | BROKEN: WRONG 6; held with own disks | held, with old and empty disks too | BROKEN: WRONG 6 |
| B8 | An update for e is "built from gradients tagged with epoch e" | A counted id that was not handed in with that tag | held, 220 | | held | held | held |
| B9 | "No sample's gradient counts twice toward an epoch" | An id or row twice in a seal, or twice in the recomputed mean | held, 220 | WRONG 1, WRONG 3 | held | held | BROKEN: WRONG 3, HOLE 11 |
| B10 | "an epoch never closes below its target" | Fewer distinct samples | held, 220 | WRONG 1, WRONG 7 | held | held | BROKEN: WRONG 3, HOLE 11 |
| B11 | "bitwise-identical average"; "never applies a partial average" | Two states for one seal; a mean of part of a batch | held, 220 | WRONG 11 | held | held | BROKEN: LIMIT 8 |
| B12 | "or it aborts and each member keeps its local gradients" | A survivor's early batches of an aborted round never count | not checked: a client cannot tell it from a late one | | not checked | not checked | not known |
| B13 | "no churn for 60 seconds, every live peer is within one epoch of the newest" | A peer silent, 2 behind, or on another history | BROKEN: one-bad-pair (LATE 3), HANG 6, HANG 7 | HANG 15, HANG 16, LATE 2, LATE 4, LATE 5, LATE 9 | BROKEN: HANG 6, LATE 1, LATE 3, LIMIT 11 | BROKEN: one-empty-disk-of-three, early-quitter (HANG 4) | BROKEN: HANG 4, HANG 6, HANG 38, LATE 1, LATE 3, LATE 6, LATE 9, LATE 11, LATE 14, LATE 15, LATE 47, LATE 48, LATE 52, LIMIT 4, LIMIT 5, LIMIT 11 |
| B14 | "catches up by downloading state and verifying it against a checksum" | Parameters that no seal names | held, 220 | | held | held | held |
| B15 | "saved only when three peers hold it with matching hashes" | When `saved` rises, under three disks have that state | held, 212 (5,015 saves) | LOST 4, LOST 5 | held | held | BROKEN: LOST 4, and as L8 |
| B16 | "New peers may be refused until the next epoch boundary" | A newcomer's samples do not count long after | held in each long calm, but for HANG 6, HANG 7, LATE 1 | HOLE 9, LATE 6, LOST 10 | BROKEN: HANG 6, LATE 1 | BROKEN: early-quitter (HANG 4) | BROKEN: HANG 4, HANG 6, LATE 1, LATE 6, LATE 14, LIMIT 9 |
| B17 | Owner: "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer" | A backed answer that is stale or later discarded; a wrong `saved` or export; a wait without end | BROKEN: deciders-cut-off (WRONG 5), WRONG 8, WRONG 9 | LOST 12, WRONG 13, HANG 3 | BROKEN: HANG 4, WRONG 6; no backed answer or export was wrong | BROKEN: blinks, crowd-churn (WRONG 9), HANG 4 | BROKEN: WRONG 6, WRONG 9, HANG 4, HANG 30, HANG 37, HANG 38 |
| B18 | Owner: "old or empty disk catches up before it votes or answers" | Its answer lacks what was saved before its start; old disks outvote the truth | BROKEN: one-old-disk-of-three (WRONG 6), LOST 7, HANG 6, HANG 4 | | BROKEN: WRONG 6, HANG 4, HANG 6 | BROKEN: one-empty-disk-of-three (HANG 4) | BROKEN: LOST 7, WRONG 6, HANG 4, HANG 6, HANG 37 |
| B19 | Owner: "Never lose data that was confirmed as saved" | A later save, backed answer, export or the final history lacks a saved update | BROKEN: two-old-disks-of-four, recovered-too-soon (LOST 2), LOST 7 | LOST 1, LOST 3, LOST 4, LOST 5, LOST 6 | held, but for what an order gave up | held, but for what an order gave up | BROKEN: LOST 2, LOST 4, LOST 7, HOLE 3, LIMIT 1 |
| B20 | Owner: "or data that can't be replaced" | First weights, frozen tensors, keys or a user's file are gone | held, 5, for frozen tensors; rest not checked | LOST 6, LOST 8 | held, by the scripts of LOST 6 and LOST 8 | held, by the scripts of LOST 6 and LOST 8 | BROKEN: LIMIT 1 |
| B21 | "Your system must not be a fixed-ring all-reduce or pairwise gossip"; peers publish progress to a DHT, and match into groups "under keys scheduled ahead of time" | None: it is read from the code | not checked | | not checked | not checked | not known |
| B22 | "one epoch closes once the swarm has jointly processed 32,768 samples"; "train one shared model" | Enough sound samples are handed in, and no epoch closes; trainers end with different models | not checked, but as B2 | HANG 1, HANG 5, HANG 11, HANG 12, HANG 13, HANG 14, LATE 10 | not checked | held, as far as the scripts of its bugs reach | BROKEN: HANG 2, HANG 8, HANG 14, HANG 37, HOLE 10, LATE 10, LATE 11 |

## The documents

A source is `docs/NAME.md`, but for the READMEs.

| id | source | promise | how a client's record can show a breach | records at b89677d | also broken by | records after the fixes | records at 0e61a4b | **verdict now** |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | promises 1a | Epoch "never decreases, across restarts too"; after an old disk "only on a branch that no quorum backs" | Lower with its own disk, or lower and backed | BROKEN: most-disks-old (LOST 7) | | held | held | BROKEN: LOST 7, WRONG 6 |
| D2 | promises 1b | "synced to disk before it is told"; "With a full disk a peer announces nothing and offers no gradients" | Lower after a restart on a full disk | no epoch fell, 11; but a full disk does go on announcing | LOST 12, HANG 19 | held, with the script of LOST 12; no power cut | held; no power cut | held |
| D3 | promises 1c | A batch "counts in that epoch or in none", on the newest state, or at staleness 1 the one before | An older state in a seal | held, 220 | | held | held | BROKEN: HOLE 11 |
| D4 | promises 3b | "the mean, weighted by samples, of one set of whole contributions" | Recomputation differs, with unequal batches | held, 220 | WRONG 3, WRONG 7, HOLE 5 | held | held | BROKEN: WRONG 3, HOLE 11 |
| D5 | promises 3d, python | A gradient not finite or over the limit "never reaches the model"; "your others count" | It shows in a state; good batches are lost | held, 2 | WRONG 4, HANG 1, HANG 12, HANG 13 | held, for NaN | held, for NaN and over the limit | held |
| D6 | promises 3e | "No state is sealed that was computed only once" | A miscalculated state | not checked: needs faulty hardware | | not checked | not checked | BROKEN: HOLE 3 |
| D7 | promises 4a | After 60 s all are "on one history"; beyond that only for "as long as the transfer" | As B13 | BROKEN: as B13 | as B13 | BROKEN: HANG 6, LATE 1, LATE 3, LIMIT 11 | BROKEN: as B13 | BROKEN: as B13 |
| D8 | promises 4b | Nothing "is used or served before its hash is checked" | A damaged file's values in an answer | held, 1 | | held | held | held |
| D9 | promises 4c | The branch "that a quorum is on wins", else "more closed epochs"; "users are told how many" are discarded | The wrong branch wins; no count, or too low | held, 212, for the counts | LOST 9 | held, for the counts | held, for the counts | BROKEN: LOST 9, HOLE 3 |
| D10 | promises 6 | "a death at any step costs a moment and no epoch", a freeze too | A backed epoch lost with no blackout | BROKEN: deciders-cut-off (WRONG 5); held for kills and pauses | HANG 2, HANG 3 | held | held | BROKEN: HANG 2, HANG 8, LIMIT 10 |
| D11 | promises 7 | A returning peer "catches up before it votes, sums, contributes or tells its user an epoch" | After a start or pause, backed but 2 behind or below `saved` | BROKEN: blinks (WRONG 9), LOST 7 | | held for backed answers, though WRONG 9 is only narrowed; BROKEN for others: WRONG 6 | BROKEN for backed answers: WRONG 9; held for first answers | BROKEN: LOST 7, WRONG 6, WRONG 9 |
| D12 | promises 8a | "Every later history descends from it, and no peer deletes it before a newer one is saved"; "copied to others" | As B19; one holder lasts and it is lost | BROKEN: as B19 | as B19 | held, but for what an order gave up | held, but for what an order gave up | BROKEN: as B19 |
| D13 | promises 8b, history | "A blackout loses one epoch at most", with a sleeper too, if a holder is back in 20 s | Two backed epochs lost | BROKEN: sleeper-and-last-update (LOST 13) | LOST 12 | held | held | BROKEN: LOST 19, LOST 27 |
| D14 | promises | They hold "whatever the wall clocks say", "for one peer as for a thousand" | Any row, with skewed clocks or 1 to 3 peers | held for 1 to 3 peers but for HANG 4; clocks not checked | LATE 7 | not checked | held, for one and two peers, and clocks up to 400 days apart | BROKEN: HANG 4, LATE 7 |
| D15 | promises | "A running peer that is cut off goes on alone", not backed | It stops, or stays backed | held, but for WRONG 5 | | held | held | held |
| D16 | history | Backed: "A quorum was on this branch in the last 24 s"; lost: "The newest one, in a blackout. More only if the holders stay away" | A backed epoch is not in the final history | BROKEN: WRONG 5, LOST 13 | LOST 12, WRONG 9 | held | held | BROKEN: LOST 7, LOST 19, LOST 27, WRONG 9 |
| D17 | history | `saved` cannot be lost "unless the organiser orders it"; below the floor "is never followed" | `saved` falls; two saves conflict | BROKEN: LOST 2, LOST 7 | LOST 1, WRONG 13 | held, but for what an order gave up | held, but for what an order gave up | BROKEN: LOST 7, LIMIT 1 |
| D18 | history, volunteer | A waiting peer "tells no epoch" and "says why"; it ends "when the absent voters are started again" | The wrong cause; a wait with all present | BROKEN: fork-holds-up-the-quorum (HANG 7) | HANG 20, WRONG 14 | held, for the causes and the end of a wait | held, for the causes and the end of a wait | BROKEN: HANG 37, LATE 11, LATE 13, LATE 15 |
| D19 | history | 32 voters "bear twelve that are away, and seven that lie or have old disks"; "one of three can be wiped" | No save, or a fork, within those bounds | BROKEN: one-empty-disk-of-three (HANG 4); three old of twelve held, 2 | | BROKEN: HANG 4 | BROKEN: one-empty-disk-of-three (HANG 4) | BROKEN: HANG 4, HOLE 3, HOLE 4, and the price of the fix of LOST 29 |
| D20 | history | Under four voters, or `go_on_alone`: on "after a minute", "never backed and never from below the floor" | Sooner, never, or backed | held, 7 (no rule for the minute) | | not checked | held: alone-storm (no rule for the minute) | held |
| D21 | history | No mark is believed "more than 65,536 epochs beyond the anchored ones" | A larger jump | held, 1 (4 billion only) | LOST 10 | held (4 billion only) | held (4 billion only) | held |
| D22 | history | A holder "whose disk fails or falls behind is replaced" | No saves, with three sound disks | held, 5 | HANG 9, HANG 10 | held | held | BROKEN: HANG 30 |
| D23 | history, volunteer | A peer "never leaves its log for one that conflicts", and warns; "A recovery makes the log one again" | A silent fork; two histories after `recover` | BROKEN: two-old-disks-of-four (LOST 2); recovery held, 1 | | held, but no case now forks the log | held | BROKEN: LOST 7 |
| D24 | organiser | "Once three more voters have joined ... the first may go for good"; "A quorum replaces those who leave" | Saving stops as peers leave one by one | held, 5 | HANG 4 | held | held | BROKEN: HANG 4, HANG 24, LATE 1 |
| D25 | networks | "a run outlives every peer that its invitations name" | Members or newcomers find nobody | BROKEN: LATE 1, HANG 6 | LATE 2 | BROKEN: HANG 6, LATE 1 | held: first-peer-wiped, named-peer-gone | BROKEN: HANG 6, LATE 1, LIMIT 5 |
| D26 | organiser, --help | `export`: "the newest saved checkpoint", verified; "One holder is enough"; "whole or not at all"; `--epoch`, `--newest`, `--offline`; other files only with `--force` | An older, unsaved, wrong or torn file; a failure | BROKEN: export-behind-a-cut (WRONG 8), LOST 7; `--offline`, `--force` not checked | LOST 6, LOST 8, LOST 10, LOST 11 | held, for `export` and `--epoch` | held, for `--newest`, `--offline` and `--optimizer` too | BROKEN: LOST 4, LOST 7 |
| D27 | organiser | `recover`: "If any peer in reach has the saved checkpoint ... nothing saved is lost", else it says so; refuses beside a quorum | A silent loss; no saves afterwards | held, 1; but see L9 | LOST 2, LOST 3, LOST 11 | held, with the scripts of LOST 3 | held | held |
| D28 | organiser | `rollback`: undone, and "stays undone when a peer that missed the order comes back"; numbers never fall | An undone update is back | held, 1 | LOST 3, HANG 17 | held | held | held |
| D29 | organiser, threat-model | A revoked volunteer is put out in two seconds, also by peers that "were off"; `--no-vote` "never" votes | Its samples count; it is a voter | not checked: no case | HOLE 6, HOLE 7 | not checked | held, for `--offline` and `--deliver` too | BROKEN: HOLE 6, HOLE 7, HOLE 14 |
| D30 | organiser, training | Staleness 0 with `f32` is "exactly PyTorch's training"; an export goes on "bit for bit"; frozen and tied tensors are kept | Differs from one process | not checked: the ledger is SGD | WRONG 2 | not checked | held; going on from an export was not tried | held |
| D31 | promises | With a lossy codec "All the rest holds to the bit", with no bias | Replicas differ | not checked: f32 only | | not checked | held, for `bf16`, `int8` and `rot2-4` | held |
| D32 | python | `saved` and `backed` "speak of the parameters that you have"; once false after a freeze "it stays so" | `saved` over `epoch`, or of another branch | held, but for LOST 2, LOST 7, WRONG 9 | LOST 4, WRONG 13 | held | held | BROKEN: LOST 7 |
| D33 | python | "no row counts twice"; equal gradients count once, and the peer "says so"; "parameters change nowhere else" | A repeat counts; silence | held, 1 | WRONG 1, WRONG 3, WRONG 12 | not checked | held, for rows and equal gradients | BROKEN: WRONG 3 |
| D34 | python | Errors are `SwarmstepError`s; Ctrl-C ends "any wait"; a forked child holds nothing | A crash or hang | no peer ended or raised, 220; rest not checked | WRONG 12 | no peer ended or raised | no peer ended or raised | BROKEN: LATE 19 |
| D35 | volunteer | SIGTERM "leaves, in 8 s at most"; "a kill or a power cut is safe"; "the folder is enough" | Longer; it will not start | held (567 leavings); no power cut | HANG 18, HANG 19 | held; no power cut | held; no power cut | BROKEN: LATE 19 |
| D36 | volunteer | Caps "count every byte" and outlive kills; `--history` and the logs are bounded | More traffic or disk | not checked: no case | LATE 7 | not checked | held for the monthly cap, and on average for the upload cap; `--history` and the logs were not tried | BROKEN: LATE 7 |
| D37 | volunteer | Warnings: no epoch for a minute, unsaved checkpoints, 30 s with no quorum, a disk that cannot be written, a slow link | Silence | seen for quorum, disk, conflict; rest not checked | HANG 1, LOST 12 | not checked | held, for a standstill, no quorum and a slow link | BROKEN: LATE 3, LATE 11 |
| D38 | volunteer | `status`: `epoch` "never goes down"; a peer not running "is never backed"; the page is on loopback and shows no secret | It says otherwise | not checked: no rule | | not checked | held, but a frozen peer was called not running (WRONG 44, since fixed) | BROKEN: WRONG 6 |
| D39 | threat-model | Strangers get nothing; junk is refused; a member's own history draws "no running peer" beside a quorum; secrets are 0600 and not logged | Any of those | not checked: stock clients | HOLE 1, HOLE 2, HOLE 3, HOLE 4, HOLE 8, HOLE 9 | not checked | held, for junk, modes and logs | BROKEN: HOLE 2, HOLE 3, HOLE 4 |
| D40 | networks | "A peer needs only to be able to dial out"; private addresses stay private | An undialable peer lags or never counts | held, 24 | | held | held | BROKEN: LATE 3, LATE 9 |
| D41 | audit, --help | Exit 0 if "the chain holds", 1 if damaged; the folder is not changed | A wrong code or count | held (756 sound chains); damage not checked | WRONG 10 | held, for sound chains | held, with the totals, and for damage by the script of WRONG 10 | held |
| D42 | README | "Every replica has the same bits"; the walk-through works; `init` on a mistake makes nothing | A step fails | held, 1, without PyTorch | WRONG 1, WRONG 11 | not checked | held, for the walk-through and the bits | held |
| D43 | performance, capacity, scaling | The rates, memory and catch-up times given | A repeat is far off | not checked: busy machine | | not checked | not checked | not known |
| D44 | outside/README | "Each is read at its widest"; each check can fail | A breach passes it | BROKEN: it had no case for twelve bugs that clients can see | | not checked | no breach was seen to pass; false alarms in crowd-churn and stragglers (CHECK 10, since fixed) | held |
| D45 | python | A loss whose batches' gradients do not "add up to one large batch's" is refused, and so is a model or data that "is not the run's"; `None` leaves a batch out | Seals name other rows than were trained on; no error; no epoch closes | not checked | WRONG 1, WRONG 2, WRONG 3, HANG 1, HANG 5, HANG 14 | not checked | held, as far as the scripts of its bugs reach | BROKEN: WRONG 3, HANG 14 |
| D46 | python | Parameters that the user changes: "the batch is dropped and they are restored, with a warning"; autocast and `loss_scale` work; edits to `param_groups` have no effect; frozen parameters never change | The model is not the state that is named; a scaled gradient counts | not checked | WRONG 12 | not checked | held; autocast was not tried | BROKEN for a `GradScaler` behind a wrapper that forwards nothing, or with `zero_grad()` after `unscale_()`: the costs of WRONG 38's fix |
| D47 | python | "Every sample has the same weight"; "all rows get their turn"; "The constructor returns once `model` has the swarm's state" | Unequal weights; a row that is never drawn; other parameters after the constructor | not checked, but as D4 | WRONG 3, WRONG 7 | not checked | held | BROKEN: WRONG 3 |
| D48 | organiser | AdamW, LAMB and SGD, the schedule and the groups are as the recipe says; after a rollback "the schedule goes on from the checkpoint's step" | A step differs from one process; a valid recipe stops the run | not checked | HANG 11, HANG 12 | not checked | held | held |
| D49 | organiser, history | Older checkpoints are kept "at intervals that double with their age", within `--history`; `rollback` verifies one first, and "its holders do not delete it while it waits" | None to go back to within the budget; it is gone when the order comes | not checked | LOST 14 | not checked | held, for seven rollbacks; the budget was not tried | held |
| D50 | organiser, threat-model | `revoke` "succeeds only when a member has synced it to disk"; "the old stays revoked"; `--offline`, `--deliver` and `sign` do what the online commands do | Exit 0, and the invitation gets in; an order that is signed offline does something else | not checked | HOLE 6 | not checked | held, for `--offline`, `--deliver` and `sign` | BROKEN: HOLE 6, HOLE 14 |
| D51 | organiser, protocol | `export` "takes no part in the run"; if a holder "dies or sends wrong bytes, the others make up for it"; a peer "deletes no state that is on loan"; with no quorum it "says that a newer checkpoint may exist" | It fails beside a sound holder; no caveat | BROKEN: export-behind-a-cut (WRONG 8) | LOST 6 | held, for `export` and `--epoch` | held | held |
| D52 | promises 1b, 5a, history | An epoch, a vote, a checkpoint and each journalled update are synced before they count; a peer with a full disk "may still vote, sum and serve" | Something that was told is gone after a power cut; no start on a full disk | not checked: needs a power cut | LOST 12, WRONG 13, HANG 19 | not checked | not checked: needs a power cut | not known |
| D53 | volunteer | "Move a peer's folder if you like"; "If the folder is lost, join with a new one"; the seals' logs may be deleted; "one peer to a folder" (platforms) | A moved or new folder never takes part; two peers run in one | BROKEN: first-peer-wiped (HANG 6) | | BROKEN: HANG 6 | held, with renamed folders, deleted logs, and two peers in a folder | BROKEN: LOST 7, HANG 4, HANG 6, and the price of the fix of LOST 29 |
| D54 | volunteer | A link that is too slow: the peer "says so, with both speeds, and leaves", but not for "a hiccup, a partition or a long first download"; one warning after ten epochs without its samples | It leaves wrongly, or lags in silence | not checked | | not checked | held | held |
| D55 | protocol | No held seal waits "longer than a minute plus four times" the uplinks' need; a round with no deciders is begun again in 13 s, and one with enough samples ends in 25 s; a slow owner's chunks "go to others" | A longer gap between epochs | not checked, but as B5 | HANG 2, HANG 8, HANG 17, HOLE 10, LATE 8 | not checked | held, as far as the scripts of its bugs reach | BROKEN: HANG 2, HANG 8, HOLE 10, HOLE 12, LATE 8 |
| D56 | protocol, threat-model | "every message is bounded and checked"; a false charter, pass or revocation is passed over; a member that "says that others hold a checkpoint" is ignored; nobody can lead a newcomer "into another run" | One member ends a peer, fills its memory, or gets its own state called saved | not checked: stock clients | LOST 1, HOLE 1, HOLE 2, HOLE 5, HOLE 8 | not checked | not checked | BROKEN: HOLE 2, HOLE 3 |
| D57 | history, organiser | A voter "that is in touch keeps its place"; one vote for each invitation; a voter that has lost its vote file "knows it"; a newcomer checks every handover | Voters in touch are dropped; an old disk votes; a newcomer to an old run never gets in | BROKEN: first-peer-restored-late (LOST 7) | HOLE 4, LOST 11, LATE 6 | held, for copied folders | held, for copied folders | BROKEN: LOST 7, HOLE 4, HOLE 7, LATE 6 |
| D58 | networks | No roster gives "an address at which its peer could not be dialled"; a port that UPnP opened is "closed on leaving"; `SWARMSTEP_UPNP=0` stops the asking; a new forward is noticed "within five minutes" | Any of those, behind a router | not checked: no routers | | not checked | not checked | BROKEN: LATE 45 |
| D59 | README, audit | "every epoch leaves a signed record of whose samples it counted"; the first peer "keeps them all"; `audit` gives the totals | An epoch without a seal; totals that differ from what was counted | held, as D41 | WRONG 3, WRONG 10 | held, for sound chains | held, with the totals | BROKEN: WRONG 3, HOLE 11 |
| D60 | README, platforms | `make demo` and `make test` work in a fresh clone; the package is written for Linux, macOS and Windows, with the same bits on each | A command fails; other bits on another system | not checked | | not checked | not checked | not known |
| D61 | lab-formats, promises | "The lab checks every run's record against the five promises"; the storms "break no promise and every swarm recovers" | A breach passes the lab's checker | not checked: no client sees it | CHECK 1, CHECK 2, CHECK 3, CHECK 4 | not checked | not checked | BROKEN: CHECK 2, CHECK 4, LATE 9 |

## Added since 5a969e5

The records are [79 runs on the history](independent-check.md#warrants-and-the-steward-at-3986557).

| id | source | promise | how a client's record can show a breach | records | **verdict now** |
| --- | --- | --- | --- | --- | --- |
| D62 | organiser | "Without `--force`, `recover` never gives up anything saved", so it may run from a timer | Two saves conflict, or the final history lacks one | BROKEN once: LOST 29, since fixed; held after that | BROKEN: LOST 7 |
| D63 | organiser | `recover` works with "1 of 3, 2 of 4 or 5, 5 of 12", or more if the steward is away, and otherwise says why not | No save after it, or a refusal with enough voters | held; 32 voters were not tried | BROKEN: withdrawn for D74, as the price of fixing WRONG 49 |
| D64 | organiser | A copy of the organiser's folder signs nothing without `--force`, and no folder signs for voters who share none with an earlier warrant | Both sides of a cut save | held: two-organiser-folders, shifts-with-a-warrant | held |
| D65 | organiser | The steward "hands the votes to the peers that are online, newcomers too. Nothing saved is given up" | No save beside it; a second history | held: steward-cut-off, bedtime | BROKEN: LOST 7 |
| D66 | organiser | "A quorum does not need the steward" | No save with a quorum and no steward | held; but with the steward restored among one or two voters, or with another of four, nobody trains | held; HANG 4 is its price |
| D67 | promises 7 | With no quorum, a first answer "has all that is saved" | It lacks a checkpoint that was saved before its start | BROKEN: shifts-with-a-warrant (WRONG 49); held after its fix | BROKEN: LOST 7 |
| D68 | history | Six of twelve who restart can train with no quorum, and a peer that waits names those who are away | No answer; no names | held for seven of twelve | held |
| D69 | promises 8b | A swarm "gives up 100 backed updates at most" by itself, and only after 20 s | More are lost, or sooner | held, but no run came near 100 | held |
| D70 | organiser | `revoke` keeps the saving going where `recover` would | No save after it | held: revoked-down-to-two | held |
| D71 | history | An order replaces only what it lists, and no clock decides | A peer leaves saved work for an order that had not seen it | held for single orders; two that conflict were not tried | not known |
| D72 | CHANGELOG | Folders of 5a969e5 open as they are | A peer does not start, or loses an epoch or a checkpoint | held, 4: plain, recovered and rolled back | held |
| D73 | promises 3b, 3f | Batches count by their weights, the mean is clipped to `clip_norm`, and a contribution ten times the others' is left out | Recomputation differs | not checked in these runs | not known |

## Added since 53ac636

The records are [those of Muon and QUIC](independent-check.md#muon-quic-and-the-stricter-recover).

| id | source | promise | how a client's record can show a breach | records | **verdict now** |
| --- | --- | --- | --- | --- | --- |
| D74 | organiser | Without `--force`, `recover` takes "2 of 3 or 4 online, 3 of 5, 7 of 12, or 19 of 32", so that those who are away cannot train by themselves | It signs for fewer, or refuses so many; a first answer lacks a saved checkpoint | held, for twelve | held |
| D75 | organiser | When `recover` signs nothing, "it says why and exits with 1" | Another exit code | BROKEN: it says why, and exits with 2 | BROKEN |
| D76 | promises | Where owners run the optimizer "the promises hold", and a checkpoint is the weights | As for each promise, with `--optimizer muon` | held, but for 4a's minute | as each promise |
| D77 | promises, protocol | Losing a keeper's state "costs a little learning and no waiting" | No update or save after owners are struck | held: owners-storm. The learning was not measured | held |
| D78 | promises | 1c and 3b hold for the mean that goes into the step. "An unsealed round or an abandoned branch leaves no trace in it" | A step moves a column that its branch never sealed, or does not follow its batches | held, as far as that shows: a partial mean would pass | not known |
| D79 | promises, protocol | Deciders check a step's size, and a keeper whose step is over the limit "loses its shards in that round" | It takes a faulty keeper | not checked: stock clients | not known |
| D80 | promises, audit | With `fitted`, samples count in full toward the target, and for less in the mean, by the format that the seal records | A short epoch; other weights | held for the target; weights not checked | not known |
| D81 | networks | If TCP and QUIC are both answered, "QUIC carries everything" | Peers receive few UDP datagrams | held: most packets were UDP in every run | held |
| D82 | networks | If UDP is blocked, or stops getting through, TCP takes over | No training with UDP dropped | not checked | not known |
| D83 | python | "The epoch's sum stays on the model's device", has only sound batches, and names only those that it has | Recomputation differs | held on a CPU: torch-storm. No card was tried | held on a CPU |
| D84 | python | An edit of the parameters "drops all batches of a sum that it may have touched" | Such a batch counts | not checked | not known |
| D85 | organiser, networks | With `rendezvous`, invitations "outlive the machines that they name" | A newcomer never gets in | not checked: the public DHT is off in tests | not known |
| D86 | organiser | No peer stores or sends a frozen base, and `Optimizer` "refuses any other values" | Another base joins | not checked | not known |

## Added since 1dba4433

The records are [those of amendments, journals and factors](independent-check.md#amendments-journals-factors-and-holes).

| id | source | promise | how a client's record can show a breach | records | **verdict now** |
| --- | --- | --- | --- | --- | --- |
| D87 | promises, amending | "Every replica changes at the same seal", from the epoch that `amend` names. Of two amendments, "the one with the later epoch counts" | An update has another rate, target or clipping than is due | held: amended-storm, amended-owners. Under Muon only the target shows | held |
| D88 | promises, amending | "A confirmed amendment is not lost", through a rollback, a recovery, a blackout or a change of branch | A later update is made without it | held: amended-blackouts, amended-rollback, amended-recovery. No offline key | held |
| D89 | promises | "No update follows a halt, and its state is a checkpoint" | The export changes in a pause, or lacks an update | held: paused-and-ended | held |
| D90 | promises, amending | Trainers finish with the last state, and only once a quorum has it. A branch that is cut off "does not finish". All leave at `--close` | `ended` with another state; a peer that stays | held: paused-and-ended. No end by the schedule | held |
| D91 | promises, amending | "only the organiser's signature changes" the settings, and `amend` refuses what its table lists | It takes a forger, or a copied key | not checked | not known |
| D92 | amending | `export --follow` keeps a file of each saved checkpoint, and "deletes none" | A file that is no saved checkpoint | not checked | not known |
| D93 | upgrades | A release "talks to the one before it". `amend --upgrade` names the older peers, and then each "leaves, or is turned away, and says to install a newer swarmstep" | Any breach in a mixed swarm; an older peer stays | held: rolling-upgrade, with a trial release | held |
| D94 | history, volunteer | With a state over 64 MB every peer keeps a journal, and "a restart of under ten minutes costs no download" | It receives a state's bytes after its restart | BROKEN: power-cuts, at a peer's second restart | BROKEN |
| D95 | protocol, promises 3a, 8b | Replaying journals gives the same bits, and a blackout loses one epoch at most | As B11 and D13 | held: power-cuts, under Muon. A kill loses no unsynced write | held |
| D96 | history | Such a peer "writes at most 0.2 TB a day", and keeps no journal without room for five states | More writes | not checked | not known |
| D97 | promises, organiser | With `factored` the mean has each contribution whole, by its weight over 1 plus its format's variance, "with no bias". Zeros stay zero | Least squares finds another amount in a matrix, or a batch that is not listed | held: dense-storm, for `fitted` too (D80); power-cuts, for zeros | held |
| D98 | protocol | Sums begin before uploads end, and "None of this changes what may be sealed" | As B11, when a member fails amid its upload | held: long-uploads, in one group. A client cannot see the head start | held |
| D99 | networks, protocol | Undialable peers punch holes, and then serve and sum. Those that cannot "train as before" | Nothing passes between them; a wrong mean or a stall when they fail | held in two runs of punched-storm, with no NAT. In two others next to nothing went through holes | not known |
| D100 | python | With 100 targets of rows or more, "a peer avoids those that it has seen counted", and no row counts twice in an epoch | A row twice in a seal | held: short-passes. The share that a pass uses was not checked | held |
| D101 | python | The ranks of a job are one peer, and a dropped batch "costs only itself" | Recomputation differs | not checked | not known |
| D102 | many-volunteers, volunteer | `credit` gives each volunteer's samples by name. The dashboard shows held-out losses, and warns of a spike | Other totals; silence | not checked | not known |

## Added since 4bbcaec5

The rows are in [the list](../outside/promises.md), and the records are [those of volunteers and strangers](independent-check.md#volunteers-and-strangers-from-6e012453), which say what was played on which commit. Older rows that are not named here had no breach in those records, as far as they reach.

| id | on | records at 6e012453, 0ec21531 and 701b7f02 |
| --- | --- | --- |
| B7 to B11, B14, B15, B19 | epochs, samples, means, bits and what is saved | held in every record |
| B13 | all in step within a minute | BROKEN: HANG 4, HANG 1900. Six starved cases were in step, but not backed in time. They held at 0ec21531, with a core or more each |
| B17, B18 | faults cost only time; an old disk catches up | no wrong answer. BROKEN for the wait without end: HANG 4, HANG 1900 |
| D94 | a restart costs no download | BROKEN: power-cuts |
| D103 | `minimize` is one process's training | held: minimize-storm, on a processor |
| D104 | the checks of a loss, fingerprints and buffers | not checked |
| D105 | `Trainer` and Lightning | held: connectors, at 0ec21531 and 701b7f02 |
| D106 | 98% distinct rows | BROKEN: LATE 1901, with 95.0 to 97.9% |
| D107, D108 | the pin | held: pinned-reboots, pinned-snapshot. BROKEN with a copied folder: HANG 1900 |
| D109 | a sole voter's claim | held: sole-voter-reboots |
| D110 | `backed`, and the waits after a power cut | held |
| D111 | mixed formats and previews | held: trellis-storm, mixed-formats, previews-storm, hidden-keepers |
| D112 | local steps | held: local-storm, local-power-offs, minimize-local-steps |
| D113, D114 | added, mixed and moved data | held: amended-data |
| D115 to D119 | strangers | held: honest-strangers, lying-stranger, strangers-alone, stock-invitations, minimize-strangers. LATE 1660 and HOLE 1761 did not show |
| D120 | caps | held: caps |
| D121 | hours and pauses | held: hours-and-pauses, but for a question for the run's rules at a start |
| D122 to D124 | a spread cap, `shard`, publishing and cards | not checked |

## At 36bbee0e

These are from [one play of all 67 cases](independent-check.md#after-the-last-fixes-at-36bbee0e) with seed 19100, under a load of 81 to 156 on 32 cores. What was not checked above still is not, and other rows had no breach.

| id | on | records |
| --- | --- | --- |
| B7 to B11, B14, B15, B19, D97, D111 | epochs, samples, means, bits and what is saved | held. Five records first failed on their means, since the check did not know the warm-up of a reset shard. They hold under the corrected check |
| B13 | all in step within a minute | BROKEN: HANG 4, HANG 1900. In edited-mark, half-leave and home-storm all were in step, but not backed in time |
| B17, B18 | faults cost only time; an old disk catches up | no wrong answer. BROKEN for the wait without end: two-old-disks-of-four, pinned-backup, steward-restored-after-a-warrant |
| D94 | a restart costs no download | held in this play of power-cuts, which does not undo the earlier ones |
| D106 | 98% distinct rows | BROKEN: LATE 1901, with 97.7% |
| D107, D108 | the pin | held: pinned-reboots, pinned-snapshot. BROKEN with a copied folder: HANG 1900 |
| D121 | hours and pauses | held, but for 16 datagrams or connections of a paused trainer that was restarted, and what the others send to its machine: LATE 1950 |

## Where the documents promise less than the brief

Each is a bug.

| id | against | what they allow | source | seen | seen after the fixes | seen at 0e61a4b | **left now** |
| --- | --- | --- | --- | --- | --- | --- | --- |
| L1 | B7, B18 | An old or empty disk "may tell a lower" epoch, as not backed | history | WRONG 6 | WRONG 6 | no | WRONG 6 |
| L2 | B19 | "one old copy" of the first peer's folder forks the log; so do many old disks | history, README | LOST 2, LOST 7 | not with copied folders | not with copied folders | LOST 2, LOST 7 |
| L3 | B18 | "never start a copy of it, or a backup": the owner says that it catches up | volunteer, organiser | LOST 7, WRONG 6 | WRONG 6 | no | LOST 7, WRONG 6 |
| L4 | B1 | "The run cannot begin without that peer"; "an invitation that names only peers who have gone leads nowhere" | README, organiser | HANG 6, LATE 1 | HANG 6, LATE 1 | no | HANG 6, LATE 1 |
| L5 | B1, B13, B17 | "It may wait for ever"; a lost quorum needs the organiser's key; of two or three voters one stops all saving | history, threat-model | HANG 4 | HANG 4 | HANG 4 | HANG 4, HANG 24, LIMIT 3 |
| L6 | B13 | Only "Among the peers that it is connected with, and as links allow"; "still broken" in one storm of 4,000; 19 minutes at 400M | promises 4a | LATE 3 | LATE 3 | no | LATE 3, LATE 9, LIMIT 4 |
| L7 | B17 | Backed for 24 s after a quorum is gone; "A pause under 1.5 s is not noticed"; blackouts that lose more than one epoch | history, promises 7, 8b | LOST 13, WRONG 5, WRONG 8, WRONG 9 | no | WRONG 9 | LOST 19, LOST 27, WRONG 9 |
| L8 | B15 | A copy "lost in the last few seconds may still be counted"; a voter may sign for what it lacks | promises 5a, threat-model | no | no | no | still allowed: the lab excuses it (CHECK 2) |
| L9 | B19 | Voters who missed an order "can still call something saved that the order gives up" | history, organiser | LOST 2 | given up, and kept on disk | given up, with a warning | LOST 2, and any order, which takes `--force` |
| L10 | B11 | "two branches may each have one [seal] for an epoch"; one number is told again with another state | promises 1a, 3a | WRONG 5 | not checked | LIMIT 8 | LIMIT 8 |
| L11 | B9 | In a stream only ids and bit-equal gradients are compared | promises 2a, python | not checked | not checked | not checked | [rows that are not compared](../docs/limits.md#rows-that-are-not-compared) |
| L12 | B16, B2 | Seated only "after it has caught up"; "DSL's samples never count" | promises 5b, README | no | not checked | not checked | LATE 14, LIMIT 9 |
| L13 | B4, B5 | The busiest peer's DHT load is 40 times the median's; freezes cost over 8 s, a cut up to 93 s | README | a 29 s epoch | not checked | not checked | HANG 8, LIMIT 10 |
| L14 | B8 to B11, B19 | A hostile member can lie about sums and samples, or bring in its own history | threat-model | HOLE 3, HOLE 11 | not checked | not checked | HOLE 3, HOLE 11 |
| L15 | B17, B18 | A first answer can lack a saved checkpoint if all who confirm it "have missed a `recover --force`", or the only one who took part in a `recover` is on a snapshot | promises 7, limits | not promised then | not promised then | not promised then | still allowed; WRONG 49, which needed neither, is fixed |
