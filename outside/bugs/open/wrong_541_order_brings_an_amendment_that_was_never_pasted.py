"""`--lr 64` is signed offline, and its answer is never pasted. A later offline `recover --force` puts it in force.

--control does not sign it.
"""

from rig_operator import *


def sign(run, request, *more):
    return max(run.command("sign", request, "--dir", "run", "--yes", *more, quiet=True).stdout.split(), key=len)


with Run(6) as run:
    run.start(trainers=2, saved=10)
    asked = run.command("amend", "--offline", "--dir", run.disk(0), "--lr", 64, quiet=True).stdout
    CONTROL or sign(run, max(asked.split(), key=len))
    time.sleep(8), run.kill(0, 1, 2, 4), time.sleep(20), run.stop(5)
    for told in [], ["--pasted", "no"]:
        line = [*SWARMSTEP, "recover", "--force", "--offline", "--dir", run.disk(3), *told]
        recovery = subprocess.Popen(line, cwd=run.home, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        request = next(it.strip() for it in recovery.stdout if len(it) > 100 and " " not in it)
        recovery.communicate(sign(run, request, "--force") + "\n")
        if recovery.returncode == 0:
            break
        run.must("sign", "--abandon", "--dir", "run")
    count = len(run.answers(5))
    run.trainer(5)
    until(lambda: len({it["epoch"] for it in run.answers(5)[count:]}) > 10, 120, "training")
    sums = {it["epoch"]: it["w0"] for it in run.answers(5)[count:]}
    rates = {sums[it] - sums[it - 1] for it in sums if it - 1 in sums}
    verdict(64 not in rates, f"the steps after the recovery have the rates {rates}")
