"""A trial's settings. Those of the gate are in gate.plan."""

import re
from dataclasses import dataclass, fields, replace


@dataclass(frozen=True)
class Trial:
    name: str = ""
    seed: int = 0
    width: int = 256
    """A multiple of 64."""
    layers: int = 2
    vocabulary: int = 2048
    context: int = 128
    """Tokens in a row."""
    epochs: int = 3000
    contributors: int = 720
    rows_each: int = 2
    staleness: int = 1
    """With 1, every gradient is of the weights before the newest."""

    fibre: str = "2"
    """The code of each class's contributions: see `codes.named`."""
    cable: str = "2"
    slow: str = "2"
    """DSL, and the slow machines."""
    mix: str = ""
    """Contributors in place of those classes, as in `12x1+@358;2x1/64+@40`: how many, their code, and their tokens.

    `contributors` and `rows_each` then only say which trials of one process it is held to."""
    sums: str = "4"
    down: str = "4"
    """The code of the mean gradient, or of the owners' step."""
    rotations: int = 0
    """How many each group's members share. With 0 the whole swarm shares one, and so do the groups' sums."""

    optimizer: str = "adamw"
    """`adamw` at the replicas, or `muon` at the owners."""
    rate: float = 0.004
    embedding_rate: float = 0.02
    head_rate: float = 0.004
    warmup: float = 0.1
    """A share of the run. From its end the rates fall to zero in a straight line."""
    decay: float = 0.001
    """What share of a matrix decays in a step at the peak: the rate times the weight decay. Tables do not decay."""
    beta1: float = 0.9
    beta2: float = 0.9
    cautious: int = 1
    momentum: float = 0.9
    """Muon's."""
    nesterov: float = 0.9
    """The momentum's share, beside the newest gradient's, in what Muon orthogonalises."""
    lookahead: float = 1.0
    table_lookahead: float = 1.0
    feedback: float = 0.99
    """How much of its unsent step an owner keeps."""
    resets: float = 0.0
    """The chance that a matrix's owner loses its state in an epoch."""
    blackouts: int = 0
    """How often all owners do."""
    ramp: int = 0
    """After that, a table's steps rise to their full size in so many epochs. The product's take 10."""

    def mixed(self) -> list[tuple[str, int]]:
        """The code and the tokens of each contributor in the mix."""
        kinds = (re.split("[x@]", kind) for kind in self.mix.split(";") if kind)
        return [(code, int(tokens)) for count, code, tokens in kinds for _ in range(int(count))]

    def with_room_for_mix(self) -> "Trial":
        if not (mixed := self.mixed()):
            return self
        return replace(self, contributors=len(mixed), rows_each=-(-max(it for _, it in mixed) // self.context))

    def changed(self, settings: str) -> "Trial":
        """With `settings` such as `seed=1 rate*1.5`."""
        trial = self
        for setting in settings.split():
            name, value = setting.replace("*", "=").split("=")
            old = getattr(trial, name)
            if "*" in setting:
                value = f"{old * float(value):.3g}"
            trial = replace(trial, **{name: type(old)(value)})
        return trial

    def __str__(self) -> str:
        return " ".join(f"{it.name}={value}" for it in fields(self) if (value := getattr(self, it.name)) != it.default)
