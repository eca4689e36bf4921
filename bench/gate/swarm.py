"""The way up: each contributor codes its own gradient, each group codes its sum, and the owners take the mean."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import torch
from torch import Tensor

from .codes import THREADS, Senders, named
from .gradients import ByKernel, Gradients, by_pytorch
from .model import Weights
from .trial import Trial

GROUP_SIZE = 32
CLASSES = ["fibre"] * 5 + ["cable"] * 9 + ["old"] * 2 + ["dsl"] * 4
"""As in lexicon-400m. An old machine computes a tenth of what the others do."""


def drawn(trial: Trial, generator: torch.Generator) -> tuple[list[str], Tensor]:
    """Each contributor's code, and for each token of each of an epoch's rows, 1 if its contributor gets as far."""
    order = torch.randperm(trial.contributors, generator=generator).tolist()
    if mixed := trial.mixed():
        codes, tokens = zip(*(mixed[place] for place in order), strict=True)
        counted = torch.arange(trial.rows_each * trial.context) < torch.tensor(tokens)[:, None]
        return list(codes), counted.view(-1, trial.context).float()
    classes = [CLASSES[place % len(CLASSES)] for place in order]
    lengths = torch.tensor([round(trial.context / 10) if kind == "old" else trial.context for kind in classes])
    counted = torch.arange(trial.context) < lengths.repeat_interleave(trial.rows_each)[:, None]
    return [{"fibre": trial.fibre, "cable": trial.cable}.get(kind, trial.slow) for kind in classes], counted.float()


def contributors(trial: Trial, names: list[str], tokens: Tensor, batch: int, device: torch.device) -> list[Senders]:
    """The senders, `batch` at a time. Their weights make the sum of all a mean over tokens."""
    codes = [named(name) for name in names]
    trust = torch.tensor([1 / (1 + code.variance) for code in codes])
    weights = trust / (trust * tokens).sum()
    peers = torch.arange(len(codes))
    rotations = peers // GROUP_SIZE * GROUP_SIZE + peers % trial.rotations if trial.rotations else 0 * peers
    spans = (slice(first, first + batch) for first in range(0, len(codes), batch))
    return [Senders(codes[span], rotations[span], weights[span], GROUP_SIZE, device) for span in spans]


class Swarm:
    def __init__(self, trial: Trial, weights: Weights, generator: torch.Generator) -> None:
        self.trial, device = trial, weights["head"].device
        codes, counted = drawn(trial, generator)
        self.counted, tokens = counted.to(device), counted.view(len(codes), -1).sum(1)
        self.batch = trial.contributors if device.type == "cuda" else GROUP_SIZE
        self.contributors = contributors(trial, codes, tokens, self.batch, device)

        groups = -(-trial.contributors // GROUP_SIZE)
        rotations = groups * GROUP_SIZE + torch.arange(groups) * bool(trial.rotations)
        self.groups = Senders([named(trial.sums)] * groups, rotations, torch.ones(groups), groups, device)
        self.pool = ThreadPoolExecutor(THREADS, initializer=torch.set_flush_denormal, initargs=(True,))

    def gradients(self, weights: Weights, rows: Tensor, seeds: dict[str, Tensor]) -> tuple[Tensor, Weights]:
        """The mean loss, and its gradient as the owners decode it."""
        size = self.batch * self.trial.rows_each
        backward = partial(by_pytorch, self.trial, weights) if rows.is_cuda else ByKernel(self.trial, weights)

        def send(senders: Senders, rows: Tensor, counted: Tensor) -> tuple[Tensor, Gradients]:
            loss, gradients = backward(rows, counted.flatten())
            return loss, {key: senders.send(own, seed(*key)) for key, own in gradients.items()}

        def seed(name: str, layer: int) -> Tensor:
            return seeds[name] + (layer << 16)

        def mean(name: str, layer: int) -> Tensor:
            return self.groups.send(torch.cat([batch[name, layer] for batch in sums]), seed(name, layer))

        batches = self.contributors, torch.split(rows, size), torch.split(self.counted, size)
        # A lone batch stays on this thread, whose coder has all the cores.
        apply = self.pool.map if THREADS > 1 and len(self.contributors) > 1 else map
        losses, sums = zip(*apply(send, *batches), strict=True)
        means = {name: torch.cat([mean(name, at) for at in range(len(stack))]) for name, stack in weights.items()}
        return torch.stack(losses).sum() / self.counted.sum(), means
