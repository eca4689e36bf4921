"""Hands in a loss that a test has computed itself, as `minimize` does once it has called the loss function."""

from swarmstep.training.feeds import Drawn
from swarmstep.training.objective import Mean


def hand_in(optimizer, loss, samples=16, scale=1.0):
    """As a stream's batch of so many `samples`. A `loss` of `None` leaves it out."""
    with optimizer._guarded():
        try:
            if loss is not None:
                (scale * loss).backward()
            optimizer._finish(Drawn(samples, None), None if loss is None else Mean(loss.detach(), samples), scale)
        finally:
            optimizer._model.zero_grad()
        optimizer._go_on()
