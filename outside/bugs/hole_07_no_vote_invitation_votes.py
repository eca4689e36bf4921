"""HOLE 7. Of three voters, one is revoked, invited again with --no-vote, and starts from its folder.

organiser.md: "With --no-vote its machines never become voters; to change that later, revoke it and invite the
name again". Saving takes three voters' receipts, and only two peers may vote now, so nothing new can be saved.
"""

import time

from rig_commands import Run, say, until, verdict

with Run(3) as run:
    run.helper(0), run.trainer(1), run.helper(2)
    until(lambda: run.number(1, "saved") >= 10, 90, "a save")
    run.command("revoke", "peer-2", "--dir", "run").check_returncode()
    until(lambda: run.running[2].poll() is not None, 20, "the revoked peer to leave")
    time.sleep(5)
    before = run.number(1, "saved")
    run.invite(2, "--no-vote")
    run.helper(2)
    until(lambda: run.number(2, "peers_online") == 3, 60, "it to join the others")
    has_voted = until(lambda: run.number(1, "saved") > before + 30, 45)
    say("saved:", before, "and then", run.number(1, "saved"))
    verdict(not has_voted, "a machine whose only invitation has no vote goes on voting and signing receipts")
