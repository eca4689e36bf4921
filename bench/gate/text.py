"""Writes Debian's dictionaries, manuals and some of Linux's C as sub-word tokens."""

import argparse
import gzip
import html
import lzma
import random
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import torch
from torch import Tensor

DOCUMENT_LEN = 20_000
FILES = 16
SOURCES = {
    "dict-gcide": "dictd/gcide.dict.dz",
    "dict-wn": "dictd/wn.dict.dz",
    "dict-foldoc": "dictd/foldoc.dict.dz",
    "linux-doc-6.1": "doc/linux-doc-6.1/html/_sources/**/*.txt",
    "python3.11-doc": "doc/python3.11/html/_sources/**/*.txt",
    "perl-doc": "perl/**/*.pod",
    "postgresql-doc-15": "doc/postgresql-doc-15/html/*.html",
    "linux-source-6.1": "../src/linux-source-6.1/[fkmns]*/**/*.c",
}


def plain(path: Path) -> str:
    """A file's text, without tags, rules and runs of spaces."""
    raw = path.read_bytes()
    text = (gzip.decompress(raw).replace(b"\n", b" ") if path.suffix == ".dz" else raw).decode("ascii", "ignore")
    if path.suffix == ".html":
        text = html.unescape(re.sub(r"<[^>]*>", "", text))
    text = re.sub(r"([-=~*^#_+])\1{4,}", r"\1\1\1\1", text)
    return re.sub(r" ?\n[ \n]*", "\n", re.sub(r"[ \t]+", " ", text))


def documents(root: Path) -> list[str]:
    """In a random order, so that the first can be held out."""
    found: list[str] = []
    for package, pattern in SOURCES.items():
        paths = sorted(path for path in (root / "usr/share").glob(pattern) if "translations" not in path.parts)
        if not paths:
            raise SystemExit(f"the Debian package {package} is not unpacked under {root}")
        text = "\n".join(map(plain, paths))
        found += (text[at : at + DOCUMENT_LEN] for at in range(0, len(text), DOCUMENT_LEN))
    random.Random(0).shuffle(found)
    return found


def write(folder: Path, vocabulary: int, root: Path, every: int) -> None:
    from tokenizers import Tokenizer, models, pre_tokenizers, trainers

    texts = documents(root)[::every]
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.train_from_iterator(texts[::8], trainers.BpeTrainer(vocab_size=vocabulary, show_progress=False))
    folder.mkdir(parents=True, exist_ok=True)
    for index in range(FILES):
        part = texts[len(texts) * index // FILES : len(texts) * (index + 1) // FILES]
        tokens = np.concatenate([encoded.ids for encoded in tokenizer.encode_batch(part)])
        (folder / f"{index:02}.xz").write_bytes(lzma.compress(tokens.astype(">u2").tobytes()))


def read(folder: Path) -> Tensor:
    if not (paths := sorted(folder.glob("*.xz"))):
        raise SystemExit(f"there are no tokens in {folder}")
    with ThreadPoolExecutor() as pool:
        parts = pool.map(lambda path: lzma.decompress(path.read_bytes()), paths)
    return torch.from_numpy(np.frombuffer(b"".join(parts), ">u2").astype(np.int16))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("vocabulary", type=int)
    parser.add_argument("--root", type=Path, default=Path("/"), help="where the packages are unpacked")
    parser.add_argument("--every", type=int, default=1, help="take one of each so many documents")
    write(**vars(parser.parse_args()))
