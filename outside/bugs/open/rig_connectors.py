"""A run whose first peer only watches, volunteers as processes of their own, and a checker of every update.

The run is plain SGD at staleness 0 with the f32 codec, so each seal's update must be the rate times the gradient that one
process gets on the seal's rows. A volunteer is a function of the calling script, which is started again to run it.
"""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

os.environ.update(
    SWARMSTEP_UPNP="0", SWARMSTEP_DHT="0", OMP_NUM_THREADS="1", HF_HUB_OFFLINE="1", GLOO_SOCKET_IFNAME="lo"
)

import swarmstep
import torch

CONTROL = "--control" in sys.argv
LOOPBACK = {"listen": "127.0.0.1:0", "public_address": "127.0.0.1:0", "show_progress": False}
RATE, ROWS, WIDTH, VOCABULARY = 0.1, 400, 12, 32

_random = torch.Generator().manual_seed(0)
TEXT = torch.randint(3, VOCABULARY, (ROWS, WIDTH), generator=_random)
LABELS = TEXT.masked_fill(torch.arange(WIDTH) >= torch.randint(2, WIDTH + 1, (ROWS, 1), generator=_random), -100)
DATA = [{"input_ids": text, "labels": labels} for text, labels in zip(TEXT, LABELS)]


class SetUp(Exception):
    pass


def llama(kind="LlamaForCausalLM", **more):
    import transformers

    sizes = dict(hidden_size=16, intermediate_size=16, num_hidden_layers=1, num_attention_heads=2, pad_token_id=0)
    return getattr(transformers, kind)(transformers.LlamaConfig(vocab_size=VOCABULARY, use_cache=False, **sizes | more))


def models_loss(model, rows):
    return model(input_ids=TEXT[rows], labels=LABELS[rows]).loss


def joining():
    """A volunteer's keywords for a framework's class."""
    return {
        "invitation": os.environ["RIG_INVITATION"],
        "peer": LOOPBACK | {"folder": os.environ["RIG_FOLDER"] + "/peer"},
    }


def out():
    return os.environ["RIG_FOLDER"] + "/out"


def tell(**facts):
    """Leaves facts for the script that started this volunteer."""
    with open(os.environ["RIG_FOLDER"] + "/told", "a") as file:
        file.write(json.dumps(facts) + "\n")


def arguments(**more):
    import transformers

    quiet = dict(use_cpu=True, disable_tqdm=True, report_to=[], save_strategy="no", max_grad_norm=0.0)
    return transformers.TrainingArguments(out(), **dict(per_device_train_batch_size=2, max_steps=5000, **quiet) | more)


QUIET = dict(
    accelerator="cpu", logger=False, enable_checkpointing=False, enable_progress_bar=False, enable_model_summary=False
)


class Volunteer:
    def __init__(self, process, folder):
        self.process, self.folder = process, folder

    def wait(self, seconds=150):
        """Its exit code, or None if it is still running."""
        try:
            return self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            return None

    def finish(self):
        if (code := self.wait()) != 0:
            raise SetUp(f"the volunteer ended with {code}: {self.log()[-2500:]}")
        return self

    def log(self):
        return (self.folder / "log").read_text(errors="replace")

    def told(self):
        path = self.folder / "told"
        return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []

    def error(self):
        """The last exception that it printed."""
        import re

        found = re.findall(r"^(?:\[rank\d\]: )?([\w.]*(?:Error|Exception)\b.*)$", self.log(), re.M)
        return next((it for it in reversed(found) if "ChildFailed" not in it and "by peer" not in it), "")[:300]

    def was_refused(self):
        return self.error().startswith("swarmstep.")

    def kill(self):
        import psutil

        if self.process.poll() is None:
            for one in [*psutil.Process(self.process.pid).children(recursive=True), self.process]:
                try:
                    os.kill(one.pid, signal.SIGKILL)
                except ProcessLookupError:
                    pass
            self.process.wait()


