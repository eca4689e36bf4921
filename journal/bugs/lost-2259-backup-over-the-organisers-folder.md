# LOST 2259: a backup that was put back over the organiser's folder lost a confirmed amendment unsaid

**Fixed.** An independent test of the operator's tools, by a model, found it.

A backup was made, a rate was amended, and the backup was copied over the folder. The peers that had the amendment died. `recover --force` asked for no `--vouch`, and the run went on at the old rate.

The folder knows a copy by its file `original`, which is written anew with each change. Signing an amendment did not do that, and now does.

`a_backup_that_lacks_only_an_amendment_is_noticed_too` shows it.
