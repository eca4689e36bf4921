"""LOST 8. Three commands that destroy a file of the user's without being forced to. Each case is reported."""

import signal

from rig_users import Run, command, np, save_file, verdict, wait_until

run, lost = Run(4), []

# 1. `invite --out` replaces any file, the organiser's key too.
key = (run.dir / "organiser.key").read_bytes()
done = command("invite", "ada", "--dir", run.dir, "--out", run.dir / "organiser.key", check=False)
if (run.dir / "organiser.key").read_bytes() != key:
    after = command("invite", "ben", "--dir", run.dir, check=False)
    lost.append(f"invite --out replaced organiser.key, with exit code {done.returncode}; then: {after.stderr.strip()}")
    (run.dir / "organiser.key").write_bytes(key)

# 2. A peer that is given a folder with the user's own things in it deletes states/*.safetensors.
run.helper()
(run.folder / "project/states").mkdir(parents=True)
own = run.folder / "project/states/best.safetensors"
save_file({"w": np.ones(4, np.float32)}, own)
peer = run.helper("project")
wait_until(lambda: peer.poll() is not None or run.status("project").get("epoch") is not None, 30)
peer.send_signal(signal.SIGTERM)
peer.wait()
if not own.exists():
    said = [line.strip() for line in (run.folder / "project.log").read_text().splitlines() if "best" in line]
    lost.append(f"join deleted a sound file of the user's: {said}")

# 3. `export` replaces the export of another run.
model, other = run.folder / "model.safetensors", Run(8)
command("export", model, "--dir", run.first, "--newest")
before = model.read_bytes()
other.helper()
wait_until(lambda: other.status().get("epoch") is not None, 30)
done = command("export", model, "--dir", other.first, "--newest", check=False)
if model.read_bytes() != before:
    lost.append(f"export replaced another run's model without --force, with exit code {done.returncode}")
verdict(not lost, "\n".join(lost) or "nothing was destroyed")
