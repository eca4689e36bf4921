"""A file system that cannot sync a folder is used, with one warning. One that fails to is not."""

import os
import subprocess
import sys

import pytest
from runs import COMMAND, PATIENCE_S

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="the stand-in for such a disk needs LD_PRELOAD")

FSYNC = """
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    struct stat facts;
    if (!fstat(file, &facts) && (facts.st_mode & S_IFMT) == KIND) { errno = CODE; return -1; }
    return syscall(SYS_fsync, file);
}
"""
WARNING = "cannot sync the folder"


def where_fsync_fails(folder, kind, code):
    library = folder / "fsync.so"
    build = ["cc", "-shared", "-fPIC", f"-DKIND={kind}", f"-DCODE={code}", "-xc", "-", "-o", library]
    subprocess.run(build, input=FSYNC, text=True, check=True)
    return os.environ | {"LD_PRELOAD": str(library)}


def call(office, environment, *words):
    options = {"cwd": office.folder, "capture_output": True, "text": True, "timeout": PATIENCE_S}
    return subprocess.run([COMMAND, *words], env=environment, **options)


@pytest.mark.parametrize("code", ["EINVAL", "EOPNOTSUPP"])
def test_a_run_is_made_trained_restarted_and_exported_there(office, tmp_path, code):
    office.init(4, checkpoint_every=1)
    there = where_fsync_fails(tmp_path, "S_IFDIR", code)
    train = """
import numpy, swarmstep
with swarmstep.Peer(folder="there/first-peer", listen="127.0.0.1:0", public_address="127.0.0.1:0") as peer:
    begun = peer.epoch
    while peer.epoch < begun + 3:
        peer.step(numpy.random.default_rng().random(4), 16)
    print(begun)
"""
    done = [call(office, there, "init", "run.toml", "--dir", "there")]
    for _ in range(2):
        options = {"cwd": office.folder, "capture_output": True, "text": True, "timeout": PATIENCE_S}
        done.append(subprocess.run([sys.executable, "-c", train], env=there, **options))
    with office.first() as first:
        words = ["invite", "ada", "--dir", "there", "--out", "ada.txt", "--peer", first.address]
        done.append(call(office, there, *words))
    done.append(call(office, there, "export", "out.safetensors", "--offline", "--dir", "there/first-peer"))
    assert [(it.returncode, it.stderr.count(WARNING)) for it in done] == [(0, 1)] * 5, [it.stderr for it in done]
    assert int(done[2].stdout) >= 3


@pytest.mark.parametrize(("kind", "code"), [("S_IFDIR", "EIO"), ("S_IFDIR", "ENOSPC"), ("S_IFREG", "EINVAL")])
def test_a_sync_that_fails_is_still_an_error(office, tmp_path, kind, code):
    office.init(4)
    done = call(office, where_fsync_fails(tmp_path, kind, code), "init", "run.toml", "--dir", "there")
    assert done.returncode != 0
    assert "os error" in done.stderr
    assert WARNING not in done.stderr
