"""`swarmstep train` as a task of Windows' Task Scheduler: the task's definition, and the program that it runs.

A task cannot set variables or keep a log, and is not restarted when its program fails. So the definition starts this
module each minute, unless it is running, with a file that says the rest.
"""

import json
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from xml.sax.saxutils import escape

from ..__main__ import main as swarmstep
from . import synced
from .terminal import say

_DEFINITION = """\
<?xml version="1.0" encoding="UTF-16"?>
<Task version="1.2" xmlns="http://schemas.microsoft.com/windows/2004/02/mit/task">
  <RegistrationInfo><Description>swarmstep train</Description></RegistrationInfo>
  <Triggers>
    <TimeTrigger>
      <StartBoundary>2020-01-01T00:00:00</StartBoundary>
      <Repetition><Interval>PT1M</Interval></Repetition>
    </TimeTrigger>
  </Triggers>
  <Principals><Principal id="Author"><LogonType>InteractiveToken</LogonType></Principal></Principals>
  <Settings>
    <MultipleInstancesPolicy>IgnoreNew</MultipleInstancesPolicy>
    <DisallowStartIfOnBatteries>true</DisallowStartIfOnBatteries>
    <StopIfGoingOnBatteries>true</StopIfGoingOnBatteries>
    <StartWhenAvailable>true</StartWhenAvailable>
    <ExecutionTimeLimit>PT0S</ExecutionTimeLimit>
  </Settings>
  <Actions Context="Author">
    <Exec><Command>{program}</Command><Arguments>{arguments}</Arguments></Exec>
  </Actions>
</Task>
"""


def write(definition: Path, name: str, words: list[str], variables: dict[str, str], directory: str | None) -> None:
    """The settings go beside the `definition`, whose folder should be private: a proxy may have a password."""
    settings = definition.with_suffix(".json")
    # This one opens no window.
    windowless = Path(sys.executable).with_name("pythonw.exe")
    program = escape(f'"{windowless if windowless.exists() else sys.executable}"')
    arguments = escape(subprocess.list2cmdline(["-m", __name__, str(settings)]))
    told = {"name": name, "words": words, "variables": variables, "directory": directory}
    synced.write(settings, json.dumps(told, indent=2).encode())
    synced.write(definition, _DEFINITION.format(program=program, arguments=arguments).encode("utf-16"))
    say(f"Wrote {definition}. Stop `swarmstep train` if it is running. Then, to have it run while you are logged in:")
    say(f'  schtasks /Create /F /TN "{name}" /XML "{definition}"')
    say(f"Its log is {settings.with_suffix('.log')}.")


def run(settings: Path) -> None:
    told, log_path = json.loads(settings.read_bytes()), settings.with_suffix(".log")
    os.environ.update(told["variables"])
    if told["directory"]:
        os.chdir(told["directory"])
    with suppress(OSError):
        log_path.replace(settings.with_suffix(".old.log"))
    # It stays open to the end, for a traceback.
    sys.stdout = sys.stderr = log_path.open("w", encoding="utf-8", buffering=1)
    sys.argv[1:] = told["words"]
    try:
        swarmstep()
    except SystemExit as ending:
        if not ending.code:
            say("Training is over, so the task turns itself off.")
            turn_off = ["schtasks", "/Change", "/TN", told["name"], "/DISABLE"]
            subprocess.run(turn_off, capture_output=True, creationflags=getattr(subprocess, "CREATE_NO_WINDOW", 0))
        raise


if __name__ == "__main__":
    run(Path(sys.argv[1]))
