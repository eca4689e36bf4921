"""Train one model on a swarm of volunteers' machines, with no central server.

`Optimizer` joins a run with a PyTorch model, and `Peer` with plain numpy. See docs/python.md.
"""

from importlib import import_module
from typing import TYPE_CHECKING, Any

from .errors import (
    DataSetError,
    FolderError,
    InvitationError,
    JobChangedError,
    LinkTooSlowError,
    ListenError,
    LossError,
    ModelMismatchError,
    MonthlyCapError,
    NoRouteError,
    ProtocolVersionError,
    RevokedError,
    RunEndedError,
    StoppedError,
    SwarmstepError,
    WeightError,
)

if TYPE_CHECKING:
    from .data.fingerprint import save_fingerprint as save_fingerprint
    from .model.weights import save_weights as save_weights
    from .peer.peer import Peer as Peer
    from .peer.records import Batch as Batch
    from .peer.records import Contribution as Contribution
    from .peer.records import Run as Run
    from .peer.records import Seal as Seal
    from .peer.records import Span as Span
    from .peer.records import Tensor as Tensor
    from .training.distributed import DistributedOptimizer as DistributedOptimizer
    from .training.optimizer import Optimizer as Optimizer

# Imported when first asked for: torch may not be installed, and the command should not wait for numpy.
_MODULES = {
    "DistributedOptimizer": "training.distributed",
    "Optimizer": "training.optimizer",
    "Peer": "peer.peer",
    "save_fingerprint": "data.fingerprint",
    "save_weights": "model.weights",
    **dict.fromkeys(["Batch", "Contribution", "Run", "Seal", "Span", "Tensor"], "peer.records"),
}

__all__ = [
    "DataSetError",
    "FolderError",
    "InvitationError",
    "JobChangedError",
    "LinkTooSlowError",
    "ListenError",
    "LossError",
    "ModelMismatchError",
    "MonthlyCapError",
    "NoRouteError",
    "Peer",
    "ProtocolVersionError",
    "RevokedError",
    "RunEndedError",
    "StoppedError",
    "SwarmstepError",
    "WeightError",
]

if not TYPE_CHECKING:

    def __getattr__(name: str) -> Any:
        if name not in _MODULES:
            raise AttributeError(f"module 'swarmstep' has no attribute {name!r}")
        try:
            return getattr(import_module(f".{_MODULES[name]}", __name__), name)
        except ModuleNotFoundError as missing:
            advice = f"swarmstep.{name} needs {missing.name}: install swarmstep with its extra, swarmstep[torch]"
            raise ModuleNotFoundError(advice, name=missing.name) from missing
