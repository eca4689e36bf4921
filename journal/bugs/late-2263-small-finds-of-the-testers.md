# LATE 2263: a script with a mended loss is refused by all, and smaller finds

**Open.** None loses data or changes what is trained. Independent tests of the core, the operator's tools and the fixes, by models, found them. No fix has been tried.

| what happens | cause | what a user can do |
| --- | --- | --- |
| `amend --script` with another loss is confirmed, and then every trainer refuses it | Trainers compare with the charter's fingerprint, whichever job is in force | Put the old script back, or raise `--loss-tolerance` |
| The model card of a resumed run credits only its last part | `credits` in `crates/cli/src/export/published.rs` ignores the steps before | Add the earlier run's `credit` by hand |
| After about one cut in six, a peer keeps a checkpoint of the lost branch for good, beyond `--history` | By reading, nothing clears `had_quorum` in `storage/records.rs` | |
| A peer that goes back through its own journal shows that as a download | | |
| A published model does not stop at a plain token at which its base did, such as a newline | It is taken for a default of the config's class | Edit `generation_config.json` |
| `export --hf --force` leaves an older `chat_template.jinja` in the folder | | Export to a new folder |

## Tests

**No test reproduces it.**