class Run:
    def __init__(self, model, target=24, base=None, tables="", **keys):
        self._temporary = tempfile.TemporaryDirectory()
        self.folder, self.model, self.volunteers, self._seals = Path(self._temporary.name), model, [], {}
        for name in ("HOME", "XDG_DATA_HOME", "XDG_CONFIG_HOME", "XDG_CACHE_HOME", "XDG_STATE_HOME"):
            os.environ[name] = str(self.folder)
        swarmstep.save_weights(model, self.folder / "first.safetensors", **({"base": base} if base else {}))
        plain = dict(name="t", weights="first.safetensors", rows=ROWS, target_samples=target, staleness=0, codec="f32")
        lines = "".join(f"{key} = {json.dumps(value)}\n" for key, value in (plain | keys).items())
        (self.folder / "run.toml").write_text(lines + f'[optimizer]\nkind = "sgd"\nlr = {RATE}\n' + tables)
        self.command("init", self.folder / "run.toml", "--dir", self.folder / "run")
        self.watcher = swarmstep.Peer(None, keep_parameters=True, folder=self.folder / "run/first-peer", **LOOPBACK)
        self.states = {self.watcher.state_hash: self.watcher.parameters.copy()}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for one in self.volunteers:
            one.kill()
        self.watcher.close()
        self._temporary.cleanup()

    def command(self, *words):
        done = subprocess.run(
            [sys.executable, "-m", "swarmstep", *map(str, words)], capture_output=True, text=True, timeout=120
        )
        if done.returncode:
            raise SetUp(done.stderr)
        return done.stdout

    def _place(self, name):
        (folder := self.folder / name).mkdir(exist_ok=True)
        invitation = self.command(
            "invite", name, "--dir", self.folder / "run", f"--peer={self.watcher.address}"
        ).strip()
        return folder, {"RIG_INVITATION": invitation, "RIG_FOLDER": str(folder)}

    def start(self, function, name="ada", ranks=1, **keywords):
        """Runs a function of the calling script as a volunteer: under torchrun, if it has several ranks."""
        folder, variables = self._place(name)
        launcher = []
        if ranks > 1:
            with socket.socket() as free:
                free.bind(("127.0.0.1", 0))
                port = free.getsockname()[1]
            launcher = [
                "-m",
                "torch.distributed.run",
                f"--nproc-per-node={ranks}",
                "--master-addr=127.0.0.1",
                f"--master-port={port}",
            ]
        environment = os.environ | variables | {"RIG_CALL": json.dumps([function.__name__, keywords])}
        with open(folder / "log", "a") as log:
            words = [sys.executable, "-u", *launcher, os.path.abspath(sys.argv[0]), *sys.argv[1:]]
            process = subprocess.Popen(
                words, env=environment, stdout=log, stderr=log, cwd=folder, start_new_session=True
            )
        self.volunteers.append(Volunteer(process, folder))
        return self.volunteers[-1]

    def seals(self):
        for seal in self.watcher.seals():
            self._seals[seal.epoch], self.states[seal.state] = seal, seal.parameters
        return [seal for _, seal in sorted(self._seals.items()) if seal.contributions]

    def check(self, loss_of=models_loss):
        """For each epoch: how far its update is from one process's, its size beside that one's, and both losses."""
        time.sleep(0.5)
        found, named, tensors = [], dict(self.model.named_parameters()), self.watcher.run.tensors
        for seal in self.seals():
            (state,) = {span.state for one in seal.contributions for span in one.spans}
            if (before := self.states.get(state)) is None:
                continue
            rows = self.watcher.rows_of(at for one in seal.contributions for at in one.ids)
            with torch.no_grad():
                for tensor in tensors:
                    named[tensor.name].copy_(torch.tensor(tensor.of(before)))
            self.model.zero_grad()
            (loss := loss_of(self.model, rows)).backward()
            gradients = [named[it.name].grad for it in tensors]
            due = torch.cat(
                [torch.zeros(it.size) if g is None else g.flatten().float() for it, g in zip(tensors, gradients)]
            )
            ours = torch.cat([torch.tensor(it.of(before) - it.of(seal.parameters)).flatten() for it in tensors]) / RATE
            off, size = float((ours - due).norm() / due.norm()), float(ours.norm() / due.norm())
            weight = sum(one.weight for one in seal.contributions)
            found.append(
                dict(epoch=seal.epoch, off=off, size=size, loss=seal.loss, due=loss.item(), rows=rows, weight=weight)
            )
        if not found:
            raise SetUp("no epoch closed: " + "".join(one.log()[-1500:] for one in self.volunteers))
        return found


def summary(found, tolerance=0.005):
    """Whether an update is wrong, and a line that says how."""
    worst, wrong = max(found, key=lambda it: it["off"]), sum(it["off"] > tolerance for it in found)
    return bool(wrong), (
        f"{wrong} of {len(found)} updates differ from one process's on the same rows; the worst (epoch {worst['epoch']}) is "
        f"{worst['off']:.2%} off and {worst['size']:.3f} times as large, with a sealed loss of {worst['loss'] or 0:.3f} for "
        f"{worst['due']:.3f}, and a weight of {worst['weight']:g} for {len(worst['rows'])} rows"
    )


def main(play):
    """`play` gives whether the bug showed, and the evidence."""
    if call := os.environ.get("RIG_CALL"):
        name, keywords = json.loads(call)
        return getattr(sys.modules["__main__"], name)(**keywords)
    try:
        shows, evidence = play()
    except Exception as error:
        traceback.print_exc()
        print(f"could not set up: {str(error)[-300:]!r}")
        sys.exit(2)
    print(("BUG: " if shows else "ok: ") + evidence)
    sys.exit(int(shows))
