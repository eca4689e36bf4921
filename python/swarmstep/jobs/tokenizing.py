"""Turns text into tokens, and refuses a tokenizer that would lose it."""

import hashlib
import json
import string
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain, pairwise
from typing import Any

import numpy as np

from ..errors import JobError
from . import extras
from .description import token_bytes
from .terminal import first_line, say

_MOST_UNKNOWN = 0.1
"""The share of the tokens that may stand for text which the tokenizer cannot spell."""
_BROKEN_LETTER = "\ufffd"
"""What a letter is decoded as once it has lost some of its bytes."""
_SAMPLE = "It's 12345.67 O'Clock:\tZoë  SAID\n\nﬁne, ½ Привет 你好 e\u0301."
_SAMPLED_TOKENS = 20_000


Piece = tuple[str, bool]
"""Some text, and whether it ends a document."""


@dataclass(frozen=True)
class Tally:
    """What is known of the text that has been encoded."""

    tokens: int = 0
    """With those that frame the documents."""
    largest: int = 0
    spelling: int = 0
    """Without them."""
    unknown: int = 0
    spelled_out_ends: int = 0
    letters: str = ""
    """Each kind once."""
    is_inside_a_document: bool = False

    def then(self, more: "Tally") -> "Tally":
        return Tally(
            self.tokens + more.tokens,
            max(self.largest, more.largest),
            self.spelling + more.spelling,
            self.unknown + more.unknown,
            self.spelled_out_ends + more.spelled_out_ends,
            self.letters + "".join(sorted(set(more.letters) - set(self.letters))),
            more.is_inside_a_document,
        )


class Encoder:
    """The part of a tokenizer that workers get. This one makes a token of each byte."""

    width = 2
    """The bytes that any of its tokens fits in."""

    def encode(self, pieces: Sequence[Piece], is_inside_a_document: bool) -> tuple[bytes, Tally]:
        text = "".join(text + "\n" * ends for text, ends in pieces)
        tokens = np.frombuffer(text.encode(), np.uint8).astype(f"<u{self.width}")
        is_inside = not pieces[-1][1] if pieces else is_inside_a_document
        return tokens.tobytes(), Tally(len(tokens), int(tokens.max(initial=0)), is_inside_a_document=is_inside)


@dataclass
class _Framing(Encoder):
    ids: Callable[[list[str]], list[list[int]]]
    start: list[int]
    end: list[int]
    end_token: tuple[int, str] | None
    unknown_token: tuple[int, str] | None
    width: int

    def encode(self, pieces: Sequence[Piece], is_inside_a_document: bool) -> tuple[bytes, Tally]:
        """A text may spell out its own start and end tokens. Those are not doubled."""
        texts, framed, spelling, is_inside = [text for text, _ in pieces], list[int](), 0, is_inside_a_document
        end_token, start, text = self.end_token[0] if self.end_token else None, self.start, "\n".join(texts)
        unknown = -text.count(self.unknown_token[1]) if self.unknown_token else 0
        for ids, (_, ends) in zip(self.ids(texts), pieces, strict=True):
            spelling += len(ids)
            unknown += ids.count(self.unknown_token[0]) if self.unknown_token else 0
            cuts = [at + 1 for at, token in enumerate(ids) if token == end_token] if end_token in ids else []
            for first, last in pairwise([0, *cuts, len(ids)]):
                if part := ids[first:last]:
                    if not is_inside and part[: len(start)] != start:
                        framed += start
                    framed += part
                    is_inside = part[-1] != end_token or start == [end_token]
            if ends and is_inside:
                framed += self.end
                is_inside = False
        tokens = np.array(framed, f"<u{self.width}")
        letters = "".join(map(chr, np.bincount(np.frombuffer(text.encode("utf-32-le"), "<u4")).nonzero()[0]))
        spelled_out = text.count(self.end_token[1]) if self.end_token else 0
        tally = Tally(len(tokens), int(tokens.max(initial=0)), spelling, unknown, spelled_out, letters, is_inside)
        return tokens.tobytes(), tally


