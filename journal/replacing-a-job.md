# Replacing a job's script

## The problem

`minimize` replaces the loop that ran its own backward pass. A run whose charter has a script with that loop could no longer train, and the charter is the run's id, so it cannot change.
The only way on was an export and a new run, with new invitations.

## Where the text goes

| option | why not |
| --- | --- |
| In the amendment | Every seal has the whole list, and is logged whole. A script of 5 kB would be about 1 GB of each peer's log in 200,000 epochs, and `init` allows far longer ones |
| Only its hash, and the organiser sends the file round | A volunteer should need nothing but the invitation |
| At the door, beside the charter | Only the peers that the command reached would have it, and a newcomer may ask any |
| **Its hash in the amendment, and the peers pass the text on** | Chosen |

A peer that lacks a text asks one other member every three seconds, and keeps it in `handovers.log` beside the amendments. It takes only what a signed amendment names, so no member can fill a disk.
It answers only once the text is synced, so the command can count the copies.

The hash is the SHA-256 of the script itself, and not of the job's JSON. So `swarmstep sign`, on a machine that never sees the file, shows the number that `sha256sum` gives and that volunteers pass to `--allow-script`.
A language model's sources use the same way, as lines of text. The text replaces the part that the job has, so no amendment can turn a model, which runs no code, into a script.

## A volunteer that is running

The loop is the organiser's code, so `swarmstep train` cannot look between its batches. It names its job in an environment variable, which a script's own processes inherit. A peer that is offered a turn under another job
leaves, and raises `JobChangedError`. A keyword in `settings` would have missed scripts that do not pass those on.

Two things would have stranded a run, since an amendment needs a quorum:

- **Voters who upgrade before the script is replaced.** Their script fails at once. `train` now says so, and keeps the peer in the run without training.
- **The question comes to all voters at once,** perhaps at night. The peer stays while it waits for the answer. With no terminal it exits, since somebody must change its command line anyway.

`train` now asks the swarm for the job at every start, and not only at the first. A script that fails before it starts a peer would otherwise never hear of its successor.

Whether a script has the old loop is guessed from its words, since `amend --upgrade` may run where there is no Python. The guess only chooses a message, and whether a failed script's peer stays.
