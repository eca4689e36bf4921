# The bugs

One page for each, worst kind first. Most were found in a review of b89677d. A bug is *narrowed* if part of it is left. Whatever is left has a test that is
expected to fail, and a line among [the known issues](../../docs/limits.md). It is *a limit* if no system could mend the rest, and then has a passing test of what does hold. `make bugs` runs [the first reproductions](../../outside/README.md) on real processes.

Some limits [seem to have no complete fix](no-complete-fix.md). [The costs](costs.md) has the rates before and after.

## Lost data

| | what happened | now |
| --- | --- | --- |
| [LOST 1](lost-01-forged-checkpoint-saved.md) | any member could have weights of its own called saved | fixed |
| [LOST 2](lost-02-saved-checkpoints-deleted-after-a-fork.md) | sound disks deleted saved checkpoints after a recovery or a fork | a limit |
| [LOST 3](lost-03-recover-gives-up-unsaid.md) | `recover` says that nothing saved is lost, and gives up saved checkpoints | fixed |
| [LOST 4](lost-04-saved-checkpoint-not-copied.md) | the saved checkpoint was not copied as its holders left | a limit |
| [LOST 5](lost-05-lost-copies-still-count.md) | a copy that had rotted or been removed still counted | fixed |
| [LOST 6](lost-06-failed-read-taken-for-damage.md) | one failed read was taken for damage | fixed |
| [LOST 7](lost-07-old-disks-vote.md) | old disks vote before they have caught up | a limit |
| [LOST 8](lost-08-commands-destroy-files.md) | commands destroy files that they did not make | fixed |
| [LOST 9](lost-09-musters-forget-the-head.md) | after sixteen musters with no quorum, an old state beat all the work since | a limit |
| [LOST 10](lost-10-limit-of-unanchored-epochs.md) | after 65,536 epochs with no quorum nobody can join or recover | fixed |
| [LOST 11](lost-11-old-run-cannot-be-exported.md) | in an old run, `export` and `recover` time out on the log of handovers | fixed |
| [LOST 12](lost-12-backed-epochs-on-full-disks.md) | on full disks peers tell backed epochs that are on no disk | fixed |
| [LOST 13](lost-13-sleeper-in-a-blackout.md) | a blackout through which one peer slept lost backed epochs | fixed |
| [LOST 14](lost-14-rollback-targets-all-recent.md) | a large model had nothing older than two hours to roll back to | fixed |
| [LOST 15](lost-15-backed-epochs-on-slow-disks.md) | where every holder's sync is slower than an epoch, backed epochs were on no disk | fixed |
| [LOST 16](lost-16-restored-organiser-undoes-an-order.md) | from a restored organiser's folder, `recover` says that nothing saved is lost, and loses it | fixed |
| [LOST 17](lost-17-forgotten-holder.md) | voters with damaged states did not wait for a holder that has no vote | fixed |
| [LOST 18](lost-18-recovery-puts-the-floor-back.md) | `recover --force` beside a working quorum loses what was saved during its prompt | fixed |
| [LOST 19](lost-19-backed-epochs-given-up.md) | restarted voters gave up backed epochs after a minute, while their holders were cut off | a limit |
| [LOST 20](lost-20-restarted-holder-deletes-its-journals-base.md) | a restarted holder deleted the state that its journal begins with | fixed |
| [LOST 23](lost-23-failed-step-in-the-replay.md) | one failed read during the journal's replay gave up the backed epochs | fixed |
| [LOST 24](lost-24-journal-replays-a-dead-branch.md) | a journal that forked was replayed along its dead branch | fixed |
| [LOST 25](lost-25-file-not-found-in-the-replay.md) | a file that was not found for a moment during the replay gave up the backed epochs | fixed |
| [LOST 26](lost-26-unopened-update-beside-a-sleeper.md) | a holder that could not open one update took a sleeper's branch and deleted its journal | fixed |
| [LOST 27](lost-27-holder-leaves-the-backed-branch.md) | a holder that had missed the last anchors took a longer branch, and deleted the only journal with the backed epochs | a limit |
| [LOST 28](lost-28-older-program-erases-an-order.md) | an older program erased a folder's order, and every anchor since | fixed |
| [LOST 29](lost-29-restored-signer-votes-again.md) | a warrant's only signer was restored from a backup, and forked the log with the old voters | fixed |

