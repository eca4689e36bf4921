# Installing without Rust, and on Windows

## The command

pip's PyTorch for Windows has no CUDA, and a wheel cannot name another index for a dependency.

| option | why not |
| --- | --- |
| `pipx`, then a second command for PyTorch | The volunteer must know the card's CUDA version, and an upgrade undoes it |
| An installer script of our own | It would repeat what uv does, in two shells |
| `--find-links FOLDER swarmstep` | The name is not ours on the public index, so a stranger's package could win |
| **`uv tool install --torch-backend auto "FILE.whl[train]"`** | Chosen. Given another file, or the same name with new contents, it replaces swarmstep. It has no `--upgrade`, which would move transformers away from the organiser's version |

## The service

A real Windows service needs an administrator, and a shortcut in the Startup folder is not started again after a failure. So it is a task, which starts each minute unless it is running, and turns itself off when `train` ends well. The definition has never met a real Task Scheduler.

## The wheel under Wine

It was built on Linux with Debian's MinGW, and conda-forge's `rust` and `rust-src` 1.95, in six minutes on three cores. `rsbegin.o` and `rsend.o` were compiled from `library/rtstartup` first.

    RUSTC_BOOTSTRAP=1 maturin build --release --target x86_64-pc-windows-gnu -Zbuild-std=std,panic_unwind

| Wine 8 lacks | so |
| --- | --- |
| `bcryptprimitives.dll` | a stub supplied its one function, for random numbers |
| a call that Python 3.12's `platform` makes | it was conda-forge's Python 3.11 |
| complex numbers in its C library | `WINEDLLOVERRIDES=ucrtbase=n,b` |
| NUMA calls for OpenMP | `KMP_AFFINITY=disabled` |
| symbolic links | `HF_HUB_DISABLE_SYMLINKS=1` |
| folders' times of birth | every folder looks like a copy, and needs `claim` |

The README's job took 13 minutes, half of it to move 1 GB over Wine's sockets. There was no C++ compiler, so `train` said so and went on without compiling.

## What that found

- The wheel's smoke test claimed the first peer before its start, which Windows refuses.
- A `claim` that came while the peer was starting said that it had worked, and was lost. The start deleted the offer, lest a snapshot bring it back, and `claim` took that for an answer. That was so on any system. The start now marks the offer void, and `claim` offers again.
  In the README's job under Wine this happened, and the claim was given again by hand.
