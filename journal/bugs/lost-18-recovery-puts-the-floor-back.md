# LOST 18: `recover --force` beside a working quorum loses what was saved during its prompt

**Fixed.** [`recover` goes through the log](../recovering-by-warrant.md), and late floors are gone. The rest of this page is about the earlier rules, which only narrowed it.

## How it showed

A tester of the operator's tools found it. `recover --force` drafted an order with epoch 45 as its floor, and waited for "yes". Meanwhile a fast trainer was cut off, and the
quorum saved as far as epoch 70. A voter was down when the order came, so no anchor followed at once. The cut healed, the trainer's longer branch won, and the saved epochs were gone.
The command had said that nothing saved would be lost.

## Cause

The command's second look let the floor move on, reasoning that a quorum at work keeps what it saves. But the order ends that quorum and puts the floor back to its own.
Until the next anchor, only length decides between two branches that have the order's head.

The same could happen without `--force`. If a quorum came back during the download, the order took its floor, but kept the downloaded state as its head, even if that did not
descend from the floor. Peers take whatever has the head to have the floor.

## Fix

- A recovery is not handed over if the floor has moved since it was drafted.
- If a quorum has been at work all along and the key is at hand, the draft is first moved on to the newest floor and head, with the same voters.
- Beside a quorum, the verified state is the order's head only if it descends from the anchored head.
- Without `--force`, `recover` asks again after the download whether a quorum is at work.

## The late floor

No look can close the time between itself and the order's arrival. So the peers now keep what the order would have made them forget (`crates/protocol/src/anchor/log/late_floor.rs`).

- A peer that takes a recovery notes the floor of its last anchor, or of its lock, since the leader may have made that anchor and told nobody but its own user. It writes that beside its handovers, so it outlasts a restart.
- Until the next anchor, a branch that has this *late floor* outranks all others that the order allows, even one that has the order's head. A voter on it votes for no other. Among those that have it, one with the head wins.
- Peers tell each other the latest that they know. Otherwise those who never saw it would stay on the longer branch, and neither side would have a quorum.
- It rules no branch out, and nobody waits for it. To keep it as the peer's own floor, as was first proposed, would have stopped every recovery from a floor that nobody has.

Holders needed no new rule: an order already makes them keep every checkpoint that was sealed before it.

The model is `crates/protocol/src/finality/models/overruling.rs`. It finds a loss without the new tier, without the locks, and without the writing. `crates/protocol/tests/hostile/recoveries.rs` plays the tester's story with five peers,
also with a restart, and with a late floor that nobody has. The first two fail without the rule, and without the telling.

It costs one more message, two more tiers and a field in the answer to a visitor, in version 18 of the wire. `handovers.log` has one more kind of entry, so older programs [refuse a folder that has taken an order](lost-28-older-program-erases-an-order.md).
Where two logs conflict and the organiser chooses one that has saved nothing since they parted, the other's saved checkpoint can now win, if it is heard of before the first anchor. A rollback ends either for certain.

A floor that a rollback has undone is no late floor ([WRONG 41](wrong-41-undone-called-given-up.md)).

## Attacks

A second tester of the operator's tools got past that in two ways, on real processes.

- The organiser's machine lost its link during the prompt of `recover --force`, and the quorum saved more. One voter of five answered the second look, which passed since an
  anchor counts as fresh for 24 s. Saved epochs were lost in 3 runs of 3. Now a recovery that was drafted with the voters' word stops if those who are silent could make a quorum.
- Without `--force`, a quorum came back during the prompt and backed more epochs, but saved none. The command signed, and backed epochs were lost in 2 runs of 2.
  Now a recovery that was drafted with no quorum at work stops if one is at work and has made an anchor since, with or without `--force`.

Each change has a test with scripted peers that failed without it. A third tester ran both scripts again, twice each: the command stopped, and nothing was lost. That tester showed two more ways, at b22b046.

- Eleven saved epochs were lost, in three runs of three. The organiser's link dropped during the prompt, and the draft had met an open vote, for which the check for silent voters was skipped.
  Now it is made whenever those voters had answered for the draft. And a voter counts only if it has answered since the second look began, where one that was cut off used to count for 6 s more.