## Wrong answers

| | what happened | now |
| --- | --- | --- |
| [WRONG 1](wrong-01-data-sets-of-different-lengths.md) | data sets of different lengths are accepted, and rows count twice | fixed |
| [WRONG 2](wrong-02-weights-that-share-memory.md) | weights that are tied by sharing memory train as two | fixed |
| [WRONG 3](wrong-03-miscounted-batch.md) | after one `continue` the seals name the wrong rows | a limit |
| [WRONG 4](wrong-04-unsound-update-sealed.md) | deciders sealed an owner's sum of 1e30, and an owner's NaN stopped the run | fixed |
| [WRONG 5](wrong-05-backed-epoch-discarded.md) | a backed epoch is discarded after a plain cut | fixed |
| [WRONG 6](wrong-06-answers-before-catching-up.md) | an old or empty disk answers before it has caught up | a limit |
| [WRONG 7](wrong-07-absurd-sample-count.md) | `step(gradient, 10**6)` takes all of an epoch's weight | fixed |
| [WRONG 8](wrong-08-export-calls-older-the-newest.md) | `export` calls an older checkpoint the newest | fixed |
| [WRONG 9](wrong-09-stale-after-a-pause.md) | after a pause, a stale epoch is told as backed | a limit |
| [WRONG 10](wrong-10-audit-passes-a-ruined-log.md) | `audit` passes a log of random bytes | fixed |
| [WRONG 11](wrong-11-flushed-denormals.md) | `torch.set_flush_denormal(True)` gives a peer other bits | fixed |
| [WRONG 12](wrong-12-model-is-not-the-state.md) | the model or the gradient is not the one that is named | fixed |
| [WRONG 13](wrong-13-saved-before-the-disk-knows.md) | a leader says "saved" before its disk knows | fixed |
| [WRONG 14](wrong-14-idle-swarm-never-backed.md) | where nobody trains, a peer is never backed again | fixed |
| [WRONG 15](wrong-15-order-in-force-unsaid.md) | `rollback` says that its order is not in force when it is | fixed |
| [WRONG 16](wrong-16-interrupt-in-pytorchs-wrapper.md) | after a caught Ctrl-C, the next batch could be sealed with a wrong gradient | fixed |
| [WRONG 20](wrong-20-export-calls-given-up-saved.md) | `export --offline` calls a checkpoint saved that an order on the same disk has given up | fixed |
| [WRONG 21](wrong-21-saved-falls-after-a-recovery.md) | `saved` falls to `None` after a recovery that lost nothing | fixed |
| [WRONG 25](wrong-25-rollback-warns-of-another-history.md) | `rollback` says that a checkpoint of the run's own history may be of another | fixed |
| [WRONG 26](wrong-26-export-with-no-peer.md) | with no peer online, `export` replaces a later export, and gives advice that fails | fixed |
| [WRONG 30](wrong-30-status-misses-a-running-peer.md) | after a start on a full disk, `status` called the peer "not running" for good | fixed |
| [WRONG 31](wrong-31-resized-parameter.md) | after `resize_token_embeddings`, every batch put a wrong gradient into the run | fixed |
| [WRONG 32](wrong-32-sleeper-calls-undone-saved.md) | a peer that slept through a rollback called the undone checkpoints saved | fixed |
| [WRONG 33](wrong-33-revocation-in-force-unsaid.md) | `revoke` said "not in force yet" of a revocation that was | fixed |
| [WRONG 34](wrong-34-undone-epochs-in-the-status.md) | after a long rollback the status kept undone epochs, and blamed a split | fixed |
| [WRONG 35](wrong-35-frozen-ignored.md) | `frozen = []` was ignored in a run that starts from an export | fixed |
| [WRONG 36](wrong-36-audit-counts-a-lost-branch.md) | after a restart or a rollback, `audit` counted a lost branch's epochs as kept | fixed |
| [WRONG 38](wrong-38-scale-lost-behind-a-wrapper.md) | behind a wrapper, `GradScaler`'s scale stayed in the gradients | fixed |
| [WRONG 39](wrong-39-wrapper-tells-an-old-epoch.md) | after `skip()` on Lightning's wrapper, it told an old epoch for good | fixed |
| [WRONG 41](wrong-41-undone-called-given-up.md) | `recover` warned of the loss of epochs that a rollback had undone | fixed |
| [WRONG 42](wrong-42-recovery-undoes-a-rollback.md) | `recover` undid a rollback, and said the opposite | fixed |
| [WRONG 44](wrong-44-paused-peer-not-running.md) | `status` said that a paused peer is not running | fixed |
| [WRONG 45](wrong-45-export-advises-waiting.md) | with fewer than three voters, `export` advised waiting for a save that cannot come | fixed |
| [WRONG 47](wrong-47-batches-that-peer-step-mishandled.md) | `Peer.step` took a number for drawn rows, and dropped repeated batches in silence | fixed |
| [WRONG 48](wrong-48-three-silent-mistakes-of-a-loop.md) | a replaced sampler drew rows, extra state was not loaded, and an interrupt left a batch without its gradient | fixed |
| [WRONG 49](wrong-49-confirmed-by-voters-who-missed-a-warrant.md) | voters who had missed a warrant confirm a first answer that lacks the saved checkpoint | fixed |
| [WRONG 60](wrong-60-loops-that-differ-from-one-process.md) | some kinds of loop or model train differently from one process | **open** |

