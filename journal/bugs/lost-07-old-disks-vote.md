# LOST 7: old disks vote before they have caught up

**Fixed.** A copied or restored folder has no vote. Beside one snapshot of a whole disk no peer saves a second history, or answers without what was saved. More snapshots than a quorum bears are [LIMIT 2](no-complete-fix.md#limit-2-a-quorum-comes-back-on-snapshots).

## How it showed

The review of b89677d found it.
`scp` left the first peer's folder behind. Started after epoch 300, it told epoch 0 as backed, and newcomers saved a second history
with it. Two of four voters were restored from backups beside one that had been off: they went on at once, and saved checkpoints
were lost though the sound voter was back 50 s later.

## Cause

Nothing in a vote file showed that it was a copy, and the first peer alone is a quorum. A swarm at rest waited for the absent only if
somebody present remembered more, which an old disk cannot.

## Fix

- The vote file records its own number and time of birth in the file system, and its folder's time of birth. It is replaced at every
  write, so a copy, and an old file that is put back over it, have other ones. A restart or a rename changes none.
- A file that is found elsewhere gets a new id, so its peer's votes are marked as those of a lost file until a handover seats it again.
  It keeps its anchors, and remembers the old id while the voters list that. `swarmstep claim` takes the old id back.
- A folder that is left behind is still in its place, and cannot learn that its copy has gone on. That matters only for the only voter.
  Its folder has a file that no peer reads, and the vote file records when that was last read. So once the folder is copied neither of the
  two votes, until one is claimed. A folder that nobody copied starts as before. Where reads are not recorded, `init` gives the vote to no folder.
- A vote file that has been replaced lives on if a backup has a hard link to it. Its time of modification is then set to zero, and such a file counts as a copy.
- After a blackout a quorum waits its minute whenever a voter is away, except on an order of the organiser's.

## Tests

- `crates/node/src/disk/tests/votes.rs`: `cp`, `tar`, files put back over their folder, renames, and the folder that is left behind. `an_old_vote_file_that_is_put_back_by_a_hard_link_has_no_vote` failed before its fix.
- `crates/cli/tests/organiser/moves.rs`: both copies of a first peer wait and name the command, and the claimed one begins.
- `crates/lab/tests/old_disks.rs`: the lab's `restore` is the snapshot, and with `by_copy` the copy. The checker demands a new vote file after a copy.
- The model in `ballots.rs` has voters whose copies run beside them.
- The check from outside: `first-peer-restored-late`, `first-peer-restored-in-blackout`, `first-peer-twice` and `most-disks-old`, which now needs `recover`.

## Cost

A move to another file system takes one more command, if the other voters cannot seat the peer. So does the next start of the only voter
after a backup, `chown -R` or `chmod -R` of its folder, unless it has written its vote file since. If a quorum's folders are all restored, the run waits for `recover`. A blackout from which a
voter does not return costs 60 s. The vote file's format has changed. A backup by hard links has its vote file's time changed, and no byte.

## Attacks

The first peer's new folder was copied by `cp -a`, `cp -al`, local `scp`, `tar` and `mv` on ext4, tmpfs (`relatime`, `strictatime` and `noatime`),
ramfs and overlayfs. No copy had a vote. A rename, a remount, `status`, `audit`, `export --offline`, `find` and `du` took none away.
Four real voters kept theirs through a backup and `chmod -R`. When three of the backups were copied back they waited, and `recover` lost nothing saved.
rsync, btrfs, XFS, FAT, macOS and Windows were not tried, and the code for Windows has only been read.

- The original kept its vote after `cp` within one overlayfs, as in a container, and after a copy from a read-only mount. Both are listed below.
- A copy by hard links lost its claimed vote again when the original was deleted. A claim now makes a new witness.
- The mark on a replaced file was attacked by reading only. It is set after the new file has its name, and not on Windows, which leaves the cases listed below.
  If a copy by hard links is started or claimed, it marks the file that it shares with the original, which then has no vote until it is seated again or claimed.

## One snapshot

An independent check of clients' records started the original of a first peer that had been moved from a read-only mount. With two newcomers it saved a history that lacked epoch 20. This page had called that a limit,
since a sole voter must restart. It must, but it need not seat others. The steward's warrants had the same flaw among two, four, five, six and seven voters.

- Among three or more, the steward signs only with a signer to spare.
- A voter that could have gone on alone was put *in doubt* after a start, and keeps the voters too few to save. Whether it could follows from its handovers, so the vote file is unchanged.
- `init` and `claim` leave a file that lifts the doubt for one start. So a new run takes no further step. The file is void if the mark outside the folder shows that the peer has got further.

The tests are in `crates/protocol/tests/hostile/snapshots.rs`, and `a_quorum_with_one_old_disk_knows_what_the_steward_has_decided…` is the model. The checker has a new excuse, `awaits_claim`.

The cost is high. These are the five friends of `crates/lab/tests/nights.rs`, with the share of their hours in which they could train:

| | before | now |
| --- | --- | --- |
| they quit in good order | 98.5% | 98.5% |
| they switch off without a word | 98% | 75.3% |
| the first peer reboots each night, and nobody claims it | 75.3% | 75.4%, and nothing is saved |

### Attacks on the doubt

An independent test of this fix forked the saved history with one snapshot, twice in two tries. The steward went back to when it was the only voter, and had a quorum by itself. A voter that had died earlier then brought
an old list of three, which ended the doubt. The steward took its own quorum for proof that its disk was sound, signed a warrant with that voter, and they saved epoch 80 without epoch 75.
A quorum in doubt now counts only while the doubt lasts, for warrants and for confirmations. `a_quorum_that_the_steward_had_in_doubt…` failed before. The models do not cover this.

While the first peer awaited a claim, `export` said to start more peers, and `recover` that nothing was needed. Both now name `claim`.

The same test showed the next two cases on real peers. Rolling upgrades of two and three peers held, and so did 18 evenings on which three to nine peers left in a random order.

### The permit, and answers in doubt

- **A snapshot between `init` or `claim` and the next start had the permit too,** and saved a second history. The file now only names a token in the machine's shared memory, which the start uses up (`disk/permit.rs`). No image of a disk has that.
  A reboot loses the token, and another container or Windows never sees it. So `claim` also works on a peer that is running, which takes only a word that has come since its start.
- **A voter in doubt let loops be told `backed` and `ended`** of a state that lacked what was saved. It now answers each poll with "I may have voted for anything", and its leader gives a floor that is under no seal.
  Neither is a new message, so older peers draw the right conclusion too. The end waits for such a read: see [WRONG 295](wrong-295-end-is-told-after-a-resume.md).

The tests are `a_snapshot_brings_no_claim_back_that_has_been_used`, `beside_a_voter_in_doubt_no_read_passes_and_no_end_is_told_until_it_is_claimed`, and `test_a_first_peer_that_restarts_alone_is_backed_once_it_is_claimed_while_it_runs`.
The cost is [HANG 420](hang-420-restart-awaits-a-claim.md).

### A status in doubt, and a recovery that comes twice

- **`status` called an old state backed.** The message `InDoubt` now also goes before each anchor that was made in doubt, from peer to peer. Under such an anchor a status has no `backed` and no `backed_epoch`.
  A peer of an older release does not pass the word on. The test is `everybody_knows_that_the_anchors_rest_on_a_voter_in_doubt_until_it_is_claimed`.
- **A stale peer brought a forced recovery to a snapshot from before it,** which ended the doubt, and a second history was saved. An order or a warrant now ends a doubt only as the organiser's command delivers it (`Peer::on_delivered`).
  `a_forced_recovery_that_a_stale_peer_brings_again_does_not_end_the_doubt` failed before. No test replays an order.
  The cost is a `claim`, if the command cannot reach that voter, or if the voter restarts before the first anchor after an order.

## Nobody decides alone

A voter in doubt still trained, so on a snapshot the first answers beside it lacked what was saved. To hold it back would have stopped every small run at each reboot, since the voters were two each night.
[The pin](../the-pin.md) keeps them at four. Doubt is gone, and a rebooted voter that could have gone on alone neither votes nor answers until it is claimed, at any version.
A leader's own word no longer counts as the organiser's delivery of a warrant.

The test is `a_first_answer_beside_the_only_voters_snapshot_has_what_was_saved`, in `snapshots.rs`, which was the expected failure.

## What is left

These are limits. A snapshot with its memory needs no claim.

**A quorum comes back on snapshots, while every voter that knows better stays away for longer than [it is waited for](lost-2050-two-snapshots-of-four.md).** It then saves a second history. In `old_disks.rs`, one snapshot
among four voters loses nothing, and after two both sides warn and keep their checkpoints.

No rule can prevent that and still bear a dead machine. Take two runs that are alike until a time T. In one, the power fails at T and one voter
never returns. In the other the run goes on and saves more; then a quorum's disks go back to T, and that voter is away. The peers in reach have the
same bytes and get the same messages in both, so they do the same. Waiting for ever would stop the first run, and going on forks the second. Waiting for
every voter would not even do, since all of them may be snapshots, and the only voter knows of no others.

After going back to a snapshot, delete the folder's `votes` file before starting the peer. If the log has forked, `swarmstep recover --force` makes it one again.

These leave no more trace than a snapshot does. The first three have tests in `crates/node/src/disk/tests/votes.rs`.

- A false claim.
- The only voter's original, left behind by a move that recorded no read: by reflink, by `cp` within one overlayfs, from a read-only
  mount, by a tool that opens files with `O_NOATIME`, or (once the peer has been claimed or started there) on Windows or a disk mounted `noatime`. The copy is noticed. Delete the original, as `claim` says.
- Among several voters, the original of a folder that was moved and claimed is one old disk, of which the voters bear some.
- An old vote file that is put back, where files have no time of birth, as on Windows, or together with its old `votes.place`.
- Any copy, if the file system gives a file neither a lasting number nor a time of birth, or another number when it is renamed.

The same argument holds for each. An original whose copying left no trace has the bytes and times that it would have with no copy, and must then vote, or no peer could restart.
A backup that is claimed falsely is byte for byte a folder that was moved. Only another voter could tell, and a claim is needed just when too few of them can seat the peer.

This page once made the same argument for a vote file that is moved aside and back, or put back by a hard link and touched. It was wrong, since the rest of that folder is newer
and can say so. The peer now notes the place of each vote file in `votes.place`, after the file is synced, and a file that was born before that one has no vote. The note is never synced:
one that is old or torn accuses nothing, so it adds no wait to a vote. Both expected failures now pass unchanged.
