"""Draws runs of bench/churn.py beside training in one process, from the same first weights with the same optimizer.

The process draws rows of its own, as many an epoch as the swarm counted on average, and as large a share stale.
With Muon it repeats the run itself: see bench/replay.py.
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import matplotlib.pyplot as plt
import torch

from examples.gpt import text

from .churn_peer import KEEP_EVERY_EPOCHS
from .one_process import Trial, train
from .replay import replay


def alone(out: Path, path: Path) -> dict[str, float]:
    """The one process's curve, which is kept beside the swarm's since it takes minutes."""
    kept = out / "alone.json"
    if not kept.exists():
        torch.set_num_threads(1)
        run = json.loads((out / "swarm.json").read_text())
        trial = replace(Trial(**run["trial"]), rows_an_epoch=run["mean_rows"], stale_share=run["stale_share"])
        losses = replay(out, path) if trial.rule == "muon" else train(trial, path, KEEP_EVERY_EPOCHS)
        kept.write_text(json.dumps(dict(losses)))
    return json.loads(kept.read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("picture", type=Path)
    parser.add_argument("runs", type=Path, nargs="+")
    parser.add_argument("--text", type=Path, default=text.GCIDE)
    args = parser.parse_args()

    with ProcessPoolExecutor(len(args.runs)) as pool:
        references = list(pool.map(alone, args.runs, [args.text] * len(args.runs)))
    figure, [panels] = plt.subplots(
        1, len(args.runs), figsize=(4.5 * len(args.runs), 3.6), sharey=True, squeeze=False, layout="constrained"
    )
    for panel, out, reference in zip(panels, args.runs, references, strict=True):
        run = json.loads((out / "swarm.json").read_text())
        for losses, label, style in [
            (reference, "one process", {"color": "black", "linewidth": 1}),
            (run["losses"], f"{run['peers']} peers under churn", {"marker": "o", "markersize": 4, "linestyle": ""}),
        ]:
            epochs, values = list(map(int, losses)), list(losses.values())
            panel.plot(epochs, values, label=f"{label}: {values[-1]:.3f} at epoch {epochs[-1]}", **style)
        trial = run["trial"]
        rule = "Muon, coded" if trial["rule"] == "muon" else f"β₁ {trial['beta1']}"
        settings = f"{run['stale_share']:.0%} of rows stale, lr {trial['peak_rate']}, {rule}"
        panel.set(title=f"staleness {run['staleness']}\n{settings}", xlabel="epoch", ylim=(1.4, 4.2))
        panel.grid(alpha=0.3)
        panel.legend(loc="upper right")
    panels[0].set_ylabel("held-out loss, nats a byte")
    figure.savefig(args.picture, dpi=110)


if __name__ == "__main__":
    main()