## Security holes

| | what happened | now |
| --- | --- | --- |
| [HOLE 1](hole-01-papers-kill-a-peer.md) | one message from any invitation kills any peer | fixed |
| [HOLE 2](hole-02-unread-answers-fill-memory.md) | a member that asks and does not read fills a peer's memory | **narrowed** |
| [HOLE 3](hole-03-one-member-replaces-the-weights.md) | one member replaces the weights while a quorum is in touch | **narrowed** |
| [HOLE 4](hole-04-handovers-drop-voters.md) | honest voters signed handovers that dropped voters who were in touch | **narrowed** |
| [HOLE 5](hole-05-parts-from-another-sender.md) | honest owners signed parts that somebody else had sent, and believed a false count | fixed |
| [HOLE 6](hole-06-revoked-invitation-gets-in.md) | `revoke` says "Revoked", and the invitation still gets in | **narrowed** |
| [HOLE 7](hole-07-revoked-voter-votes.md) | a voter that is revoked and invited again with `--no-vote` goes on voting | **narrowed** |
| [HOLE 8](hole-08-swollen-vouchers.md) | an owner swelled the seals until nothing could be saved | fixed |
| [HOLE 9](hole-09-newcomers-kept-out.md) | a stranger, or a revoked volunteer, keeps newcomers out | fixed |
| [HOLE 10](hole-10-claimed-uplinks-stall-the-run.md) | two keys that claim a huge uplink stall the run | **narrowed** |
| [HOLE 11](hole-11-lies-within-the-limits.md) | a member may lie within the limits | **open** |
| [HOLE 12](hole-12-false-guests-put-off-the-seal.md) | one member put off every seal by inventing guests | **narrowed** |
| [HOLE 13](hole-13-order-names-a-revoked-voter.md) | `recover`, `rollback` and `sign` make a revoked volunteer a voter | fixed |
| [HOLE 14](hole-14-invitations-from-a-backup.md) | from a backup, `revoke` refuses, and `invite` gives a vote or a revoked invitation | **narrowed** |

## Hangs and crashes