def _ids_of(loaded: Any, pieces: list[str]) -> list[list[int]]:
    ids: list[list[int]] = loaded(pieces, add_special_tokens=False, verbose=False)["input_ids"] if pieces else []
    return ids


def _ids_of_backend(backend: Any, splits_special_tokens: bool, pieces: list[str]) -> list[list[int]]:
    """It works out no offsets, and a worker that has only this need not import transformers."""
    # A pickle lacks this.
    backend.encode_special_tokens = splits_special_tokens
    return [it.ids for it in backend.encode_batch_fast(pieces, add_special_tokens=False)]


class Tokenizer:
    """Makes a token of each byte."""

    start: Sequence[int] = ()
    """What comes before each document."""

    def encoder(self) -> Encoder:
        return Encoder()

    def saved(self) -> Any:
        """As `transformers` has it."""
        from tokenizers import Tokenizer as Backend
        from tokenizers import decoders, models, pre_tokenizers
        from transformers import PreTrainedTokenizerFast
        from transformers.convert_slow_tokenizer import bytes_to_unicode

        letters: Any = bytes_to_unicode
        backend = Backend(models.BPE({letter: byte for byte, letter in letters().items()}, []))
        backend.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
        backend.decoder = decoders.ByteLevel()
        kind: Any = PreTrainedTokenizerFast
        return kind(tokenizer_object=backend, bos_token=None, eos_token=None, unk_token=None)

    def framing(self) -> list[list[int]]:
        """What comes before each document, and what after."""
        return [[], list(b"\n")]

    def check_letters(self, letters: str) -> None:
        """Raises if it would drop one of these."""

    def finish(self, tally: Tally) -> None:
        """Says what was not encoded as it was written, and raises if that is much."""

    def vocabulary(self, largest_token: int) -> str:
        """The same for two tokenizers only if their tokens up to this one stand for the same."""
        return "bytes"

    def hash(self) -> str:
        """The same for two tokenizers only if they have the same tokens, and spell a long sample alike."""
        return "bytes"


def named(name: str) -> Tokenizer:
    return Tokenizer() if name == "bytes" else _Pretrained(name)


