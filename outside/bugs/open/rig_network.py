"""Stock peers in small home networks that are made of network namespaces. Needs ip, nft, conntrack and nsenter, and
miniupnpd for port mapping. Run it inside `unshare -rnm`: that namespace is "the internet", and has no route out.
"""

import atexit
import ctypes
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

os.environ.update(SWARMSTEP_UPNP="0", SWARMSTEP_DHT="0", OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
os.environ["PATH"] += ":/usr/sbin:/sbin"
os.environ.pop("SWARMSTEP_INVITATION", None)

import numpy as np
from safetensors.numpy import save_file

CONTROL = "--control" in sys.argv
SWARMSTEP = [sys.executable, "-m", "swarmstep"]
HOME = Path(tempfile.mkdtemp(prefix="swarmstep-net-"))
for name in ("HOME", "XDG_DATA_HOME", "XDG_CONFIG_HOME", "XDG_CACHE_HOME", "XDG_STATE_HOME"):
    os.environ[name] = str(HOME)
PROCESSES, BEGAN = [], time.monotonic()
TRAINER = """
import json, signal, sys, time, numpy as np, swarmstep
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
peer = swarmstep.Peer(sys.argv[1], folder=sys.argv[2], show_progress=False, **json.loads(sys.argv[3]))
gradient = np.random.default_rng().standard_normal(peer.run.size).astype(np.float32) / 100
while True:
    time.sleep(float(sys.argv[4]))
    peer.step(gradient, peer.draw(8))
"""


def say(*words):
    print(f"{time.monotonic() - BEGAN:6.1f}", *words, flush=True)


def not_set_up(why):
    say("NOT SET UP:", why)
    sys.exit(2)


def _failed(*error):
    traceback.print_exception(*error)
    _end()
    os._exit(2)


def _end():
    for process in reversed(PROCESSES):
        process.kill()
        process.wait()
    if not os.environ.get("KEEP"):
        shutil.rmtree(HOME, ignore_errors=True)


sys.excepthook = _failed
atexit.register(_end)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def until(condition, seconds, what=None):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.5)
    if what and not result:
        not_set_up(f"waited in vain for {what}")
    return result


def verdict(is_sound, words):
    print(("ok: " if is_sound else "BUG: ") + words, flush=True)
    sys.exit(0 if is_sound else 1)


