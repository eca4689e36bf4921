"""The organiser's first step: builds the model of config.json and writes its first weights, for `swarmstep init`."""

import argparse
from pathlib import Path

import swarmstep
from transformers import AutoConfig, AutoModelForCausalLM

from ..gpt import text
from .loss import loss

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--text", type=Path, default=text.GCIDE)
parser.add_argument("--out", type=Path, default=Path(__file__).with_name("weights.safetensors"))
args = parser.parse_args()

config = AutoConfig.from_pretrained(Path(__file__).parent)
data, _ = text.load(args.text, config.max_position_embeddings - 1)
model = AutoModelForCausalLM.from_config(config)
swarmstep.save_weights(model, args.out)
swarmstep.save_fingerprint(data, args.out.with_name("rows.json"), rows=data.rows, model=model, loss=loss)
print(f"Wrote {model.num_parameters():,} parameters to {args.out}.")
print(f"The run's TOML file should say: rows = {len(data)}")
