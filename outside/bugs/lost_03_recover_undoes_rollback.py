"""LOST 3. `recover` brings back what a rollback has undone, and says that nothing saved is lost.

The only peer in reach missed the rollback. The organiser's own folder records that order, but is not consulted.
"""

import signal
import time

from rig_users import COMMAND, Run, command, free_port, np, swarmstep, verdict


def train(peer, gradient, is_done, seconds=120):
    deadline = time.monotonic() + seconds
    while not is_done() and time.monotonic() < deadline:
        time.sleep(0.3)
        peer.step(gradient * (1 + np.random.rand(8) / 1000), 16)


def start_old(*invitation):
    return run.spawn(
        "old",
        *COMMAND,
        "join",
        *invitation,
        "--dir",
        run.folder / "old",
        "--listen",
        old_at,
        "--public-address",
        old_at,
    )


run, old_at = Run(8, checkpoint_every=5), f"127.0.0.1:{free_port()}"
others, old = [run.helper(), run.helper("h0"), run.helper("h1")], start_old(run.invite("old"))
ada = swarmstep.Peer(**run.settings("ada"))
train(ada, -1, lambda: (ada.saved or 0) >= 10 and ada.status()["peers_online"] == 5)
at = ada.epoch
train(ada, 1000, lambda: ada.saved >= at + 10)  # The damage.
old.send_signal(signal.SIGTERM)
old.wait()
kept = (
    command("export", run.folder / "x", "--dir", run.first, "--epoch", 1, check=False)
    .stderr.split("had: ")[1]
    .split(",")[0]
)
command("rollback", "--to", kept, "--dir", run.dir, "--yes")
at = ada.epoch
train(ada, -1, lambda: (ada.saved or 0) >= at + 10)
print(f"after the rollback to {kept}: epoch {ada.epoch}, saved {ada.saved}, weight {ada.parameters[0]:.0f}")
for process in others:
    process.kill()
    process.wait()
ada.close()

start_old()
time.sleep(10)
done = command("recover", "--dir", run.dir, "--peer", old_at, "--yes", check=False)
print(done.stdout + done.stderr)
if done.returncode != 0 or "GIVEN UP" in done.stdout:
    verdict(True, "the organiser was told")
with swarmstep.Peer(**run.settings("ben") | {"peers": [old_at]}) as ben:
    run.helper(), run.helper("h0"), run.helper("h1")  # The holders are back, with their disks.
    at = ben.epoch
    train(ben, -1, lambda: (ben.saved or 0) >= at + 30, 60)
    verdict(
        ben.parameters[0] > 0,
        f"now: epoch {ben.epoch}, saved {ben.saved}, weight {ben.parameters[0]:.0f}, "
        "which is negative if the damage is back",
    )
