"""LOST 6. After a blackout one holder of the saved checkpoint is back. Its file is sound, and one read of it fails.

python lost_06_a_failed_read_hides_or_deletes_the_checkpoint.py hides: it must serve the checkpoint once its
    disk reads again
python lost_06_a_failed_read_hides_or_deletes_the_checkpoint.py deletes: the read takes 15 s to fail, as on a
    disk that retries, and `export` asks meanwhile
"""

import sys
import time

from rig_disks import EMFILE, Run, say, until, verdict

case = (sys.argv[1:] + ["deletes"])[0]
with Run(3) as run:
    run.train_up_to(15)
    run.helper(0), run.helper(1), run.trainer(2)
    until(lambda: all(run.number(it, "saved") == 15 for it in run.peers), 120, "epoch 15 to be saved")
    run.kill(*run.peers)
    file = run.states(1)[15]
    # The first open is for the header.
    run.faults(1, f"open {file.name} " + ("late 15000" if case == "deletes" else f"fail {EMFILE}") + " 1 1")
    run.helper(1)
    until(lambda: run.status(1), 30, "the holder to start")
    if case == "deletes":
        say("export meanwhile:", run.export("--invitation", "invitation-2"))
    time.sleep(60)
    updates, said = run.export("--invitation", "invitation-2")
    say("a minute later the file is there:", file.exists(), "| export:", said)
    say("the holder:", run.status(1).get("waiting"))
    say("recover:", " ".join(run.command("recover", "--dir", "run").stdout.split()))
    verdict(
        file.exists() and updates == 15, "a sound saved checkpoint was " + ("given up" if file.exists() else "deleted")
    )
