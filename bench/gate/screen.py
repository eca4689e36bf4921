"""Screens codes with modelled noise: `screen.py TOKENS RESULTS "trial settings / model settings" ...`."""
import sys, time, torch
from pathlib import Path
from bench.gate import text, swarm, training, gradients
from bench.gate.trial import Trial

BASE = ("width=64 vocabulary=512 context=32 contributors=20 rows_each=8 epochs=1000 optimizer=muon momentum=.95 nesterov=.95 beta2=.95 "
        "rate=.028 embedding_rate=.066 head_rate=.04 decay=.0012 staleness=0 fibre=exact cable=exact slow=exact sums=exact down=exact lookahead=0 table_lookahead=0")
# v: each class's variance. only: the tensors that are coded. p: the power of the shared whitening, on `sides`, with `k` directions.
# col: the power of own column scales. rank: own factors. rows: whether each row has a scale. keep: share of the samples (exact, smaller batch).
MODEL = dict(v="0.57,0.86,12", only="", p=0.0, sides="lr", k=0, col=0.0, rank=0, rows=1, tv=1.0, ev=1.0, mv=1.0, real=0, gamma=-1.0, gon="", ns=5, tp=-1.0, save="")

class Modelled(swarm.Swarm):
    def __init__(self, trial, weights, generator):
        state = generator.get_state()
        super().__init__(trial, weights, generator)
        order = torch.randperm(trial.contributors, generator=torch.Generator().set_state(state)).tolist()
        classes = [swarm.CLASSES[p % 20] for p in order]
        v = [float(it) for it in X["v"].split(",")]
        self.v = torch.tensor([v[{"fibre": 0, "cable": 1}.get(c, 2)] for c in classes])
        self.n = swarm.row_lengths(trial, classes) * trial.rows_each
        self.cov, self.maps, self.t, self.left = {}, {}, 0, {}

    def side(self, cov, p):
        s, b = torch.linalg.eigh(cov / cov.trace() * len(cov) + 1e-4 * torch.eye(len(cov)))
        s = s.clamp(min=1e-4) + 0.05 * s.median()
        if X["k"] and X["k"] < len(s):
            s[:-X["k"]] = s[:-X["k"]].mean()
        return ((b * s ** -p) @ b.T).bfloat16(), (b * s ** p) @ b.T

    def coded(self, key, g):
        name = key[0]
        is_coded = not X["only"] or name in X["only"].split(",")
        v = self.v * is_coded * {"head": X["tv"], "embedding": X["ev"]}.get(name, X["mv"])
        w = 1 / (1 + v); w = w / (w * self.n).sum()
        f = g.float()
        mean = (w @ f.flatten(1)).view_as(f[0])
        if not v.any():
            return mean
        l = r = None
        is_table = name in ("head", "embedding")
        p = X["tp"] if is_table and X["tp"] >= 0 else X["p"]
        if p:
            if self.t % 4 == 0:
                own = self.cov.setdefault(key, [0, 0])
                a = g[self.t // 4 % 4 :: 4]
                own[0] = 0.9 * own[0] + (0 if is_table else (a.transpose(0, 1).flatten(1) @ a.transpose(0, 1).flatten(1).T).float())
                own[1] = 0.9 * own[1] + (a.flatten(0, 1).T @ a.flatten(0, 1)).float()
            if self.t % 20 == 0 or self.t < 20 and self.t % 4 == 0:
                own = self.cov[key]
                self.maps[key] = (self.side(own[0], p) if "l" in X["sides"] and not is_table else None, self.side(own[1], p) if "r" in X["sides"] else None)
            l, r = self.maps[key]
            if r: g = g @ r[0]
            if l: g = l[0] @ g
            f = g.float()
        if X["rank"]:
            unit = (torch.linalg.vector_norm(f, dim=2, keepdim=True) + 1e-20)
            u = f / unit
            q = torch.randn(len(f), X["rank"], f.size(1)) @ u
            for _ in range(2):
                q = torch.linalg.qr(u.mT @ (u @ q.mT)).Q.mT if _ else torch.linalg.qr(q.mT).Q.mT
            f = torch.baddbmm(f, f @ q.mT, q, alpha=-0.862)  # leaves 2% of the energy, as 4-bit factors do
        sq = f.square_()
        c = torch.ones(len(f), f.size(2))
        if X["col"]:
            c = (sq / (sq.mean(2, keepdim=True) + 1e-30)).mean(1).add(1e-3) ** (2 * X["col"])
        e = (sq @ (1 / c)[:, :, None])[:, :, 0] / f.size(2)
        if not X["rows"]:
            e = e.view(len(e), -1, max(1, 256 // f.size(2))).mean(2, keepdim=True).expand(-1, -1, max(1, 256 // f.size(2))).flatten(1) * (e > 0)
        v = v[:, None]
        if X["gamma"] >= 0 and (not X["gon"] or name in X["gon"].split(",")):
            # Each row's rate is in proportion to asinh(c e^(gamma/2)), with the same mean.
            mean_rate, t = 0.5 * torch.log1p(1 / v), (e / (e.mean(1, keepdim=True) + 1e-30)) ** (X["gamma"] / 2) * (e > 0)
            low, high = torch.full_like(v, -8.0), torch.full_like(v, 8.0)
            for _ in range(12):
                mid = (low + high) / 2
                rate = torch.asinh(mid.exp() * t).clamp(0.04, 2.5)
                over = (rate * (e > 0)).mean(1, keepdim=True) > mean_rate
                low, high = torch.where(over, low, mid), torch.where(over, mid, high)
            v = 1 / torch.expm1(2 * rate)
        noise = ((e * (w * w)[:, None] * v).T @ c).sqrt() * torch.randn_like(mean)
        if r: noise = noise @ r[1]
        if l: noise = l[1] @ noise
        return mean + noise

    def gradients(self, weights, rows, seeds):
        loss, own = gradients.ByKernel(self.trial, weights)(rows, self.counted.flatten())
        if X["save"] and self.t in range(self.trial.epochs // 2, self.trial.epochs // 2 + 3):
            torch.save(own, f"{X['save']}{self.t - self.trial.epochs // 2}.pt")
        means = {name: torch.stack([self.coded((name, at), own[name, at]) for at in range(len(stack))]) for name, stack in weights.items()}
        self.t += 1
        return loss / self.counted.sum(), means

if __name__ == "__main__":
    torch.set_flush_denormal(True)
    training.HELD_OUT_TOKENS = 1 << 18
    tokens, Real = text.read(Path(sys.argv[1])), swarm.Swarm
    for line in sys.argv[3:]:
        settings, _, model = line.partition(" / ")
        X = MODEL | {k: type(MODEL[k])(v) for k, v in (it.split("=") for it in model.split())}
        training.Swarm = Real if X["real"] else Modelled
        torch.manual_seed(0); began = time.process_time()
        (loss, curve), = training.train([Trial().changed(f"{BASE} {settings}")], tokens)
        with open(sys.argv[2], "a") as f:
            print(f'{loss:.4f},{time.process_time() - began:.0f},{settings.strip()},"{model}"', file=f)
