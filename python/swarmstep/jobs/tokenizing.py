"""Turns text into tokens, and refuses a tokenizer that would lose it."""

import hashlib
import json
import string
from collections.abc import Sequence
from typing import Any

from ..errors import JobError
from . import extras
from .terminal import first_line, say

_MOST_UNKNOWN = 0.1
"""The share of the tokens that may stand for text which the tokenizer cannot spell."""
_BROKEN_LETTER = "\ufffd"
"""What a letter is decoded as once it has lost some of its bytes."""


class Tokenizer:
    """Makes a token of each byte."""

    separator: Sequence[int] = b"\n"
    """What follows each document."""

    def encode(self, pieces: list[str]) -> Sequence[Sequence[int]]:
        return [piece.encode() for piece in pieces]

    def finish(self) -> None:
        """Says what was not encoded as it was written, and raises if that is much."""

    def vocabulary(self, largest_token: int) -> str:
        """The same for two tokenizers only if their tokens up to this one stand for the same."""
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
        self.separator = [] if loaded.eos_token_id is None else [loaded.eos_token_id]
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
        if self.separator:
            self._ends += text.count(loaded.eos_token)
        return encoded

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
        if not self.separator:
            say(f"Note: {self._name} has no end token, so nothing stands between two documents.")

    def vocabulary(self, largest_token: int) -> str:
        if largest_token < 256 and self._ids([string.printable]) == [list(string.printable.encode())]:
            return super().vocabulary(largest_token)
        tokens = sorted((token, text) for text, token in self._loaded.get_vocab().items() if token <= largest_token)
        return hashlib.sha256(json.dumps(tokens).encode()).hexdigest()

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


def _unknown_token(loaded: Any) -> int | None:
    """A tokenizer that was made by hand may name it only in tokenizer.json."""
    token: int | None = loaded.unk_token_id
    if token is None and (backend := getattr(loaded, "backend_tokenizer", None)):
        model = json.loads(backend.to_str())["model"]
        token = backend.token_to_id(model["unk_token"]) if model.get("unk_token") else model.get("unk_id")
    return token
