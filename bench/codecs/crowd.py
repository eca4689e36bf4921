"""Splits an epoch's rows unevenly among many contributors, and computes the gradient of each."""

import torch
from torch import Tensor
from torch.func import functional_call, grad, vmap
from torch.nn import functional as F
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.nn.utils import vector_to_parameters

from examples.gpt.model import GPT

from ..one_process import Work

BATCHES_EACH = 4
"""What the mean contributor turns in."""
BYTES_AT_ONCE = 4096
SPEED_SPREAD = 0.3
SLOW_SHARE = 0.1
"""As in open-lexicon, where they compute ten times slower."""


class Crowd:
    def __init__(self, contributors: int, seed: int) -> None:
        self.random = torch.Generator().manual_seed(seed)
        self.speeds = (SPEED_SPREAD * torch.randn(contributors, generator=self.random)).exp()
        self.speeds[torch.rand(contributors, generator=self.random) < SLOW_SHARE] /= 10

    def deal(self, batches: int) -> Tensor:
        """Who computes each batch: everyone at least one, and the rest by speed."""
        everyone = len(self.speeds)
        rest = torch.multinomial(self.speeds, batches - everyone, replacement=True, generator=self.random)
        return torch.cat([torch.arange(everyone), rest])[torch.randperm(batches, generator=self.random)]

    def contributions(self, model: GPT, work: Work) -> Tensor:
        """A row for each contributor: the sum of its samples' gradients, of which some are stale."""
        rows_a_batch = max(1, sum(len(rows) for _, rows in work) // (BATCHES_EACH * len(self.speeds)))

        def loss(parameters: dict[str, Tensor], rows: Tensor) -> Tensor:
            logits = functional_call(model, parameters, rows[:, :-1])
            return F.cross_entropy(logits.flatten(0, 1), rows[:, 1:].flatten()) * len(rows)

        batches = torch.cat([rows for _, rows in work]).unflatten(0, (-1, rows_a_batch))
        dealt, stale = self.deal(len(batches)), [len(work[0][1]) // rows_a_batch]
        sizes = [parameter.numel() for parameter in model.parameters()]
        sums = torch.zeros(len(self.speeds), sum(sizes))
        at_once = max(1, BYTES_AT_ONCE // batches[0].numel())
        for (state, _), lot, whose in zip(work, batches.tensor_split(stale), dealt.tensor_split(stale), strict=True):
            vector_to_parameters(state, model.parameters())
            parameters = {name: parameter.detach() for name, parameter in model.named_parameters()}
            for some, owners in zip(lot.split(at_once), whose.split(at_once), strict=True):
                # The fused attention kernels cannot be mapped.
                with sdpa_kernel(SDPBackend.MATH):
                    gradients = vmap(grad(loss), in_dims=(None, 0))(parameters, some)
                for total, gradient in zip(sums.split(sizes, dim=1), gradients.values(), strict=True):
                    total.index_add_(0, owners, gradient.flatten(1))
        return sums
