"""Writes values.json: what PyTorch's optimizers (and LAMB and lookahead, written plainly) do to a small model, in float64.

    python generate.py > values.json    # needs torch; the tests themselves need no Python

The settings are repeated in ../optimizers.rs, and the two must agree.
"""

import json
import math

import torch

SHAPES = [(3, 4), (5,), (2, 3), (3,)]
DECAYED = [0, 2]  # The others have no weight decay and half the learning rate.
STEPS, PEAK, WARMUP, DECAY_STEPS, FINAL_SHARE = 12, 0.05, 3, 7, 0.1


class Lamb(torch.optim.Optimizer):
    """Algorithm 2 of You et al. (2020), with the identity as its scaling function."""

    def __init__(self, groups, lr, betas, eps):
        super().__init__(groups, dict(lr=lr, betas=betas, eps=eps))

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            beta1, beta2 = group["betas"]
            for x in group["params"]:
                s = self.state[x]
                s["t"] = s.get("t", 0) + 1
                s["m"] = beta1 * s.get("m", 0) + (1 - beta1) * x.grad
                s["v"] = beta2 * s.get("v", 0) + (1 - beta2) * x.grad**2
                r = (s["m"] / (1 - beta1 ** s["t"])) / ((s["v"] / (1 - beta2 ** s["t"])).sqrt() + group["eps"])
                r += group["weight_decay"] * x
                x -= group["lr"] * (x.norm() / r.norm() if x.norm() > 0 and r.norm() > 0 else 1) * r


class Lookahead(torch.optim.AdamW):
    """Keeps AdamW's own weights aside, and shows those plus `steps` times their last change."""

    def __init__(self, groups, steps, cautious, **settings):
        super().__init__(groups, **settings)
        self.steps, self.cautious = steps, cautious
        self.behind = {x: x.detach().clone() for group in self.param_groups for x in group["params"]}

    @torch.no_grad()
    def step(self):
        for x, behind in self.behind.items():
            x.copy_(behind)
        super().step()
        for group in self.param_groups:
            for x in group["params"]:
                last = self.behind[x]
                if self.cautious:
                    decayed = last * (1 - group["lr"] * group["weight_decay"])
                    x.copy_(x.where(self.state[x]["exp_avg"] * x.grad > 0, decayed))
                self.behind[x] = x.clone()
                x += self.steps * (x - last)


def share(number):
    if number < WARMUP:
        return number / WARMUP
    progress = min(1, (number - WARMUP) / DECAY_STEPS)
    return FINAL_SHARE + (1 - FINAL_SHARE) * (1 + math.cos(math.pi * progress)) / 2


def draw():
    """Multiples of 1/64, which float32 holds exactly."""
    return [torch.randint(-64, 65, shape).double() / 64 for shape in SHAPES]


def flat(tensors):
    return [round(value, 9) for tensor in tensors for value in tensor.flatten().tolist()]


def train(optimizer_class, **settings):
    weights = [tensor.clone().requires_grad_() for tensor in initial]
    groups = [
        dict(params=[w for i, w in enumerate(weights) if i in DECAYED], weight_decay=0.1),
        dict(params=[w for i, w in enumerate(weights) if i not in DECAYED], weight_decay=0.0, lr=PEAK / 2),
    ]
    optimizer = optimizer_class(groups, lr=PEAK, **settings)
    schedule = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda done: share(done + 1))
    for update in updates:
        for weight, gradient in zip(weights, update):
            weight.grad = gradient.clone()
        optimizer.step()
        schedule.step()
    return flat(weights)


torch.manual_seed(1)
initial = draw()
initial[3].zero_()  # As a bias starts: LAMB must still move it.
updates = [draw() for _ in range(STEPS)]
moments = dict(betas=(0.9, 0.98), eps=1e-3)  # Large enough for a misplaced epsilon to show.
values = dict(
    torch=torch.__version__,
    initial=flat(initial),
    updates=[flat(update) for update in updates],
    sgd=train(torch.optim.SGD),
    momentum=train(torch.optim.SGD, momentum=0.9),
    adamw=train(torch.optim.AdamW, **moments),
    lamb=train(Lamb, **moments),
    lookahead=train(Lookahead, steps=1.5, cautious=False, **moments),
    cautious=train(Lookahead, steps=1.5, cautious=True, **moments),
)
print("{\n" + ",\n".join(f"{json.dumps(key)}: {json.dumps(value)}" for key, value in values.items()) + "\n}")
