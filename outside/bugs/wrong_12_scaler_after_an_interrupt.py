"""WRONG 12. Ctrl-C is caught while GradScaler.step waits, the loop skips a batch, and goes on.

python.md: "the loop may catch it and go on"; of GradScaler, "Both work as they are". Every gradient here is
-1, and the rule is SGD at rate 1, so each update must add exactly 1.
"""

import os
import signal
import threading

import swarmstep
import torch
from rig_commands import Run, say, verdict

with Run(2, values=8) as run:
    first = run.helper(0)
    model = torch.nn.ParameterDict({"w": torch.nn.Parameter(torch.zeros(8))})
    address, scaler = run.addresses[1], torch.amp.GradScaler("cpu")
    settings = dict(folder=run.disk(1), listen=address, public_address=address, show_progress=False)
    with swarmstep.Optimizer(model, run.home / "invitation-1", **settings) as optimizer:

        def train():
            scaler.scale(-model["w"].sum()).backward()
            scaler.step(optimizer, samples=32)
            scaler.update()

        while optimizer.epoch < 5:
            train()
        # The other peer is paused only so that a step is sure to be waiting when the interrupt comes.
        first.send_signal(signal.SIGSTOP)
        threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGINT)).start()
        try:
            while True:
                train()
        except KeyboardInterrupt:
            first.send_signal(signal.SIGCONT)
            optimizer.skip()
        while optimizer.epoch < 15:
            train()
        steps = next(seal.steps for seal in optimizer.seals() if seal.epoch == optimizer.epoch)
        say(steps, "updates have added", model["w"][0].item())
    verdict(abs(model["w"][0].item() - steps) < 1e-3, "a gradient was divided by the scale twice, and counted")
