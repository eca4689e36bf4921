"""Reads a lab run's record, and prints how many samples its epochs counted and what share of them was stale."""

import argparse
import json
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("record", type=Path, help="a record.jsonl")
with parser.parse_args().record.open() as file:
    lines = [line for line in map(json.loads, file) if line["event"] in ("offered", "sealed")]

spans = {line["id"]: line["spans"] for line in lines if line["event"] == "offered"}
seals = [line for line in lines if line["event"] == "sealed"]
states = {seal["seal"]: seal.get("state_after") or seal.get("state") for seal in seals}
print("epoch samples stale")
for seal in seals:
    if counted := [span for contribution in seal.get("contributions", []) for span in spans[contribution]]:
        samples = sum(end - first for first, end, _ in counted)
        stale = sum(end - first for first, end, state in counted if state != states[seal["parent"]])
        print(f"{seal['epoch']:5} {samples:7} {stale / samples:5.0%}")
