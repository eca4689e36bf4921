"""LOST 3. `recover` delivers an order that gives up a saved checkpoint which it has learnt of, having said that none
is lost.

It is drafted while only a peer with an old state is up. While it waits for "yes", a peer comes up that knows of a
later saved checkpoint, and holds no state. The command must then refuse, as it does if that checkpoint is on
another branch. With the argument `control`, that peer is up from the start, and the command says SAVED EPOCHS ARE
GIVEN UP.
"""

import signal
import subprocess
import sys
import time

from rig_users import COMMAND, Run, command, free_port, np, swarmstep, verdict, wait_until


def train(peer, is_done, seconds=120):
    deadline = time.monotonic() + seconds
    while not is_done() and time.monotonic() < deadline:
        time.sleep(0.3)
        peer.step(-1 - np.random.rand(8) / 1000, 16)


def start(name, address, *invitation):
    return run.spawn(
        name,
        *COMMAND,
        "join",
        *invitation,
        "--dir",
        run.folder / name,
        "--listen",
        address,
        "--public-address",
        address,
    )


run, old_at, late_at = Run(8, checkpoint_every=5), f"127.0.0.1:{free_port()}", f"127.0.0.1:{free_port()}"
holders = [run.helper(), *(run.helper(f"h{number}") for number in range(4))]
ada = swarmstep.Peer(**run.settings("ada"))
train(ada, lambda: (ada.saved or 0) >= 5 and ada.status()["peers_online"] == 6)
old, late = start("old", old_at, run.invite("old")), start("late", late_at, run.invite("late", "--no-vote"))
train(ada, lambda: ada.status()["peers_online"] == 8)
at = ada.epoch
train(ada, lambda: ada.saved >= at + 10)
old.send_signal(signal.SIGTERM)
old.wait()
at = ada.epoch
train(ada, lambda: ada.saved >= at + 20)
saved = ada.saved
wait_until(lambda: run.status("late")["saved"] == run.status()["saved"], 20)
time.sleep(3)
for process in [*holders, late]:  # A blackout.
    process.kill()
    process.wait()
ada.close()
assert not list((run.folder / "late/states").iterdir()), "the late peer was not meant to be a holder"
print(f"saved: epoch {saved}, with {len(list(run.folder.rglob(f'states/{saved:012}-*')))} copies")

start("old", old_at)
if sys.argv[1:]:
    start("late", late_at, "--peer", old_at)
time.sleep(10)
recover = run.spawn(
    "recover", *COMMAND, "recover", "--force", "--dir", run.dir, "--peer", old_at, stdin=subprocess.PIPE, text=True
)
said = (run.folder / "recover.log").read_text
assert wait_until(lambda: "Type yes" in said(), 90), said()
if not sys.argv[1:]:
    start("late", late_at, "--peer", old_at)
    time.sleep(20)
print("the old peer now says:", run.status("old")["waiting"])
recover.communicate("yes\n", timeout=150)
print(said())
if recover.returncode != 0 or "GIVEN UP" in said():
    verdict(True, "the organiser was told")

with swarmstep.Peer(**run.settings("ben") | {"peers": [old_at]}) as ben:
    at = ben.epoch
    train(ben, lambda: ben.epoch >= at + 5)
    run.helper(), [run.helper(f"h{number}") for number in range(4)]  # The holders are back, with their disks.
    train(ben, lambda: (ben.saved or 0) > at + 10, 60)
    print("the run now:", {"epoch": ben.epoch, "saved": ben.saved, "steps": round(float(ben.parameters[0]))})
    again = command("export", run.folder / "model.safetensors", "--dir", run.first, "--epoch", saved, check=False)
print(again.stdout + again.stderr, "copies of it on any disk:", len(list(run.folder.rglob(f"states/{saved:012}-*"))))
verdict(False, f"the checkpoint of epoch {saved} was saved, the command knew that, and it gave it up without a word")
