"""The `swarmstep` command, which is the Rust one, run inside this process."""

import signal
import sys
import sysconfig
from pathlib import Path

from . import _core


def main() -> None:
    # Python's own handler only sets a flag, which nothing would look at until the command had ended.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    script = Path(sys.argv[0])
    if script.suffix == ".py":
        script = Path(sysconfig.get_path("scripts"), "swarmstep")
    # The lab launches its peers by running this command again.
    sys.exit(_core.command(script.absolute(), ["swarmstep", *sys.argv[1:]]))


if __name__ == "__main__":
    main()
