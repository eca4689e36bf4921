# WRONG 2253: `export --hf` published another model than the run's

**Fixed.** Independent tests of the operator's tools and of public models, by models, found it.

| what happened | cause | fix |
| --- | --- | --- |
| The output layer took the embedding's place, and the loss went from 4.39 to 5.54 | `--config` tied two tensors that the run had trained apart, and the last one loaded won | The checkpoint is loaded as `from_pretrained` loads, compared with the file, and untied in the config |
| A run that began from a published file could be neither evaluated nor published | The export has that file's names, and was loaded strictly | The same |
| Beside `qwen2`, a text was 48 tokens for 16 | `AutoTokenizer` goes by the model's type, and builds that type's own rules | If the draft's tokenizer comes back as another, it gets an `auto_map`, which turns that off |
| A chat model wrote on to the limit | Its `generation_config.json` was not read, and the config's end token was replaced | The job carries the base's settings. For an older job they are read from beside its tokenizer |

The common cause was that nothing was read back. `jobs/drafts.py` now loads the draft as a user would, and compares its tensors, logits and tokenizer with the run's. `init` tries the tokenizer so.

We first kept any end token of the config that the tokenizer calls special. That made a random GPT-2 stop at its unknown token, so only a base's count.
To refuse the `qwen2` tokenizer would have been simpler, but would have left finished runs unpublishable. The `auto_map` names a real one-line class, so that `trust_remote_code=True` works too.

**Cost.** `export --hf` loads the model a second time, and runs one row of eight tokens through each.

Interrupting the command also left a hidden copy of the weights in the folder. Drafts no longer count as files there, and the next export removes them.

A test of this fix, by a model, found that `export --hf` then refused a base whose settings transformers reads but does not write, such as `length_penalty` with no beams. Each is now kept only if it is valid.

## Tests

`python/tests/test_publishing.py`, from `test_transformers_puts_no_other_tokenizer_in_the_place_of_the_runs` on.
