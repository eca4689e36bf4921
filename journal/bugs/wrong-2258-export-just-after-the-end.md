# WRONG 2258: `export` straight after `amend --end` wrote the checkpoint before the last

**Fixed.** An independent test of the operator's tools, by a model, found it.

`amend` returns once the end is anchored, and slow disks save the last state later. With 80 MB and disks of 30 MB/s, `export` wrote 20 of the run's 27 steps, and exited with 0.

While a quorum is at work and a peer says that the run has halted beyond what is saved, a visitor now waits for that save, for as long as a trainer would. `eval` and `export --hf` share the code.
If it does not come, the command takes the older checkpoint and says where the run is, as before.

`just_after_a_halt_it_waits_a_while_for_the_last_state_to_be_saved` shows it.