| | what happened | now |
| --- | --- | --- |
| [HANG 1](hang-01-skipped-batches.md) | a loop that skipped one batch in twenty never closed an epoch | fixed |
| [HANG 2](hang-02-owner-never-sums.md) | one owner whose disk stalled stopped the whole swarm | **narrowed** |
| [HANG 3](hang-03-hung-mark.md) | one trainer's hung disk stopped a small swarm | fixed |
| [HANG 4](hang-04-voters-leave-in-a-long-epoch.md) | voters who left during a long epoch were not replaced | **narrowed** |
| [HANG 5](hang-05-quick-peer-only-skips.md) | one quick peer that only skipped stopped everybody | fixed |
| [HANG 6](hang-06-named-peer-emptied.md) | the peer that invitations name never comes back from an empty disk | **narrowed** |
| [HANG 7](hang-07-forked-peer-holds-up-the-quorum.md) | a forked peer's hails kept the true quorum from starting | fixed |
| [HANG 8](hang-08-rounds-stall-under-dropouts.md) | while many peers keep dropping out, a round lasts for minutes | **narrowed** |
| [HANG 9](hang-09-slow-disk-fills-memory.md) | a holder with a slow disk queued states without bound | fixed |
| [HANG 10](hang-10-one-slow-disk-stops-saving.md) | one slow disk among three holders stopped the saving | fixed |
| [HANG 11](hang-11-lamb-idle-tensor.md) | LAMB ended a run once a tensor had had no gradient for 900 epochs | fixed |
| [HANG 12](hang-12-step-overflows.md) | an update whose step overflowed was tried for ever | fixed |
| [HANG 13](hang-13-clipped-batches-refused.md) | batches that were clipped to the limit were refused once summed | fixed |
| [HANG 14](hang-14-small-data-set-skips.md) | few trainers on the smallest data set skipped again and again | **narrowed** |
| [HANG 15](hang-15-address-never-written.md) | an address that came while the disk was full is never written | fixed |
| [HANG 16](hang-16-ahead-peer-silent.md) | a peer that was ahead was silent until the swarm had counted up to it | fixed |
| [HANG 17](hang-17-rollback-wedges-round.md) | a rollback to the newest seal wedged the round | fixed |
| [HANG 18](hang-18-unread-standard-error.md) | standard error that nobody reads freezes the peer | fixed |
| [HANG 19](hang-19-refusals-to-start.md) | a peer does not start on a full disk, or with an unreadable file that it could do without | fixed |
| [HANG 20](hang-20-no-wait-before-the-first-save.md) | before the first save, a waiting peer blames the network or gives up | fixed |
| [HANG 21](hang-21-hung-mark-stops-the-host.md) | one hung disk stopped a swarm with few dialable peers | fixed |
| [HANG 22](hang-22-fourth-invitation-ends-saving.md) | a fourth invitation could end the saving | fixed |
| [HANG 23](hang-23-idle-quorum-and-trainers-stay-apart.md) | after one cut, voters that do not train and the trainers never met again | fixed |
| [HANG 24](hang-24-absent-invitations-keep-seats.md) | where machines shared an invitation, two quits in good order ended the saving | **narrowed** |
| [HANG 25](hang-25-resignation-never-withdrawn.md) | a resignation for a full disk was never withdrawn | fixed |
| [HANG 26](hang-26-python-peer-never-leaves.md) | a Python peer with a hung disk did not leave on SIGTERM | fixed |
| [HANG 27](hang-27-leaving-cut-short.md) | SIGTERM to a trainer and its workers cut its leaving short | fixed |
| [HANG 28](hang-28-sigterm-swallowed.md) | a PyTorch peer could swallow SIGTERM and train on | fixed |
| [HANG 29](hang-29-lapsed-addresses.md) | after a blackout, waiting voters whose addresses had lapsed never made a quorum | fixed |
| [HANG 30](hang-30-holder-fills-its-own-disk.md) | a holder whose own checkpoints had filled its disk never deleted them | **narrowed** |
| [HANG 31](hang-31-slow-vote-file.md) | a voter whose disk took seconds to sync stopped all anchors | fixed |
| [HANG 32](hang-32-revocations-end-the-saving.md) | two revocations in a row ended the saving, and `revoke` did not say so | fixed |
| [HANG 33](hang-33-voters-drawn-to-a-branch-without-witnesses.md) | after a short cut, voters were drawn again and again to a branch whose state they refuse | fixed |
| [HANG 35](hang-35-failed-read-ends-the-peer.md) | a failed read just before its first answer ended the peer | fixed |
| [HANG 36](hang-36-unreadable-state-still-offered.md) | one voter's unreadable state file keeps a restarted swarm of three waiting | fixed |
| [HANG 37](hang-37-wiped-servers-keep-the-guard-up.md) | if all dialable peers are wiped while an update spreads, the swarm can stop for good | **narrowed** |
| [HANG 38](hang-38-deleted-state-stays-open.md) | a restarted peer with frozen tensors keeps a deleted state file open, and can fill a small disk | **open** |

