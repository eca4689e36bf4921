"""Plays scenarios in the simulator, and prints how near each comes to its limit.

    python3 bench/uneven.py --program target/release/swarmstep --out out/uneven --seeds 11 12 13

Without names it plays the swarms of scenarios/uneven that keep a steady pace. The aim is 85% of what compute allows,
or 90% of the links' ceiling if that is less.
"""

import argparse
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FOLDER = Path(__file__).resolve().parent.parent / "scenarios" / "uneven"
STEADY = ["club", "fast-cards", "servers-by-night", "forum", "billion", "servers", "thin-links"]
HEADER = """\
| scenario | seed | epochs an hour | of compute | of the ceiling | of the aim | longest epoch | \
longest catch-up | resets | violations | mean epoch's phases, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |"""


def play(program: Path, scenario: Path, seed: int, settings: list[str], out: Path) -> str:
    """Plays one scenario into a folder under `out`, and gives its row of the table."""
    folder = out / f"{scenario.stem}-{seed}"
    overrides = [word for setting in [f"seed={seed}", *settings] for word in ("--set", setting)]
    (folder / "report.json").unlink(missing_ok=True)
    with folder.with_suffix(".log").open("w") as log:
        command = [str(program), "lab", "sim", str(scenario), "--out", str(folder), *overrides]
        subprocess.run(command, stdout=log, stderr=log, env={**os.environ, "RAYON_NUM_THREADS": "1"}, check=False)
    if not (folder / "report.json").exists():
        return f"| {scenario.stem} | {seed} | no report: see {log.name} |"
    report = json.loads((folder / "report.json").read_text())
    rate, compute, ceiling = (report[f"{key}_per_hour"] for key in ("epochs", "compute_limit", "link_ceiling"))
    cells = [
        scenario.stem,
        seed,
        f"{rate:.0f}",
        *(f"{rate / limit:.0%}" for limit in (compute, ceiling, min(0.85 * compute, 0.9 * ceiling))),
        *(f"{report[key]['max']:.0f} s" for key in ("epoch_s", "catch_up_s")),
        report.get("shard_resets", 0),
        len(report["violations"]),
        ", ".join(f"{phase} {seconds:.1f}" for phase, seconds in report["phases_s"].items()),
    ]
    return "| " + " | ".join(map(str, cells)) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="*", default=STEADY, help="names in scenarios/uneven, or files")
    parser.add_argument("--program", type=Path, required=True, help="the swarmstep command")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `lab sim`")
    parser.add_argument("--jobs", type=int, default=3, help="how many are played at once, on one core each")
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    files = [Path(name) if name.endswith(".toml") else FOLDER / f"{name}.toml" for name in args.scenarios]
    print(HEADER)
    with ThreadPoolExecutor(args.jobs) as pool:
        rows = [
            pool.submit(play, args.program, file, seed, args.set, args.out) for file in files for seed in args.seeds
        ]
        for row in rows:
            print(row.result(), flush=True)


if __name__ == "__main__":
    main()
