"""A `rollback --offline` is signed and never pasted, and the run goes on. When two of five voters die later, `recover --yes` (as from a
timer) refuses, and asks for a peer that has an order which nobody ever got. With --control the request is not signed."""

import re

from rig_operator import *

with Run(5, top="steward = false") as run:
    run.start(saved=10)
    asked = run.command("rollback", "--to", 5, "--dir", run.disk(0), "--offline", quiet=True).stdout
    CONTROL or run.must("sign", re.search(r"swarmstep_request_\w+", asked)[0], "--dir", "run", "--yes", quiet=True)
    mark = run.saved()
    until(lambda: run.saved() > mark + 10, 60, "more checkpoints")
    run.kill(1, 2)
    said = run.command("recover", "--dir", "run", "--yes")
    verdict(
        said.returncode == 0,
        f"with three of five voters online, `recover --yes` exits {said.returncode}: {said.stdout.strip().splitlines()[-1][:120]}",
    )
