"""Every peer goes out of reach once one has taken a rollback, and the organiser then does as the command says.

usage: wrong_15_order_in_force.py
"""

import subprocess

from rig_commands import SWARMSTEP, Run, say, until, verdict

with Run(4) as run:
    for peer in range(3):
        run.helper(peer)
    run.trainer(3)
    until(lambda: run.number(0, "saved") >= 30, 120, "a saved checkpoint")
    listed = run.command("export", "none", "--invitation", "invitation-0", "--epoch", 1).stderr
    oldest = listed.split("can be had: ")[1].replace(",", " ").split()[0]
    words, pipe = ["rollback", "--to", oldest, "--dir", "run"], subprocess.PIPE
    rollback = subprocess.Popen([*SWARMSTEP, *words], cwd=run.home, stdin=pipe, stdout=pipe, stderr=pipe, text=True)
    next(line for line in rollback.stdout if "The new voters" in line)
    print("yes", file=rollback.stdin, flush=True)
    next(line for line in rollback.stderr if "Delivering the order" in line)
    run.kill(2, 3)  # The rest are no quorum, so no anchor can end the wait.
    until(lambda: rollback.poll() is not None, 5)
    run.kill(0, 1)
    said = rollback.communicate(timeout=200)[1]
    say(f"rollback says:\n{said}")

    for peer in range(3):
        run.helper(peer)
    run.trainer(3)
    until(lambda: any(it["updates"] < it["epoch"] - 10 and it["backed"] for it in run.answers(3)), 150, "the rollback")
    again = run.command(*words, "--yes")
    say(f"run again, it says:\n{again.stdout}{again.stderr}")
    verdict("not in force" not in said and again.returncode, "it denied a rollback that was in force, or repeated it")
