# LATE 2261: a peer that had sealed an epoch behind a cut downloaded the whole state

**Fixed.** An independent test at the real model's size, by a model, found it.

Its state was not in the winner's history, and the disk was read only for a better state. So it fetched 1.6 GB where 94 MB would do, and a quarter of a swarm doing so broke promise 4 and stalled the round.
It now goes back through its own journal. [The journal's page](../fetching-what-is-lacking.md) has the design, the figures and the costs, and two more causes of needless downloads.

## Tests

In `crates/lab/tests/restarts.rs`, from `peers_whose_branch_has_lost_go_back_by_their_journals_and_download_no_state` on.
