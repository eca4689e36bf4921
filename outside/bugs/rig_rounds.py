"""What several scripts here share: a run in a temporary folder, made with the command, and peers on loopback."""

import os
import subprocess
import sys
import tempfile
import threading
import traceback
import warnings
from pathlib import Path

os.environ["SWARMSTEP_UPNP"] = "0"

import swarmstep
from safetensors.numpy import save_file

ON_LOOPBACK = {"listen": "127.0.0.1:0", "public_address": "127.0.0.1:0", "show_progress": False, "upnp": False}
warnings.simplefilter("ignore")


def command(*words):
    done = subprocess.run([sys.executable, "-m", "swarmstep", *map(str, words)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


class Run:
    def __init__(self, tensors, recipe):
        self.temporary = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        self.folder = Path(self.temporary.name)
        save_file(tensors, self.folder / "weights.safetensors")
        (self.folder / "run.toml").write_text('name = "toy"\nweights = "weights.safetensors"\n' + recipe)
        command("init", self.folder / "run.toml", "--dir", self.folder / "run")

    def first(self, **settings):
        return swarmstep.Peer(None, folder=self.folder / "run" / "first-peer", **ON_LOOPBACK | settings)

    def invite(self, name, address):
        return command("invite", name, "--dir", self.folder / "run", f"--peer={address}")

    def join(self, name, address, **settings):
        return swarmstep.Peer(self.invite(name, address), folder=self.folder / name, **ON_LOOPBACK | settings)

    def end(self, failure):
        """Exits at once, since a loop may be blocked in step()."""
        print(f"FAIL: {failure}" if failure else "PASS", flush=True)
        self.temporary.cleanup()
        os._exit(1 if failure else 0)


def in_background(loop):
    def work():
        try:
            loop()
        except swarmstep.StoppedError:
            pass
        except BaseException:
            traceback.print_exc()

    threading.Thread(target=work, daemon=True).start()
