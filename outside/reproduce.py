"""Runs the reproductions of the known bugs, on the swarmstep that this Python has installed.

Each fails while its bug is there. Read what it printed: it may have failed for another reason.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

SCRIPTS = Path(__file__).resolve().with_name("bugs")
LIMIT_S = 1200
# A script gets a network and mounts of its own. A case makes its own.
ISOLATED = ["unshare", "-rnm", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable]
SETTINGS = {"SWARMSTEP_UPNP": "0", "SWARMSTEP_DHT": "0", "PYTHONDONTWRITEBYTECODE": "1", "OMP_NUM_THREADS": "1"}


def open_scripts() -> list[Path]:
    return [it for it in sorted(SCRIPTS.glob("open/*.py")) if not it.name.startswith("rig_")]


def bug_of(script: Path) -> str:
    return "-".join(script.name.split("_")[:2])


def reproductions() -> list[list[str]]:
    lines = (SCRIPTS / "reproductions.txt").read_text().splitlines()
    still_open = [[bug_of(it), str(it.relative_to(SCRIPTS))] for it in open_scripts()]
    return [line.split() for line in lines if not line.startswith("#")] + still_open


def play(command: list[str], log: Path) -> int | None:
    """Gives the exit code, or `None` if it ran out of time. None of its processes is left."""
    with log.open("w") as output, tempfile.TemporaryDirectory() as scratch:
        process = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            env=os.environ | SETTINGS | {"TMPDIR": scratch, "XDG_STATE_HOME": scratch, "SWARMSTEP_HOME": scratch},
            start_new_session=True,
        )
        with suppress(subprocess.TimeoutExpired):
            process.wait(LIMIT_S)
        code = process.returncode
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
    return code


def passes(row: list[str], out: Path) -> bool:
    bug, first, *arguments = row
    is_case = first == "--case"
    name = f"{bug}-{arguments[0]}" if is_case else "-".join([Path(first).stem, *arguments])
    if is_case:
        command = [sys.executable, "-m", "outside", first, *arguments, f"--out={out / name}"]
    else:
        command = [*ISOLATED, str(SCRIPTS / first), *arguments]
    log, began = out / f"{name}.log", time.monotonic()
    verdict = {0: "passes", None: "TIMED OUT"}.get(play(command, log), "FAILS")
    if verdict == "passes":
        shutil.rmtree(out / name, ignore_errors=True)
    lines = log.read_text(errors="replace").strip().splitlines()
    reason = "".join(lines[-2:-1] if is_case else lines[-1:]).strip()
    print(f"{verdict:9} {' '.join(row)} ({time.monotonic() - began:.0f} s)\n          {reason[:170]}", flush=True)
    return verdict == "passes"


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m outside.reproduce", description=__doc__)
    parser.add_argument("bugs", nargs="*", help="such as lost-04, or lost for all of that kind. By default, all")
    parser.add_argument("--jobs", type=int, default=4, help="how many are run at once")
    # Saves the cases' time, which was not measured. Off because some bugs have only a case. Turn it on if you have just
    # played the cases. It has no journal entry.
    parser.add_argument("--scripts", action="store_true", help="leave out the cases of `python -m outside`")
    parser.add_argument("--out", type=Path, default=Path("out/bugs"), help="for the logs, and failed cases' records")
    options = parser.parse_args()
    rows = [it for it in reproductions() if not (options.scripts and it[1] == "--case")]
    if unknown := set(options.bugs) - {name for it in rows for name in (it[0], it[0].split("-")[0])}:
        parser.error(f"no reproduction is listed for {', '.join(sorted(unknown))}")
    rows = [it for it in rows if not options.bugs or {it[0], it[0].split("-")[0]} & set(options.bugs)]
    # A shell's background job ignores Ctrl-C, and so would the scripts that send it to themselves.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    options.out.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda row: passes(row, options.out.resolve()), rows))
    print(f"{sum(results)} of {len(results)} passed. The logs are in {options.out}.")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
