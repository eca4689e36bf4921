"""HANG 8. With a tenth of 800 peers briefly away at any moment, one round lasts for minutes. It simulates for about
5 minutes.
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

with tempfile.TemporaryDirectory() as folder:
    scenario = Path(__file__).with_name("hang_08_tenth_away.toml")
    done = subprocess.run([*SWARMSTEP, "lab", "sim", scenario, "--out", folder, *sys.argv[1:]])
    longest_s = json.loads(Path(folder, "report.json").read_text())["epoch_s"]["max"]
print(f"the longest epoch took {longest_s:.0f} s; with nobody away they take 16 s")
sys.exit(done.returncode or longest_s > 120)
