# LOST 29: a warrant's only signer was restored from a backup, and forked the log

**Fixed.** Marked votes no longer count if their voters are blocking.

## How it showed

`steward-restored-after-a-warrant` in [the check from outside](../../outside/history_cases.py), on real peers, with the default settings, no `--force` and no snapshot:

1. A run has three voters, and the first peer's folder is backed up.
2. The other two are killed, and two newcomers join. `recover --yes` runs from a timer, and signs a warrant whose only signer is the first peer. They save epoch 60.
3. All go off. The first peer is restored from its backup, and starts with the two old voters.

The three told epoch 24 as backed, and saved a second history. The final one lacked 36 saved updates. Both sides warned when they met, and kept their checkpoints.

## Cause

The restored peer knew that it was a copy, and marked its votes. Marked votes counted if every voter signed and the unmarked ones were blocking. That assumes that
whoever has decided before includes an unmarked voter, which holds for quorums and for the steward's warrants. But the organiser may let any blocking set decide, and one of three is
blocking. A voter that *has* a warrant casts no marked vote, but the backup had none.

[The design](../warrants.md) knew of this, and counted such a backup as an old disk.

## Fix

Marked votes count only if their voters are not blocking (`Voters::have_quorum`). The unmarked ones then meet every warrant that anybody could sign.

Peers in a run with no steward still accept certificates under the old rule, since stored logs have them. No leader makes one.

| option | why not |
| --- | --- |
| `recover` needs `--force` for a single signer | It leaves the fork with two backups of three, or of four. And the survivor of three could not be recovered from a timer |
| Wait some minutes before a marked vote | The old voters cannot tell a run in which the warrant was signed from one in which it was not, however long they wait. Only the organiser's folder can |
| Withhold the vote only if the folder is a copy | Users are told to delete `votes` before they start from a snapshot, and that looks like no copy |

## Cost

These now wait for `recover`, which needs no `--force` there, and whose list of warrants knows whether it is safe:

- the steward without its vote file, among three voters;
- two of three without their vote files;
- in a run with no steward, or with over seven voters, any whose marked votes a quorum would need: one of two or three, two of four or five, five of twelve.

## Tests

- `a_sole_signer_that_is_restored_from_a_backup_does_not_vote_with_the_voters_whom_it_has_replaced`, in `hostile/stewards.rs`, failed before with "the log has forked".
- `a_warrant_bears_the_backups_of_all_its_signers_unless_their_marked_votes_count`, in the voting model, passes with the new rule and forks with the old.
- The case above held after the fix. The three waited until the newcomers were back, and the timer then recovered the run.
