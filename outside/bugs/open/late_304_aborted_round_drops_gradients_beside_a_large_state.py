"""B4, 3c: "it aborts and each member keeps its local gradients". With a state of 512 MB, those computed ahead are dropped.

Two trainers, and two helpers that are two of the three deciders. They are killed, so the round is begun again. `--control` does
the same with a state of 8 MB. This takes up to 8 GB of memory, over half of it for a tmpfs.
"""

import atexit
import subprocess
import tempfile
import time

import numpy as np
from rig_record import CONTROL, NoSetUp, Run, main
from safetensors.numpy import save_file


def play():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=7G", "none", scratch := tempfile.mkdtemp()], check=True)
    atexit.register(subprocess.run, f"umount -l {scratch}; rmdir {scratch}", shell=True)
    run = Run(4, "sgd", staleness=1, target=320, every=1000, more='frozen = ["base"]', keep=scratch + "/run")
    base = np.zeros((1000, 2000 if CONTROL else 135_000), np.float32)
    save_file({"w": np.zeros((32, 32), np.float32), "base": base}, run.dir / "first.safetensors")
    with run:
        (run.dir / "first.safetensors").unlink()
        run.hide(2), run.rest([1, 3])
        run.start([0, 1, 3]), run.start([2], hidden=True)
        run.until(lambda: all(map(run.last, run.peers)), 150, "all to answer")
        ready = run.least("epoch", [0]) + 5
        if not run.until(lambda: run.least("epoch", [0]) >= ready, 90):
            subprocess.run("df -h .; tail -n 12 log-*", shell=True, cwd=run.dir)
            raise NoSetUp(
                f"five epochs took over 90 s: {[(it.poll(), run.last(peer).get('epoch')) for peer, it in run.running.items()]}"
            )
        time.sleep(1)
        run.kill([1, 3])
        run.until(lambda: run.least("epoch", [0, 2]) >= ready + 3, 150, "three more")
        seals = {it["epoch"]: it for it in run.of("seal", [0])}
        counted = {
            i
            for it in seals[ready + 2]["contributions"]
            for a, b, state in it["spans"]
            for i in range(a, b)
            if state == seals[ready]["state"]
        }
        ahead = [it for it in run.of("batch") if it["tag"] == ready + 2 and it["t"] < seals[ready + 1]["t"]]
        lost = [it for it in ahead if it["ids"][0] not in counted]
        topped_up = len(seals[ready + 1]["contributions"]) - 2
        return len(lost) > len(ahead) / 4, (
            f"the survivors had computed {len(ahead)} batches for the next epoch (which needs 40), and {len(lost)} of them were dropped; "
            f"the aborted epoch took {topped_up} top-ups"
        )


main(play)
