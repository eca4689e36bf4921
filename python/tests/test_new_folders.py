"""A power cut takes no folder that a command has made. Its system calls show that."""

import hashlib
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from runs import COMMAND, PATIENCE_S

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="it needs strace")


def unsynced(home: Path, *words: object) -> set[Path]:
    """Runs a command that makes `usb/new` in `home`. Gives which of these two and the files there are not synced."""
    trace, new = home / "trace", home.resolve() / "usb/new"
    strace = ["strace", "-fzy", "--trace=/^(fsync|fdatasync|mkdir.*|rename.*)$", "-o", trace]
    done = subprocess.run([*strace, COMMAND, *map(str, words)], cwd=home, capture_output=True, timeout=PATIENCE_S)
    assert new.is_dir(), done.stderr
    names, on_disk, files = set(), set(), {file for file in new.iterdir() if file.is_file()}
    for call in trace.read_text().splitlines():
        if made := re.search(r'mkdir\w*\(.*"(.*)"', call):
            names.add(home.resolve() / made[1])
        elif moved := re.search(r'rename\w*\(.*"(.*)", .*"(.*)"', call):
            before, after = (home.resolve() / it for it in moved.groups())
            names.add(after)
            on_disk = on_disk | {after} if before in on_disk else on_disk - {after}
        elif synced := re.search(r"sync\(\d+<(.*?)>", call):
            names = {name for name in names if name.parent != Path(synced[1])}
            on_disk.add(Path(synced[1]))
    return names & {new, new.parent, *files} | files - on_disk


@pytest.mark.parametrize("words", ["export usb/new --follow --dir=nowhere", "rollback --to=1 --force --spare=usb/new"])
def test_a_folder_for_states_is_synced_before_any_is_fetched(tmp_path, words):
    assert unsynced(tmp_path, *words.split()) == set()


def test_shards_and_their_folder_are_synced(tmp_path):
    (tmp_path / "text.txt").write_text("some text\n" * 100)
    assert unsynced(tmp_path, "shard", "text.txt", "--tokenizer=bytes", "--length=16", "--out=usb/new") == set()


def test_the_folder_of_a_jobs_peer_is_synced(office, tmp_path):
    (tmp_path / "loop.py").write_text(script := "def train(invitation, **settings): pass\n")
    office.init(4, '[job]\nscript = "loop.py"\n')
    invitation, digest = office.invite("ada", office.first().address), hashlib.sha256(script.encode()).hexdigest()
    left = unsynced(tmp_path, "train", invitation, "--dir=usb/new", f"--allow-script={digest}", "--max-monthly=1GB")
    assert [path for path in left if path.is_dir()] == []
