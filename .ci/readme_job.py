"""Runs the README's language model for two epochs, on any system, with the `swarmstep` command that it is given."""

import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from pydoc_data.topics import topics

README = Path(__file__).resolve().parents[1] / "README.md"
PATIENCE_S = 1200


def run_job(command: list[str]) -> None:
    def swarmstep(words: str) -> None:
        print(f"$ swarmstep {words}", flush=True)
        subprocess.run([*command, *words.split()], check=True, stdin=subprocess.DEVNULL, timeout=PATIENCE_S)

    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    Path("run.toml").write_text(re.findall(r"```toml\n(.*?)```", README.read_text("utf-8"), re.DOTALL)[0], "utf-8")
    Path("books.txt").write_text("\n".join(topics.values()), "utf-8")
    swarmstep("shard books.txt --tokenizer distilbert/distilgpt2 --length 128 --out shards")
    swarmstep(f"init run.toml --dir run --peer {address}")
    # Not every file system shows that the folder is no copy. On Windows a claim also needs the peer to be running.
    is_claimed = subprocess.call(claim := [*command, "claim", "--dir", "run/first-peer"]) == 0
    first = subprocess.Popen([*command, "join", "--dir", "run/first-peer", "--listen", address])
    try:
        while not is_claimed and subprocess.call(claim):
            assert first.poll() is None, "the first peer has ended"
            time.sleep(1)
        # Under Wine a folder looks like a copy, which invites only with --vote and when a peer answers.
        swarmstep("invite ada --dir run --out ada.txt --vote")
        swarmstep("train ada.txt --dir ada --yes --max-monthly none --listen 127.0.0.1:0 --until-epoch 2")
        swarmstep("export model.safetensors --newest --dir run/first-peer")
    finally:
        first.kill()
        first.wait()
    print(f"The README's job ran for two epochs, and exported {Path('model.safetensors').stat().st_size:,} bytes.")


if __name__ == "__main__":
    os.environ |= {"SWARMSTEP_UPNP": "0", "SWARMSTEP_DHT": "0"}
    program, *more = sys.argv[1:] or ["swarmstep"]
    program = os.path.abspath(shutil.which(program) or program)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        os.chdir(scratch)
        run_job([program, *more])
        os.chdir(README.parent)
