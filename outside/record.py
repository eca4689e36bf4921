"""The record of a case: one file of JSON lines, to which the clients and the fault driver all append."""

import json
import os
import threading
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class Record:
    def __init__(self, folder: Path) -> None:
        self.folder, self.states = folder, folder / "states"
        self.states.mkdir(parents=True, exist_ok=True)
        self._path = folder / "record.jsonl"
        self._file = os.open(self._path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self._events: list[Event] = []
        self._bytes_read, self._lock = 0, threading.Lock()

    def write(self, kind: str, **facts: object) -> None:
        """Times are the machine's monotonic clock, which all its processes share."""
        os.write(self._file, json.dumps({"kind": kind, "t": time.monotonic(), **facts}).encode() + b"\n")

    def read(self) -> list[Event]:
        with self._lock, self._path.open("rb") as file:
            file.seek(self._bytes_read)
            whole, newline, _ = file.read().rpartition(b"\n")
            self._bytes_read += len(whole + newline)
            self._events += map(json.loads, whole.splitlines())
            return list(self._events)
