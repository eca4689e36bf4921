# LATE 1501: one epoch's second uploads cause the next one's

**Open.** **No test reproduces it.**

## How it showed

In the simulator, after a tenth of the peers die at once, several epochs in a row can take twice their time. With a target of 800,000 samples and 100 online, seed 817 of lexicon-400m closed 8.5 epochs an hour, where it closed 9.1 before rounds were planned.
Only 42 to 70% of the uploaded bytes counted there, against 99%.

## Cause

If the samples fall short once everybody has cut, all upload again, and that takes samples from the next epoch ([the wavefront](../wavefront.md)). In the long epochs, new rosters near the close repeat uploads, which was not traced ([the planner](../one-planner.md)).
