"""What the two programs share: their options, and the model and the text of ../huggingface."""

import argparse
from pathlib import Path

import swarmstep
from torch import Tensor, nn, stack
from transformers import AutoConfig, AutoModelForCausalLM

from ..gpt import text


def begin(description: str) -> tuple[argparse.Namespace, nn.Module, Tensor]:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("invitation", help="the organiser's invitation, or a file that holds it")
    parser.add_argument("--text", type=Path, default=text.GCIDE)
    parser.add_argument("--epochs", type=int, default=400, help="leave once the swarm has closed this many")
    parser.add_argument("--folder", type=Path, default=Path("out/frameworks"), help="each peer needs its own")
    args = parser.parse_args()
    config = AutoConfig.from_pretrained(Path(__file__).parents[1] / "huggingface")
    data, _ = text.load(args.text, config.max_position_embeddings - 1)
    return args, AutoModelForCausalLM.from_config(config), data.rows


def collate(rows: list[Tensor]) -> dict[str, Tensor]:
    return dict.fromkeys(["input_ids", "labels"], stack(rows).long())


def report(swarm: swarmstep.Optimizer) -> None:
    for seal in swarm.seals():
        if seal.loss is not None:
            ours = sum(len(list(one.ids)) for one in seal.contributions if one.peer == swarm.key)
            print(f"Epoch {seal.epoch}: loss {seal.loss:.3f}, {ours} rows from here, state {seal.state}")
