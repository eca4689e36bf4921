# HANG 880: a paused job hangs after SIGTERM to rank 1

**Open.** **No test reproduces it.** No fix has been tried.

**What a user can do.** Signal rank 0.

## How it showed

An independent test of the clients saw it once, at aca1f257.
Lightning's own launcher ran two ranks, the run was paused, and rank 1 alone got SIGTERM. Both ranks were still there 40 seconds later.

## Cause

Only rank 0 has swarmstep's handler, and it waits for its turn. This was read from the code, and not checked.
