"""What a run with local steps must do, in plain PyTorch, and a record of what its peers were given."""

import copy
import threading
from dataclasses import dataclass, field

import torch
from swarmstep.training import local_steps, pace
from swarmstep.training.objective import is_experimenting
from torch import nn

_random = torch.Generator().manual_seed(0)
TEXT = torch.randint(16, (4096, 6), generator=_random)
LABELS = TEXT.roll(1, 1).masked_fill(torch.arange(6) >= torch.randint(1, 7, (len(TEXT), 1), generator=_random), -100)
ROWS, BATCH, STEP_ROWS = range(len(TEXT)), 4, 8
STEPS, TARGET, RATE, WARMUP, CLIP = 4, 32, 0.03, 3, 0.4
KEYS = {"rows": len(TEXT), "target_samples": TARGET, "local_steps": STEPS, "codec": "f32", "clip_norm": CLIP}

_latest = threading.local()


def tables(kind="muon", outer_lr=0.9, outer_momentum=0.5):
    return (
        f'[optimizer]\nkind = "{kind}"\nlr = {RATE}\nweight_decay = 0.1\nouter_lr = {outer_lr}\n'
        f"outer_momentum = {outer_momentum}\n[schedule]\nwarmup_epochs = {WARMUP}\n"
    )


def network():
    return nn.Sequential(nn.Embedding(16, 16), nn.Linear(16, 24), nn.Tanh(), nn.Linear(24, 16), nn.Linear(16, 16))


def tokens_loss(model, rows):
    return nn.functional.cross_entropy(model(TEXT[rows]).mT.float(), LABELS[rows]), (LABELS[rows] != -100).sum()


def fix_the_pace(monkeypatch):
    """Every step has `STEP_ROWS`, and each batch that reaches the inner optimizer goes into its thread's `Record`."""
    monkeypatch.setattr(pace.Pace, "each", property(lambda _: STEP_ROWS, lambda *_: None), raising=False)
    learn = local_steps.LocalSteps._learn

    def recorded(steps, *arguments):
        record, tag, rows = _latest.batch
        if steps._is_just_cut:
            record.before_last_cut[tag] = {row for batch in record.batches[tag] for row in batch}
        record.batches.setdefault(tag, []).append(rows)
        return learn(steps, *arguments)

    monkeypatch.setattr(local_steps.LocalSteps, "_learn", recorded)


@dataclass
class Record:
    """Of one peer's life."""

    optimizer: object
    model: nn.Module
    batches: dict = field(default_factory=dict)
    before_last_cut: dict = field(default_factory=dict)
    """The rows up to the last cut that another batch has followed."""
    states: dict = field(default_factory=dict)
    seals: dict = field(default_factory=dict)

    def note(self, rows):
        if not is_experimenting():
            _latest.batch = self, self.optimizer.tag, list(map(int, rows))

    def note_state(self):
        self.states.setdefault(
            self.optimizer.epoch, {n: it.detach().clone() for n, it in self.model.named_parameters()}
        )
        self.seals |= {seal.epoch: seal for seal in self.optimizer.seals()}

    def loss(self, model, rows):
        self.note(rows)
        return tokens_loss(model, rows)

    def train(self, last_epoch, between=lambda: None):
        self.note_state()
        for _ in self.optimizer.minimize(self.loss, ROWS, BATCH):
            self.note_state()
            if self.optimizer.epoch >= last_epoch:
                break
            between()


def orthogonalised(matrix):
    if len(matrix) > matrix.size(1):
        return orthogonalised(matrix.T).T
    matrix = matrix / matrix.norm()
    for _ in range(5):
        gram = matrix @ matrix.T
        matrix = 3.4445 * matrix + (-4.775 * gram + 2.0315 * gram @ gram) @ matrix
    return matrix


