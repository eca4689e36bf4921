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

## What we did not do

The changelog still names releases before 0.2.0 by commit, since they had no numbers. Three limits of such releases name them too.
