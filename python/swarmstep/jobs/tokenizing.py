"""Turns text into tokens, and refuses a tokenizer that would lose it."""

import hashlib
import json
import string
from collections.abc import Sequence
from itertools import chain, pairwise
from typing import Any

from ..errors import JobError
from . import extras
from .terminal import first_line, say

_MOST_UNKNOWN = 0.1
"""The share of the tokens that may stand for text which the tokenizer cannot spell."""
_BROKEN_LETTER = "\ufffd"
"""What a letter is decoded as once it has lost some of its bytes."""
_SAMPLE = "It's 12345.67 O'Clock:\tZoë  SAID\n\nﬁne, ½ Привет 你好 e\u0301."
_SAMPLED_TOKENS = 20_000


class Tokenizer:
    """Makes a token of each byte."""

    start: Sequence[int] = ()
    """What comes before each document."""

    def encode(self, pieces: list[str]) -> Sequence[Sequence[int]]:
        return [piece.encode() for piece in pieces]

    def framed(self, ids: Sequence[int], ends: bool) -> Sequence[int]:
        """The next piece's tokens, with those that belong around a document."""
        return [*ids, *(b"\n" if ends else b"")]

    def finish(self) -> None:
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
        self._is_inside_a_document = False
        self._unknown_token = _unknown_token(loaded)
        self._letters, self._dropped_signs = set[str](), ""
        self._tokens = self._unknown = self._ends = 0

    def encode(self, pieces: list[str]) -> Sequence[Sequence[int]]:
        loaded, text = self._loaded, "\n".join(pieces)
        self._check_letters(set(text) - self._letters)
        encoded = self._ids(pieces)
        self._tokens += sum(map(len, encoded))
        if (unknown := self._unknown_token) is not None:
            spelled_out = text.count(loaded.convert_ids_to_tokens(unknown))
            self._unknown += sum(ids.count(unknown) for ids in encoded) - spelled_out
        if loaded.eos_token is not None:
            self._ends += text.count(loaded.eos_token)
        return encoded

    def framed(self, ids: Sequence[int], ends: bool) -> Sequence[int]:
        """A text may spell out its own start and end tokens. Those are not doubled."""
        framed, start, end_token = list[int](), list(self.start), self._loaded.eos_token_id
        cuts = [at + 1 for at, token in enumerate(ids) if token == end_token] if end_token in ids else []
        for first, last in pairwise([0, *cuts, len(ids)]):
            if part := list(ids[first:last]):
                if not self._is_inside_a_document and part[: len(start)] != start:
                    framed += start
                framed += part
                self._is_inside_a_document = part[-1] != end_token or start == [end_token]
        if ends and self._is_inside_a_document:
            framed += self._end
            self._is_inside_a_document = False
        return framed

    def finish(self) -> None:
        unknown = f"{self._unknown:,} of the {self._tokens:,} tokens stand for text that {self._name} cannot spell"
        if self._unknown > _MOST_UNKNOWN * self._tokens:
            raise JobError(f"{unknown}: use a tokenizer that suits the text")
        if self._unknown > 0:
            say(f"Note: {unknown}.")
        if signs := self._dropped_signs:
            say(f"Note: {self._name} drops {len(signs):,} kinds of sign, such as {signs[:20]!r}.")
        if self._ends:
            say(f"Note: the text has {self._loaded.eos_token} {self._ends:,} times, and each ends a document.")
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
        # Its files would not do, since each version of the library writes them in its own way.
        tokens = sorted((token, text) for text, token in self._loaded.get_vocab().items())
        sample = [_SAMPLE, *self._loaded.batch_decode([[token] for token, _ in tokens[:_SAMPLED_TOKENS]])]
        return _digest([tokens, self._ids([" ".join(sample), "".join(sample)])])

    def _ids(self, pieces: list[str]) -> list[list[int]]:
        ids: list[list[int]] = self._loaded(pieces, add_special_tokens=False, verbose=False)["input_ids"]
        return ids

    def _check_letters(self, new: set[str]) -> None:
        """A tokenizer that has no token for the unknown leaves it out."""
        self._letters |= new
        # Many tokenizers keep a blank only as a part of the next word.
        for letter in sorted(new - {" ", _BROKEN_LETTER}):
            ids = self._ids([letter])[0]
            back = self._loaded.decode(ids)
            if letter.isalnum() and (not back.strip() or _BROKEN_LETTER in back):
                raise JobError(f"{self._name} would drop every {letter!r}: use a tokenizer that suits the text")
            if not ids or _BROKEN_LETTER in back:
                self._dropped_signs += letter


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
