"""A data set on the model hub, as a folder of empty files. Each is downloaded for as long as it is being read."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import unquote

from ..errors import JobError
from . import extras, splits
from .corpus import Matches
from .terminal import first_line

_ADDRESS = re.compile(
    r"(hf://|https://huggingface\.co/)datasets/(?P<name>\w[\w.-]*/\w[\w.-]*)"
    r"((@|(?<!^hf:)/(tree|blob|resolve)/)(?P<revision>refs/convert/\w+|refs/pr/\d+|[^/]+))?(/(?P<within>.*))?"
)
_CARD = "README.md"


def is_address(word: str) -> bool:
    return re.match(r"\w\w+://", word) is not None


class DataSet:
    """One commit of it, below the folder `mirrors`."""

    def __init__(self, address: str, mirrors: Path) -> None:
        if not (parts := _ADDRESS.fullmatch(address)):
            raise JobError(f"cannot read {address}: write a data set as hf://datasets/OWNER/NAME, or download it first")
        extras.require("huggingface_hub")
        from huggingface_hub import HfApi, RepoFile

        self._name, self._within, self._api = parts["name"], unquote(parts["within"] or "").strip("/"), HfApi()
        with self._asking("read"):
            self._commit = str(self._api.dataset_info(self._name, revision=unquote(parts["revision"] or "main")).sha)
            tree = self._api.list_repo_tree(self._name, recursive=True, revision=self._commit, repo_type="dataset")
            listed = [it for it in tree if isinstance(it, RepoFile)]
        self._folder = mirrors / f"{self._name}@{self._commit:.8}"
        # The size and the hash of each file.
        self.files = {self._folder / it.path: (it.size, it.blob_id) for it in listed}
        for file in self.files:
            if not file.resolve().is_relative_to(mirrors.resolve()):
                raise JobError(f"{self._name} has a file that is named {file}, which is outside its folder")
            # One that an earlier run has downloaded stays as it is.
            if not file.exists():
                file.parent.mkdir(parents=True, exist_ok=True)
                file.touch()
        if self._folder / _CARD in self.files:
            self.download(self._folder / _CARD)

    def matches(self, subset: str | None) -> Matches:
        """What the address names, or else the subset, or else the data set's default."""
        folder, subsets, chosen = self._folder, splits.subsets(self._folder), None
        if self._within and subset:
            raise JobError("give either --subset, or a path after the data set's name")
        if self._within:
            is_plain = (path := folder / self._within).exists() and ".." not in path.relative_to(folder).parts
            paths = [path] if is_plain else splits.matching(folder, self._within)
        elif not subsets and not subset:
            paths = [folder] if self.files else []
        else:
            chosen = splits.choose(subsets, subset, self._name)
            paths = chosen.files(folder)
        if not paths:
            raise JobError(f"{self._name} has no {self._within or 'data files'}")
        return Matches(folder, paths, chosen)

    def download(self, file: Path) -> None:
        name = file.relative_to(self._folder).as_posix()
        with self._asking(f"download {name} of"):
            # The library would take the empty file for its own copy if the hub were out of reach.
            if file.exists() and file.stat().st_size != self.files[file][0]:
                file.unlink()
            self._api.hf_hub_download(
                self._name, name, repo_type="dataset", revision=self._commit, local_dir=self._folder
            )

    @contextmanager
    def _asking(self, verb: str) -> Iterator[None]:
        from huggingface_hub.errors import RepositoryNotFoundError

        try:
            yield
        except RepositoryNotFoundError as error:
            advice = "check its name. If it is private or gated, ask for access, and run `hf auth login`"
            raise JobError(f"the hub does not give out the data set {self._name}: {advice}") from error
        except Exception as error:  # The hub's client has no common kind of error.
            raise JobError(f"cannot {verb} the hub's {self._name}: {first_line(error)}") from error
