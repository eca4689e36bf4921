"""WRONG 12. Two ways in which the model is not the state that `epoch` and `state_hash` name, and nothing says so."""

import random
import signal
import time
import warnings

import torch
from rig_users import Run, swarmstep, verdict
from torch import nn

faults = []

# 1. A parameter is replaced, not edited. docs/python.md: "step() warns, drops the batch and restores them".
model = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 1))
with swarmstep.Optimizer(model, **Run(model).settings()) as optimizer, warnings.catch_warnings(record=True) as said:
    warnings.simplefilter("always")
    model[1].load_state_dict({"weight": torch.full((1, 2), 100.0), "bias": torch.zeros(1)}, assign=True)
    try:
        while optimizer.epoch < 3 and not said:
            model(torch.rand(16, 2)).mean().backward()
            optimizer.step(samples=16)
    except swarmstep.SwarmstepError as error:
        said.append(error)
    if not said:
        faults.append(
            f"1: {optimizer.epoch} epochs counted gradients of a head that is still {model[1].weight.tolist()}"
        )

# 2. Ctrl-C or SIGTERM comes while step() loads a state. All 200 tensors get the same gradient, so must stay equal.
model, is_armed = nn.ParameterList(torch.zeros(5000) for _ in range(200)), False


def interrupt(*_):
    if is_armed:
        raise KeyboardInterrupt


signal.signal(signal.SIGALRM, interrupt)
with swarmstep.Optimizer(model, **Run(model).settings()) as optimizer:
    deadline, interrupts = time.monotonic() + 90, 0
    while time.monotonic() < deadline:
        (sum(tensor.sum() for tensor in model) * random.random()).backward()
        try:
            is_armed = True
            signal.setitimer(signal.ITIMER_REAL, random.uniform(0.001, 0.5))
            optimizer.step(samples=16)
            is_armed = False
        except KeyboardInterrupt:
            is_armed, interrupts = False, interrupts + 1
            if len(values := {tensor[0].item() for tensor in model}) > 1:
                faults.append(
                    f"2: after interrupt {interrupts}, at epoch {optimizer.epoch}, "
                    f"the model is part {' and part '.join(map(str, values))}"
                )
                break
# An alarm that came while the interpreter exits would kill it.
signal.setitimer(signal.ITIMER_REAL, 0)
verdict(not faults, "\n".join(faults) or "the model was always the state")
