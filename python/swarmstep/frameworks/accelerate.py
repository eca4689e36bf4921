"""What is left of the connector for accelerate: the way to upgrade."""

from typing import NoReturn

from ..errors import LossError


def Accelerator(*_: object, **__: object) -> NoReturn:
    raise LossError(
        "swarmstep now runs the backward pass, and has no connector for accelerate. Move the lines before "
        "accelerator.backward() into `def loss(model, batch)`, return the mean loss and its count, and loop over "
        "swarmstep.Optimizer(model, invitation).minimize(loss, data, batch_size). CHANGELOG.md shows the steps"
    )
