# WRONG 2254: a real token was taken for padding, and never trained

**Fixed.** An independent test of public models, by a model, found it.

A config with no `pad_token_id` gets its class's. With `olmo2` and GPT-2's tokenizer that is the quotation mark, 4% of the tokens. Its embedding stayed zero for the whole run, and `generate` masked it out of prompts.

`Embedding(padding_idx=...)` gives that row no gradient. A job's rows have no padding, so `jobs/models.py` now takes the setting off the tokens' embedding in every model that it builds. That mends stored runs too,
which signing another config at `init` would not have. The published config gets the tokenizer's padding token, unless the model counts its positions from its own, as RoBERTa does.

**Cost.** Where a trained base has its end token for padding, that row now learns, though in a plain loop it would not.

`test_a_configs_padding_token_is_trained_like_any_other_and_is_not_published_as_padding` shows it.
