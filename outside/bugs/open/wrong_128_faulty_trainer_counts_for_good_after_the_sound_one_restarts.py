"""One of two trainers hands in gradients 1,000 times too large, and is left out. The sound one is then restarted once.
From then on the faulty one counts in every epoch beside it. It should be left out again (3f).
With --pause the sound one only sleeps for 8 s. With --small the faulty gradients are 1,000 times too small, and it is the
sound trainer that is left out for good. With --control the sound one is left alone."""

from rig_step import *

IS_SMALL = "--small" in sys.argv


def share(run, first, count):
    """Of `count` epochs after `first`, those with the faulty peer's gradients, and those with the sound one's."""
    run.wait(lambda: run.last("sound") >= first + count, 90, "no epochs close")
    seals = [it for it in run.lines("sound", "seals") if first < it["epoch"] <= first + count]
    keys = [run.lines(name, "batches")[0]["key"] for name in ("faulty", "sound")]
    return [sum(any(part[0] == key for part in it["parts"]) for it in seals) for key in keys]


def main():
    with Run() as run:
        run.init("target_samples = 64\nrows = 100000\n", {"w": np.zeros(1000, np.float32)})
        run.join("first")
        run.join("helper")
        run.train("sound", pause=0.05)
        run.wait(lambda: run.last("sound") >= 5, 60, "the run did not begin")
        run.train("faulty", pause=0.05, scale=0.001 if IS_SMALL else 1000)
        run.wait(lambda: len(run.lines("faulty", "batches")) > 10, 60, "the second trainer did not join")
        before = share(run, run.last("sound"), 15)
        if before[1] < 10 or (before[0] and not IS_SMALL):
            raise SetUp(f"the faulty and the sound trainer counted in {before} of 15 epochs before any fault")
        if "--pause" in sys.argv:
            run.send("sound", signal.SIGSTOP)
            time.sleep(8)
            run.send("sound", signal.SIGCONT)
        elif not CONTROL:
            run.kill("sound", signal.SIGTERM)
            time.sleep(3)
            run.train("sound", pause=0.05)
        batches = len(run.lines("sound", "batches"))
        run.wait(lambda: len(run.lines("sound", "batches")) > batches + 40, 90, "the sound trainer did not come back")
        after = share(run, run.last("sound"), 60)
        print("the first peer's warnings:", run.status("first").get("warnings"))
        shows = after[1] < 10 if IS_SMALL else after[0] > 0
        return (
            shows,
            f"the faulty and the sound trainer counted in {before} of 15 epochs before, and in {after} of 60 after",
        )


finish(main)
