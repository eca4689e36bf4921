# LATE 16: among fast and slow peers, a checkpoint can go unsaved until the next

**Open.** With no fault, nothing is saved for minutes after a checkpoint's seal, which the checker counts against promise 5. Nothing saved is lost.

## How it showed

In the swarm of [LATE 8](late-08-fast-host-gives-up.md), two gigabit peers and three on DSL with 400M parameters, and a checkpoint in every epoch. Five seeds of twelve had one late save in 2,400 s.
Those that came within the play took 200 to 300 s. No real process was tried.

## Cause

Not fully traced, and there seem to be two.

- In seed 2 the round lost its host as it closed. All five peers stored the checkpoint within 25 s and anchors went on, but none named it. Most likely its seal's roster had fewer than three members,
  and such a checkpoint is never called saved (`Stored::is_savable`).
- In seed 8 only two peers on DSL had applied the update. The other three had not caught up when the play ended.

## What is left

No fix was tried. Holders delete an unsavable checkpoint without asking anybody, so a change to that rule must go through the models of retention. Go by `saved`.
The expected failure is `two_fast_peers_with_three_slow_ones_save_each_checkpoint_within_a_minute`, in `crates/lab/tests/round_endings.rs`.
