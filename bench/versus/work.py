"""What is to be run: a trial of one system, and each peer's place in it."""

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from .figures import Note

PORT = 4001
SYSTEMS = ("hivemind-f32", "swarmstep-f32", "hivemind-8bit", "hivemind-powersgd", "swarmstep-lean")
"""Each is a library, and how it compresses."""
MODES = ("overlap", "no-overlap")
FAULTS = ("none", "kill", "freeze")


@dataclass(frozen=True)
class Trial:
    """One swarm's life: a first epoch that is not counted, a stretch with no fault, and then perhaps a fault."""

    system: str
    codec: str
    mode: str
    fault: str
    scenario: Path
    padding_mb: float
    least_up_mbit: float
    """The scenario's peers with a slower uplink stay away."""
    calm_s: float
    """The stretch with no fault ends with the first epoch to close after this long."""
    aftermath_s: float
    """Likewise for the stretch that has the fault in it, counted from the fault."""
    tuning: dict[str, float] = field(default_factory=dict)
    """Changes to hivemind's settings."""

    @property
    def name(self) -> str:
        return f"{self.system}-{self.codec}-{self.mode}-{self.fault}"


@dataclass(frozen=True)
class Place:
    """All that a peer's process is told. What its system is told is in that system's `join`."""

    system: str
    codec: str
    overlap: bool
    tuning: dict[str, float]
    peers: int
    target_samples: int
    padding_mb: float
    index: int
    name: str
    samples_per_s: float
    batch: int
    up_mbit: float
    reachable: bool
    public_ip: str
    folder: str
    """The trial's."""
    founder: str | None
    """What the first peer's `join` gave as its address. `None` for that peer itself."""


@dataclass(frozen=True)
class Member:
    """A peer that has joined, in either system."""

    address: str
    step: Callable[[], object]
    """What the loop calls after each batch."""
    news: Callable[[], Note | None]
    """What has moved the parameters since the last call, if anything has."""
