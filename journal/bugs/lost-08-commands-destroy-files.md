# LOST 8: commands destroy files that they did not make

**Fixed.** Each command now replaces or deletes only what it can tell to be its own, and otherwise refuses.

## How it showed

The review of b89677d found it.
`invite --out run/organiser.key` replaced the key. `join --dir .` deleted `states/best.safetensors` as "torn or damaged". `export`
replaced another run's model, an empty file and a pipe. Going through every other write showed more: `invite --out ada.txt` deleted
`ada.unfinished`; `init` and `join` wrote over files with names such as `peers` and `history`; a peer deleted another run's states;
`save_weights` replaced anything; `lab fuzz --out` replaced an edited scenario, and a lab emptied `logs/` beside a copied scenario.

## Cause

A file's place or extension was taken as proof that it was ours.

## Fix

| | replaces or deletes only |
| --- | --- |
| `invite --out` | an invitation of the same name to the same run |
| `init` | nothing |
| a peer, in a new folder | nothing: it refuses a folder that has a file with one of its names, or another run's invitation |
| a peer, in `states/` and `updates/` | files named `<epoch>-<seal>`, and none whose intact seal is not this run's |
| `export` | an export of the same run, checked again just before writing. `--force` takes any file but a key, a pipe or a device |
| `save_weights` | a file that it wrote |
| `lab` | what an earlier run in that folder made. `lab fuzz --out` claims its folders as `lab sim` does |

`sign`, `recover` and `revoke` write only the lists that `init` has made room for.

## Tests

`crates/cli/tests/organiser/files.rs`, the last two of `crates/cli/tests/lab_run/refusals.rs`, and `python/tests/test_weights.py`.

## Cost

An invitation's file cannot be reused for another volunteer or run without removing it. First weights from an earlier version, and a
folder from an earlier `lab fuzz --out`, must be removed by hand before they are written again. In a folder that a peer has taken, the
names in `crates/node/src/disk/mod.rs` are the peer's from then on.

## Attacks

`init` and `join` in folders with 30 planted names, and `export` at the key through a link, with and without `--force`. In a new folder, files named
`identity.unfinished`, `charter.unfinished`, `invitation.unfinished` and `first-weights.unfinished` were still destroyed. They are now refused,
but for an `identity.unfinished` that is empty or as long as a key, as a crash leaves it.

A first start that is cut short at any of its first files, with the fragment empty, zeroed or whole, leaves a folder that is taken.
