# WRONG 2406: a stranger with another loss counts until the reference is sealed

**Open.** Found by an independent test of the reference, by a model.

## How it showed

In an open run with no fingerprint, a trusted trainer had begun and its offer was chosen. A stranger with four times the loss began, and had 216 of the first seal's 544 samples. It was refused at its next turn. By the code, this comes again whenever the reference begins anew.

## Cause

In `pass_offers_on` (`crates/protocol/src/peer/offers.rs`) a stranger asks nobody, and takes its own empty choice for the answer.

## What would fix it

A stranger could ask for the choice without offering anything. That has not been tried. A fingerprint with the loss avoids the bug.

## Test

`test_a_stranger_is_held_to_the_choice_before_it_is_sealed` in `python/tests/test_first_trainer.py` is an expected failure.
