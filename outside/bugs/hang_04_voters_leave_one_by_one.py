"""HANG 4. Half of 32 peers quit, one every 15 s, during one long epoch. The quorum that is at work meanwhile
replaces none of them, and so nothing is ever saved again. The lab passes the run.

    python hang_04_voters_leave_one_by_one.py [sim|run] [SEED]: # a simulation takes seconds, and real processes
        14 minutes
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

# Only the program of a checkout has the lab.
SWARMSTEP = [
    "cargo",
    "run",
    "--quiet",
    "--locked",
    "--manifest-path",
    Path(__file__).parents[2] / "Cargo.toml",
    "--bin",
    "swarmstep",
    "--",
]

HOW, SEED = (sys.argv[1:] + ["sim", "1"][len(sys.argv) - 1 :])[:2]
CLASS = '[[class]]\nname = "{}"\ncount = 16\nsamples_per_s = {}\nup_mbit = 35\ndown_mbit = 300\nlatency_ms = 25\n'
SCENARIO = f"""
seed = {SEED}
duration_s = 450
[run]
target_samples = 16384
padding_mb = 1
checkpoint_every = 1
{CLASS.format("stays", 3.0)}
{CLASS.format("goes", 0.3)}
[[event]]
at_s = 30
do = "quit"
class = "goes"
count = 1
every_s = 15
until_s = 260
"""

with tempfile.TemporaryDirectory() as top:
    Path(top, "scenario.toml").write_text(SCENARIO)
    lab = [*SWARMSTEP, "lab", HOW, f"{top}/scenario.toml", "--out", f"{top}/out"]
    subprocess.run(lab, check=True, stdout=subprocess.DEVNULL)
    record = [json.loads(line) for line in open(f"{top}/out/record.jsonl")]

last = lambda event: [line for line in record if line["event"] == event][-1]
sealed, saved, anchor = last("sealed"), last("saved"), last("anchored")
gone = {line["peer"] for line in record if line["event"] == "offline" and line["t"] < anchor["t"]}
print(f"Epoch {sealed['epoch']} closed at {sealed['t']:.0f} s, and the last that was saved is {saved['epoch']}.")
print(
    f"The last anchor is of {anchor['t']:.0f} s. Of its {len(anchor['voters'])} voters, "
    f"{sum(peer in gone for peer, _ in anchor['voters'])} had gone."
)
sys.exit(saved["t"] < 260)
