"""A club's month in the simulator: friends keep their own hours, and nobody acts as the organiser.

    python -m bench.club --friends 5 12 --first-peer on reboots none --seeds 1 2 3

It prints a line for each month. `--write` prints the scenario instead. journal/clubs.md has the results.
"""

import argparse
import bisect
import itertools
import json
import random
import re
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

RUNS = {
    "400M": "target_samples = 3072, padding_mb = 1600, padding_width = 1024, "
    "padding_optimizer = 'auto', codec = 'auto'",
    "toy": "target_samples = 120, padding_mb = 0.1",
}
LINKS = [
    "up_mbit = 300, down_mbit = 500, latency_ms = 10",
    "up_mbit = 35, down_mbit = 300, latency_ms = 25",
    "up_mbit = 35, down_mbit = 300, latency_ms = 25",
    "up_mbit = 20, down_mbit = 100, latency_ms = 20",
]
MEETING_HOURS = 2
"""All are online together once, at the start."""


@dataclass(frozen=True)
class Month:
    friends: int
    first_peer: str
    seed: int
    given: argparse.Namespace = field(compare=False)

    def scenario(self) -> str:
        """Each friend has a usual hour, and comes on four days of five, for three to five hours."""
        given, rng = self.given, random.Random(self.seed)
        names = [f"friend{number}" for number in range(self.friends)]

        def event(hour: float, deed: str, name: str, more: str = "") -> str:
            return f"{{ at_s = {hour * given.hour_s:.0f}, do = '{deed}', class = '{name}'{more} }}"

        events = []
        for name in names:
            usual, length = rng.uniform(*given.usual_hours), rng.uniform(3, 5)
            events.append(event(rng.uniform(MEETING_HOURS / 2, MEETING_HOURS), given.leave, name))
            for day in range(given.days):
                begins = 24 * day + usual + rng.uniform(-1.5, 1.5)
                ends = 24 * day + given.bedtime if given.bedtime else begins + length
                if rng.random() < 0.8:
                    events += [event(begins, "join", name), event(ends, given.leave, name)]
        if self.first_peer == "reboots":
            events += [event(24 * day + 5, "reboot", "first", ", for_s = 60") for day in range(given.days)]
        has_first, classes = self.first_peer != "none", []
        if has_first:
            # It only helps, which the simulator plays as a trainer that hardly ever ends a batch.
            classes.append(f"{{ name = 'first', count = 1, samples_per_s = 0.001, {LINKS[0]} }}")
        for number, name in enumerate(names):
            is_open = number % 2 == 0 if has_first else number % 4 != 3
            door = f"reachable = {json.dumps(is_open)}, punch_share = 0.7"
            # With over four that can be dialled at the launch, the lab may take another for the first peer.
            is_late = has_first and is_open and number > 4
            events += [event(0.1, "join", name)] if is_late else []
            count = "count = 0, spare = 1" if is_late else "count = 1"
            classes.append(f"{{ name = '{name}', {count}, samples_per_s = 6, {door}, {LINKS[number % len(LINKS)]} }}")
        switches = f"steward = {json.dumps(has_first)}, go_on_alone = {json.dumps(given.go_on_alone)}"
        lines = [
            f"seed = {self.seed}",
            f"duration_s = {(24 * given.days + 5) * given.hour_s}",
            "rendezvous = true",
            f"run = {{ {RUNS[given.model]}, checkpoint_every = {given.checkpoint_every}, {switches} }}",
            *(f"{key} = [\n  " + ",\n  ".join(rows) + ",\n]" for key, rows in [("class", classes), ("event", events)]),
        ]
        return "\n".join(lines) + "\n"

    def play(self) -> str:
        with tempfile.TemporaryDirectory() as scratch:
            (file := Path(scratch, "club.toml")).write_text(self.scenario())
            out = Path(self.given.keep or scratch, f"{self.friends}-{self.first_peer}-{self.seed}")
            subprocess.run([self.given.program, "lab", "sim", file, "--out", out], capture_output=True, check=False)
            return f"{self.friends:2} {self.first_peer:7} seed {self.seed}: {figures(out, self.given.hour_s)}"