## Other broken promises

| | what happened | now |
| --- | --- | --- |
| [LATE 1](late-01-named-peers-are-a-server.md) | once the peers that an invitation names are gone, nobody gets in | **narrowed** |
| [LATE 2](late-02-name-not-looked-up-again.md) | a peer with any company never looks up the invitation's name again | fixed |
| [LATE 3](late-03-pairs-that-cannot-connect.md) | pairs that cannot connect stall rounds, start branches, and are never counted | **narrowed** |
| [LATE 4](late-04-updates-before-state.md) | stragglers fetched updates before the state that they needed first | fixed |
| [LATE 5](late-05-lamb-newcomers.md) | with LAMB at 400M a newcomer never caught up | fixed |
| [LATE 6](late-06-newcomer-checks-every-handover.md) | a newcomer to an old run must first check every handover | **narrowed** |
| [LATE 7](late-07-monthly-cap-forgotten.md) | the monthly cap is forgotten on a full disk, or after a jump of the clock | **narrowed** |
| [LATE 8](late-08-fast-host-gives-up.md) | a host with a fast uplink gave healthy rounds up | **narrowed** |
| [LATE 9](late-09-other-late-seeds.md) | other ways of being late | **open** |
| [LATE 10](late-10-stutter-copies-and-last-epochs.md) | peers that barely run, copied folders, and trainers that stop together | **narrowed** |
| [LATE 11](late-11-hung-voters-hide-a-lost-quorum.md) | a swarm that lacks a quorum because disks hang names the wrong wait | **narrowed** |
| [LATE 12](late-12-round-that-nobody-can-call-on.md) | a round whose host could not be dialled shut the others out | fixed |
| [LATE 13](late-13-swamped-downlinks.md) | a swarm on thin links kept falling apart | **narrowed** |
| [LATE 14](late-14-first-answer-waits-for-a-seat.md) | with a large model, the first answer after a start can miss the minute | **narrowed** |
| [LATE 15](late-15-minute-with-nobody-away.md) | after a blackout with a sleeper, voters wait a minute though nobody is away | **narrowed** |
| [LATE 16](late-16-checkpoint-saved-an-epoch-late.md) | among fast and slow peers, a checkpoint can go unsaved until the next | **narrowed** |
| [LATE 17](late-17-backed-false-for-seconds.md) | with quick epochs, `backed` stayed false for seconds with no fault | fixed |
| [LATE 18](late-18-waiting-peer-blames-its-batches.md) | a peer that waited for a quorum was told to use smaller batches | fixed |
| [LATE 19](late-19-forked-peers-and-schedulers.md) | a peer in a forked child was mute and did not leave in good order, and two schedulers raised | **narrowed** |
| [LATE 30](late-30-minute-begins-anew-after-an-order.md) | after an order, a swarm at rest could wait again for those who are away | fixed |
| [LATE 31](late-31-wrong-wait-beside-a-sleeper.md) | beside a sleeper, a voter whose own minute was over named the wrong wait | fixed |
| [LATE 32](late-32-invitations-address-seldom-tried.md) | a peer that had restarted behind a cut seldom tried its invitation's address | fixed |
| [LATE 33](late-33-paused-before-its-first-answer.md) | a peer that was paused between its seat and its first answer waited a minute | fixed |
| [LATE 34](late-34-old-anchor-called-fresh.md) | an anchor that was finished long after its round kept its voters apart | fixed |
| [LATE 35](late-35-absent-voters-kept-on-slow-links.md) | where updates spread slowly, voters who had gone were never replaced | fixed |
| [LATE 40](late-40-slow-name-never-found.md) | a name whose lookup took over 4 s was never found | fixed |
| [LATE 41](late-41-donor-declines-after-a-cut.md) | after a short cut, a scripted donor declined every request for most of a minute: the fault was in the test | fixed |
| [LATE 45](late-45-moved-peer-keeps-its-address.md) | a dialable peer that moved kept its old address, and was shut out if another peer got it | **narrowed** |
| [LATE 46](late-46-members-left-in-a-replaced-round.md) | members whose host changed as a round was begun again stayed in the old round | fixed |
| [LATE 47](late-47-first-answer-after-a-sole-servers-return.md) | after a sole server's return, a restarted peer can miss the minute | **open** |
| [LATE 48](late-48-failed-mark-not-tried-again.md) | a peer that fell behind on a full disk could stay behind once it had room | **narrowed** |
| [LATE 49](late-49-silent-wait-after-a-seat.md) | a peer that had a seat in an anchored round could wait a minute without saying why | fixed |
| [LATE 50](late-50-guests-wait-out-the-backoff.md) | after many restarts of one epoch, a round without a quorum kept its guests waiting | fixed |
| [LATE 52](late-52-round-with-an-owner-that-refuses.md) | a round can stall for minutes on an owner that refuses every part | **open** |
| [LATE 53](late-53-labs-rollback-to-a-deleted-checkpoint.md) | the lab's organiser can order a state that nobody has, and the swarm waits for good | fixed |
| [LATE 54](late-54-three-untraced-waits.md) | waits last some seconds beyond their cause | **open** |
| [LATE 55](late-55-second-confirmation-waits.md) | without a quorum, the first answer after a skip came three seconds late | fixed |
| [LATE 56](late-56-a-crowd-is-late.md) | a crowd of newcomers takes longer than a minute | **open** |
| [LATE 57](late-57-frozen-receivers.md) | frozen receivers make a sound uplink seem choked | **open** |

