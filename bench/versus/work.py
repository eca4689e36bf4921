"""What is to be run: a trial of one system, and each peer's place in it."""

from dataclasses import dataclass, field
from pathlib import Path

PORT = 4001
SYSTEMS = ("hivemind", "swarmstep")
MODES = ("overlap", "no-overlap")
FAULTS = ("none", "kill", "freeze")


@dataclass(frozen=True)
class Trial:
    """One swarm's life: a first epoch that is not counted, a stretch with no fault, and then perhaps a fault."""

    system: str
    mode: str
    fault: str
    scenario: Path
    calm_s: float
    """The stretch with no fault ends with the first epoch to close after this long."""
    aftermath_s: float
    """Likewise for the stretch that has the fault in it, counted from the fault."""
    tuning: dict[str, float] = field(default_factory=dict)
    """Changes to hivemind's settings."""

    @property
    def name(self) -> str:
        return f"{self.system}-{self.mode}-{self.fault}"


@dataclass(frozen=True)
class Place:
    """All that a peer's process is told. What its system is told is in that system's `join`."""

    system: str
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
