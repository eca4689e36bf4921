"""A data set's fingerprint, by which a peer tells whether it has the organiser's rows in the organiser's order.

It has a root of the rows' hashes for each shard. Data that does not match may still be the run's, rounded otherwise
or under another folder, so it also has a summary of each part. That says nothing of any single row. It may also have
the figures of the organiser's loss, which training/reference.py makes and compares.
"""

import base64
import dataclasses
import json
import os
import warnings
from collections.abc import Callable, Iterator, Sized
from typing import TYPE_CHECKING, Any

import numpy as np

from ..errors import DataSetError
from . import old_fingerprint, paths, summary
from .plain import ADVICE, TEXT, NotPlainError, Reader, is_only_a_length
from .summary import Hashes, Part, Root, Sample, Sketch

if TYPE_CHECKING:
    from torch import nn

    from ..training.objective import Loss
    from ..training.source import Collate

FORMAT = "swarmstep fingerprint 2"
SKETCH_SUMS = 32
LEAST_SPREAD = 16
"""Unless rows differ from each other by so many times their rounding, another order might pass for rounding."""
SAME_ORDER = "every peer needs the organiser's data in the same order"
AS_THEY_WERE = "If you have that, and change the rows on purpose, pass them here as they were before the change"


def save_fingerprint(
    data: Sized,
    path: str | os.PathLike[str],
    *,
    rows: Sized | None = None,
    model: "nn.Module | None" = None,
    loss: "Loss | None" = None,
    collate: "Collate | None" = None,
    batch_size: int | None = None,
    loss_tolerance: float | None = None,
    loss_scale: float = 1.0,
) -> None:
    """Reads all of `data`, and writes the file that `fingerprint` names in a run's TOML file.

    `data` is what the volunteers give to `minimize` or `draw`: an array, a tensor, a list, a `datasets.Dataset` or one
    of its columns, or a `TensorDataset`, `Subset` or `ConcatDataset` of those. For a `Dataset` of your own, `rows` is
    the plain data that it is made from. It replaces a file that this function wrote, and raises `FileExistsError` for
    any other.

    With `model` and `loss`, and `collate` and `loss_scale` as for `minimize`, it also checks the loss, on some hundred
    small batches, and raises `LossError` if that fails. The file then has the loss, the count and a sketch of the
    gradient for six pairs of rows, and a volunteer whose function gives others is refused. The model is left as it
    was, and must have the run's frozen weights. Give `batch_size` and `loss_tolerance` if the TOML file has them.
    """
    if (model is None) != (loss is None):
        raise TypeError("give both the model and the loss function, or neither")
    examples, data = data, data if rows is None else rows
    if len(examples) != len(data):
        raise DataSetError(f"the data set has {len(examples)} rows, and `rows` has {len(data)}")
    if os.path.lexists(path) and not _is_fingerprint(path):
        raise FileExistsError(f"{os.fspath(path)} is there already, and is no fingerprint: remove it first")
    noted = describe(data)
    if model is not None and loss is not None:
        # It needs PyTorch, and the rest of this file does not.
        from ..training import reference

        terms = reference.Terms(batch_size, loss_tolerance)
        noted["loss"] = reference.describe(model, loss, examples, collate, terms, loss_scale)
    with open(path, "w", encoding="utf-8") as file:
        file.write(serialise(noted))


def describe(data: Sized) -> dict[str, Any]:
    """Reads all rows. Raises `DataSetError` if they cannot be compared."""
    if is_only_a_length(data) or not len(data):
        raise _too_alike()
    try:
        try:
            return _describe(data, Reader())
        except summary.TooManyPartsError:
            return _describe(data, Reader(splits_rows=False))
    except NotPlainError as error:
        raise DataSetError(f"{error}: give this function and minimize(), as `rows`, {ADVICE}") from None


def serialise(noted: dict[str, Any]) -> str:
    """As in the first format, `parts` has each part's sketch in base64. That is empty unless the part has floats."""
    sums = {name: it.get("sketch", {}).pop("sums", []) for name, it in noted["parts"].items()}
    sketches = {name: base64.b64encode(np.array(it, "<u8").tobytes()).decode() for name, it in sums.items()}
    return json.dumps(noted | {"parts": sketches, "summaries": noted["parts"]})


def parse(fingerprint: str) -> dict[str, Any]:
    """A fingerprint of either format, as `compare` or the first format's check takes it."""
    noted: dict[str, Any] = json.loads(fingerprint)
    for name, part in noted.pop("summaries", {}).items():
        if "sketch" in part:
            part["sketch"]["sums"] = np.frombuffer(base64.b64decode(noted["parts"][name]), "<u8").tolist()
        noted["parts"][name] = part
    return noted


