"""After a blackout the holders stay away. One sleeper wakes soon, and many more, with a roster that lists the holders,
once the voters' minute is over. It showed the bug in three runs of eight.

usage: lost_19_sleepers_roster.py SLEEPERS
"""

import json
import signal
import sys
import time

from rig_disks import Run, say, until, verdict

nb = int(sys.argv[1])
mode = sys.argv[2:]
V = list(range(14))
A = [14]
B = list(range(15, 15 + nb))


def brief(r, ps):
    seen = {}
    for p in ps:
        s = r.status(p)
        seen.setdefault(
            json.dumps(
                [s.get(k) for k in ("epoch", "epochs_closed", "backed", "backed_epoch", "waits_for", "peers_online")]
            ),
            [],
        ).append(p)
    return seen


def holders(r, ps):
    def age(p):
        return max(
            [f.stat().st_mtime for f in r.disk(p).rglob("*") if f.is_file() and f.parent.name in ("updates", "states")]
            or [0]
        )

    return sorted(ps, key=age)[-5:]


def sig(ps, s):
    [r.running[p].send_signal(s) for p in ps]


def upto(n, ps):
    r.train_up_to(n)
    until(lambda: all(r.number(p, "backed_epoch") >= n for p in ps), 150, f"backed {n}")
    time.sleep(2)


with Run(15 + nb, values=64, every=30, target=8) as r:
    for p in A + B:
        r.command("invite", f"quiet-{p}", "--no-vote", "--dir", "run", "--out", f"nv-{p}").check_returncode()
        (r.home / f"nv-{p}").rename(r.home / f"invitation-{p}")
    r.train_up_to(2)
    for p in V:
        r.trainer(p, 0.4)
    for p in A + B:
        r.helper(p)
    upto(2, r.peers)
    upto(32, r.peers)
    sig(A, signal.SIGSTOP)
    upto(35, V + B)
    sig(B, signal.SIGSTOP)
    upto(45, V)
    H = holders(r, V)
    top = max(a["updates"] for p in V for a in r.answers(p) if a["backed"])
    say(r.home, "holders", H, "backed updates", top)
    r.kill(*V)
    t0 = time.time()
    r.train_up_to(0)
    R = [p for p in V if p not in H]
    for p in R:
        r.trainer(p, 1)
    time.sleep(5)
    if mode != ["noA"]:
        sig(A, signal.SIGCONT)
    else:
        A = []
    for _ in range(1 if mode == ["noA"] else 4):
        time.sleep(21)
        say(brief(r, R + A))
    if mode != ["noB"]:
        sig(B, signal.SIGCONT)
        say("B wakes")
    else:
        B = []
    for _ in range(30 if mode else 20):
        time.sleep(3 if mode else 1)
        say(brief(r, R + (A + B)[:2]))
    t1 = time.time()
    say("holders return")
    for p in H:
        r.trainer(p, 1)
    until(lambda: all(r.answers(p)[-1]["t"] > t1 and r.answers(p)[-1]["backed"] for p in H), 70)
    say(brief(r, V + A + B), r.answers(H[0])[-1], r.log(H[0])[-600:])
    low = [a for p in V for a in r.answers(p) if a["t"] > t0 and a["backed"] and a["updates"] < top - 1]
    verdict(not low, f"{top} updates were backed; later {low[:1]}")
