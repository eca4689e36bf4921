# The manual

At 4bbcaec5 the guides had 62,800 words and the README 2,800, by `wc -w`. Most of that was exceptions: each fixed bug had left a sentence in three guides. An organiser met voters, anchors, warrants, orders, floors and eras on the page that was meant to get a first run going.

## What went where

| what | where it is now |
| --- | --- |
| The organiser's guide, 8,000 words | A walk-through of 1,200, and three pages for look-up: settings, first weights and recovery |
| Each refusal's exact condition, in `recover`, `rollback`, `amend` and `revoke` | The commands say why they refuse and what to do. The guides keep what a user must decide |
| The finer rules and times of the protocol and the history, 12,000 words | The guides keep the invariants, each mechanism's purpose and its file. The rules are in those files' comments. `git show 4bbcaec5:docs/history.md` has the old text, and so for `protocol.md` |
| The limits that stood in the history's guide and among the README's known issues | docs/limits.md |
| Each open bug's workaround | That bug's page |
| Runs on older code, plots and worked-out futures | [A page of this journal](figures-of-0.1.md) |
| The outside check's verdicts by commit | [Another](verdicts-by-commit.md). Its 124 promises stay beside the check |
| All but two tests of each promise | They are still in the suite |

The guides now have 37,900 words, with those for new features, and the README 1,300. The promises' own words were not changed.

## A second pass

From 77ced1c7, the guides went from 37,900 words to about 34,000, so **the aim of 31,000 was missed.** About 3,000 of those "words" are the bars of tables.
What is left is mostly reference that stands in one place: keys, options, errors, the promises with their tests, and the protocol's rules.

| what | where it is now |
| --- | --- |
| The record's rarer events, the checker's excuses and margins, the fuzzer's shares, and the keys of a report's `hosts` | Beside their types, where they already were too |
| The runs behind the arithmetic's and the network's costs, small cards, local steps and harder churn | Those pages of this journal |
| The first peer's claims, `go_on_alone`, the DHT's switch, and loading an export, which stood on up to seven pages | Mostly on one page each |
| The index's table | A list |

The same pass held the guides to `--help`, the code's constants, `init`'s choices at eight sizes, and each documented script's options. It found no option or script that is gone. These were false:

- that `pause` and `--hours` do not reach a job's script, and in `--help` that a paused peer keeps up with the run;
- that `train` asks once;
- that a moving average outside a norm layer is averaged without being listed;
- that `init` always keeps within `monthly_gb`, and that an open run needs a fifth trusted, where it also says an eighth;
- that docs/limits.md lists the open bugs, and a newcomer's time for old handovers.

The changelog lacked five breaks in the Python package: `WeightError`, the extra `accelerate`, the moved modules, training mode, and unlisted buffers.

## What we did not do

The changelog still names releases before 0.2.0 by commit, since they had no numbers. Three limits of such releases name them too.
