# WRONG 153: a BART job learned to copy its input, and BERT read ahead

**Fixed.** `init` and `train` try the model first, and refuse one that would not learn the next token.

## How it showed

An independent test of the volunteer's commands found it. A BART job showed a loss of 0.000, while its export's true loss was 14.07. BERT's was shown 0.7 to 1.3 too low.

## Cause

The loop trusted whatever transformers calls a causal model to shift its labels and to mask later tokens.

## Fix

`jobs/proof.py` changes a row's later tokens, and demands that earlier logits stay. It also compares the loss under two sets of labels with the shifted cross-entropy, so
that a router's loss cancels. `init` then tries a whole row and a backward pass.

All 204 causal kinds of transformers 5.27.1 were swept once, tiny. 157 were taken. On another row each had the next token's loss, read nothing ahead, and gave the same
logits as from its unfiltered config. So did the 152 of them whose config 31daad28 could sign, from that config. 19 were refused for reading ahead, and 11 for their loss.
For 17 the sweep found no tiny config that transformers would run, so they are untried.

## Tests

`test_a_model_that_would_not_learn_the_next_token_is_refused` and `test_a_decoder_and_a_routers_loss_are_taken`, in `python/tests/test_job_proofs.py`.

## Cost, and what is left

`init` needs the time and the memory for two whole rows and the gradients. `train` takes six passes over 16 tokens at each start. It refuses a run of these kinds that is
signed already. A model that reads ahead only in training mode, or by under a ten-thousandth of its logits' spread, would pass.
