"""A volunteer who closes the terminal leaves in good order, and one who has used `nohup` stays."""

import fcntl
import json
import os
import pty
import signal
import sys
import termios

import pytest
from runs import COMMAND, PATIENCE_S, command, wait_until

LOOP = """
import sys, swarmstep
with swarmstep.Peer(sys.argv[1], folder=sys.argv[2], listen="127.0.0.1:0") as peer:
    while True:
        peer.skip()
        {each_step}
"""
IN_A_THREAD = f"""
import threading
thread = threading.Thread(target=exec, args=[{LOOP.format(each_step="import time; time.sleep(0.01)")!r}, {{}}])
thread.start()
thread.join()
"""
PROGRAMS = {
    "join": lambda invitation, folder: [COMMAND, "join", invitation, "--dir", folder, "--listen", "127.0.0.1:0"],
    "python": lambda *words: [sys.executable, "-c", LOOP.format(each_step="import time; time.sleep(0.01)"), *words],
    "thread": lambda *words: [sys.executable, "-c", IN_A_THREAD, *words],
    "printing": lambda *words: [sys.executable, "-c", LOOP.format(each_step="print('x' * 99, flush=True)"), *words],
}


def start_in_terminal(office, words):
    """The process, and its terminal's window. Nothing reads that, as when an ssh connection has stalled."""
    window, terminal = pty.openpty()
    process = office.spawn(
        *words,
        stdin=terminal,
        stdout=terminal,
        stderr=terminal,
        cwd=office.folder,
        env=os.environ | {"TERM": "xterm"},
        preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0),
    )
    os.close(terminal)
    return process, window


def three_voters(office, program, *prefix):
    """Two voters here and one in a terminal, once all three have saved a checkpoint."""
    office.init(1, checkpoint_every=2)
    first = office.first()
    office.keep_busy(first)
    office.join("ann", first.address)
    words = PROGRAMS[program](office.invite("ben", first.address), office.folder / "ben")
    process, window = start_in_terminal(office, [*prefix, *words])
    wait_until(lambda: first.status()["saved"])
    return first, process, window


def status_of_ben(office):
    return json.loads(command("status", "--json", "--dir", office.folder / "ben"))


@pytest.mark.parametrize("program", PROGRAMS)
def test_a_peer_whose_terminal_closes_leaves_in_good_order_and_can_be_replaced(office, program):
    first, process, window = three_voters(office, program)
    os.close(window)
    # A shell passes the hang-up on, so there are two.
    process.send_signal(signal.SIGHUP)
    process.wait(PATIENCE_S)
    # A peer that was killed leaves no epoch in its folder.
    assert status_of_ben(office)["epoch"] is not None
    left_at = first.epoch
    # Three voters never become two, so its place waits for a third machine.
    office.join("cy", first.address)
    wait_until(lambda: (first.status()["backed_epoch"] or 0) > left_at + 2)


@pytest.mark.parametrize("program", ["join", "python", "thread"])
def test_a_peer_under_nohup_outlives_its_terminal(office, program):
    first, process, window = three_voters(office, program, "nohup")
    os.close(window)
    closed_at = first.epoch
    # Saving takes all three.
    wait_until(lambda: first.status()["saved"] > closed_at + 10 or process.poll() is not None)
    assert process.poll() is None


@pytest.mark.parametrize(
    "signals", [("SIGHUP", "SIGHUP"), ("SIGHUP", "SIGTERM"), ("SIGTERM", "SIGHUP")], ids=" then ".join
)
def test_a_hangup_beside_another_signal_does_not_cut_the_leaving_short(office, signals):
    office.init(1)
    code = f"""
        with swarmstep.Peer(**first) as peer:
            try:
                signal.raise_signal(signal.{signals[0]})
            finally:
                signal.raise_signal(signal.{signals[1]})
                print("went on")
    """
    process = office.script(code)
    assert process.communicate(timeout=PATIENCE_S)[0] == "went on\n"
    assert process.returncode == 128 + signal.Signals[signals[0]]


@pytest.mark.parametrize("name", ["SIGHUP", "SIGTERM"])
def test_a_peer_that_a_thread_has_made_stores_its_state_and_the_signal_still_ends_the_program(office, name):
    office.init(1)
    code = f"""
        import os
        from concurrent.futures import ThreadPoolExecutor

        peer = ThreadPoolExecutor().submit(swarmstep.Peer, **first).result()
        if (child := os.fork()) == 0:
            signal.raise_signal(signal.{name})
            os._exit(0)
        print(os.waitpid(child, 0)[1], end=" ")
        while peer.epoch < 3:
            peer.step([1], 16)
        print("trained")
        os.kill(os.getpid(), signal.{name})
        time.sleep({PATIENCE_S})
    """
    process = office.script(code)
    assert process.communicate(timeout=PATIENCE_S)[0] == f"{signal.Signals[name].value} trained\n"
    assert process.returncode == -signal.Signals[name]
    assert list((office.first_folder / "states").glob(f"{3:012}-*"))


def test_news_ends_its_lines_though_no_bar_follows(office):
    """Or a terminal that is resized, and a container's log, would run them together."""
    office.init(1)
    code = "import sys, swarmstep; swarmstep.Peer(folder=sys.argv[1], listen='127.0.0.1:0').close()"
    process, window = start_in_terminal(office, [sys.executable, "-c", code, office.first_folder])
    office.cleanup.callback(os.close, window)
    assert process.wait(PATIENCE_S) == 0
    assert b" down\r\n" in os.read(window, 1 << 16)
