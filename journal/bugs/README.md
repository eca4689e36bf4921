# The bugs

One page for each, worst kind first. Most of the first were found in a review of b89677d, and those from 100 on by independent tests of 31daad28. A bug is *narrowed* if part of it is left. Whatever is left has a test that is
expected to fail, and a line among [the known issues](../../README.md#known-issues). It is *a limit* if no system could mend the rest, and then has a passing test of what does hold. `make bugs` runs [the first reproductions](../../outside/README.md) on real processes.

Some limits [seem to have no complete fix](no-complete-fix.md). [The costs](costs.md) has the rates before and after.

## Lost data

| | what happened | now |
| --- | --- | --- |
| [LOST 1](lost-01-forged-checkpoint-saved.md) | any member could have weights of its own called saved | fixed |
| [LOST 2](lost-02-saved-checkpoints-deleted-after-a-fork.md) | sound disks deleted saved checkpoints after a recovery or a fork | fixed |
| [LOST 3](lost-03-recover-gives-up-unsaid.md) | `recover` says that nothing saved is lost, and gives up saved checkpoints | fixed |
| [LOST 4](lost-04-saved-checkpoint-not-copied.md) | the saved checkpoint was not copied as its holders left | a limit |
| [LOST 5](lost-05-lost-copies-still-count.md) | a copy that had rotted or been removed still counted | fixed |
| [LOST 6](lost-06-failed-read-taken-for-damage.md) | one failed read was taken for damage | fixed |
| [LOST 7](lost-07-old-disks-vote.md) | old disks vote before they have caught up | fixed |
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
| [LOST 100](lost-100-late-rollback.md) | a late rollback goes to a checkpoint that every holder has deleted | fixed |
| [LOST 101](lost-101-forced-recovery-gives-up-saves-unsaid.md) | `recover --force` gives up saved checkpoints without its warning | fixed |
| [LOST 102](lost-102-rollback-trusts-a-rotted-file.md) | `rollback` trusts a loan whose file has rotted | fixed |
| [LOST 103](lost-103-missed-rollback-deletes-saves.md) | what a quorum saves after a rollback that it missed is deleted | fixed |
| [LOST 104](lost-104-rollback-is-lost-with-one-disk.md) | a rollback that is "In effect" is lost with one disk | fixed |
| [LOST 105](lost-105-backed-on-a-broken-journal.md) | epochs are backed on journals that are deleted or rotted | a limit |
| [LOST 106](lost-106-cache-deletes-users-shards.md) | the cache deleted the user's own shards | fixed |
| [LOST 201](lost-201-offline-recovery-ends-the-chosen-history.md) | a recovery with the key offline ends the history that was chosen | fixed |
| [LOST 280](lost-280-spare-copy-beside-the-only-one.md) | with the key offline, a forced order's spare copy is kept beside the only one | fixed |
| [LOST 550](lost-550-leaver-stores-nothing.md) | a holder with room for only one more state stores nothing as it leaves | fixed |
| [LOST 690](lost-690-order-forgets-older-checkpoints.md) | after a rollback by seal, the holders deleted the checkpoints before it | fixed |
| [LOST 722](lost-722-new-folders-are-not-synced.md) | a power cut could take the folders that five commands make | fixed |
| [LOST 1861](lost-1861-copy-from-a-forked-log.md) | a peer deleted its copy of a checkpoint that the other side of a forked log had saved | fixed |
| [LOST 2050](lost-2050-two-snapshots-of-four.md) | two snapshots among four voters lose a saved checkpoint if a sound voter is 41 s late | fixed |
| [LOST 2051](lost-2051-fork-is-forgotten.md) | a peer forgets that the log has forked, and deletes its copy of the other side's checkpoint | fixed |
| [LOST 2052](lost-2052-idle-quorum-discards-work.md) | an idle first peer comes back, and all that its friend did meanwhile is discarded | **narrowed** |
| [LOST 2252](lost-2252-shard-deletes-other-shards.md) | `shard` deleted shards that it had not written | fixed |
| [LOST 2257](lost-2257-export-replaces-a-saved-checkpoint.md) | `export` replaced a file's saved checkpoint with a state that lacked it | fixed |
| [LOST 2259](lost-2259-backup-over-the-organisers-folder.md) | a backup that was put back over the organiser's folder lost a confirmed amendment unsaid | fixed |

## Wrong answers

| | what happened | now |
| --- | --- | --- |
| [WRONG 1](wrong-01-data-sets-of-different-lengths.md) | data sets of different lengths are accepted, and rows count twice | fixed |
| [WRONG 2](wrong-02-weights-that-share-memory.md) | weights that are tied by sharing memory train as two | fixed |
| [WRONG 3](wrong-03-miscounted-batch.md) | after one `continue` the seals name the wrong rows | a limit |
| [WRONG 4](wrong-04-unsound-update-sealed.md) | deciders sealed an owner's sum of 1e30, and an owner's NaN stopped the run | fixed |
| [WRONG 5](wrong-05-backed-epoch-discarded.md) | a backed epoch is discarded after a plain cut | fixed |
| [WRONG 6](wrong-06-answers-before-catching-up.md) | an old or empty disk answers before it has caught up | fixed |
| [WRONG 7](wrong-07-absurd-sample-count.md) | `step(gradient, 10**6)` takes all of an epoch's weight | fixed |
| [WRONG 8](wrong-08-export-calls-older-the-newest.md) | `export` calls an older checkpoint the newest | fixed |
| [WRONG 9](wrong-09-stale-after-a-pause.md) | after a pause, a stale epoch is told as backed | fixed |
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
| [WRONG 60](wrong-60-loops-that-differ-from-one-process.md) | some kinds of loop train differently from one process | fixed |
| [WRONG 100](wrong-100-voters-miss-a-plain-rollback.md) | voters who missed a plain rollback answer from the undone state | fixed |
| [WRONG 101](wrong-101-ended-with-a-discarded-branch.md) | a trainer is told that the run has ended, with a discarded branch in its model | fixed |
| [WRONG 102](wrong-102-backed-behind-a-cut.md) | a peer that is cut off calls old parameters backed | fixed |
| [WRONG 103](wrong-103-last-state-of-two-is-never-saved.md) | a run that ends with two peers online never saves its last state | fixed |
| [WRONG 104](wrong-104-offline-export-gives-undone-weights.md) | `export --offline` writes weights that a rollback undid | fixed |
| [WRONG 105](wrong-105-two-peers-in-one-folder.md) | with `lock` deleted, two peers share a key and back two histories | fixed |
| [WRONG 106](wrong-106-export-says-that-nothing-is-saved.md) | `export` says that nothing is saved, when it cannot know | fixed |
| [WRONG 107](wrong-107-spike-warning-names-a-deleted-checkpoint.md) | the warning of a spike names a checkpoint that no disk has | a limit |
| [WRONG 108](wrong-108-saved-is-none-after-a-rollback.md) | `saved` is `None` for the checkpoint that a rollback went back to | fixed |
| [WRONG 109](wrong-109-long-absence-leaves-a-state.md) | a long absence leaves a state on a holder's disk for good | fixed |
| [WRONG 110](wrong-110-wrapped-model-weighs-double.md) | a wrapped model weighed double | fixed |
| [WRONG 111](wrong-111-side-loss-sets-the-weight.md) | a side loss set the whole batch's weight | fixed |
| [WRONG 112](wrong-112-two-tasks-lose-their-coefficients.md) | two tasks lost their coefficients | fixed |
| [WRONG 113](wrong-113-mean-by-channel-ignores-the-rows.md) | a mean in two stages ignored the batch size | fixed |
| [WRONG 114](wrong-114-compiled-model-counts-its-padding.md) | compiling or checkpointing made padding count | fixed |
| [WRONG 115](wrong-115-accumulation-rescales-added-terms.md) | accumulation rescaled a term that the loop added | fixed |
| [WRONG 116](wrong-116-byte-labels-weigh-by-rows.md) | labels in uint8 weighed by rows | fixed |
| [WRONG 117](wrong-117-second-optimizer-misscales-steps.md) | after a second `Optimizer`, accumulated steps had a random scale | fixed |
| [WRONG 118](wrong-118-backward-with-inputs.md) | `backward(inputs=...)` accumulated a mean of means | fixed |
| [WRONG 119](wrong-119-trainer-multiplies-the-gradient.md) | `Trainer` handed in N times the gradient | fixed |
| [WRONG 120](wrong-120-short-step-shrinks-its-gradient.md) | a short step counted in full, with a part of its gradient | fixed |
| [WRONG 121](wrong-121-own-loss-weighs-by-rows.md) | a padded loss of one's own weighed by rows | fixed |
| [WRONG 122](wrong-122-rare-class-left-out.md) | a rare class is left out as a faulty machine's work | **narrowed** |
| [WRONG 123](wrong-123-statistics-exploded.md) | running statistics exploded | fixed |
| [WRONG 124](wrong-124-own-create-optimizer.md) | a `Trainer` with its own `create_optimizer` trained alone | fixed |
| [WRONG 125](wrong-125-held-out-rows-trained-on.md) | a sampler that kept rows out was replaced | fixed |
| [WRONG 126](wrong-126-loaders-own-work-dropped.md) | a loader's own `__iter__`, and Lightning's reloading, were dropped | fixed |
| [WRONG 127](wrong-127-second-fit-mixes-gradients.md) | a second `fit()` let DDP mix the ranks' gradients | fixed |
| [WRONG 128](wrong-128-faulty-trainer-after-a-restart.md) | after a restart a faulty trainer counts for good | fixed |
| [WRONG 129](wrong-129-reshuffled-floats-passed.md) | reshuffled floats passed the trainers' comparison | fixed |
| [WRONG 130](wrong-130-other-text-passed-for-a-folder.md) | other text passed for another folder | fixed |
| [WRONG 131](wrong-131-bfloat16-scrambled-batchnorm.md) | bfloat16 scrambled BatchNorm's statistics | fixed |
| [WRONG 132](wrong-132-large-integers-stuck.md) | integer buffers stuck far below 2^24 | fixed |
| [WRONG 133](wrong-133-float64-buffer-was-rounded.md) | the constructor rounded a float64 buffer | fixed |
| [WRONG 134](wrong-134-zero-grad-leaves-assigned-gradients.md) | `zero_grad(set_to_none=False)` left a loop's own gradients | fixed |
| [WRONG 135](wrong-135-first-charters-clip-norm.md) | Python went by the first charter's `clip_norm` | fixed |
| [WRONG 136](wrong-136-adapter-lost-its-frozen-half.md) | `export --adapter` left out an adapter's frozen half | fixed |
| [WRONG 137](wrong-137-ranks-evaluate-every-row.md) | every rank evaluated every row | fixed |
| [WRONG 138](wrong-138-muon-steps-halves-apart.md) | Muon takes a matrix that a shard's end cuts for two | fixed |
| [WRONG 139](wrong-139-trainers-draw-the-same-masks.md) | all `Trainer` volunteers drew the same masks | fixed |
| [WRONG 140](wrong-140-drops-in-a-cut-are-not-counted.md) | `batches_dropped` misses what a cut costs | fixed |
| [WRONG 141](wrong-141-run-trains-past-its-end.md) | a run trains through its confirmed end | fixed |
| [WRONG 142](wrong-142-taken-back-amendment-undoes-a-later-one.md) | a change that was taken back, or a pending schedule, undoes a later one | fixed |
| [WRONG 143](wrong-143-late-cool-down.md) | a cool-down that is signed late ends the run at once | fixed |
| [WRONG 144](wrong-144-confirmed-rate-is-not-used.md) | `amend` confirms a rate that the steps do not use | fixed |
| [WRONG 145](wrong-145-overruled-voters-confirm-an-amendment.md) | voters whom a rollback has overruled confirm an amendment | fixed |
| [WRONG 146](wrong-146-resume-drops-the-amendments.md) | a resumed run steps at the unamended rate | fixed |
| [WRONG 147](wrong-147-follow-says-a-resumed-run-has-ended.md) | `export --follow` says that a resumed run has ended | fixed |
| [WRONG 148](wrong-148-credit-forgets-all-before-a-gap.md) | one absence of the first peer erases all earlier credit | fixed |
| [WRONG 149](wrong-149-credit-goes-to-the-last-user.md) | a second invitation in a folder takes the first's credit | fixed |
| [WRONG 150](wrong-150-power-cut-ruins-the-audit.md) | a power cut makes `audit` and `credit` report tampering for good | fixed |
| [WRONG 151](wrong-151-interrupted-list.md) | an interrupted list is never invited | fixed |
| [WRONG 152](wrong-152-backup-checks-one-row.md) | a restored folder checks only a list's first row | fixed |
| [WRONG 153](wrong-153-jobs-that-learn-no-next-token.md) | a BART job learned to copy its input, and BERT read ahead | fixed |
| [WRONG 154](wrong-154-text-becomes-token-zero.md) | `shard` turned all the text into token 0 | fixed |
| [WRONG 155](wrong-155-garbage-first-weights.md) | `init` signed first weights that were garbage, or random | fixed |
| [WRONG 156](wrong-156-shard-garbles-text.md) | `shard` garbled text | fixed |
| [WRONG 157](wrong-157-shard-leaves-text-out.md) | `shard` left text out, unsaid | fixed |
| [WRONG 158](wrong-158-lowered-cap-is-forgotten.md) | a lowered cap was forgotten at the next start | fixed |
| [WRONG 159](wrong-159-outage-repeats-cached-rows.md) | in an outage the cached rows were trained on again and again | fixed |
| [WRONG 160](wrong-160-status-after-pause-and-amend.md) | `status` had the wrong phase, target and advice | fixed |
| [WRONG 161](wrong-161-held-out-is-the-runs-text.md) | `--held-out` took the run's own text at another size of shard | fixed |
| [WRONG 162](wrong-162-one-bit-lifts-the-cap.md) | one bit in `caps.json` lifted the cap | fixed |
| [WRONG 163](wrong-163-sole-decider-errs-alike.md) | a sole decider that errs alike twice seals a wrong state | a limit |
| [WRONG 220](wrong-220-discarded-batch-counts.md) | a batch that a connector's loop threw away still counted | fixed |
| [WRONG 222](wrong-222-races-between-streams.md) | work on a card was not ordered between threads | fixed |
| [WRONG 231](wrong-231-order-puts-amendments-out-of-force.md) | a forced recovery puts confirmed amendments out of force | fixed |
| [WRONG 232](wrong-232-rollback-delivers-an-abandoned-amendment.md) | a rollback delivers an abandoned amendment unsaid | fixed |
| [WRONG 233](wrong-233-cool-down-planned-in-a-pause.md) | a cool-down that is planned in a pause ends the run at its full rate | fixed |
| [WRONG 235](wrong-235-status-counts-down-to-a-withdrawn-end.md) | `status` counts down to an end that was taken back | fixed |
| [WRONG 250](wrong-250-buffer-set-once-was-taken-back.md) | a buffer that the loop set once was taken back | fixed |
| [WRONG 251](wrong-251-late-buffers-differed-unsaid.md) | late buffers and extra state differed between peers unsaid | fixed |
| [WRONG 252](wrong-252-counts-never-left-zero.md) | counts by class never left zero | fixed |
| [WRONG 253](wrong-253-large-batch-taken-for-faulty.md) | a large batch was taken for faulty by its buffer | fixed |
| [WRONG 254](wrong-254-late-frozen-layer-diluted.md) | a layer that was frozen after joining diluted the gradient | fixed |
| [WRONG 255](wrong-255-late-pruning-passed.md) | pruning after joining passed unnoticed | fixed |
| [WRONG 256](wrong-256-encoder-got-the-decoders-weights.md) | an encoder got a published decoder's weights | fixed |
| [WRONG 265](wrong-265-optimizers-other-parameters.md) | what else the loop's optimizer trained was dropped | fixed |
| [WRONG 266](wrong-266-set-epoch-never-called.md) | a data set's `set_epoch` was never called | fixed |
| [WRONG 267](wrong-267-best-model-told-as-the-state.md) | the best checkpoint was told as the swarm's state | fixed |
| [WRONG 269](wrong-269-own-all-reduce-in-one-peer.md) | `DistributedOptimizer` did not notice a loop's own `all_reduce` | fixed |
| [WRONG 285](wrong-285-a-count-is-misread.md) | Some ways of dividing a loss get the wrong weight | fixed |
| [WRONG 286](wrong-286-gradients-made-in-other-ways.md) | A gradient that no plain `backward()` made gets the wrong weight | fixed |
| [WRONG 290](wrong-290-another-models-tokens.md) | `init` signs shards that another model's tokenizer made | fixed |
| [WRONG 295](wrong-295-end-is-told-after-a-resume.md) | a trainer is told of an end that has been taken back | fixed |
| [WRONG 300](wrong-300-faulty-majority-in-one-group.md) | faulty trainers count if they are most of one group | fixed |
| [WRONG 301](wrong-301-codecs-noise-is-clipped.md) | with Muon, `clip_norm` counts the codec's noise | fixed |
| [WRONG 302](wrong-302-status-of-a-backup.md) | `status` of a backup shows the live peer | fixed |
| [WRONG 307](wrong-307-missed-forced-warrant.md) | voters who missed a forced recovery answer without what was saved | a limit |
| [WRONG 308](wrong-308-averaging-while-samples-lack.md) | a peer says `averaging` for as long as its round lacks samples | fixed |
| [WRONG 310](wrong-310-interrupted-amend.md) | an interrupted `amend` is called done | fixed |
| [WRONG 380](wrong-380-overwritten-buffer-is-averaged.md) | a buffer that batches overwrite with samples was averaged | fixed |
| [WRONG 381](wrong-381-undeclared-unknown-token.md) | `shard` missed an unknown token that only tokenizer.json names | fixed |
| [WRONG 382](wrong-382-utf8-read-as-utf16.md) | `shard` read UTF-8 as UTF-16 | fixed |
| [WRONG 383](wrong-383-raw-json-is-sharded.md) | `shard` took JSON lines under another suffix for text | fixed |
| [WRONG 384](wrong-384-failed-train-forgets-a-cap.md) | a `train` that failed early forgot a lowered cap | fixed |
| [WRONG 386](wrong-386-optimizers-aims-are-dropped.md) | a connector dropped an optimizer's `maximize`, hooks and rates of 0 | fixed |
| [WRONG 387](wrong-387-old-rotary-table.md) | a job computed with the rotary table of the run before | fixed |
| [WRONG 388](wrong-388-quantized-weights.md) | a job took quantized `weights` for frozen ones | fixed |
| [WRONG 390](wrong-390-consent-shows-the-first-traffic.md) | `train` asks for consent with the traffic of the run's first settings | fixed |
| [WRONG 393](wrong-393-dropped-batch-lives-in-a-buffer.md) | a dropped batch's garbage lived on in a buffer | fixed |
| [WRONG 400](wrong-400-batch-with-no-pass-counts.md) | a batch with no backward pass counted under a connector | fixed |
| [WRONG 401](wrong-401-tried-wrapper-mixed-once.md) | a DDP wrapper that had been tried out still mixed one gradient | fixed |
| [WRONG 402](wrong-402-evaluated-checkpoint-told-as-the-state.md) | a checkpoint that Lightning evaluated was told as the swarm's state | fixed |
| [WRONG 450](wrong-450-faults-that-look-sound.md) | a faulty machine counts if it is alone, or its gradients are not far too large | **narrowed** |
| [WRONG 451](wrong-451-own-data-looks-faulty.md) | a volunteer whose own data gives far larger gradients is left out | **narrowed** |
| [WRONG 480](wrong-480-amend-takes-itself-back.md) | an `amend` that is run twice takes itself back | fixed |
| [WRONG 481](wrong-481-failed-order-is-taken-for-delivered.md) | an order that failed before its delivery is taken for delivered | fixed |
| [WRONG 484](wrong-484-rollback-raises-a-held-rate.md) | a rollback changes the rate at which a cool-down was called off | fixed |
| [WRONG 485](wrong-485-rollback-loses-a-final-rate.md) | a rollback into the warm-up loses a cool-down's final rate | fixed |
| [WRONG 486](wrong-486-close-leaves-a-restarted-peer-waiting.md) | `amend --close` says that a restarted peer will leave, and it waits for ever | fixed |
| [WRONG 487](wrong-487-follow-skips-the-optimizers-state.md) | `export --follow --optimizer` takes a file without the optimizer's state for its own | fixed |
| [WRONG 488](wrong-488-listing-ends-the-run.md) | `amend` with no change delivers an end that was never pasted | fixed |
| [WRONG 520](wrong-520-cut-off-loop-is-told-of-an-old-end.md) | a busy loop that is cut off is told of an end that has been taken back | fixed |
| [WRONG 521](wrong-521-export-trusts-a-voter-in-doubt.md) | `export` trusts a voter that is in doubt | fixed |
| [WRONG 541](wrong-541-order-brings-an-unpasted-amendment.md) | a forced order puts in force an amendment that was never pasted | fixed |
| [WRONG 591](wrong-591-loser-of-a-long-cut-is-not-told.md) | the loser of a long cut is not told that its epochs were discarded | fixed |
| [WRONG 610](wrong-610-backups-order-loses-an-amendment.md) | a forced order from a backup loses an amendment, and only warns | fixed |
| [WRONG 611](wrong-611-abandoned-order-takes-force.md) | a rollback takes force after `sign --abandon` | fixed |
| [WRONG 612](wrong-612-rival-amendment-wins-a-rollback.md) | at a rollback, a rival list of amendments can replace the confirmed one | fixed |
| [WRONG 616](wrong-616-order-for-overruled-peers-drops-an-amendment.md) | an order for overruled peers drops an amendment that was confirmed offline | fixed |
| [WRONG 618](wrong-618-credit-misses-a-rollback.md) | `credit` counts undone epochs if its peer was off for two rollbacks | fixed |
| [WRONG 619](wrong-619-three-small-false-words.md) | `export`, `invite` and `audit` each say a small false thing | fixed |
| [WRONG 640](wrong-640-all-ranks-count-weighs-on-each.md) | a sum over all ranks' tokens weighed once for each rank | fixed |
| [WRONG 641](wrong-641-cleared-batches-count.md) | batches counted though `zero_grad()` had cleared their gradients | fixed |
| [WRONG 642](wrong-642-mean-times-its-share.md) | a mean that the loop multiplied by its tokens weighed by them again | fixed |
| [WRONG 643](wrong-643-short-steps-shrink.md) | a short step shrank if the loop accumulated by hand | fixed |
| [WRONG 644](wrong-644-equal-counts-taken-for-a-total.md) | counts that were equal by chance were taken for their step's total | fixed |
| [WRONG 647](wrong-647-overfit-batches-ignored.md) | Lightning's `overfit_batches` trained on all rows | fixed |
| [WRONG 672](wrong-672-guide-rounds-an-export.md) | the guide's way of loading an export rounded the training away | fixed |
| [WRONG 673](wrong-673-proportions-by-chance.md) | a wrongly weighed step counted if its counts had the proportions of the step before | fixed |
| [WRONG 691](wrong-691-lifted-cap-comes-back.md) | `train` put back a monthly cap that `join` had lifted | fixed |
| [WRONG 692](wrong-692-pause-undoes-an-end.md) | a pause that was set for later undoes a confirmed end | fixed |
| [WRONG 693](wrong-693-misleading-advice.md) | three messages gave a wrong reason, or harmful advice | fixed |
| [WRONG 720](wrong-720-restart-wipes-counts.md) | a restart took sound epochs out of a volunteer's counts, and out of `audit` and `credit` | fixed |
| [WRONG 721](wrong-721-audit-misses-a-long-rollback.md) | `audit` and `credit` counted the epochs that a long rollback had undone | fixed |
| [WRONG 723](wrong-723-last-line-calls-an-epoch-backed.md) | a peer's last line called an unbacked epoch backed | fixed |
| [WRONG 724](wrong-724-batches-dropped-for-an-unreached-branch.md) | `batches_dropped` counted batches that are in the peer's history | fixed |
| [WRONG 725](wrong-725-saved-below-a-rollbacks-target.md) | `saved` fell below the checkpoint that a rollback went to | fixed |
| [WRONG 704](wrong-704-all-ranks-count-in-other-spellings.md) | all ranks' count still weighed on each, unless the factor came last | fixed |
| [WRONG 705](wrong-705-short-steps-loss-too-high.md) | a short step's loss was scaled up though it was the mean | fixed |
| [WRONG 1140](wrong-1140-quorum-goes-back-for-one-peer.md) | a quorum gave up an anchored epoch for one peer's round on the seal before | fixed |
| [WRONG 742](wrong-742-part-delivers-an-unpasted-amendment.md) | naming a part of an amendment that was never pasted delivers all of it | fixed |
| [WRONG 1040](wrong-1040-muon-flattens-experts.md) | Muon took a mixture's stacked experts for one matrix | fixed |
| [WRONG 1041](wrong-1041-no-balancing-loss.md) | a job left out its config's balancing loss | fixed |
| [WRONG 1042](wrong-1042-no-start-token.md) | shards lacked the start token | fixed |
| [WRONG 1043](wrong-1043-data-sets-misread.md) | `shard` took in test splits, cards and Git LFS pointers | fixed |
| [WRONG 1044](wrong-1044-scratch-rates-for-trained-weights.md) | `init` advised rates that spoil trained weights | fixed |
| [WRONG 1045](wrong-1045-held-out-tokenizer.md) | `--held-out` compared tokenizers by their names | fixed |
| [WRONG 1880](wrong-1880-five-wrong-words.md) | five messages said something untrue, or gave bad advice | fixed |
| [WRONG 1881](wrong-1881-late-batch-called-a-standstill.md) | one late batch was called a standstill | fixed |
| [WRONG 910](wrong-910-visits-count-as-machines.md) | `volunteers` took each command's visit for a machine | fixed |
| [WRONG 1060](wrong-1060-rows-repeat-after-restarts.md) | trainers that restarted used rows again, and left others out | fixed |
| [WRONG 1061](wrong-1061-credit-has-a-hole.md) | a reboot of the first peer left a hole in `credit` for good | fixed |
| [WRONG 2150](wrong-2150-other-weights-sent-as-a-movement.md) | under local steps, weights that were only evaluated reached the swarm's state | fixed |
| [WRONG 2151](wrong-2151-model-has-a-trainers-own-weights.md) | under local steps, a saved or evaluated model was a trainer's own, or a mix | fixed |
| [WRONG 2152](wrong-2152-rollback-misses-trainers-moments.md) | under local steps, a rollback did not reach the trainers' moments | fixed |
| [WRONG 2153](wrong-2153-idle-matrix-under-muon.md) | under Muon a matrix with no gradient ran away, and with local steps became NaN and stopped the run | fixed |
| [WRONG 2154](wrong-2154-second-cut-blends-two-movements.md) | under local steps, two contributions of one trainer made a blend of two movements | **narrowed** |
| [WRONG 2155](wrong-2155-guessed-weights-shrink-to-zero.md) | guessed weights shrank to zero | fixed |
| [WRONG 2200](wrong-2200-checks-open-the-data-sets-file.md) | the checks opened a data set's file, and its workers then shared it | fixed |
| [WRONG 2201](wrong-2201-trainers-disagree.md) | trainers had other rows, losses or units, and nothing compared them | fixed |
| [WRONG 2202](wrong-2202-gradient-edits-had-no-effect.md) | under a framework, gradient edits had no effect | fixed |
| [WRONG 2203](wrong-2203-guessed-count-never-tested.md) | with `batch_size`, a guessed count was never tested | fixed |
| [WRONG 2250](wrong-2250-shard-reads-files-of-no-split.md) | test rows reached the shards, while `shard` said that it skipped them | fixed |
| [WRONG 2251](wrong-2251-shard-takes-damaged-files.md) | `shard` dropped or garbled text in silence | fixed |
| [WRONG 2253](wrong-2253-published-model-is-another.md) | `export --hf` published another model than the run's | fixed |
| [WRONG 2254](wrong-2254-padding-token-never-trained.md) | a real token was taken for padding, and never trained | fixed |
| [WRONG 2255](wrong-2255-job-in-force-forgotten.md) | a resumed run forgot its script and its added data, and `eval` took that data for held-out text | fixed |
| [WRONG 2256](wrong-2256-export-calls-a-stale-checkpoint-newest.md) | `export` beside a woken peer called an old checkpoint the newest | fixed |
| [WRONG 2258](wrong-2258-export-just-after-the-end.md) | `export` straight after `amend --end` wrote the checkpoint before the last | fixed |
| [WRONG 2260](wrong-2260-lost-branch-uses-up-planned-epochs.md) | a lost branch uses up the epochs before a planned end | **open** |
| [WRONG 2262](wrong-2262-earlier-runs-text-is-held-out.md) | `eval` takes an earlier run's training text for held-out text | **open** |
| [WRONG 2350](wrong-2350-odd-row-takes-the-loss-scale.md) | one odd row took the loss scale to 1 | fixed |
| [WRONG 2351](wrong-2351-frameworks-never-watch-the-rows.md) | under `Trainer` and Lightning the order of the rows was never watched | fixed |
| [WRONG 2352](wrong-2352-wrapped-model-trains-in-eval-mode.md) | a pretrained model inside a wrapper was trained in `eval()` mode | fixed |
| [WRONG 2353](wrong-2353-old-checkpoints-buffers.md) | an old checkpoint's averaged tensors replaced the swarm's | fixed |
| [WRONG 2354](wrong-2354-evaluation-of-rwkv.md) | under local steps, a batch after an evaluation of RWKV lacked the trainer's own weights | fixed |
| [WRONG 2406](wrong-2406-stranger-counts-before-the-reference-is-sealed.md) | a stranger with another loss counts until the reference is sealed | **open** |
| [WRONG 2356](wrong-2356-scheduled-terms-never-compared.md) | a term with a schedule is never compared with the run's | **open** |
| [WRONG 2357](wrong-2357-restore-loads-an-old-state.md) | after Ctrl-C, `restore()` loaded an old state | fixed |
| [WRONG 2358](wrong-2358-module-never-gets-epoch.md) | a loss that is an `nn.Module` never got `epoch` | fixed |
| [WRONG 2267](wrong-2267-checks-set-a-schedule-back.md) | the checks set a schedule back to epoch 0 | fixed |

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
| [HOLE 14](hole-14-invitations-from-a-backup.md) | from a backup, `revoke` refuses, and `invite` gives a vote or a revoked invitation | fixed |
| [HOLE 100](hole-100-a-quorum-after-the-evening.md) | after one evening, one volunteer's machines are a quorum | **narrowed** |
| [HOLE 101](hole-101-undelivered-revocation.md) | a revocation that reached nobody is shown as done | fixed |
| [HOLE 102](hole-102-other-capitals.md) | other capitals give a revoked name a new invitation | fixed |
| [HOLE 103](hole-103-shard-publishes-the-trash.md) | `shard` published what was in `.Trash`, and doubled Jupyter's copies | fixed |
| [HOLE 104](hole-104-config-passes-the-filter.md) | a config got `attn_implementation` past the filter | fixed |
| [HOLE 105](hole-105-init-reads-a-pickle.md) | `init` unpickled a file that an index named | fixed |
| [HOLE 106](hole-106-switches-are-forgotten.md) | the service dropped `SWARMSTEP_DHT=0` and `SWARMSTEP_UPNP=0` | fixed |
| [HOLE 230](hole-230-revoked-peer-confirms-a-revocation.md) | a revoked peer confirms the next revocation | fixed |
| [HOLE 237](hole-237-failed-read-loses-a-revocation.md) | one failed read loses a revocation | fixed |
| [HOLE 291](hole-291-export-forgets-the-dht-switch.md) | `export` uses the public DHT although the folder remembers that it is off | fixed |
| [HOLE 482](hole-482-pending-revocation-misses-a-later-invitation.md) | a backup's revocation that is delivered later misses the newest invitation | fixed |
| [HOLE 614](hole-614-interrupted-revoke-in-a-backup.md) | in a backup, an interrupted `revoke` is later called done, and misses the invitation in use | fixed |
| [HOLE 615](hole-615-upnp-false-turns-it-on.md) | `SWARMSTEP_UPNP=false` turns port forwarding on | fixed |
| [HOLE 617](hole-617-offline-recovery-forgets-revocations.md) | after a recovery with the key offline, a revoked volunteer gets in | fixed |
| [HOLE 741](hole-741-refused-invite-lets-the-revoked-in.md) | after a refused `invite NAME`, a list lets a revoked volunteer back in | fixed |
| [HOLE 1761](hole-1761-a-strangers-lie-counts-ninefold.md) | a stranger's lie can count as nine honest peers | **open** |
| [HOLE 1200](hole-1200-replaced-script-runs-again.md) | a script that was replaced can run again | fixed |

## Hangs and crashes

| | what happened | now |
| --- | --- | --- |
| [HANG 1](hang-01-skipped-batches.md) | a loop that skipped one batch in twenty never closed an epoch | fixed |
| [HANG 2](hang-02-owner-never-sums.md) | one owner whose disk stalled stopped the whole swarm | fixed |
| [HANG 3](hang-03-hung-mark.md) | one trainer's hung disk stopped a small swarm | fixed |
| [HANG 4](hang-04-voters-leave-in-a-long-epoch.md) | voters who left during a long epoch were not replaced | **narrowed** |
| [HANG 5](hang-05-quick-peer-only-skips.md) | one quick peer that only skipped stopped everybody | fixed |
| [HANG 6](hang-06-named-peer-emptied.md) | the peer that invitations name never comes back from an empty disk | fixed |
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
| [HANG 30](hang-30-holder-fills-its-own-disk.md) | a holder whose own checkpoints had filled its disk never deleted them | fixed |
| [HANG 31](hang-31-slow-vote-file.md) | a voter whose disk took seconds to sync stopped all anchors | fixed |
| [HANG 32](hang-32-revocations-end-the-saving.md) | two revocations in a row ended the saving, and `revoke` did not say so | fixed |
| [HANG 33](hang-33-voters-drawn-to-a-branch-without-witnesses.md) | after a short cut, voters were drawn again and again to a branch whose state they refuse | fixed |
| [HANG 35](hang-35-failed-read-ends-the-peer.md) | a failed read just before its first answer ended the peer | fixed |
| [HANG 36](hang-36-unreadable-state-still-offered.md) | one voter's unreadable state file keeps a restarted swarm of three waiting | fixed |
| [HANG 37](hang-37-wiped-servers-keep-the-guard-up.md) | if all dialable peers are wiped while an update spreads, the swarm can stop for good | fixed |
| [HANG 38](hang-38-deleted-state-stays-open.md) | a restarted peer with frozen tensors keeps a deleted state file open, and can fill a small disk | fixed |
| [HANG 100](hang-100-no-export-after-a-rollback.md) | one lost disk after a rollback leaves nothing to export | fixed |
| [HANG 101](hang-101-lora-classifier-refused-everybody.md) | LoRA for classification, with `base=`, refused everybody | fixed |
| [HANG 102](hang-102-estimated-stepping-batches.md) | reading `estimated_stepping_batches` made the first step raise | fixed |
| [HANG 103](hang-103-skip-while-accumulating.md) | `skip()` while accumulating ended the loop | fixed |
| [HANG 104](hang-104-one-ranks-skip.md) | one rank's `skip()` deadlocked DDP | fixed |
| [HANG 105](hang-105-one-ranks-interrupt-or-failure.md) | an interrupt or a failure on one rank hung the others | fixed |
| [HANG 106](hang-106-sigterm-with-a-second-thread.md) | SIGTERM never ended a program with a second thread | fixed |
| [HANG 107](hang-107-large-buffer-dropped-every-batch.md) | one large value in a buffer dropped every batch | fixed |
| [HANG 108](hang-108-very-large-batches-stall.md) | legal, very large batches stall the run | fixed |
| [HANG 109](hang-109-lightning-after-the-end.md) | Lightning raised if it started after the run's end | fixed |
| [HANG 110](hang-110-export-loses-its-base.md) | the export of a run with a frozen base makes a run that nobody can join | fixed |
| [HANG 111](hang-111-follow-waits-for-an-unsaved-state.md) | `export --follow` waits for ever if the last state is unsaved | fixed |
| [HANG 112](hang-112-damaged-shards-without-end.md) | damaged shards cost 300 MB a minute, for ever | fixed |
| [HANG 113](hang-113-mamba-config-is-damaged.md) | `init` damaged a Mamba-2 config, and signed it | fixed |
| [HANG 114](hang-114-urls-that-cannot-be-fetched.md) | `init` signed URLs that `train` could not fetch | fixed |
| [HANG 115](hang-115-paused-trainer-ignores-its-peer.md) | a paused trainer lost a month, or outstayed the run | fixed |
| [HANG 116](hang-116-start-after-the-close.md) | a start after the close waited for ever | fixed |
| [HANG 117](hang-117-slow-headers.md) | slow headers escaped the deadline | fixed |
| [HANG 118](hang-118-work-at-an-address-out-of-reach.md) | a peer is given work at an address that most cannot dial | fixed |
| [HANG 119](hang-119-journal-fills-the-disk.md) | the journal takes the room for the state that would replace it | fixed |
| [HANG 120](hang-120-leavers-a-second-apart.md) | voters who leave in good order, a second apart, hand nothing over | fixed |
| [HANG 121](hang-121-rollback-names-voters-who-left.md) | `rollback` gives the votes to those who left during its prompt | fixed |
| [HANG 122](hang-122-no-room-after-a-rollback.md) | after a rollback a full disk makes no room | fixed |
| [HANG 123](hang-123-steward-loses-its-place.md) | the organiser's trainer takes the steward's vote | fixed |
| [HANG 124](hang-124-recover-says-that-nothing-is-needed.md) | `recover` says that a stuck swarm needs nothing | fixed |
| [HANG 125](hang-125-no-vote-cannot-train-in-the-morning.md) | a volunteer with no vote cannot train in the morning | fixed |
| [HANG 126](hang-126-capped-voters-hand-nothing-over.md) | voters left at their caps without handing over | fixed |
| [HANG 127](hang-127-one-bit-in-the-handovers.md) | one bit in `handovers.log` destroys an intact vote file | fixed |
| [HANG 128](hang-128-other-files-count-as-room.md) | other files, and those whose deletion failed, count as room | fixed |
| [HANG 129](hang-129-rendezvous-misses-a-move.md) | the public DHT never gets a running peer's new address | fixed |
| [HANG 130](hang-130-taken-port-is-given-up.md) | a port that is taken once is given up for good | fixed |
| [HANG 131](hang-131-join-on-a-hung-disk.md) | `join` does not end on a hung disk | fixed |
| [HANG 132](hang-132-hung-disk-fills-the-memory.md) | a hung disk makes a peer's memory grow | fixed |
| [HANG 133](hang-133-handovers-log-grows.md) | with no free inode, `handovers.log` grows every second | fixed |
| [HANG 134](hang-134-kill-taken-for-a-copy.md) | where times of birth are whole seconds, a kill can cost the vote | fixed |
| [HANG 135](hang-135-voters-leave-for-an-unwitnessed-branch.md) | the dialable voters keep leaving for a branch that has no witness in reach | fixed |
| [HANG 200](hang-200-abandoned-order.md) | an order that was signed and never delivered stops `recover` for good | **narrowed** |
| [HANG 210](hang-210-voters-split-by-resignations.md) | voters who differ on who has resigned follow two leaders for good | fixed |
| [HANG 234](hang-234-follow-from-a-stopped-folder.md) | `export --follow` from a stopped peer's folder copies nothing | fixed |
| [HANG 236](hang-236-follow-loses-the-swarm.md) | `export --follow` loses the swarm when the first peer leaves | fixed |
| [HANG 257](hang-257-published-file-refused-its-model.md) | a run from a published file refused the file's own model | fixed |
| [HANG 268](hang-268-sigterm-under-lightning.md) | SIGTERM hung a Lightning job of two ranks | fixed |
| [HANG 281](hang-281-reserved-states-fill-disks.md) | a rollback that is interrupted can fill the holders' disks | **narrowed** |
| [HANG 303](hang-303-trainer-idles-after-a-cut.md) | with no quorum online, a short cut leaves a trainer idle for the rest of the epoch | fixed |
| [HANG 309](hang-309-votes-go-to-a-voter-that-falls-behind.md) | the votes go to four of whom one is about to fall behind | fixed |
| [HANG 385](hang-385-job-with-a-frozen-parameter.md) | `init` refused a model whose code freezes a parameter | fixed |
| [HANG 389](hang-389-paused-past-its-last-epoch.md) | a paused trainer stayed past `--until-epoch` | fixed |
| [HANG 391](hang-391-lan-undialable-after-a-visitor.md) | one visitor with a public address left a whole LAN undialable | fixed |
| [HANG 392](hang-392-given-address-is-anothers.md) | a peer that was given the first peer's public address dialled nobody | fixed |
| [HANG 420](hang-420-restart-awaits-a-claim.md) | a first peer that restarts among fewer than three voters waits for a person | fixed |
| [HANG 435](hang-435-peers-that-share-a-disk-wait.md) | peers that have filled one disk wait for each other | fixed |
| [HANG 436](hang-436-update-takes-the-checkpoints-room.md) | an update takes the room of the checkpoint that is being written | fixed |
| [HANG 483](hang-483-interrupted-init.md) | an interrupted `init` leaves a first peer without weights | fixed |
| [HANG 500](hang-500-easy-samples-outvote-a-quick-trainer.md) | a few easy samples of slow trainers outvote the only quick one | **narrowed** |
| [HANG 510](hang-510-follower-pauses-a-holder.md) | `export --follow` pauses a holder whose older checkpoints fill the same disk | fixed |
| [HANG 540](hang-540-init-with-random-weights.md) | an interrupted `init` of a job with random first weights cannot be finished | fixed |
| [HANG 590](hang-590-quic-panic-aborts-the-peer.md) | a panic in the QUIC library aborts the whole process | fixed |
| [HANG 613](hang-613-trainer-away-at-the-end.md) | a trainer that is away at the run's end waits for voters who have left | **open** |
| [HANG 645](hang-645-one-rank-draws-alone.md) | a job hung if one rank alone looked at a training batch | fixed |
| [HANG 646](hang-646-rank-hangs-as-python-ends.md) | after SIGTERM to `torchrun`, rank 0 often never exited | fixed |
| [HANG 670](hang-670-fitful-trainers-skip-epochs.md) | trainers of an uneven pace stalled for 40 s, and the epoch was skipped | fixed |
| [HANG 726](hang-726-journals-base-is-forgotten.md) | a journal no longer counted after sixteen view changes | fixed |
| [HANG 1142](hang-1142-voters-split-between-hidden-leaders.md) | with the only server's disk full, the voters could not agree on a leader | fixed |
| [HANG 740](hang-740-cut-answer-wastes-a-signature.md) | a terminal cuts `sign`'s answer short, and the signature is wasted | fixed |
| [HANG 743](hang-743-newest-export-with-one-dialable-voter.md) | `export --newest` fails in a quick run with one dialable voter | fixed |
| [HANG 1046](hang-1046-source-serves-a-page.md) | `init` signed a source that serves a web page | fixed |
| [HANG 1201](hang-1201-batch-size-costs-the-quorum.md) | `amend --batch-size` against a signed script costs the quorum | fixed |
| [HANG 2100](hang-2100-voters-who-quit-are-needed.md) | a run waits for voters who have quit in good order | **open** |
| [HANG 2101](hang-2101-pinned-steward-is-away.md) | a quorum does not count while its pinned steward is away | **open** |
| [HANG 2102](hang-2102-a-reboot-awaits-a-claim.md) | a run stops when its only voter reboots | **open** |
| [HANG 2103](hang-2103-voters-have-lost-their-votes.md) | a quorum is online and saves nothing, since some have lost their votes | **open** |
| [HANG 2104](hang-2104-enough-voters-do-not-confirm.md) | a peer that starts waits, though enough voters are there to say what is saved | **open** |
| [HANG 2156](hang-2156-loader-in-bursts-closes-no-epoch.md) | a trainer whose batches came in bursts closed no epoch beside helpers | **narrowed** |
| [HANG 2206](hang-2206-frameworks-miss-an-end-or-a-restore.md) | Lightning missed the run's end, and `Trainer` a restore | fixed |
| [HANG 2264](hang-2264-stops-not-yet-worked-on.md) | other ways in which a run or `train` stops | **open** |
| [HANG 2000](hang-2000-thin-downlinks-stop-the-round.md) | downloads over thin downlinks stop the round, and sound donors are taken for collapsed | **narrowed** |
| [HANG 2002](hang-2002-one-thin-uncapped-peer.md) | one peer with no cap and a thin uplink gets all the summing | fixed |
| [HANG 2265](hang-2265-leader-lacks-a-withheld-sum.md) | an owner that withheld its sum from the round's leader was never replaced | fixed |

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
| [LATE 8](late-08-fast-host-gives-up.md) | a host with a fast uplink gave healthy rounds up | fixed |
| [LATE 9](late-09-other-late-seeds.md) | other ways of being late | **open** |
| [LATE 10](late-10-stutter-copies-and-last-epochs.md) | peers that barely run, copied folders, and trainers that stop together | fixed |
| [LATE 11](late-11-hung-voters-hide-a-lost-quorum.md) | a swarm that lacks a quorum because disks hang names the wrong wait | fixed |
| [LATE 12](late-12-round-that-nobody-can-call-on.md) | a round whose host could not be dialled shut the others out | fixed |
| [LATE 13](late-13-swamped-downlinks.md) | a swarm on thin links kept falling apart | **narrowed** |
| [LATE 14](late-14-first-answer-waits-for-a-seat.md) | with a large model, the first answer after a start can miss the minute | **narrowed** |
| [LATE 15](late-15-minute-with-nobody-away.md) | after a blackout with a sleeper, voters wait a minute though nobody is away | fixed |
| [LATE 16](late-16-checkpoint-saved-an-epoch-late.md) | among fast and slow peers, a checkpoint can go unsaved until the next | **narrowed** |
| [LATE 17](late-17-backed-false-for-seconds.md) | with quick epochs, `backed` stayed false for seconds with no fault | fixed |
| [LATE 18](late-18-waiting-peer-blames-its-batches.md) | a peer that waited for a quorum was told to use smaller batches | fixed |
| [LATE 19](late-19-forked-peers-and-schedulers.md) | a peer in a forked child was mute and did not leave in good order, and two schedulers raised | fixed |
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
| [LATE 52](late-52-round-with-an-owner-that-refuses.md) | a round can stall for minutes on an owner that refuses every part | fixed |
| [LATE 53](late-53-labs-rollback-to-a-deleted-checkpoint.md) | the lab's organiser can order a state that nobody has, and the swarm waits for good | fixed |
| [LATE 54](late-54-three-untraced-waits.md) | three fuzz seeds wait for over a minute, and are not traced | **narrowed** |
| [LATE 55](late-55-second-confirmation-waits.md) | without a quorum, the first answer after a skip came three seconds late | fixed |
| [LATE 56](late-56-a-crowd-is-late.md) | a crowd of newcomers takes longer than a minute | **narrowed** |
| [LATE 57](late-57-frozen-receivers.md) | frozen receivers make a sound uplink seem choked | fixed |
| [LATE 100](late-100-rows-miss-their-pass.md) | rows that were drawn or undone never come back in their pass | fixed |
| [LATE 101](late-101-averaged-weights-drop-batches.md) | a swap of weights that is undone exactly drops sound batches | fixed |
| [LATE 102](late-102-first-epochs-over-the-target.md) | the first epochs can be half over the target | fixed |
| [LATE 103](late-103-upgrade-step-for-buffers.md) | the changelog's step averages only buffers with BatchNorm's names | fixed |
| [LATE 104](late-104-byte-order-mark-in-peers.md) | a byte order mark in `peers` stops the commands | fixed |
| [LATE 105](late-105-ended-run-cannot-be-closed.md) | after a plain end, `amend --close` is refused | fixed |
| [LATE 106](late-106-evaluation-holds-everything-up.md) | an evaluation held `pause` up, and kept samples from counting | fixed |
| [LATE 107](late-107-more-memory-than-is-free.md) | `train` took up to 5% more memory than was free | fixed |
| [LATE 108](late-108-lowered-cache.md) | a lowered `--cache` was not kept to | fixed |
| [LATE 109](late-109-service-with-a-relative-path.md) | a relative path gave a service that could not start | fixed |
| [LATE 110](late-110-router-not-asked-again.md) | a router or a forward that is back goes unnoticed for minutes | fixed |
| [LATE 111](late-111-pcp-nonce-is-lost.md) | one missed PCP renewal loses the mapping | fixed |
| [LATE 112](late-112-restart-costs-a-download.md) | with AdamW, a short restart can cost a download | fixed |
| [LATE 113](late-113-old-updates-priced-by-the-new-codec.md) | after the codec is amended, a peer fetches large updates in place of one state | fixed |
| [LATE 221](late-221-second-sigterm-kills-the-peer.md) | a forwarded SIGTERM killed the peer as it left | fixed |
| [LATE 304](late-304-abort-drops-work-ahead.md) | beside a large state, an aborted round drops the gradients for the next epoch | fixed |
| [LATE 305](late-305-last-held-out-loss.md) | a held-out loss that is reported just before leaving reaches nobody | fixed |
| [LATE 306](late-306-workers-copy-the-peers-memory.md) | a loader's workers keep a second copy of the peer's memory | fixed |
| [LATE 671](late-671-batches-beyond-the-target.md) | a trainer that had done the whole epoch was handed more batches, which were dropped | fixed |
| [LATE 780](late-780-survivor-of-two-waits.md) | when the only decider of two peers goes, the other waits for twenty seconds | fixed |
| [LATE 573](late-573-first-burst.md) | a first burst is taken for the uplink's speed, so nobody punches holes | fixed |
| [LATE 700](late-700-any-single-number-is-a-count.md) | a factor of one element was taken for a count | fixed |
| [LATE 701](late-701-compiled-selection-fails.md) | a compiled loss with selected weights failed to compile | fixed |
| [LATE 702](late-702-slow-rank-taken-for-a-deadlock.md) | a slow rank that had sent more than another was taken for a deadlock | fixed |
| [LATE 703](late-703-factor-equals-the-ranks.md) | a loss was refused if a factor in it equalled the number of ranks | fixed |
| [LATE 706](late-706-look-taken-for-clipping.md) | a look at one layer's gradient was taken for clipping | fixed |
| [HANG 880](hang-880-rank-ends-in-a-pause.md) | a paused job hangs after SIGTERM to rank 1 | fixed |
| [LATE 1144](late-1144-full-disk-costs-a-busy-server.md) | a peer with a full disk costs a busy server more where messages overtake chunks | **open** |
| [LATE 1500](late-1500-newcomers-beside-short-rounds.md) | a newcomer is late where rounds keep the uplinks busy | fixed |
| [LATE 1501](late-1501-top-ups-repeat.md) | one epoch's second uploads cause the next one's | **narrowed** |
| [LATE 1502](late-1502-wait-for-a-state-after-an-order.md) | a peer waits for a state after an order, though one is in reach | fixed |
| [LATE 1503](late-1503-trainers-wait-after-new-sources.md) | trainers waited after `amend --sources` | fixed |
| [HANG 1760](hang-1760-four-storms-in-tiny-swarms.md) | four storms left a swarm of five or fewer waiting | fixed |
| [LATE 1762](late-1762-slow-epochs-during-a-cut.md) | during a cut, the larger side could take minutes for an epoch | fixed |
| [HANG 1862](hang-1862-halt-taken-back-hides-a-resume.md) | in version 3000, a halt that was taken back hid an earlier resume | fixed |
| [LATE 1860](late-1860-holder-returns-as-the-voters-give-up.md) | a holder that returns just as the voters give it up costs 25 s, and its epochs | fixed |
| [LATE 1660](late-1660-strangers-wait-for-the-trusted.md) | a stranger can stay behind for over a minute | **narrowed** |
| [HANG 1900](hang-1900-steward-from-a-backup.md) | a small run stops if its first peer comes back from a backup | **open** |
| [LATE 1901](late-1901-a-short-pass-repeats-rows.md) | a short pass repeats a little more than the guide says | **open** |
| [LATE 1950](late-1950-small-finds.md) | a few commands are slow to refuse, or say something misleading | **open** |
| [LATE 1141](late-1141-first-answer-waits-its-turn.md) | a restarted member got the update for its first answer last | fixed |
| [LATE 881](late-881-look-in-mid-pass.md) | a look at the loader in the middle of a pass raises late | fixed |
| [LATE 760](late-760-straggler-that-has-met-no-voter.md) | a straggler that had met no voter never caught up without a quorum | fixed |
| [LATE 2105](late-2105-answers-wait-for-a-voters-download.md) | after a blackout all wait for one voter's download | **open** |
| [LATE 2204](late-2204-sound-losses-refused.md) | the checks refused sound losses | fixed |
| [LATE 2205](late-2205-streams-disturbed-by-the-checks.md) | the rows that were kept for the checks disturbed a stream | fixed |
| [LATE 2261](late-2261-lost-branch-downloads-the-state.md) | a peer that had sealed an epoch behind a cut downloaded the whole state | fixed |
| [LATE 2263](late-2263-small-finds-of-the-testers.md) | a script with a mended loss is refused by all, and smaller finds | **open** |
| [LATE 2355](late-2355-checksums-read-freed-memory.md) | the check for edits read freed memory once the model was sent to another process | fixed |
| [LATE 2359](late-2359-sound-programs-end-in-the-checks.md) | four kinds of sound program ended in the checks | fixed |
| [LATE 2109](late-2109-an-older-state-is-downloaded.md) | after a blackout, peers downloaded an older state than their own disks had | fixed |
| [LATE 2400](late-2400-the-same-program-was-refused.md) | the first trainer's own program was refused at a later start | fixed |
| [LATE 2401](late-2401-phases-ended-every-trainer.md) | a program with two phases ended every trainer at the switch | fixed |
| [LATE 2405](late-2405-newcomer-in-an-unannounced-phase.md) | a newcomer is refused in a phase that no trainer has told the run of | a limit |
| [LATE 2111](late-2111-the-same-trainer-is-always-late.md) | the same trainer can miss every epoch | **open** |
| [LATE 2266](late-2266-a-ramp-looks-like-a-fault.md) | a loop that ramps its gradient's scale is taken for a faulty machine | **open** |
| [LATE 2268](late-2268-two-new-storms-miss-the-minute.md) | two new storms miss the minute | **open** |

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
| [CHECK 100](check-100-false-alarms.md) | the lab's checker blames sound peers, or ends a run with a fork open | fixed |
| [CHECK 1143](check-1143-first-answer-crosses-a-forgotten-epoch.md) | the checker blamed a first answer that crossed the news of a forgotten epoch | fixed |
| [CHECK 572](check-572-loosened-tests.md) | fault tests were loosened after they had failed | **narrowed** |
| [CHECK 674](check-674-killed-labs-port.md) | a lab took the port on which a killed lab's peer still listened | fixed |
| [CHECK 2107](check-2107-stalls-passed.md) | the checker passed runs that stall for good | fixed |
| [CHECK 2108](check-2108-faults-never-drawn.md) | the fuzzer left out four kinds of fault, and passed trainers that never count | fixed |
| [CHECK 2110](check-2110-real-faults-go-by-the-clock.md) | two real fault tests fail on a starved machine | **open** |
| [CHECK 2001](check-2001-stalls-passed.md) | the checker allowed an epoch hours | fixed |
