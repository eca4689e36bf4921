"""The folder remembers SWARMSTEP_DHT=0, but `export --dir` on it asks for the public DHT's hosts. --control runs `join` there.
It makes its own network, with only loopback and a mock name server that knows no name."""

import os
import socket
import subprocess
import sys
import threading

from rig_volunteer import CONTROL, main, need, wait_for

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-rnm", sys.executable, *sys.argv, "--inside"])


def play(rig):
    need(len(open("/proc/self/net/route").readlines()) <= 1, "the network is not empty")
    (rig.dir / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    subprocess.run(
        f"ip link set lo up && ip addr add 10.9.9.9/32 dev lo && mount --bind {rig.dir}/resolv.conf /etc/resolv.conf",
        shell=True,
        check=True,
    )
    asked, mock = [], socket.socket(type=socket.SOCK_DGRAM)
    mock.bind(("127.0.0.1", 53))

    def serve():
        while True:
            query, sender = mock.recvfrom(999)
            asked.append(query[12:].split(b"\0")[0])
            mock.sendto(query[:2] + b"\x81\x83" + query[4:], sender)

    threading.Thread(target=serve, daemon=True).start()
    rig.shard(512)
    rig.init(keys="rendezvous = true")
    rig.run("init", "run.toml", "--dir", "far", "--peer", "10.9.9.9:4001")
    rig.run("invite", "ada", "--dir", "far", "--out", "ada.txt")
    first = rig.start("first", "join", "--dir", "far/first-peer", "--listen", "10.9.9.9:4001")
    ada = rig.start("ada", "join", "ada.txt", "--dir", "ada")
    need(ada.says("Listening on", 40), ada.said())
    ada.stop(), first.stop()
    del rig.env["SWARMSTEP_DHT"]
    asked.clear()
    rig.start("again", *(["join"] if CONTROL else ["export", "m.safetensors"]), "--dir", "ada")
    wait_for(lambda: asked, 20)
    return asked, f"names asked of the mock: {sorted(set(asked))}"


main(play)
