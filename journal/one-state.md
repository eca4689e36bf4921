# Room for one state

At 400M a state with AdamW's slots is 4.8 GB and a pile 1.6 GB, and a peer may have 8 GB beside its trainer. One peer
peaked at 20 GB in all. A step made a second state, a decider kept a third until the seal, and stragglers, visitors and
checkpoints each kept an old one alive.

## The step

A *band* is a chunk of weights with the chunks of its slots. Bands are stepped in place on up to four threads, each
decoding its own part of the update and hashing what it has made. The arithmetic is as it was. In place matters twice:
no second state, and no chunks freed in one of glibc's arenas and allocated in another. A decider's rehearsal keeps only
hashes, so a decider steps twice. Below 512 MB peers keep both states as before, and step once.

## The newcomer

A download takes minutes, and donors have a state for half a minute. We weighed three ways and built the last.

- **Donors keep the old state on disk** while it is wanted. With newcomers at most epochs, they would write 4.8 GB at most epochs.
- **Fetch a checkpoint, then replay.** Five holders would serve everyone, and the updates since would have to be kept
  somewhere: 104 MB each, and 36 of them in the DSL download below alone.
- **Step the bands that have arrived**, and check them against the next seal. Nobody keeps anything for the newcomer, and
  any peer is a donor. It loses the bands that are unfinished at a seal, so it fetches band by band.

Simulated, with 1,600 MB of padding under AdamW, `rot2-2`, 12 fibre and 18 cable peers, and an epoch every 34.7 s:

| newcomer's downlink | the state alone | with an update every epoch, by arithmetic | caught up after |
| --- | --- | --- | --- |
| 300 Mbit/s | 128 s | 139 s | 156 s |
| 60 Mbit/s | 640 s | 1,066 s | 1,253 s |

That run fails the checker, which gives the DSL peer 60 s and the time of the state alone. No peer that also follows the
updates can meet that. The rule was left as it is. A newcomer has since come to [fetch only part of each update](big-model.md#newcomers-at-their-own-speed).

## Everything else goes to the disk

The node's chunks are handles whose values can move to a nameless file, and are checked against their hash when read back.
A step moves those that anything else still holds. A stored state is served from its own file. A peer that downloads a
state moves its own out first, which is free if it came from a file. It is read back on the shelf's own thread
before it is announced.

## What is in transit

With `rot2-2` a peer took 7.8 GB, of which the state and the pile are 6.45. A throwaway allocator counted live blocks by
size, four times a second. With the default, `rot2-4`, in GB, on drafts that had the allocator below:

| a peer of four, at its peak | an ordinary epoch | with top-ups | with top-ups, and the bounds below |
| --- | --- | --- | --- |
| state, pile, and bands in a step | 6.46 | 6.45 | 6.46 |
| two updates, and sums | 0.49 | 0.53 | 0.55 |
| its contributions, and others' parts | 0.17 | 0.56 | 0.19 |
| small things, and what is resident beyond live blocks and the trainer's 3.93 | 0.21 | 0.19 | 0.23 |
| beside the trainer | 7.33 | 7.73 | 7.43 |

**Top-ups made the peak**, and nothing bounded them or an owner's parts. Now these go to the shelf: parts of a sum beyond a
sixteenth of the state (0.3 GB), a peer's contributions but the newest, and an update that is kept only because a
straggler asks for it. A peer that owns little and cuts once writes nothing. An owner of a sixth of 32 contributions
writes 0.25 GB an epoch (worked out). We left the two updates in memory, since every peer would write 0.2 GB at every epoch.

**The allocator** was our first suspect, as a Python process has glibc's many arenas. With `--layers 8`, one run each, peers
took 2.03 to 2.09 GB as they were, 1.95 to 2.06 with one arena, 2.03 to 2.07 with `malloc_trim` every 3 s, and 2.00 to 2.06
with each chunk mapped by itself. Top-ups blur those peaks. But at them glibc held 0.2 to 0.4 GB free in the first three,
and 0.04 in the last. So a large model's peer [gives freed chunks' pages back](../crates/node/src/allocator/mod.rs), which
leaves the trainer's allocator alone. We have no full-size run of `rot2-4` without it.

