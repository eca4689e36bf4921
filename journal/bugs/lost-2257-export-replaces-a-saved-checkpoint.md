# LOST 2257: `export` replaced a file's saved checkpoint with a state that lacked it

**Fixed.** Two independent tests, by models, found it. The swarm's own copies were never harmed.

A slow `export` was overtaken by a second one to the same file, and then wrote epoch 5 over epoch 15. And `--newest` beside a lone trainer wrote its losing branch over a saved checkpoint, since that had the higher number.

The guard compared epochs, and was off once a quorum had confirmed the floor, however long ago. Each file now records the newest checkpoint that is in its history for good. A state that lacks that replaces it only after a later
rollback or recovery, or with `--force`. The check is made just before the rename, under a lock on the folder. `export --hf` looks again after its download whether the folder is still empty.

A file of an earlier release has no such record, and keeps the old guard.

## Tests

`an_export_that_another_has_overtaken_leaves_the_later_checkpoint_in_the_file` and `a_longer_branch_that_lacks_the_saved_checkpoint_in_a_file_replaces_it_only_by_force`. Both fail with ed69aff3's command.