- Four backed epochs were lost without `--force`, in two runs of two, when a quorum came back during the prompt and went again. Now any newer anchor stops the order, unless a quorum has been at work all along.

`a_recovery_no_longer_holds_once_the_voters_are_cut_off_…` and `nor_once_a_quorum_has_come_back_and_gone_again` failed before. Both scripts were run again, once each: the command stopped, and gave no order.

A fourth tester attacked the late floor on real processes, with the organiser's order held up while the quorum saved on. There 12ee7ec lost 14 saved epochs, and e48ece8 none in five runs. That tester found three things at e48ece8.

- **The late floor had made a new bug.** It put all branches that have it in one tier. So if it lay before the order's head, a longer branch that forked between the two beat the head. Six backed epochs were lost in 4 runs of 4, which 12ee7ec kept.
  Now the late floor with the head is a higher tier. A peer that has the late floor and lacks a head beyond it also waits for that head again, as it did before.
  The model has that fork now, and found the loss before the change. So did `a_recoverys_head_outranks_a_longer_branch_that_left_it_after_the_late_floor`. The tester's script then lost nothing in two runs.
- **A second `recover` said that nothing saved is lost, and lost nine saved epochs**, in 3 runs of 3. No anchor had followed the first order, the holders were away, and visitors never heard of the late floor.
  Now a peer names it in its answer, and ranks its state by it. A draft whose state lacks it says "SAVED EPOCHS ARE GIVEN UP", and takes `--force`. It says so too of a late floor that was only a lock's, or that the first recovery gave up on purpose.
  `a_second_recovery_says_that_it_gives_up_…` and `a_peer_tells_a_visitor_the_late_floor_…` failed before. In two runs of the tester's script the command then refused, and nothing was lost.
