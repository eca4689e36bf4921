# LOST 2252: `shard` deleted shards that it had not written

**Fixed.** An independent test of suspected losses, by a model, found it.

A `shard --out o` was interrupted, a held-out set was made in `o/held`, and the first command was given again. It deleted the held-out shards, and said nothing.
It took every `*.tokens` below its folder for the leavings of an earlier try. It now lists each shard before it writes it, and deletes only what is on that list.

`test_shards_that_another_command_has_put_below_the_folder_stay` shows it.
