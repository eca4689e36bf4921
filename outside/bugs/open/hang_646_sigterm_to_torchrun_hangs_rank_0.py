"""A plain DistributedOptimizer loop under torchrun. SIGTERM to torchrun: rank 0 must be gone in 8 s (20 are allowed). Up to 6 tries.
--ctrl-c: the guide's Ctrl-C handler, and up to 25 SIGINTs to both ranks, 2.5 s apart: the loop must go on.
--control: the signal comes while the ranks sleep in the loop's own code."""

import faulthandler

import psutil
import torch.distributed as dist
from rig_connectors import *

CTRL_C = "--ctrl-c" in sys.argv


def loop():
    signal.signal(signal.SIGINT, signal.default_int_handler)
    faulthandler.register(signal.SIGALRM)
    dist.init_process_group("gloo")
    model, data, first = torch.nn.Linear(WIDTH, 1), TEXT / 100, True
    opt = swarmstep.DistributedOptimizer(model, joining()["invitation"], **joining()["peer"])
    while True:
        try:
            for i, rows in enumerate(opt.sampler(data, 2)):
                if i == 5 and first:
                    first = tell(rank=dist.get_rank(), pid=os.getpid())
                if i == 5 and CONTROL:
                    time.sleep(100)
                model(data[rows]).square().mean().backward()
                opt.step()
        except KeyboardInterrupt:
            opt.zero_grad()


def play():
    for attempt in range(1, 2 if CTRL_C else 7):
        with Run(torch.nn.Linear(WIDTH, 1), target=100) as run:
            ada = run.start(loop, ranks=2)
            while len(ada.told()) < 2:
                if ada.wait(0.02) is not None:
                    raise SetUp(ada.log()[-2000:])
            pids = {it["rank"]: it["pid"] for it in ada.told()}
            if CTRL_C:
                for count in range(1, 26):
                    for pid in pids.values():
                        if psutil.pid_exists(pid):
                            os.kill(pid, signal.SIGINT)
                    if ada.wait(2.5) is not None or "]: Traceback" in ada.log():
                        print(ada.log()[:5000])
                        return (
                            True,
                            f"Ctrl-C number {count} ended the job; GeneratorExit in its log: {'GeneratorExit' in ada.log()}",
                        )
                return False, "the loop went on after 25 Ctrl-Cs"
            ada.process.terminate()
            if ada.wait(20) is None and psutil.pid_exists(pids[0]):
                os.kill(pids[0], signal.SIGALRM)
                time.sleep(0.5)
                print(ada.log()[-330:].strip())
                return True, f"try {attempt}: rank 0 is still there 20 s after SIGTERM"
    return False, "6 of 6 jobs ended on SIGTERM"


main(play)
