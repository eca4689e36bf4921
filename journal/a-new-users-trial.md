# A new user's trial

All of it ran on one shared machine of 32 cores, at a load of 50 to 270, with one thread for PyTorch. No graphics card could be had in five tries, so the CUDA path has still never run.

## Installing, and the walk-throughs

Both environments saw an existing PyTorch through links, and the second its `transformers` too. swarmstep came from the install, outside any checkout. The walk-throughs ran in a network namespace.

| trial | code | result |
| --- | --- | --- |
| `pip wheel`, then `pipx install` with no Rust on the path | 31daad28 | A wheel of 13 MB, after 16 minutes of processor time |
| The README's language model, from that install, at a terminal | 31daad28 | It trained, and was stopped after two epochs |
| `pip install` from a local git URL, and the README's PyTorch loop | 31daad28 | 50 epochs, exported and loaded. With two peers `export --newest` waits 16 s for a quorum |
| `make demo` in a fresh clone, with the dependencies already built | unreleased work after 31daad28 | Passed, with 6 checkpoints saved |

No guide said how to build a wheel or to install one, and pip 23 takes `git+file:///` after a name for a path. The guides now have both.
At a terminal, a trainer's news was padded to the width and had no line ends. That looks right on a screen, but a log of it was one line.

## The programs of 5a969e5

Its README, its organiser's guide up to offline signing, and both examples ran as written: 600 epochs of the GPT and 400 of the Llama. Two commands were refused, as that guide allows.
`recover` found that the run needed none, and the checkpoint of epoch 40 had not been kept for `export` and `rollback`. Its lab commands, `tensorboard` and the fragments in its `python.md` were not run.

## From `train` to the first batch

Seconds of processor time, in one run each, for a GPT-2 with Muon and rows of 128 tokens. The state was on the peer's own disk.

| | 3M | 405M | 405M after the change |
| --- | --- | --- | --- |
| imports | 6.2 | 6.0 | 4.8 |
| building the model | 0.2 | 5.2 | 4.3 |
| finding a batch size | 0.3 | 9.1 | 4.0 |
| joining | 0.1 | 5.0 | 4.7 |
| the first batch and its step | 0.1 | 9.2 | 8.3 |
| in all | 6.9 | 34.5 | 26.1 |

Only the third row's code changed, so the others show the noise. The search timed the very first backward pass, which allocates the gradients, and on a card loads kernels. Over half a second there meant batches of one row for the whole run.
It now times forward passes, after one that warms up. The random first weights are wasted too, but a model may fill its buffers in the same code, so they stay.

`python -m bench.step`, once each, gave 4.0 ms for `small`, 829 ms at 400M, and 58 ms with LoRA. One add took 0.16, 392 and 0.96 ms. So a full step is still 2.1 adds, where the goal is 1.5.

## A lone trainer that pauses

`test_an_optimizer_drops_only_the_batch_that_is_not_a_number_and_says_so` failed once at a load of 220: after 19 sound batches its epoch of 19 had not closed.
With three pauses of 0.15 to 2.5 s put into its loop, it needed 22 to 55 steps in place of 20, in all of 16 runs on 31daad28 and 16 on unreleased work after it.

The peer then hands in its epoch as several contributions, computes more than the target, and drops the surplus as `missed_epoch`. In 29 runs the update was right. In 3 the epoch closed with no update, perhaps since the peer had run out of contributions.
Neither the code nor the test was changed. A guess at a fix: in `Training::advance`, `completes_target` ends a top-up only while there is no forecast.
