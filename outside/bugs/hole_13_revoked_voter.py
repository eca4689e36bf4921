"""A peer is off when it is revoked, and is the only one on when the organiser gives an order.

usage: hole_13_revoked_voter.py recover|rollback
"""

import sys

from rig_commands import Run, say, until, verdict

with Run(5) as run:
    for peer in range(4):
        run.helper(peer)
    run.trainer(4)
    until(lambda: run.number(3, "saved") >= 30, 120, "a saved checkpoint")
    run.kill(3)
    run.command("revoke", "peer-3", "--dir", "run").check_returncode()
    run.kill(0, 1, 2, 4)
    run.helper(3)
    saved = until(lambda: run.number(3, "saved"), 60, "the revoked peer to start")
    order = ["recover"] if sys.argv[1] == "recover" else ["rollback", "--to", saved]
    answer = run.command(*order, "--dir", "run", "--yes")
    say(f"{order[0]} says:\n{answer.stdout}{answer.stderr}")
    verdict(
        not any((run.home / "run" / name).exists() for name in ("orders", "warrants")),
        "a revoked volunteer was made the voter",
    )