class _Pretrained(Tokenizer):
    def __init__(self, name: str) -> None:
        extras.require("transformers")
        from transformers import AutoTokenizer

        try:
            loaded: Any = AutoTokenizer.from_pretrained(name, trust_remote_code=False)
        except Exception as error:  # The hub's client and the tokenizers have no common kind of error.
            raise JobError(f"cannot load the tokenizer {name}: {first_line(error)}") from error
        # From a config alone, transformers makes a tokenizer of special tokens and perhaps a blank.
        if len(loaded.get_vocab().keys() - set(loaded.all_special_tokens)) < 2:
            raise JobError(f"{name} has no tokenizer's files: save the tokenizer there too, or name its model")
        self._name, self._loaded = name, loaded
        self.start, self._end = _template(loaded)
        self._letters, self._dropped_signs = set[str](), ""

    def encoder(self) -> Encoder:
        loaded, ids = self._loaded, partial(_ids_of, self._loaded)
        if (backend := getattr(loaded, "backend_tokenizer", None)) is not None:
            # A class may treat a text in ways of its own. Its call also ends any truncation and padding in the backend.
            quick = partial(_ids_of_backend, backend, loaded.split_special_tokens)
            sample = [_SAMPLE, *(f"a{token} b" for token in loaded.all_special_tokens)]
            with suppress(ValueError):
                ids = quick if ids(sample) == quick(sample) else ids
        end, unknown = (
            None if it is None else (it, loaded.convert_ids_to_tokens(it))
            for it in (loaded.eos_token_id, _unknown_token(loaded))
        )
        return _Framing(ids, list(self.start), self._end, end, unknown, token_bytes(max(loaded.get_vocab().values())))

    def saved(self) -> Any:
        return self._loaded

    def framing(self) -> list[list[int]]:
        return [list(self.start), self._end]

    def finish(self, tally: Tally) -> None:
        unknown = f"{tally.unknown:,} of the {tally.spelling:,} tokens stand for text that {self._name} cannot spell"
        if tally.unknown > _MOST_UNKNOWN * tally.spelling:
            raise JobError(f"{unknown}: use a tokenizer that suits the text")
        if tally.unknown > 0:
            say(f"Note: {unknown}.")
        if signs := self._dropped_signs:
            say(f"Note: {self._name} drops {len(signs):,} kinds of sign, such as {signs[:20]!r}.")
        if tally.spelled_out_ends:
            times = f"{tally.spelled_out_ends:,} times"
            say(f"Note: the text has {self._loaded.eos_token} {times}, and each ends a document.")
        if self.start:
            say(f"Each document begins with {self._loaded.decode(self.start)}, as {self._name} has it.")
        elif not self._end:
            say(f"Note: {self._name} has no end token, so nothing stands between two documents.")

    def vocabulary(self, largest_token: int) -> str:
        if largest_token < 256 and self._ids([string.printable]) == [list(string.printable.encode())]:
            return super().vocabulary(largest_token)
        tokens = sorted((token, text) for text, token in self._loaded.get_vocab().items() if token <= largest_token)
        return _digest(tokens)

    def hash(self) -> str:
        return _hash_of(self._loaded)

    def _ids(self, pieces: list[str]) -> list[list[int]]:
        return _ids_of(self._loaded, pieces)

    def check_letters(self, letters: str) -> None:
        """A tokenizer that has no token for the unknown leaves it out."""
        new = set(letters) - self._letters
        self._letters |= new
        # Many tokenizers keep a blank only as a part of the next word.
        for letter in sorted(new - {" ", _BROKEN_LETTER}):
            ids = self._ids([letter])[0]
            back = self._loaded.decode(ids)
            if letter.isalnum() and (not back.strip() or _BROKEN_LETTER in back):
                raise JobError(f"{self._name} would drop every {letter!r}: use a tokenizer that suits the text")
            if not ids or _BROKEN_LETTER in back:
                self._dropped_signs += letter


def are_alike(loaded: Any, other: Any) -> bool:
    """Whether two tokenizers of `transformers` spell, frame and decode a long sample alike."""
    ours, theirs = ((_hash_of(it), _template(it), it.decode(_ids_of(it, [_SAMPLE])[0])) for it in (loaded, other))
    return ours == theirs


def _hash_of(loaded: Any) -> str:
    # Its files would not do, since each version of the library writes them in its own way.
    tokens = sorted((token, text) for text, token in loaded.get_vocab().items())
    sample = [_SAMPLE, *loaded.batch_decode([[token] for token, _ in tokens[:_SAMPLED_TOKENS]])]
    return _digest([tokens, _ids_of(loaded, [" ".join(sample), "".join(sample)])])


def _digest(value: object) -> str:
    return hashlib.sha256(json.dumps(value).encode()).hexdigest()


def _template(loaded: Any) -> tuple[list[int], list[int]]:
    """What the tokenizer puts before and after a text. The end token follows too, unless it is among those."""
    specials = set(loaded.all_special_ids)
    letters = (text for text, token in sorted(loaded.get_vocab().items()) if token not in specials and text.isalnum())
    for text in chain(["a"], letters):
        bare, whole = (loaded(text, add_special_tokens=adds)["input_ids"] for adds in (False, True))
        for at in range(len(whole) if bare else 0):
            if whole[at : at + len(bare)] == bare:
                start, end = whole[:at], whole[at + len(bare) :]
                has_end = loaded.eos_token_id in (None, *start, *end)
                return start, end if has_end else [*end, loaded.eos_token_id]
    return [], [] if loaded.eos_token_id is None else [loaded.eos_token_id]


def _unknown_token(loaded: Any) -> int | None:
    """A tokenizer that was made by hand may name it only in tokenizer.json."""
    token: int | None = loaded.unk_token_id
    if token is None and (backend := getattr(loaded, "backend_tokenizer", None)):
        model = json.loads(backend.to_str())["model"]
        token = backend.token_to_id(model["unk_token"]) if model.get("unk_token") else model.get("unk_id")
    return token