def _is_fingerprint(path: str | os.PathLike[str]) -> bool:
    if not os.path.isfile(path):
        return False
    with open(path, "rb") as file:
        beginning = file.read(64)
    return any(it.encode() in beginning for it in (FORMAT, old_fingerprint.FORMAT))


def _too_alike() -> DataSetError:
    return DataSetError(
        "these rows cannot be told apart, as they hold no numbers or text, or are nearly all alike: give this function "
        "and minimize(), as `rows`, what they are made from, such as the list of their files"
    )


def _describe(data: Sized, reader: Reader) -> dict[str, Any]:
    sample, whole = Sample(data, Reader(splits_rows=reader.splits_rows)), Root()
    texts = {name: sample.texts(name) for name in sample.parts}
    parts = {
        name: Part(
            sample.sketch(name),
            paths.without_shared_folders(it, keeps_markup=True) if paths.look_like_paths(it) else [],
        )
        for name, it in texts.items()
    }
    shards = summary.summarise(data, reader, parts, whole.add)
    # A key that few rows have is their content, and no name of a part.
    if reader.splits_rows and min(reader.rows_with.values(), default=len(data)) < summary.fewest_changes(len(data)):
        raise summary.TooManyPartsError
    for message in _unread(reader):
        warnings.warn(message, stacklevel=4)
    if not whole.is_varied:
        raise _too_alike()
    described = {}
    key = next((name for name, it in parts.items() if it.root.is_varied and not it.sketch), None)
    for name, part in parts.items():
        if part.is_filled:
            described[name] = part.publish(SKETCH_SUMS) | {"is_exact": not part.sketch and not name.endswith(TEXT)}
            if texts.get(name):
                described[name]["depth"] = paths.depth(texts[name])
            if key is not None and not part.root.is_varied:
                roots = sorted({part.root.under(it) for it in parts[key].roots if it.is_varied})
                described[name]["under"] = {"part": key, "roots": roots}
    noted = {"format": FORMAT, "rows": len(data), "splits_rows": reader.splits_rows, "parts": described}
    return noted | {"shards": _published(shards, whole), "in_any_order": whole.in_any_order, "unread": _unread(reader)}


def _published(shards: list[Root], whole: Root) -> list[str]:
    """A shard that hardly varies, as in sorted data, could be guessed. It can be checked only with all the others."""
    return [it.text if it.is_varied else it.under(whole) for it in shards]


def _unread(reader: Reader) -> list[str]:
    unread = list(reader.unread.items())[:1]
    return [f"each row{name} of type {kind.__name__} is not compared: give {ADVICE}" for name, kind in unread]


def check(fingerprint: str | None, data: Sized) -> None:
    """Raises `DataSetError` if `data` is not the run's, and warns if it may not be."""
    if fingerprint is None or is_only_a_length(data):
        return
    noted = parse(fingerprint)
    if noted["format"] == old_fingerprint.FORMAT:
        return old_fingerprint.check(noted, data)
    try:
        verdict = compare(noted, data)
    except NotPlainError as error:
        verdict = Verdict.not_plain(error)
    verdict.tell()


@dataclasses.dataclass
class Verdict:
    refusal: str | None = None
    doubts: list[str] = dataclasses.field(default_factory=list)
    is_compared: bool = True
    is_reordered: bool = False
    """Whether the data has exactly the run's rows, in another order."""

    @classmethod
    def not_plain(cls, reason: object) -> "Verdict":
        advice = f"give minimize(rows=...) or draw() {ADVICE}, as the organiser did"
        return cls(doubts=[f"the data set was not compared with the run's, as {reason}: {advice}"], is_compared=False)

    def tell(self) -> None:
        if self.refusal:
            raise DataSetError(self.refusal)
        for doubt in self.doubts:
            warnings.warn(doubt, stacklevel=4)