## Measured

`python -m bench.full_size`: four PyTorch peers on loopback, one killed for six epochs. With `--dialable 1` one peer owns every
chunk, so that its parts pass their bound and it makes whole sums, six times as large as an owner's in a full group. In every
run all peers had the same bits at each epoch, and four files held those of the saved checkpoint. The machine's load average
was 18 to 80 on 32 cores, so the epochs' times say little. The peers' folders were in a tmpfs (two of them in the first run).

| run | GB beside the trainer's 3.93 | encode | sum | decode | step | core-seconds an epoch | s an epoch | restart to state, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9564554, `rot2-2` | 7.71 to 7.82 | 1.4-1.6 | 0.7-0.9 | 0.9-1.1 | 4.3-5.8 | 7.7 to 9.2 | 8.4-9.0 | 22 |
| a2c0b78, `rot2-4` | **7.42 to 7.58** | 1.7-1.8 | 0.8-1.2 | 1.1-1.4 | 4.1-5.0 | 7.6 to 8.9 | 7.6-8.8 | 24 |
| the same with `--dialable 1`: the owner | **7.66** | 1.6 | 3.4 | 1.4 | 5.3 | 11.7 | 11.1 | |
| and the three others | 7.07 to 7.17 | 0.9-1.4 | 0 | 0.7-0.9 | 2.4-2.8 | 4.5 to 4.6 | 6.9-8.6 | 30 |
| b914066, `rot2-4` | **7.41 to 7.48** | 2.0-2.1 | 0.8-1.6 | 1.3-1.8 | 4.5-6.1 | 8.6 to 11.4 | 8.4-10.2 | 34 |

Deciders decode and step twice, and up to four threads share the work. The draft in the table above that had no bounds took up
to 10.7 core-seconds, at a load average of 50.

With `--layers 8` (100M, a state of 1.2 GB) peers first took 2.2 to 2.8 GB beside the trainer, and 2.9 to 3.2 GB in a slower
run. We guessed at fragmentation, but the peak jumped by one whole state in one epoch: a batch that waited in a queue held
the state, so the step copied it. A batch now gets its state when it begins, which gave 2.0 to 2.2 GB. With a checkpoint
every second epoch, so that the killed peer loads a state, shelves it and downloads another, it was 2.0 to 2.1 GB.

`swarmstep lab fuzz --one-state` plays the usual storms this way at small sizes. Seeds 0 to 600 and 1,000,000 to 1,000,400 pass.

With `--wrong-steps`, up to a quarter of the machines also miscalculate one chunk of each step for 5 to 30 s. Of seeds 0 to 400,
**eight fail** (36, 70, 94, 184, 204, 267, 302, 363), and with `--one-state` three (70, 184, 204). In each the machine that
erred was its round's only decider, since it was cut off or at most two could be dialled. So its wrong state was sealed.
That has [since been mended](fuzzing.md#wrong-steps).

## What is weak

- A peer that has neither a donor nor a stored state must be restarted after a wrong step.
- No PyTorch peer was measured in a full group. The lab's stand-in makes its pile only as it cuts, so it says less of memory.
- The bounds need a disk that has room and keeps up. What is shelved may stay in the kernel's cache, which we do not count,
  and a shelved chunk that is served is read on the network's thread.
- LAMB, or slots that only some large tensors have, makes bands too wide. Such a run keeps two states or more, and `init` says
  how much memory that takes, by arithmetic.
- A peer keeps one pile: a batch for another epoch drops what had not been cut. What that costs in samples was not measured.
- The simulator gives shelving no time. A real step waits for it while a visitor borrows the newest state.