## The checks themselves

| | what happened | now |
| --- | --- | --- |
| [CHECK 1](check-01-kind-faults.md) | the lab's faults were kinder than real ones | fixed |
| [CHECK 2](check-02-silent-excuses.md) | runs passed that had lost saved checkpoints, shut newcomers out or never saved again | **narrowed** |
| [CHECK 3](check-03-false-alarms.md) | the checker blamed peers for what they could not have done | fixed |
| [CHECK 4](check-04-lure-test-passed-by-its-seed.md) | the test against luring a peer passed only by its seed | **narrowed** |
| [CHECK 5](check-05-word-of-a-move-takes-no-time.md) | the checker took word of a move to need no time | fixed |
| [CHECK 6](check-06-false-alarms-with-disk-faults.md) | three false alarms in storms with disk faults | fixed |
| [CHECK 7](check-07-votes-of-a-quitting-peer.md) | the checker missed the restart of voters that had voted as they quit | fixed |
| [CHECK 8](check-08-old-lock-finished-after-a-restart.md) | the checker took an anchor that was finished after a restart for a new one | fixed |
| [CHECK 9](check-09-backed-updates-lost-in-no-blackout.md) | the checker passed backed updates that restarted voters lost in no blackout | fixed |
| [CHECK 10](check-10-silent-client-called-unbacked.md) | the check from outside called a peer unbacked whose client had not looked for 3 s | fixed |
