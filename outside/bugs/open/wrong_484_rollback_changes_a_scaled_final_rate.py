"""A cool-down to 0.25 is under way, `--lr` halves it, and the run is rolled back to before the cool-down, as the guide advises. The
final rate then differs from the one that was confirmed. --control does not roll back."""

from rig_operator import *

with Run(4, tables='[schedule]\ndecay = "linear"\ndecay_epochs = 20\nfinal_lr = 0.5') as run:

    def final_rate():
        run.must("export", "out", "--dir", run.disk(1), "--force")
        return json.loads(exported(run.home / "out")["swarmstep.settings"])["keys"]["final_lr"]

    run.start(saved=20, pause=0.2)
    run.amend("--cool-down", 400, "--final-lr", 0.25), run.amend("--lr", 0.25), run.amend("--pause")
    before = final_rate()
    CONTROL or run.must("rollback", "--to", 5, "--dir", "run", "--yes")
    verdict(final_rate() == before, f"the final rate was {before}, and is {final_rate()}")
