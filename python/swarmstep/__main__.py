"""The `swarmstep` command: the Rust one, run inside this process, and the subcommands that need Python."""

import signal
import sys
from importlib import import_module

from . import _core
from .errors import SwarmstepError
from .jobs.terminal import say

# Each one's module in `jobs`, and its function. crates/cli/src/lib.rs lists them in the help.
_IN_PYTHON = {
    "shard": ("shard", "main"),
    "train": ("train", "main"),
    "pause": ("pauses", "pause"),
    "resume": ("pauses", "resume"),
    "service": ("service", "main"),
    "tensorboard": ("tensorboard", "main"),
}
_NOT_CARRIED_OUT = 2


def main() -> None:
    words = sys.argv[1:]
    if words and words[0] in _IN_PYTHON:
        sys.exit(_carry_out(*_IN_PYTHON[words[0]], words[1:]))
    # Python's own handler only sets a flag, which nothing would look at until the command had ended.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.exit(_core.command(["swarmstep", *words]))


def _carry_out(module: str, function: str, words: list[str]) -> int:
    try:
        getattr(import_module(f"swarmstep.jobs.{module}"), function)(words)
    except (SwarmstepError, OSError) as error:
        say(f"swarmstep: {error}")
        return _NOT_CARRIED_OUT
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    return 0


if __name__ == "__main__":
    main()
