"""98% or more of a pass's rows are distinct. On 100 targets of rows fewer are, if trainers fail every few seconds."""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

from rig_record import NoSetUp, main


def play():
    case = ["--case=short-passes", "--seed=19016", "--only=a_pass_repeats_hardly_a_row", f"--out={tempfile.mkdtemp()}"]
    root = Path(__file__).resolve().parents[3]
    done = subprocess.run([sys.executable, "-m", "outside", *case], cwd=root, capture_output=True, text=True)
    if found := re.search(r"only \d+ of the first \d+ rows are distinct", done.stdout):
        return True, found[0]
    if done.returncode:
        raise NoSetUp(done.stdout + done.stderr)
    return False, "98% of the rows were distinct"


main(play)
