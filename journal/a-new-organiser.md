# Trying a run as a new organiser

The organiser's commands had been tested one by one. Here a model that had read only the README and docs/ used them all on one run that was
never restarted: the GPT example's `small` preset with Muon, a first peer, four PyTorch trainers and an evaluator on loopback. Every half minute or so
one trainer was killed, terminated or frozen, and came back. The spike came from a trainer that multiplied its gradient by -6, which is under `outlier_factor`.

The steps: invite 5 and 3,000 from sheets, a rolling export, two cuts of the rate (one with the key offline), a pause, a rolling upgrade, a spike seen in
Chromium, Prometheus 2.42 and TensorBoard's event reader, a rollback, a revocation, a cool-down to the end, `export`, `audit` and `credit`.

## The first trial, on 31daad28

501 epochs and 36 faults. Every step could be done, and the four trainers that finished had the export's weights bit for bit. Peers' records agreed on every
epoch's state but for 204 and 475, the two numbers to which the rollbacks skipped, which the undone branch had used too.

| found | cause | done |
| --- | --- | --- |
| **The run had to go back from epoch 473 to 10.** A `revoke` had failed, so the loss rose again after a rollback to 174. Seven minutes later the kept checkpoints were 10, 294, 354 and later ones | Thinning goes by age alone, so spoiled checkpoints push out sound ones. The rolling export had the file, but `rollback` takes none | Thinning is as it was. The guide says to pause first |
| The warning put that second rise at epoch 238, and called 235 sound. It had begun by 210, from 1.72 to 2.01 | Each loss was compared with the median of the last eleven, which follows a slow rise | It is compared with the lowest such median. The sound epoch is the last within a quarter of the margin |
| The warning chose its checkpoint from the last twenty saved, and the dashboard listed those. Holders had eight | The ledger had a list of its own | It keeps what the anchor names, as holders do |
| `revoke "Mallory O’Brien"`, pasted from the sheet, was no valid name, and `revoke mallory` pointed at a file of 3,000 lines | Only lists had their names tidied | The command line's are too, and a near name is offered |
| "ada lovelace" in a second list became a second volunteer. A revoked one would have got in that way | Capitals were ignored only within a list | They are ignored between lists too |
| A sheet with "Your name" was told only that it lacks "name" | | It is told its columns |
| Every `amend` took 6.4 to 9.4 s | It waited for the search for all peers, which only an order needs | Not changed. Unreleased work went on at the first new anchor |
| `status --dir run` said to start a peer there, and `credit --dir` was no option | | `status`, `audit` and `credit` say that it is the organiser's folder. `credit` still takes no `--dir` |
| After a rollback, `audit` had five amendments "since epoch 476" | They begin again on the new branch | It adds the epoch that each was signed for |
| `export --follow` stopped at `amend --upgrade` | It was the older release | The guide says to restart it |
| The guide said that nothing in `run.toml` can be changed, and that checkpoints fall on multiples of the interval. They fell on 101, 111, 123, 164 | The interval counts updates | The guide is corrected |
| Volunteers were told of a rollback that their "branch has lost". The answer `y` was refused with no reason | | Reworded |

Left as they are: a cool-down during the warm-up shows as a change of `lr`, the run's state before `--close` shows as "going on", and `promtool` finds no
help text for the two counters, since it does not read OpenMetrics.

Two ways to keep a sound checkpoint were considered and not built. A peer that warns of a spike could pin the checkpoint that it names, but the reported loss
is unchecked, and deletion would then depend on it. `rollback` could take an exported file, which needs the seal too, and a visitor that serves a state.

## The second trial, on e1e3df40

That commit was unreleased work, with the quicker `amend`. The same steps from a script, with a pause before the rollback: 131 epochs, 8 faults, and six restarts for the upgrade. No step failed.

- The gradients went bad at epoch 98. By 107 the warning named 94, which `rollback` took while the run was paused. The loss was 1.95 again at epoch 115.
- `amend` took 1.5, 2.6 and 2.7 s to cut the rate or pause. A cool-down took 9.4 s, and resuming or closing an idle run 9 to 12 s, which is no better than before.
- The trainers' last weights were the export's, and the credit page, the audit and the dashboard's ranking had the same totals.
- Epoch 109 was the pause's saved checkpoint, and after the rollback also the number of the skip that had epoch 94's state. That one was never called saved.

A test of slow rises then failed, since one low loss in a rise counted as calm. The median must now be low too. On the first trial's losses the warning comes
at epoch 216, lapses from 219 to 233 while the loss is lower, and calls 205 sound.

Of 46 variants of a sheet, as spreadsheets and people save them, 27 gave the same invitations and 7 had another name on purpose. Eleven were refused with their cause:
markup or symbols in a name, or no names. One was not tried, for a fault in our quoting of its path.

## Timing the commands

**The new audit below was part of that unreleased work, in e7b87ca7, and is not in the tree.** The worst gap was the audit's memory, since it grew without bound: about 1.6 times the log.
By arithmetic, a month of 800 peers is 150,000 seals of up to 250 kB. That audit kept an outline of each seal, checked records in batches on all cores,
and read a seal again to print it or to take its samples out of the totals.

On 7,160 epochs and a log of 34 MB, three runs each in turn:

| | 31daad28, release build | e7b87ca7, dev build |
| --- | --- | --- |
| `credit` | 0.93 to 1.28 s, 72 MB | 1.27 to 1.72 s, 27 MB |
| `audit` | 1.20 to 1.49 s, 72 MB | 1.73 to 2.00 s, 27 MB |
| `audit --json` | 1.13 to 1.19 s, 97 MB | 1.66 to 1.93 s, 26 MB |

An empty log takes 17 MB. **No gain in time was shown.** The machine's load was over 100 on 32 cores, so the threads only waited for each other, and the builds differ.
The two gave the same text for that log, and the same JSON for the first trial's, with its two rollbacks.

- The old run was meant to have 20,000 epochs. Even a lone peer closes only 3.4 a second, and one under libfaketime never began.
- The "6.5 GB" that a newcomer was told for a 1.6 GB state fits three updates whose chunks were reckoned as large as a state's. The unreleased work counted downloads in bytes. That was read from the code, and has no test.
- `init` and the first peer read the whole file of first weights before they cut it up, so they need twice the state. That is not mended.
- The first newcomer to an idle run was in step in 0.3 s in two runs of three. Each later one, on the same invitation with a new folder, took 6 to 15 s. That is not traced.
