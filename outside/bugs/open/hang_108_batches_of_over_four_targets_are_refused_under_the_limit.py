"""The organiser lowers the target to 16, and the loops go on with batches of 512, which the guide allows. Their gradients,
of up to 2,000, are well under `gradient_limit` (10,000), and should count as before. Each contribution is refused as
"over the run's gradient_limit" instead, and no epoch closes again. With --control the target is lowered to 256."""

from rig_step import *


def main():
    with Run() as run:
        run.init("target_samples = 1024\nrows = 1000000\nclip_norm = 1.0\n", {"ones": np.zeros(10, np.float32)})
        run.join("first")
        for name in ("ada", "ben"):
            run.train(name, batch=512, pause=0.1, kind="odd", scale=2e5)  # Every value of every gradient is 2,000.
        run.wait(lambda: min(run.last("ada"), run.last("ben")) >= 15, 60, "the run did not begin")
        print(run.command("amend", "--dir", "run", "--yes", "--target-samples", 256 if CONTROL else 16).stdout)
        time.sleep(5)
        before = run.last("ada", "steps")
        run.wait(lambda: run.last("ada", "steps") >= before + 10, 70)
        closed, status = run.last("ada", "steps") - before, run.status("ada")
        print(*[line for line in run.said("ada").splitlines() if "Warning" in line][:3], sep="\n")
        return (
            closed == 0,
            f"{before} steps before the amendment, and {closed} in up to 70 s after; dropped: {status.get('drop_reasons')}",
        )


finish(main)