def compare(noted: dict[str, Any], data: Sized, keep: Callable[[Hashes], object] = lambda _: None) -> Verdict:
    """Reads all of `data`, and gives `keep` its rows' hashes. If they are not the run's, it reads some parts again."""
    runs: dict[str, dict[str, Any]] = noted["parts"]
    if len(data) != noted["rows"]:
        return Verdict(f"the data set has {len(data)} rows, and the run's has {noted['rows']}: {SAME_ORDER}")
    parts, whole, doubts = {name: Part() for name in runs}, Root(), list(noted["unread"])
    shards = summary.summarise(data, Reader(runs, noted["splits_rows"]), parts, whole.add, keep)
    places = zip(summary.shards(len(data)), _published(shards, whole), noted["shards"], strict=True)
    if not (wrong := [rows for rows, ours, theirs in places if ours != theirs]):
        return Verdict(doubts=doubts)
    parts = {name: it for name, it in parts.items() if it.is_filled}
    if not parts:
        return Verdict.not_plain(f"its rows lack the run's parts ({', '.join(f'row{name}' for name in runs)})")
    if lacking := [name for name in runs if name not in parts]:
        doubts.append(f"the run's rows have a part {lacking[0]}, which was not compared")
    is_reordered = whole.in_any_order == noted["in_any_order"]
    for name, is_same in _differences(noted, data, parts):
        part = name.removesuffix(TEXT)
        if is_same is False or is_reordered:
            where = f"some rows from data[{wrong[0].start}]{part} to data[{wrong[-1].stop - 1}]{part}"
            how = "are in another order" if is_reordered else "are not the run's"
            return Verdict(f"{where} {how}: {SAME_ORDER}. {AS_THEY_WERE}", is_reordered=is_reordered)
        if is_same is None:
            doubts.append(f"some rows differ from the run's in row{part}, which may do no harm: {SAME_ORDER}")
    return Verdict(doubts=doubts)


def _differences(noted: dict[str, Any], data: Sized, parts: dict[str, Part]) -> Iterator[tuple[str, bool | None]]:
    """The parts that are not exactly the run's, each with whether it counts as the same. None if that is unsure."""
    runs = noted["parts"]
    differing = [name for name, it in parts.items() if runs[name].get("root", it.root.text) != it.root.text]
    for name in sorted(differing, key=lambda it: not runs[it]["is_exact"]):
        reader = Reader([name], noted["splits_rows"])
        if runs[name]["is_exact"]:
            yield name, False
        elif name.endswith(TEXT):
            parts[name], is_same = _compare_paths(runs[name], data, reader, name)
            yield name, is_same
        else:
            yield name, _compare_floats(runs[name], data, reader, name)
    # A part that hardly varies, such as sorted labels, has no root of its own, but may have one under another part's.
    steady = sorted((name for name in parts if "root" not in runs[name]), key=lambda it: runs[it]["is_exact"])
    for at, name in enumerate(steady):
        under = runs[name].get("under")
        if under and under["part"] in parts:
            differs = not any(parts[name].root.under(it) in under["roots"] for it in parts[under["part"]].roots)
        else:
            # The shards differ, so if no other part does then one of these does.
            differs = at == 0 and not differing and len(parts) == len(runs)
        if differs:
            yield name, False if runs[name]["is_exact"] else None


def _compare_paths(runs: dict[str, Any], data: Sized, reader: Reader, name: str) -> tuple[Part, bool | None]:
    """Whether a text differs from the run's only by its folders."""
    texts = Sample(data, reader).texts(name)
    rewrites = paths.without_shared_folders(texts, keeps_markup=True)
    # The files may be spread over several disks. But folders that differ may also hold other files.
    doubtful = [paths.last_names(runs["depth"])] if runs.get("depth") and paths.are_absolute(texts) else []
    if paths.may_share_other_text(texts):
        # Older fingerprints have left out the markup too.
        rewrites, doubtful = [], [*rewrites, *paths.without_shared_folders(texts), *doubtful]
    part = Part(rewrites=[*rewrites, *doubtful])
    summary.summarise(data, reader, {name: part})
    matches = [it.text in [runs["root"], *runs.get("rewritten", [])] for it in part.roots]
    return part, any(matches[: 1 + len(rewrites)]) or (None if any(matches) else False)


def _compare_floats(runs: dict[str, Any], data: Sized, reader: Reader, name: str) -> bool | None:
    """Whether floats differ from the run's only by rounding."""
    if "sketch" not in runs:
        return None
    ours, theirs = Sketch(runs["sketch"]["exponent"]), runs["sketch"]
    summary.summarise(data, reader, {name: Part(ours)})
    rounding = summary.rounding(ours.bits, theirs["bits"])
    if summary.distance(ours.folded(len(theirs["sums"])), theirs["sums"], ours.nonzero) > rounding:
        return False
    return True if Sample(data, reader).spread(name, ours.exponent) > LEAST_SPREAD * rounding else None