class Machine:
    """A network namespace. With `pid`, one that exists."""

    def __init__(self, pid=None):
        if pid is None:
            holder = subprocess.Popen(
                ["unshare", "-n", "sh", "-c", "ip link set lo up; echo; exec cat"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            PROCESSES.append(holder)
            holder.stdout.readline()
            pid = holder.pid
        self.pid, self.enter = pid, ["nsenter", "-t", str(pid), "-n"]

    def sh(self, script):
        done = subprocess.run([*self.enter, "sh", "-ec", script], capture_output=True, text=True)
        assert done.returncode == 0, script + done.stderr
        return done.stdout

    def spawn(self, log, *words, **environment):
        with open(HOME / f"{log}.log", "a") as file:
            PROCESSES.append(
                subprocess.Popen(
                    [*self.enter, *map(str, words)],
                    stdout=file,
                    stderr=file,
                    cwd=HOME,
                    stdin=subprocess.DEVNULL,
                    env=os.environ | environment,
                )
            )
        return PROCESSES[-1]

    def call(self, function):
        """Runs `function` on a thread that is inside this namespace. None if it fails."""
        result = [None]

        def inside():
            with open(f"/proc/{self.pid}/ns/net") as file:
                assert ctypes.CDLL(None).setns(file.fileno(), 0) == 0
            try:
                result[0] = function()
            except Exception:
                pass

        thread = threading.Thread(target=inside)
        thread.start(), thread.join()
        return result[0]

    def plug(self, port, ip):
        machine = Machine()
        machine.ip, machine.port, machine.gateway = ip, port, ip.rsplit(".", 1)[0] + ".1"
        self.sh(f"ip link add name {port} up gso_max_segs 1 type veth peer name wan netns {machine.pid}")
        machine.sh(f"ip address add {ip}/24 dev wan; ip link set wan gso_max_segs 1")
        machine.up()
        return machine

    def up(self):
        self.sh(f"ip link set wan up; ip route replace default via {self.gateway}")

    def down(self):
        self.sh("ip link set wan down")


class Internet(Machine):
    def __init__(self):
        super().__init__(os.getpid())
        if self.sh("ip route; ip -6 route show default").strip():
            not_set_up("run this in a network namespace of its own, with no route out")
        self.lines = 0
        self.sh("echo 1 > /proc/sys/net/ipv4/ip_forward")

    def host(self):
        """No packet can leave these namespaces. miniupnpd refuses the ranges that are set aside for documentation."""
        self.lines += 1
        machine = self.plug(f"line{self.lines}", f"11.0.{self.lines}.2")
        self.sh(f"ip address add {machine.gateway}/24 dev {machine.port}")
        return machine

    def home(self, symmetric=False):
        return Router(self.host(), symmetric)


class Router:
    def __init__(self, outside, symmetric):
        self.outside, self.ip, self.sh, self.rooms, self.daemon = outside, outside.ip, outside.sh, 1, None
        self.sh(f"""echo 1 > /proc/sys/net/ipv4/ip_forward
            ip link add name lan up type bridge mcast_snooping 0; ip address add 192.168.1.1/24 dev lan
            nft 'table inet router {{
                chain upnp_in {{ }}; chain upnp_out {{ }}; chain upnp_pass {{ }}; chain by_hand {{ }}; chain faults {{ }}
                chain arriving {{ type nat hook prerouting priority dstnat; iif wan jump by_hand; iif wan jump upnp_in; }}
                chain leaving {{ type nat hook postrouting priority srcnat; oif wan masquerade {"fully-random" * symmetric}; }}
                chain passing {{ type filter hook forward priority filter; jump faults; ct state invalid drop; }}
                chain own {{ type filter hook input priority filter; iif wan ct state new drop; }}
            }}'""")

    def host(self):
        self.rooms += 1
        machine = self.outside.plug(f"room{self.rooms}", f"192.168.1.{self.rooms}")
        self.sh(f"ip link set {machine.port} master lan")
        machine.router = self
        return machine

    def forward(self, port, machine):
        self.sh(
            f"nft 'add rule inet router by_hand meta l4proto {{ tcp, udp }} th dport {port} dnat ip to {machine.ip}'"
        )

    def faults(self, *rules):
        self.sh(
            "nft flush chain inet router faults; " + "".join(f"nft 'add rule inet router faults {it}';" for it in rules)
        )

    def serve(self, upnp=True, pcp=True, more=""):
        stem, word = HOME / f"miniupnpd-{self.outside.pid}", {True: "yes", False: "no"}
        Path(f"{stem}.pid").unlink(missing_ok=True)
        Path(f"{stem}.conf").write_text(
            "ext_ifname=wan\nlistening_ip=lan\nsecure_mode=yes\nuuid=00000000-0000-4000-8000-000000000001\n"
            "upnp_table_name=router\nupnp_nat_table_name=router\nupnp_forward_chain=upnp_pass\nupnp_nat_chain=upnp_in\n"
            f"upnp_nat_postrouting_chain=upnp_out\nenable_natpmp={word[pcp]}\nenable_upnp={word[upnp]}\n{more}"
        )
        self.daemon = self.outside.spawn(stem.name, "miniupnpd", "-d", "-f", f"{stem}.conf", "-P", f"{stem}.pid")
        time.sleep(1)
        if self.daemon.poll() is not None:
            not_set_up("miniupnpd does not start")

    def mappings(self):
        return [it.strip() for it in self.sh("nft list chain inet router upnp_in").splitlines() if "dnat" in it]

    def switch_off(self):
        """It forgets its connections, and the ports that were asked for."""
        if self.daemon:
            self.daemon.kill(), self.daemon.wait()
        self.faults("drop")
        self.sh("for it in in out pass; do nft flush chain inet router upnp_$it; done; conntrack --flush")


class Run:
    def __init__(self, *places, values=100_000, target=32, more=""):
        self.peers = {}
        save_file({"w": np.zeros(values, np.float32)}, HOME / "first.safetensors")
        (HOME / "run.toml").write_text(
            f'name = "net"\nweights = "first.safetensors"\ntarget_samples = {target}\nrows = 1000000\ncodec = "f32"\n'
            f'checkpoint_every = 10\n{more}\noptimizer = {{ kind = "sgd", lr = 0.1 }}\n'
        )
        self.command("init", "run.toml", "--dir", "run", *[f"--peer={it}" for it in places], check=True)
        shutil.move(HOME / "run/first-peer", HOME / "first")
        shutil.copy(HOME / "first/invitation", HOME / "first.invitation")

    def command(self, *words, on=None, check=False, **environment):
        done = subprocess.run(
            [*(on.enter if on else []), *SWARMSTEP, *map(str, words)],
            cwd=HOME,
            capture_output=True,
            text=True,
            timeout=200,
            env=os.environ | environment,
        )
        assert done.returncode == 0 or not check, done.stdout + done.stderr
        return done

    def invite(self, name, *options):
        if not (HOME / f"{name}.invitation").exists():
            self.command("invite", name, "--dir", "run", "--out", f"{name}.invitation", *options, check=True)
        return f"{name}.invitation"

    def helper(self, name, machine, *options, **environment):
        words = [*SWARMSTEP, "join", self.invite(name), "--dir", name, "--history", "0B", *options]
        self.peers[name] = machine, machine.spawn(name, *words, **environment)

    def trainer(self, name, machine, options={}, pause=0.6, **environment):
        words = [
            sys.executable,
            "-c",
            TRAINER,
            self.invite(name),
            name,
            json.dumps({"history_bytes": 0} | options),
            pause,
        ]
        self.peers[name] = machine, machine.spawn(name, *words, **environment)

    def stop(self, name, how=signal.SIGTERM):
        process = self.peers.pop(name)[1]
        process.send_signal(how)
        return process.wait(60)

    def log(self, name):
        return (HOME / f"{name}.log").read_text()

    def status(self, name):
        """Empty unless the peer is running and answers."""

        def fetch():
            port = (HOME / name / "status.port").read_text().split()[0]
            opener = urllib.request.OpenerDirector()
            opener.add_handler(urllib.request.HTTPHandler())
            return json.load(opener.open(f"http://127.0.0.1:{port}/status.json", timeout=3))

        return self.peers[name][0].call(fetch) or {}

    def epoch(self, name):
        return self.status(name).get("epoch") or 0

    def newest(self):
        return max(map(self.epoch, self.peers))

    def in_step(self, beyond=0):
        """All are backed, see each other, and are within an epoch of each other, past epoch `beyond`."""
        every = [self.status(it) for it in self.peers]
        epochs = [it.get("epoch") or 0 for it in every]
        together = all(it.get("backed") and it["peers_online"] >= len(every) for it in every)
        return together and min(epochs) > beyond and max(epochs) - min(epochs) <= 1

    def seconds_until_in_step(self, limit):
        began, epoch = time.monotonic(), self.newest()
        return round(time.monotonic() - began) if until(lambda: self.in_step(epoch + 1), limit) else None

    def summary(self):
        def line(name):
            it = self.status(name)
            return (
                f"{name}: epoch {it.get('epoch')} backed {it.get('backed')} saved {it.get('saved')} "
                f"online {it.get('peers_online')} at {it.get('dialable_at')}"
                if it
                else f"{name}: exit {self.peers[name][1].poll()}"
            )

        return " | ".join(map(line, self.peers))


def _bdecode(data, at=0):
    if data[at] == ord("i"):
        end = data.index(b"e", at)
        return int(data[at + 1 : end]), end + 1
    if data[at] in b"ld":
        kind, items, at = data[at], [], at + 1
        while data[at] != ord("e"):
            item, at = _bdecode(data, at)
            items.append(item)
        return items if kind == ord("l") else dict(zip(items[::2], items[1::2])), at + 1
    colon = data.index(b":", at)
    end = colon + 1 + int(data[at:colon])
    return data[colon + 1 : end], end


def _bencode(it):
    if isinstance(it, dict):
        return b"d" + b"".join(_bencode(key) + _bencode(it[key]) for key in sorted(it)) + b"e"
    return b"i%de" % it if isinstance(it, int) else b"%d:%s" % (len(it), it)


class Dht:
    """A private DHT of one node (BEP 5, 42 and 44). `address` is for SWARMSTEP_DHT."""

    def __init__(self, machine):
        import socket

        self.address, self.items, self.calls = f"{machine.ip}:6881", {}, 0
        udp, name = machine.call(lambda: socket.socket(type=socket.SOCK_DGRAM)), os.urandom(20)
        udp.bind(("0.0.0.0", 6881))

        def serve():
            import hashlib

            while True:
                data, caller = udp.recvfrom(2048)
                call, answer = _bdecode(data)[0], {b"id": name}
                self.calls += 1
                if call.get(b"q") == b"find_node":
                    answer |= {b"nodes": b""}
                elif call.get(b"q") == b"get":
                    answer |= {b"nodes": b"", b"token": b"good"} | self.items.get(call[b"a"][b"target"], {})
                elif call.get(b"q") == b"put":
                    item = {key: call[b"a"][key] for key in (b"k", b"seq", b"sig", b"v")}
                    self.items[hashlib.sha1(item[b"k"]).digest()] = item
                seen = socket.inet_aton(caller[0]) + caller[1].to_bytes(2, "big")
                udp.sendto(_bencode({b"t": call[b"t"], b"y": b"r", b"r": answer, b"ip": seen}), caller)

        threading.Thread(target=serve, daemon=True).start()

    def lists(self, ip):
        return any(bytes(map(int, ip.split("."))) in it[b"v"] for it in list(self.items.values()))

    def writes(self):
        return sum(it[b"seq"] for it in list(self.items.values()))


def serve_by_the_rfc(router, lease=600, pcp=True):
    """A router that maps ports as RFC 6887 (PCP) says, or without `pcp` as RFC 6886 (NAT-PMP) does. Gives its log.
    Debian's miniupnpd skips the check of section 11.3: a request for an existing mapping with another nonce MUST be refused."""
    import socket
    import struct

    udp, held, log = router.outside.call(lambda: socket.socket(type=socket.SOCK_DGRAM)), {}, []
    udp.bind(("192.168.1.1", 5351)), udp.settimeout(0.5)

    def apply():
        rules = [
            f"nft 'add rule inet router upnp_in meta l4proto {kind} th dport {port} dnat ip to {ip}:{inside}';"
            for (kind, ip, inside), (port, *_) in held.items()
        ]
        router.sh("nft flush chain inet router upnp_in;" + "".join(rules))

    def grant(key, port, seconds, nonce):
        old, seconds = held.get(key), min(seconds, lease)
        if old and old[1] != nonce:
            log.append("NOT_AUTHORIZED")
            return 2, port, int(old[2] - time.monotonic())
        port = old[0] if old else port or key[2]
        while any(other[0] == key[0] and other != key and it[0] == port for other, it in held.items()):
            port += 1
        held[key] = port, nonce, time.monotonic() + seconds
        log.append("granted" if seconds else "closed")
        return 0, port, seconds

    def serve():
        while True:
            before, age = set(held), int(time.monotonic() - BEGAN)
            try:
                data, caller = udp.recvfrom(1100)
                if data[0] == 2 and pcp:
                    seconds, nonce, kind, inside, port = struct.unpack("!4xI16x12sB3xHH16x", data[:60])
                    code, port, seconds = grant((kind, caller[0], inside), port, seconds, nonce)
                    answer = struct.pack(
                        "!BBxBII12x12sB3xHH10xH4s",
                        2,
                        129,
                        code,
                        seconds,
                        age,
                        nonce,
                        kind,
                        inside,
                        port,
                        0xFFFF,
                        socket.inet_aton(router.ip),
                    )
                elif data[0] != 0:
                    answer = struct.pack("!BBHI", 0, 0, 1, age)  # "Unsupported Version", as in RFC 6886, section 3.5.
                elif data[1] == 0:
                    answer = struct.pack("!BBHI4s", 0, 128, 0, age, socket.inet_aton(router.ip))
                else:
                    inside, port, seconds = struct.unpack("!4xHHI", data)
                    code, port, seconds = grant((17 if data[1] == 1 else 6, caller[0], inside), port, seconds, None)
                    answer = struct.pack("!BBHIHHI", 0, 128 + data[1], code, age, inside, port * bool(seconds), seconds)
                udp.sendto(answer, caller)
            except TimeoutError:
                pass
            for key in [key for key, it in held.items() if it[2] <= time.monotonic()]:
                del held[key]
            if set(held) != before:
                apply()

    threading.Thread(target=serve, daemon=True).start()
    return log
