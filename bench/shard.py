"""Times `swarmstep shard` beside its tokenizer alone, and measures its memory.

    python -m bench.shard TEXT OUT --copies 1 10

TEXT is any large text file, perhaps gzipped. Each copy is a file of JSON lines, with its documents in another order.
"""

import argparse
import gzip
import json
import random
import resource
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
from transformers import AutoTokenizer

DOCUMENT_LETTERS = 3000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("text", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--copies", type=int, nargs="+", default=[1, 10])
    parser.add_argument("--tokenizer", default="distilbert/distilgpt2")
    given = parser.parse_args()
    data = given.text.read_bytes()
    text = " ".join((gzip.decompress(data) if data[:2] == b"\x1f\x8b" else data).decode(errors="ignore").split())
    documents = [text[at : at + DOCUMENT_LETTERS] for at in range(0, len(text), DOCUMENT_LETTERS)]

    backend = AutoTokenizer.from_pretrained(given.tokenizer).backend_tokenizer
    began, cpu, batches = time.monotonic(), time.process_time(), range(0, len(documents), 512)
    tokens = sum(len(it) for at in batches for it in backend.encode_batch_fast(documents[at : at + 512]))
    report("the tokenizer alone", tokens, time.monotonic() - began, time.process_time() - cpu)

    given.out.mkdir(exist_ok=True)
    for copies in given.copies:
        files = [given.out / f"{copy}.jsonl" for copy in range(copies)]
        for file in files:
            random.Random(file.name).shuffle(documents)
            file.write_text("".join(json.dumps({"text": it}) + "\n" for it in documents))
        words = [*files, "--tokenizer", given.tokenizer, "--out", given.out / "shards"]
        began, cpu = time.monotonic(), children_cpu_s()
        peak, own_cpu_s = watch(
            psutil.Popen([sys.executable, "-m", "swarmstep", "shard", *words], stderr=subprocess.DEVNULL)
        )
        more = f", {own_cpu_s:.1f} of them in the first process; at most {peak / 1e6:.0f} MB in all processes"
        report(f"shard, {copies} copies", copies * tokens, time.monotonic() - began, children_cpu_s() - cpu, more)
        shutil.rmtree(given.out / "shards")


def watch(process: psutil.Popen) -> tuple[int, float]:
    peak, cpu_s = 0, 0.0
    while process.poll() is None:
        with suppress(psutil.Error):
            peak = max(peak, sum(it.memory_info().rss for it in [process, *process.children()]))
            cpu_s = sum(process.cpu_times()[:2])
        time.sleep(0.05)
    assert process.returncode == 0
    return peak, cpu_s


def children_cpu_s() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def report(what: str, tokens: int, wall_s: float, cpu_s: float, more: str = "") -> None:
    rates = f"{tokens / wall_s / 1e6:.2f}M a second, {tokens / cpu_s / 1e6:.2f}M a core-second"
    print(f"{what}: {tokens:,} tokens in {wall_s:.1f} s: {rates}; {cpu_s:.1f} core-seconds{more}", flush=True)


if __name__ == "__main__":
    main()
