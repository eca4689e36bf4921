"""Dense gradients, in matrices large enough for the codec `factored` to take factors out of each.

The ledger's are not: at its usual size a chunk has no room for one factor of a row of 4,096. These have a strong part
of rank two, whose directions all batches with one tag share, and a weaker part of full rank.
"""

import numpy as np

from .ledger import Values

SHAPE = MATRICES, HEIGHT, WIDTH = 104, 128, 256
"""With so many values a chunk is one matrix, and has room for two factors."""
RANK = 2
MUON_MATRICES = 4
"""The first few are stepped by Muon. The others by an Adam that is all but linear: `RATE` times the mean gradient."""
RATE = 1e-4
RECIPE = f"""codec = "factored"
schedule = {{ warmup_epochs = 0 }}
group = [{{ names = {[f"ledger_{it:03}" for it in range(MUON_MATRICES, MATRICES)]}, rule = "adam" }}]
[optimizer]
kind = "muon"
momentum = 0
weight_decay = 0
lookahead = 0
adam_lr = 1.0
betas = [0, 0]
eps = {1 / RATE}
cautious = false
"""


def with_square_matrices(tensors: dict[str, Values]) -> dict[str, Values]:
    """Joins Muon's matrices in pairs, since only sides of 256 or more are multiplied in integers."""
    names = list(tensors)
    square = {it: np.zeros((WIDTH, WIDTH), np.float32) for it in names[:MUON_MATRICES:2]}
    return square | {it: tensors[it] for it in names[MUON_MATRICES:]}


def parts(seed: int, tag: int) -> tuple[Values, Values]:
    """A batch's gradient is the sum of these: the strong part and the weak one."""
    own = np.random.default_rng(seed)
    directions = np.random.default_rng(tag).standard_normal((MATRICES, RANK, WIDTH), dtype=np.float32)
    strong = own.standard_normal((MATRICES, HEIGHT, RANK), dtype=np.float32) @ directions
    return strong, 2 * own.random(SHAPE, dtype=np.float32) - 1


def gradient(seed: int, tag: int) -> Values:
    strong, weak = parts(seed, tag)
    return (strong + weak).reshape(-1)
