# LATE 5: with LAMB at 400M a newcomer never caught up

**Fixed.** `init` refuses such a run, and says to use AdamW.

## How it showed

The review of b89677d found it.
In the simulator, with epochs of 27 s, newcomers with 300 Mbit/s had not caught up after 1,600 s. With AdamW they took 153 s.

## Cause

LAMB's bands are whole tensors, so a download cannot be carried through a step. It began again after four seals, and no seal waits for
a state of over 1 GB.

## Fix

`init` refuses a state of over 1 GB that cannot be carried (`Charter::lets_newcomers_catch_up`). Letting the updates pile up instead was
tried: newcomers took 320 s, which is still late, and needed another state's worth of memory.

## Tests

`lamb_is_refused_for_a_model_with_which_no_newcomer_could_catch_up` in `crates/organiser/tests/recipe.rs`.

## Cost

LAMB cannot be used beyond 83 million parameters, as a rule even if its tensors are small.

## Attacks

`init` took LAMB at 82 million parameters and AdamW at 84 million. It refused LAMB at 84 million, in 1, 8 or 840 tensors, and left no folder. So even tensors of
100,000 values are not small enough. How soon a newcomer catches up just under the limit was not measured.
