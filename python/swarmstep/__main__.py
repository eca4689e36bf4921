"""The `swarmstep` command, which is the Rust one, run inside this process."""

import signal
import sys

from . import _core


def main() -> None:
    # Python's own handler only sets a flag, which nothing would look at until the command had ended.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.exit(_core.command(["swarmstep", *sys.argv[1:]]))


if __name__ == "__main__":
    main()
