# LOST 26: a holder that could not open one update took a sleeper's branch and deleted its journal

**Fixed.** The holder waits 20 s for the file, and the voters give it a minute more. Then the run goes on without up to 100 backed updates. [The limit](../bounded-waits.md) replaced the endless wait that this page describes.

## How it showed

A tester of the core found it on five real processes. One peer sleeps from epoch 13 through a blackout at 18, which is backed, and wakes first. A restarted holder gets EIO when it opens
the update of epoch 15. One failed call is enough. Five or six backed epochs were lost in eight runs of eight, also at 69f08a4. Nothing saved was lost.

## Cause

Of a file that cannot be opened at the start, a peer knows only the epoch in its name. It waited for the file until its own epoch was as high, on whatever branch, and the sleeper's branch had got that far.
So the holder took a seat, and the voters saw nobody away who might have the backed epochs. It also stored the sleeper's state, and deleted the updates on both sides of the file as replaced.

## Fix

- A peer whose branch lacks the anchored head goes on waiting if its disk may have that head, or if the branch lacks more than one backed update (`may_lead_beyond` in `storage/resume.rs`).
  It fetches the head meanwhile if another peer has it, and then stops waiting.
- Its anchors may be old. So while a file cannot be opened, a newly stored state replaces neither the updates that were found at the start nor the states before that file, unless it has the head of a fresh anchor (`on_state_stored` in `storage/journal.rs`).

## Tests

In `crates/protocol/tests/hostile/unlisted.rs`, `a_holder_waits_for_an_update_that_it_cannot_open_though_a_sleepers_branch_has_got_as_far` failed before.
`such_a_holder_keeps_its_journal_though_it_meets_the_sleeper_before_any_voter` fails without the second rule.
The controls have files that never open: `an_update_that_never_opens_keeps_nobody_out_if_another_peer_has_the_head` and `nor_does_it_if_the_blackout_has_cost_every_disk_the_heads_update`.

## Attacks

A second tester, at 4fb538e, kept all 18 backed updates in the first case, and with an unreadable base or head, a sleeper far ahead, a restart during the wait, and failing marks.
But the fix had brought a hang. Where backed epochs were gone for good, survivors waited for an old checkpoint that would not open, and so lent no state to `recover`.

929f8dd had a peer on the floor's branch wait for no file from before the floor, which ended that hang. A third tester then lost 7 of 29 backed updates: a holder that had yet to store the floor
fetched it from another, and no longer waited for the older state that its journal begins with. So that change was undone.

Now a peer does without files from before the floor only if its own disk has the floor's checkpoint, read and verified. Those files can lead no further than that one, and every later update has been listed.
`nobody_waits_for_a_file_from_before_the_floor_though_backed_updates_are_gone` failed before. The third tester's loss is `a_holder_that_lacks_the_floor_waits_for_a_file_from_before_it`, which fails with 929f8dd's rule.
Its first draft left the holder no state at all, and lost four backed updates under the old rule and the new: nobody waits for a copy of the floor that is still being written, though a journal would replay on it. No disk could give those epochs at the start, as in [LOST 19](lost-19-backed-epochs-given-up.md).

A fourth tester, at c20566d, replayed both losses on five processes in 17 runs, with slow or failing writes, an unreadable floor or later update, and restarts. No backed epoch was lost. Where those were on no disk the swarm went on in 10 s, while 0e61a4b still waited after 80 s.

## Cost

If two or more backed updates are nowhere else, a peer with a file that never opens waits until its user moves the file away, even if that file would not help. The voters wait with it, and `recover` gets no state from it. It shows `disk` meanwhile.
Until a quorum is back, such a peer also keeps its old journal beside the new one.

## What was left

If backed epochs were gone for good, and every survivor had a file that did not open, `recover` found no sound state until that file was moved away.
The expected failure was `nobody_waits_for_a_file_that_cannot_lead_to_the_backed_updates_that_are_gone`, which now passes.
