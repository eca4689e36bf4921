"""rig_record's peers, each with its own machine state, on any release, with loops that end with the run."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import rig_record
from rig_record import CONTROL, NoSetUp, Record, gradient, main, now

TERM = signal.SIGTERM


class Run(rig_record.Run):
    def start(self, peers, batch_s=0.2, python=None):
        for it in peers:
            self.record.write("start", peer=it)
            with (self.dir / f"log-{it}").open("a") as log:
                line = [*self.at(it), python or sys.executable, __file__, str(self.dir), str(it), str(batch_s)]
                env = os.environ | {"XDG_STATE_HOME": str(self.dir / f"machine-{it}")}
                self.running[it] = subprocess.Popen(line, stdout=log, stderr=log, env=env)

    def share(self, owner, peers):
        for it in peers:
            shutil.copy(self.dir / f"invitation-{owner}", self.dir / f"invitation-{it}")

    def snapshot(self, peer, claim=True):
        """Keeps the untouched files as the snapshot. The peer goes on in a copy, which is truly claimed."""
        original, view = self.disk(peer).rename(self.dir / "snapshot"), self.dir / "view"
        view.mkdir()
        subprocess.run(["mount", "--bind", "-o", "ro", original, view], check=True)
        try:
            shutil.copytree(view, self.disk(peer))
        finally:
            subprocess.run(["umount", view], check=True)
        (self.dir / f"machine-{peer}").mkdir(exist_ok=True)
        shutil.copytree(self.dir / f"machine-{peer}", self.dir / "snapshot-machine")
        if claim:
            self.command("claim", "--dir", self.disk(peer), must=True)

    def go_back(self, peer):
        shutil.rmtree(self.disk(peer)), (self.dir / "snapshot").rename(self.disk(peer))
        (
            shutil.rmtree(self.dir / f"machine-{peer}"),
            (self.dir / "snapshot-machine").rename(self.dir / f"machine-{peer}"),
        )

    def brief(self, peer):
        status = self.status(peer)
        return {
            it: status.get(it)
            for it in status
            if it in ("epoch", "backed", "saved", "waiting", "warnings") or "vot" in it
        }

    def reads(self, peer, since):
        told = self.of("answer", [peer], since)
        slow = sum(it["t"] - it["read"] > 1.9 for it in told)
        return {"reads": len(told), "true": sum(it["backed"] for it in told), "took 2 s": slow}


def client(folder, name, batch_s):
    import swarmstep

    record, address = Record(folder), f"10.0.0.{name + 1}:4001"
    peer = swarmstep.Peer(
        str(folder / f"invitation-{name}"), folder=folder / f"disk-{name}", listen=address, public_address=address,
        upnp=False, patience_s=3600,
    )  # fmt: skip

    def tell():
        for seal in peer.seals():
            record.write("seal", peer=name, epoch=seal.epoch, steps=seal.steps, hash=seal.hash, parent=seal.parent,
                         state=seal.state, contributions=[])  # fmt: skip
        record.write("answer", peer=name, key=peer.key, read=now(), epoch=peer.epoch, state=peer.state_hash,
                     backed=peer.backed, saved=peer.saved, ended=peer.ended, status_backed=peer.status()["backed"])  # fmt: skip

    while True:
        tell()
        if peer.ended or (folder / f"rest-{name}").exists():
            time.sleep(0.2)
            continue
        time.sleep(batch_s)
        peer.step(gradient(int.from_bytes(os.urandom(7)), peer.run.size), peer.draw(8), loss=1.0)


if __name__ == "__main__":
    client(Path(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]))
