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
state moves its own out first, which is free if it came from a file. In an ordinary epoch nothing is written.

## Measured

`python -m bench.full_size`: four PyTorch peers on loopback, `rot2-2`, one killed for six epochs. The machine's load
average was 35 to 80 on 32 cores, so the epochs' times say little.

| on 9564554 | peak GB | beside the trainer's 3.93 | encode | sum | decode | step | core-seconds an epoch |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first peer | 11.75 | **7.82** | 1.44 | 0.85 | 1.11 | 5.81 | **9.2** |
| second | 11.69 | 7.76 | 1.54 | 0.90 | 1.10 | 5.26 | 8.8 |
| third | 11.66 | 7.73 | 1.58 | 0.90 | 0.92 | 4.34 | 7.7 |
| the killed one | 11.64 | 7.71 | 1.59 | 0.72 | 1.03 | 5.67 | 9.0 |

In a swarm of four every peer is a decider, so decoding and stepping are counted up to twice. Epochs took 8.4 to 9.0 s. The
killed peer had the swarm's state 22 s after its restart, and its samples counted 7 s later. All had the same bits up to
epoch 18, and four files held those of the saved epoch 16. Two peers' folders were in a tmpfs, for want of disk. An earlier
run was stopped at its checkpoint because the disk filled. It had reached 7.4 to 7.6 GB, and its catching up took 39 s.

With `--layers 8` (100M, a state of 1.2 GB) peers first took 2.2 to 2.8 GB beside the trainer, and 2.9 to 3.2 GB in a slower
run. We guessed at fragmentation, but the peak jumped by one whole state in one epoch: a batch that waited in a queue held
the state, so the step copied it. A batch now gets its state when it begins, which gave 2.0 to 2.2 GB. With a checkpoint
every second epoch, so that the killed peer loads a state, shelves it and downloads another, it was 2.0 to 2.1 GB.

`swarmstep lab fuzz --one-state` plays the usual storms this way at small sizes. Seeds 0 to 600 and 1,000,000 to 1,000,400 pass.

## What is weak

- An owner in a full group holds more parts than one of four peers does. That was not measured at this size, and
  there is only 0.2 GB to spare: a sixth of 32 contributions is 0.55 GB, where these peers held about 0.1.
- LAMB, or slots that only some large tensors have, makes bands too wide. Such a run keeps two states or more.
- A peer keeps one pile: a batch for another epoch drops what had not been cut. What that costs in samples was not measured.
- The fuzzer makes no wrong steps; two unit tests do. A peer that has neither a donor nor a stored state must be restarted after one.
- The simulator gives shelving no time. A real step waits for it while a visitor borrows the newest state.
- A peer that gives up a download before it has announced its own state reads that back on the network's thread.
