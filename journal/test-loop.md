# A test loop of a quarter of an hour

## The problem

`make test` took 45 to 54 minutes on 32 cores, and its build took 11 GB. Most of the cores were idle: `cargo test` runs one program at a time, most
tests wait on real time, and Python ran only after Rust.

## What each change gave

One run each, on 32 cores. Other work shared the machine for all but the two builds.

| change | before | after |
| --- | --- | --- |
| The lab's 28 test programs as one, and no debug information | a clean build of 114 s and 35 minutes of CPU; 11 GB | 80 s and 28 minutes of CPU; 3 GB. The two were not measured apart |
| cargo-nextest, 20 tests at a time | most of the 45 minutes | about 9 minutes, for 8,400 s of tests |
| pytest with 8 workers, not 3 | not measured | 233 s |
| Real time, virtual time, Python and the linters side by side | | **10 min 52 s** from a clean clone, with PyTorch's download, at a load of 30 to 66 |
| The same, once built | | 8 min 14 s |
| `make check` on eight cores, once built | | 39 s |

## Decisions

- **Two runs of nextest, not one.** The simulator takes every core that it can get, and a starved swarm in real time misses its limits. So the tests in
  virtual time run under `nice`. Nextest's wrapper scripts could do that in one run, but they were experimental.
- **Turns are nextest's.** Two mutexes kept real swarms from running all at once. They do nothing when each test has a process, so `threads-required` took their place.
- **Clippy and the Python package build in folders of their own,** since cargo locks a folder while it builds.

No test was dropped or shortened for this. The longest are the model `two_proposers_at_once_never_get_a_mixed_sum`, at over six minutes beside the others, and
`sides_that_have_forgotten_each_other_meet_again::real`, at 195 s.

## What remains

Many scripted tests reach their situation by the luck of a seed, so any change of timing makes a few fail in their set-up. Some were made to bring their
situation about or search for it ([changed-tests.md](changed-tests.md)). More will show.