class Reference:
    """One trainer."""

    def __init__(self, record, loss):
        self.record, self.loss, self.model = record, loss, copy.deepcopy(record.model).float()
        run = record.optimizer.run
        self.groups = {it.name: run.groups[it.group] for it in run.tensors}
        self.firsts, self.seconds = (dict.fromkeys(self.groups, (0.0, 0)) for _ in range(2))

    def stepped(self, weights, batches, rate):
        """The weights and the moments after a step on these batches, each a clipped gradient and its weight."""
        after, firsts, seconds = {}, {}, dict(self.seconds)
        for name, group in self.groups.items():
            total, (mean, age) = sum(it[name] * weight for it, weight in batches), self.firsts[name]
            if group["rule"] == "muon":
                mean = group["momentum"] * mean + total
                direction = orthogonalised(mean) * max(1, len(mean) / mean.size(1)) ** 0.5
            else:
                (beta1, beta2), gradient = group["betas"], total / sum(weight for _, weight in batches)
                mean = beta1 * mean + (1 - beta1) * gradient
                seconds[name] = square, count = (
                    beta2 * seconds[name][0] + (1 - beta2) * gradient**2,
                    seconds[name][1] + 1,
                )
                direction = mean / (1 - beta1 ** (age + 1)) / ((square / (1 - beta2**count)).sqrt() + group["eps"])
            firsts[name] = mean, age + 1
            after[name] = weights[name] - rate * group["rate_scale"] * (
                direction + group["weight_decay"] * weights[name]
            )
        return after, firsts, seconds

    def gradient(self, weights, rows):
        self.model.load_state_dict(weights, strict=False)
        self.model.zero_grad()
        mean, count = self.loss(self.model, rows)
        mean.backward()
        nn.utils.clip_grad_norm_(self.model.parameters(), CLIP)
        return {name: self.model.get_parameter(name).grad.clone() for name in self.groups}, float(count)

    def epoch(self, tag, state, sealed):
        """Each of the `sealed` sets of rows' movement and weight."""
        weights, waiting, steps, found, kept, seen = state, [], 0, [], self.firsts, {}
        rows_waiting, so_far = 0, [dict.fromkeys(self.groups, 0.0)]
        for rows in self.record.batches.get(tag, []):
            waiting.append(self.gradient(weights, rows))
            seen[tuple(rows)] = waiting[-1][1]
            before, after = (RATE * min(1, it / WARMUP) for it in (tag - 1, tag))
            rate = before + (after - before) * min(1, (steps + 1) / STEPS)
            rows_waiting = len(rows) + (rows_waiting if len(waiting) > 1 else 0)
            ends_step = rows_waiting + len(rows) / 2 >= STEP_ROWS
            share = 1 if ends_step else rows_waiting / STEP_ROWS
            position, firsts, seconds = self.stepped(weights, waiting, rate * share)
            if ends_step:
                weights, self.firsts, self.seconds, waiting, steps = position, firsts, seconds, [], steps + 1
            so_far.append({name: (state[name] - position[name]) * sum(seen.values()) for name in self.groups})
            for own in sealed:
                if set(rows) <= own == own & {row for batch in seen for row in batch}:
                    weight = sum(count for batch, count in seen.items() if set(batch) <= own)
                    sent = so_far[next(at for at, batch in enumerate(seen) if set(batch) <= own)]
                    found.append(({name: (it - sent[name]) / weight for name, it in so_far[-1].items()}, weight))
                    # Muon has taken in the batches that wait for a step. Adam has not.
                    kept = {n: (firsts if it["rule"] == "muon" else self.firsts)[n] for n, it in self.groups.items()}
        # A peer has moments for two points of its path, and knows only of the seal whose state it is given.
        points = {row for batch in seen for row in batch}, self.record.before_last_cut.get(tag)
        if seen and not (set().union(*sealed) in points and tag in self.record.states):
            kept = dict.fromkeys(self.groups, (0.0, 0))
        self.firsts = kept
        assert len(found) == len(sealed), "a seal names rows that the peer did not learn from"
        return found


def assert_is_the_reference(records, outer_lr=0.9, outer_momentum=0.5, loss=tokens_loss, tolerance=0.01):
    """Each epoch's step must be the reference's from the state before. Gives the seals."""
    states, seals = ({k: v for it in records for k, v in getattr(it, name).items()} for name in ("states", "seals"))
    references, velocity, rows_of = [Reference(it, loss) for it in records], {}, records[0].optimizer.rows_of
    for tag in range(1, max(states) + 1):
        moves = []
        for it in references:
            own = [set(rows_of(one.ids)) for one in seals[tag].contributions if one.peer == it.record.optimizer.key]
            moves += it.epoch(tag, states[tag - 1], own)
        assert len(moves) == len(seals[tag].contributions)
        for name in references[0].groups:
            mean = sum(move[name] * weight for move, weight in moves) / sum(weight for _, weight in moves)
            velocity[name] = outer_momentum * velocity.get(name, 0) + mean
            step = outer_lr * (mean + outer_momentum * velocity[name])
            assert (states[tag - 1][name] - states[tag][name] - step).norm() < tolerance * step.norm(), (tag, name)
    return [seals[tag] for tag in range(1, max(states) + 1)]
