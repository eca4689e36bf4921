"""Replaces `swarmstep train` by a new process. Only that frees all of its memory, and lets go of the card."""

import os
import sys
from contextlib import suppress
from pathlib import Path

_FOLDER = "SWARMSTEP_RESTARTED_IN"


class Restart:
    """To be made before a job has changed the process."""

    def __init__(self, words: list[str]) -> None:
        self.folder = os.environ.pop(_FOLDER, None)
        """The peer's, if this process has replaced another."""
        # On Windows the new process would not keep the terminal. And a program that calls `main` is not ours to end.
        self._is_possible = os.name == "posix" and sys.argv[1:] == ["train", *words]
        self._environment, self._directory = dict(os.environ), os.getcwd()

    def attempt(self, folder: Path) -> None:
        """Returns only if that cannot be done."""
        if self._is_possible:
            with suppress(OSError):
                sys.stdout.flush()
                os.chdir(self._directory)
                arguments = [sys.executable, *sys.orig_argv[1:]]
                os.execve(sys.executable, arguments, self._environment | {_FOLDER: str(folder)})
