"""Folders and files that outlast a power cut."""

import os
from pathlib import Path

from .. import _core


def make_folder(path: Path, mode: int = 0o777) -> None:
    """Makes it and those above it, if they are missing."""
    missing = [folder for folder in (path, *path.parents) if not folder.is_dir()]
    path.mkdir(mode, parents=True, exist_ok=True)
    for folder in missing:
        _core.sync_name(folder)


def write(path: Path, data: bytes) -> None:
    with path.open("wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    _core.sync_name(path)
