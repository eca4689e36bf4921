"""The organiser's first step: writes the GPT's first weights and the fingerprint, for `swarmstep init`."""

import argparse
from pathlib import Path

import swarmstep

from . import text
from .loss import loss
from .model import GPT, PRESETS

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--preset", choices=PRESETS, default="small")
parser.add_argument("--text", type=Path, default=text.GCIDE)
parser.add_argument("--device", default="cpu", help="where the loss is checked")
parser.add_argument("--out", type=Path, default=Path(__file__).with_name("weights.safetensors"))
args = parser.parse_args()

shape = PRESETS[args.preset]
data, _ = text.load(args.text, shape.context_bytes)
model = GPT(shape).to(args.device)
swarmstep.save_weights(model, args.out)
swarmstep.save_fingerprint(data, args.out.with_name("rows.json"), rows=data.rows, model=model, loss=loss)
print(f"Wrote {sum(parameter.numel() for parameter in model.parameters()):,} parameters to {args.out}.")
print(f"The run's TOML file should say: rows = {len(data)}")
