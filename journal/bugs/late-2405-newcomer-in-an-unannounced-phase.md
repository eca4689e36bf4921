# LATE 2405: a newcomer is refused in a phase that no trainer has told the run of

**A limit.** Found while fixing [LATE 2401](late-2401-phases-ended-every-trainer.md), by reading.

A sound program gets `LossError` or `DataSetError` in three cases:

- It begins in a later phase before any trainer has gone on to that. It is let in once one has. A restart with other rows counts as such a beginning, since an unseeded shuffle looks the same.
- Its loop changes the loss or `collate` in place, with no new function, and it starts after others have trained on. Running trainers are not compared again, so none tells the run.
- The loss changed first and the rows later, and it begins after that. The run can be told of only one change.

What such a newcomer shows is just what a volunteer with another program shows, and those [must be refused](wrong-2201-trainers-disagree.md). A reference for each phase would mend the third case, and comparing running trainers now and then most of the second. Neither was tried.

The error names the way out, which is `swarmstep amend --loss-tolerance`. A schedule that is taken from `epoch` has none of these troubles.
