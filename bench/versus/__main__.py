"""Runs swarmstep and hivemind on the same work, and prints each trial's figures. Start it with bench/versus/run."""

import argparse
import json
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from queue import SimpleQueue
from threading import Event

from .trial import play
from .work import FAULTS, MODES, SYSTEMS, Trial


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--out", type=Path, default=Path("out/versus"), help="a new folder, for logs and figures")
    add("--scenario", type=Path, default=Path(__file__).with_name("forty.toml"), help="who the peers are")
    add("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS[:2], help="which to run")
    add("--model-mb", type=float, default=50, help="the size of the parameters, as float32")
    add("--least-up-mbit", type=float, default=0, help="leaves out peers with a slower uplink")
    add("--modes", nargs="+", choices=MODES, default=MODES, help="whether loops may compute while a round runs")
    add("--faults", nargs="+", choices=FAULTS, default=FAULTS[1:], help="what follows the stretch with no fault")
    add("--runs", type=int, default=3, help="of each case")
    add("--calm-s", type=float, default=120, help="the least length of the stretch with no fault")
    add("--aftermath-s", type=float, default=75, help="the least time watched after a fault")
    add("--side-by-side", type=int, default=1, help="swarms at once, each on an equal share of the cores")
    add("--tune", nargs="+", default=[], metavar="KEY=NUMBER", help="changes to with_hivemind.py's Tuning")
    return parser.parse_args()


def main() -> int:
    args = arguments()
    if args.out.exists():
        sys.exit(f"{args.out} exists: remove it, or name another folder with --out")
    tuning = {key: json.loads(value) for key, value in (pair.split("=") for pair in args.tune)}
    cores, shares = sorted(os.sched_getaffinity(0)), SimpleQueue()
    each = len(cores) // args.side_by_side
    for share in range(args.side_by_side):
        shares.put(cores[share * each : (share + 1) * each])
    interrupted = Event()
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, lambda *_: interrupted.set())

    def play_case(case: tuple[int, str, str, str]) -> bool:
        run, mode, system, fault = case
        if interrupted.is_set():
            return False
        library, codec = system.split("-")
        swarm = args.scenario, args.model_mb, args.least_up_mbit
        trial, share = Trial(library, codec, mode, fault, *swarm, args.calm_s, args.aftermath_s, tuning), shares.get()
        try:
            lines = play(trial, args.out.resolve() / f"{trial.name}-{run + 1}", share, interrupted)
        finally:
            shares.put(share)
        print(lines, flush=True)
        return "FAILED" not in lines

    with ThreadPoolExecutor(args.side_by_side) as pool:
        measured = list(pool.map(play_case, product(range(args.runs), args.modes, args.systems, args.faults)))
    return 0 if all(measured) else 1


if __name__ == "__main__":
    sys.exit(main())
