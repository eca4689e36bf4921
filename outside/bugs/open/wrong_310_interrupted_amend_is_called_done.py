"""`amend --end` gets Ctrl-C between signing and delivery. Run again, it must finish the job.

--lr and --withdraw try those changes. --control interrupts it before it signs.
"""

from rig_operator import *

with Run(3) as run:
    run.start()
    words = (
        ["--lr", "0.125"] if "--lr" in sys.argv else ["--withdraw", "5000"] if "--withdraw" in sys.argv else ["--end"]
    )
    run.amend("--end", "--from", 5000)
    signed = run.home / "run/amendments"
    before = signed.read_bytes()
    command = run.background("amend", "amend", "--dir", "run", "--yes", *words)
    while not CONTROL and signed.read_bytes() == before and command.poll() is None:
        pass
    run.kill("amend", how=signal.SIGINT)
    say("interrupted:", run.log("amend"))
    sealed = lambda: len(json.loads(run.must("audit", run.disk(0), "--json", quiet=True))["amendments"]) > 1
    if until(sealed, 4):
        say("NOT SET UP: it was delivered before the signal")
        sys.exit(2)
    again = run.command("amend", "--dir", "run", "--yes", *words)
    epoch = run.epoch()
    verdict(
        until(sealed, 10),
        f"run again at epoch {epoch}, it said {again.stdout.strip().splitlines()[-1]!r}; now at {run.epoch()}, sealed: {sealed()}",
    )