def figures(out: Path, hour_s: float) -> str:
    report = json.loads((out / "report.json").read_text())
    stays: list[list[float]] = []  # When each began, had its first answer, and ended.
    present: dict[str, list[float]] = {}
    arrivals, downloads, saves, updates, closed, end = [], [], [0.0], 0, 0, 0.0
    with (out / "record.jsonl").open() as record:
        for line in map(json.loads, record):
            end, peer = line["t"], line.get("peer", "")
            match line["event"]:
                case "online" if not peer.startswith("first"):
                    present[peer] = [end]
                    arrivals.append(end)
                case "doing" if line["activity"] == "catching_up" and not line["on"]:
                    downloads.append(end)
                case "applied" | "caught_up" if len(present.get(peer, [])) == 1:
                    present[peer].append(end)
                case "offline" if peer in present:
                    stays.append([*[*present.pop(peer), end][:2], end])
                case "saved":
                    saves.append(end)
                case "sealed":
                    updates, closed = updates + ("update" in line), max(closed, line.get("closed", 0))
    stays = [stay for stay in stays if stay[0] > MEETING_HOURS * hour_s]
    online_s, idle_s = (sum(stay[until] - stay[0] for stay in stays) for until in (2, 1))
    answers = [answered for _, answered, ended in stays if answered < ended]
    # Once the last who was needed has come, a wait is as long as in a month of whole hours.
    waits = [since(arrivals, at) for at in answers]
    whole_hours = 1 - (idle_s - sum(waits) * (1 - hour_s / 3600)) / online_s
    beside = max((min(since(arrivals, at), since(downloads, at)) for at in answers), default=0)
    gap_h = max(later - earlier for earlier, later in itertools.pairwise([*saves, end])) / hour_s
    broken = Counter(re.sub(r"\d+", "N", it["evidence"])[:40] for it in report["violations"])
    return (
        f"{1 - idle_s / online_s:.1%} of the hours ({whole_hours:.1%} of whole ones); no training in "
        f"{len(stays) - len(answers)} of {len(stays)} stays; first answers within {max(waits, default=0):.0f} s, or "
        f"{beside:.0f} beside downloads; {closed} of {updates} updates kept; at most {gap_h:.0f} h between saves; "
        f"excuses {[it['excuse'] for it in report['excuses']]}; violations {dict(broken)}"
    )


def since(times: list[float], at: float) -> float:
    return at - times[after - 1] if (after := bisect.bisect(times, at)) else at


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--friends", type=int, nargs="+", default=[5, 12])
    add("--first-peer", choices=["on", "reboots", "none"], nargs="+", default=["on", "reboots", "none"])
    add("--seeds", type=int, nargs="+", default=[1])
    add("--leave", choices=["kill", "quit"], default="kill", help="without a word, or in good order")
    add("--bedtime", type=float, help="the hour at which all leave together, such as 24 [default: each by itself]")
    add("--go-on-alone", action="store_true")
    add("--usual-hours", type=float, nargs=2, default=[16, 21], help="between which the friends' usual hours lie")
    add("--model", choices=list(RUNS), default="400M")
    add("--checkpoint-every", type=int, default=2)
    add("--days", type=int, default=30)
    add("--hour-s", type=int, default=3600, help="shorter hours play faster, and make every wait weigh more")
    add("--program", default="target/release/swarmstep")
    add("--jobs", type=int, default=1)
    add("--keep", help="a folder for the records")
    add("--write", action="store_true")
    given = parser.parse_args()
    months = [Month(*case, given) for case in itertools.product(given.friends, given.first_peer, given.seeds)]
    with ThreadPoolExecutor(given.jobs) as pool:
        for text in pool.map(Month.scenario if given.write else Month.play, months):
            print(text, flush=True)


if __name__ == "__main__":
    main()