- `saved` and `export` go back between the order and its first anchor. That is [mended below](#what-is-called-saved-meanwhile).

From reading, a restarted peer that had the order's head could do without an unreadable file that leads to the late floor. Now it waits for that file. Only the condition has a test.

A fourth tester lost seven or eight backed epochs with `--force --offline`, whose request cannot be moved on once it is signed. The command now stops if the quorum has backed more since:
`a_recovery_that_is_signed_already_no_longer_holds_…` failed before.

At 1c8011a a tester restarted two voters 38 times, and both still called the late checkpoint saved and exported it. Holders that met a rival branch's anchors stopped naming it. The guard on `export` has a cost: until the floor moves,
replacing a later file takes `--force` also if that came from `export --newest`, or a rollback has undone it. One `export` after a recovery that gave up a checkpoint found no copy of the floor. That did not come again, and was not traced.

## What is called saved meanwhile

An order has no receipts, so a peer that took one forgot what it had seen be saved beyond the order's floor. Until three of the new voters had signed for that again, `saved` fell to none.
`export` gave the order's floor, or failed if that was deleted, even beside three holders of the later checkpoint. `export --epoch` said that the later one was not kept.
For the first seconds it did not even say that a newer checkpoint may exist.

- A peer now keeps the checkpoint whose receipts it has seen, in its vote file, and calls it saved while its own branch has it. It forgets it at a rollback, even one that it hears of
  only through a later recovery, and at an anchor whose head is on another branch or whose floor has passed it by. This changes no vote, tier or deletion.
- `export` takes it as saved if two of the voters whom the order names, with two invitations and their vote files, say that they saw it, or if its own `--dir` did. It says that the new voters may yet go on without it.
  An anchor that does so ends the download. If nobody in reach has it, `export` takes the order's floor, since a recovery may give it up on purpose.
- One peer's word, or a lock's floor, is a warning that names the seal. No later export is then replaced without `--force`.

The first plan was to keep the overruled anchor with its votes, and show that. But an order does not name the log that it overrules. The founder alone can sign another from the charter on, and overruled voters
can go on signing, so either could have had weights of their own exported as saved. The new voters are the organiser's choice. Two hostile ones can [replace the weights](../../docs/threat-model.md) anyway.

`what_was_saved_while_a_recovery_was_on_its_way_is_exported_as_saved_until_a_rollback` shows it on real processes, where 69f08a4 exported epoch 4 with epoch 10 saved, and `those_who_saw_it_be_saved_go_on_calling_it_so_…` with restarts.
The visitor's cases are in `crates/protocol/src/visit/tests/late_floor.rs`.

No message or file has a new field, but `saved` in both can now be beyond the floor. Until the floor moves, one member can have `export` warn of a checkpoint that never was.
The checkpoints between the two floors can be had only with `--seal`, and a rollback to the later one takes that too.

### Attacks

A tester tried this at cdce093. Under blackouts, a longer rival branch, a second recovery, and rollbacks that peers took or missed, neither `saved` nor `export` named anything unsaved, or undone by an order that the peer had heard.

But two voters can never move the floor, and after 16 restarts of one of them their lineages no longer reached back to the checkpoint. They forgot it, and `export` replaced its file with the order's floor, without `--force` or a warning, in 2 runs of 2.

- A peer keeps the checkpoint past an anchor only on the branch of that anchor's head. So at the next anchor it is now enough that its branch has that head.
- While the floor is a recovery's, `export` replaces no later export without `--force`, whatever the peers remember. That costs a `--force` also where the later epochs were given up on purpose.

`it_outlasts_more_musters_than_a_lineage_remembers` and `a_recoverys_floor_replaces_a_later_export_only_by_force_…` failed before.

### After many musters

Three things still went by the lineage, which forgets the checkpoint after 16 musters, or by a state that the peer may not have yet. Each now goes by a *descent*: the checkpoint, with the last anchored head that is known to have it.

- **A further `recover` said that the checkpoint was given up, and both peers then forgot it**, after 19 restarts, in three runs of three. A peer that calls it saved at an anchor thereby says that this anchor's head has it.
  So the draft gives it up only if its own head is not known to have it by that. One peer's word settles only its own claim, so a liar cannot hide another's. The peers carry the descent through the order.
- **A peer that had no state when an anchor came forgot it.** Now the checkpoint is in doubt, and is called saved to nobody. It is taken up again once the head's branch, or the peer's state, shows that the head has it.
  A rollback or a new floor ends the doubt for good.
- **A training loop's `saved` fell to `None`.** Now the node remembers the last announced seal that is known to have the checkpoint. The loop is told of it if its own seal leads to that one, and is not before the checkpoint.

The tests are in `visit/tests/late_floor.rs`, from `it_outlasts_an_anchor_that_comes_while_the_peer_has_no_state` on, and in `crates/node/src/status/backing.rs`. Six failed before.
`two_voters_call_it_saved_after_many_restarts_with_no_state_and_a_further_recovery` plays the story with whole peers. It was also played once on real processes: after 16 restarts and a further `recover`, nothing was said to be given up, and the checkpoint was still saved and exported.
No message, file, vote, tier or deletion has changed.

### A fresh anchor whose head nobody has

**That had made a new bug**, which a tester found at c20566d, in two runs of two. During the download of `recover --force`, the two holders of the late checkpoint came back, made an anchor, and were killed.
An anchor stays fresh for 24 s, so the draft named its head, which nobody in reach had, and took the checkpoint to be kept by it. It was given up with no word of that.
The same draft had always named an epoch that the run did not go on from, and had not said which backed epochs were lost.

- A draft counts on a fresh anchor's head only while a peer in reach has it. That peer's anchor must have been no older than the visitor's when it was asked, since it ranks its state by its own.
- Otherwise it says that nobody has the head, and what the verified state lacks. It still names that head and floor, so that the new voters wait for their holders, a minute at most. In four timed runs they went on after 20 to 22 s.
- An order is not handed over if its head has gone out of reach during the prompt.

`a_fresh_anchor_whose_head_nobody_in_reach_has_…`, `a_recovery_counts_on_no_head_that_nobody_in_reach_has_…` and `a_recovery_no_longer_holds_once_nobody_in_reach_has_its_head` failed before. In two runs of the tester's script the draft then named the right epoch and both losses.
No message, file, vote or tier has changed.

The first form of this named the verified state instead. At db6553c the next tester then lost 7 of 24 backed updates whose holders came back after 8 s, and had a cut-off peer's older anchor vouch for a head that nobody had.
That tester mended both, and both cases then passed. Twenty forced recoveries beside a working quorum, with peers killed or paused, lost no backed update.
It went by the visitor's anchor when an answer came, and not when it was asked for. So with two anchors a second and voters 1.2 s away, a further tester saw `recover --force` stop in 9 runs of 13, some with false warnings.
`a_recovery_counts_on_distant_voters_though_a_straggler_nearby_brings_each_anchor_first` has that case. The next tester had a cut-off peer's last answer vouch for the head through the second look, so that backed epochs were given up unsaid.
Only answers that come during the current look count now. In two runs of that case the command then gave no order, though its draft still lacked the warnings. That last change has no test of its own.

**Part of that is left.** At 2d15504 a tester had the cut-off peer 1.4 s away each way, so that its answer to an earlier question came during the second look. In four runs of five `recover --force` gave up backed epochs
without a warning, as 0e61a4b does. 3841ce3, which stopped too often, stopped there. Nothing saved was lost. The expected failure, `a_recovery_takes_no_answer_that_was_on_its_way_for_word_of_a_newer_head`, shows the draft.
The second look could refuse answers to earlier questions. That has not been tried.

## Tests

`a_recovery_beside_a_working_quorum_keeps_what_was_saved_while_it_waited_for_its_answer` in `crates/cli/tests/organiser/orders.rs`, and the tests whose names begin with
`a_recovery_no_longer` or `a_recovery_does_not` in `crates/protocol/src/client/tests/in_time.rs`. The last point of the fix has no test of its own.

## Cost

With `--offline` the request is signed before the second look, so the command stops if an epoch was backed while it waited. Stop the trainers first.
Its message says so. Each such try leaves an order in the folder's list, so the next `sign`
warns that an earlier order is undone, and takes `--force`.

## What is left

A forced order gives up what is saved out of its reach or on its way, and says so. Its holders set that aside.

At 5a969e5 this was left:

**A checkpoint that the old quorum saves between the second look and the order's arrival is still lost if a quorum of the new voters makes an anchor without it.** That takes a quorum in which nobody
both knows of the checkpoint and is on a branch that has it:

- The new voters are others than those who saved it, as when the old quorum is behind a cut. No rule can mend that, since a recovery exists to go on without them.
- Those who know of it have restarted with no state, and its holders are away. They could wait, but they cannot tell that from a checkpoint that is gone for good, and the recovery would then need another.
  The expected failure is `it_is_kept_though_its_holders_are_away_until_the_new_voters_have_made_an_anchor`.
- They had only the lock, and were drawn to the longer branch before the order came. The model's expected failure is `it_is_kept_though_the_voters_who_are_locked_on_it_have_left_its_branch`.

Its holders then set it aside, and warn. The late floor counts only until the first anchor, which names it as the floor if three of the new voters hold it. Backed epochs beyond it have no such protection.

If fewer than two of the new voters who saw it be saved are in reach, `export` gives the order's floor, and only warns of the later checkpoint. No more can be had from one member's word.

A peer can still forget the checkpoint, or fail to show that it is kept. If all forget, `export` gives the order's floor with no word of it, though it keeps a later file. The holders keep the checkpoint, and the run goes on from it.

- The descent is not written or sent. The vote file and the answer to a visitor have one field for what is saved, and whatever is in it is believed. Another field would take new formats, and none was tried.
  - A peer forgets if it is stopped while the checkpoint is in doubt: `it_outlasts_a_restart_that_comes_before_the_peer_has_that_state`.
  - After 16 musters, it forgets if it restarts between a further recovery and that one's first anchor: `they_keep_it_though_they_restart_before_that_recoverys_first_anchor`.
  - A third `recover` in that time says that the checkpoint is given up, though it is not: `nor_does_a_third_recovery_before_that_anchor_say_that_it_gives_it_up`.
- A peer that misses 16 musters has no seal that links the head to the last that it knew. Only another's word could, and that must not have anything called saved: `it_outlasts_more_musters_than_a_lineage_remembers_that_the_peer_has_missed`.

Until the floor moves, `export` takes `--force` to replace a later file also if a rollback before the recovery has undone that file: `a_recoverys_floor_replaces_a_later_export_that_a_rollback_has_undone`.
Exempting the files from before the last rollback was weighed, and is not safe. A recovery names the rollback's era but not its target, and its own floor may be earlier. The file may then be that very target, saved and never undone.

If too few voters answered for the draft, the second look does not ask for more. A quorum that comes back unseen meets the same window without `--force`.

Stop the trainers before you replace working voters.
