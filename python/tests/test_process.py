"""The peer as part of a process: signals, threads, forks, exit, and the command."""

import json
import os
import signal
import socket
import subprocess
import sys

import psutil
import pytest
from runs import COMMAND, PATIENCE_S, ROOT, command, wait_until


def test_the_package_and_the_peer_need_no_torch(office):
    office.init(1)
    process = office.script("""
        sys.modules["torch"] = None
        from swarmstep import *
        with Peer(**first) as peer:
            while peer.epoch < 1:
                peer.step([1], 16)
            print(peer.parameters)
        try:
            swarmstep.Optimizer
        except ImportError as error:
            print(error)
    """)
    parameters, advice = process.communicate(timeout=PATIENCE_S)[0].splitlines()
    assert parameters == "[-1.]" and "swarmstep[torch]" in advice


def test_ctrl_c_ends_the_wait_for_a_swarm_while_other_threads_run(office):
    office.init(1)
    with socket.socket() as mute:
        mute.bind(("127.0.0.1", 0))
        invitation = office.invite("ann", "{}:{}".format(*mute.getsockname()))
        # Only now, or the call that `invite` makes would be taken for the peer's.
        mute.listen()
        process = office.script(
            f"""
            import threading
            threading.Thread(target=lambda: print(input()), daemon=True).start()
            try:
                swarmstep.Peer({invitation!r})
            except KeyboardInterrupt:
                print("interrupted")
            """,
            stdin=subprocess.PIPE,
        )
        with mute.accept()[0]:
            print("awake", file=process.stdin, flush=True)
            assert process.stdout.readline() == "awake\n"
            process.send_signal(signal.SIGINT)
            assert process.stdout.readline() == "interrupted\n"
            assert process.wait(PATIENCE_S) == 0


def test_a_loop_that_is_interrupted_again_and_again_never_hands_in_a_wrong_gradient(office):
    office.init(100_000)
    process = office.script("""
        import numpy as np
        peer, waiting, interrupts = swarmstep.Peer(**first, keep_parameters=True), False, 0

        def interrupt(*_):
            global waiting
            if waiting:
                waiting = False
                raise KeyboardInterrupt

        signal.signal(signal.SIGALRM, interrupt)
        gradient, rng = np.empty(100_000, np.float32), np.random.default_rng(0)
        while peer.epoch < 8 or interrupts < 50:
            gradient[:] = 0.5 * peer.parameters + 1
            signal.setitimer(signal.ITIMER_REAL, 10 ** rng.uniform(-5, -1))
            try:
                waiting = True
                peer.step(gradient, 1)
                waiting = False
            except KeyboardInterrupt:
                interrupts += 1
            gradient[:] = 1000
        signal.setitimer(signal.ITIMER_REAL, 0)
        for seal in peer.seals():
            np.testing.assert_allclose(seal.parameters, 2 * 0.5**seal.steps - 2, atol=1e-5)
    """)
    assert process.wait(PATIENCE_S) == 0


@pytest.mark.parametrize("ending", ["return", "ctrl-c", "sigterm"])
def test_an_interpreter_that_exits_without_closing_leaves_cleanly_and_says_what_it_did(office, ending):
    office.init(1)
    process = office.script(
        f"""
        peer = swarmstep.Peer(**first | {{"show_progress": True}})
        while peer.epoch < 3:
            peer.step([1], 16)
        print("trained")
        while {ending != "return"}:
            peer.skip()
        """,
        stderr=subprocess.PIPE,
    )
    assert process.stdout.readline() == "trained\n"
    if ending != "return":
        process.send_signal(signal.SIGINT if ending == "ctrl-c" else signal.SIGTERM)
    said = process.communicate(timeout=PATIENCE_S)[1]
    assert process.returncode == {"return": 0, "ctrl-c": -signal.SIGINT, "sigterm": 143}[ending]
    assert "samples" in said and "panic" not in said
    assert office.first().parameters.tolist() == [-3]


@pytest.mark.parametrize("obstacle", ["a thread", "a second signal"])
def test_sigterm_makes_the_peer_leave_and_ends_the_program_in_spite_of(office, obstacle):
    office.init(1)
    process = office.script(f"""
        import threading
        peer = swarmstep.Peer(**first)
        while peer.epoch < 3:
            peer.step([1], 16)
        threading.Thread(target=threading.Event().wait, daemon={obstacle != "a thread"}).start()
        try:
            signal.raise_signal(signal.SIGTERM)
        finally:
            if {obstacle == "a second signal"}:
                signal.raise_signal(signal.SIGTERM)
    """)
    assert process.wait(PATIENCE_S) == 143
    assert office.first().parameters.tolist() == [-3]


def test_sigterm_is_the_programs_own_if_it_has_a_handler_and_kills_as_ever_once_the_peer_has_left(office):
    office.init(1)
    process = office.script("""
        signal.signal(signal.SIGTERM, lambda *_: print("mine"))
        with swarmstep.Peer(**first):
            signal.raise_signal(signal.SIGTERM)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        swarmstep.Peer(**first).close()
        signal.raise_signal(signal.SIGTERM)
    """)
    assert (process.communicate(timeout=PATIENCE_S)[0], process.returncode) == ("mine\n", -signal.SIGTERM)


def with_faults(office) -> dict[str, str]:
    """An environment in which disks obey the rules in the file `faults`. See outside/bugs/faults.c."""
    shim = office.folder / "faults.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-w", "-o", shim, ROOT / "outside/bugs/faults.c", "-ldl"], check=True)
    return os.environ | {"LD_PRELOAD": str(shim), "FAULTS": str(office.folder / "faults")}


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize("scope", ["with swarmstep.Peer(**first) as peer:", "if peer := swarmstep.Peer(**first):"])
def test_a_peer_that_is_told_to_stop_leaves_although_its_disk_hangs(office, ending, scope):
    office.init(1)
    code = f"""
        {scope}
            while peer.epoch < 3:
                peer.step([1], 16)
            print("trained")
            while True:
                peer.skip()
    """
    process = office.script(code, env=with_faults(office))
    assert process.stdout.readline() == "trained\n"
    (office.folder / "faults").write_text("sync first-peer hang 0 0 -1\n")
    process.send_signal(ending)
    assert process.wait(PATIENCE_S) == {signal.SIGINT: -signal.SIGINT, signal.SIGTERM: 143}[ending]


def test_an_error_from_a_signal_handler_does_not_cut_the_leaving_short(office):
    office.init(1)
    code = f"""
        def complain(*_):
            raise RuntimeError("a loader's worker has died")

        peer = swarmstep.Peer(**first)
        while peer.epoch < 3:
            peer.step([1], 16)
        with open({str(office.folder / "faults")!r}, "w") as rules:
            print("sync first-peer slow 500 0 -1", file=rules)
        signal.signal(signal.SIGALRM, complain)
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        peer.close()
    """
    assert office.script(code, env=with_faults(office)).wait(PATIENCE_S) == 1
    assert list((office.first_folder / "states").glob(f"{3:012}-*"))


def test_nor_does_a_sigterm_that_comes_while_the_interpreter_exits(office):
    office.init(1)
    code = f"""
        import atexit
        peer = swarmstep.Peer(**first)
        while peer.epoch < 3:
            peer.step([1], 16)
        with open({str(office.folder / "faults")!r}, "w") as rules:
            print("sync first-peer slow 300 0 -1", file=rules)
        signal.signal(signal.SIGALRM, lambda *_: signal.raise_signal(signal.SIGTERM))
        atexit.register(signal.setitimer, signal.ITIMER_REAL, 0.1)
    """
    office.script(code, env=with_faults(office)).wait(PATIENCE_S)
    assert list((office.first_folder / "states").glob(f"{3:012}-*"))


def test_a_peer_leaves_although_its_disk_hangs_if_the_loop_has_caught_ctrl_c(office):
    office.init(1)
    code = f"""
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with swarmstep.Peer(**first) as peer:
            with open({str(office.folder / "faults")!r}, "w") as rules:
                print("sync first-peer hang 0 0 -1", file=rules)
            try:
                while True:
                    signal.setitimer(signal.ITIMER_REAL, 2)
                    peer.step([1], 16)
            except KeyboardInterrupt:
                pass
    """
    assert office.script(code, env=with_faults(office)).wait(PATIENCE_S) == 0


def test_a_child_of_multiprocessing_keeps_its_peer_while_a_thread_trains(office):
    office.init(1)
    process = office.script("""
        import multiprocessing, threading
        from concurrent.futures import ThreadPoolExecutor

        def train():
            threading.main_thread().join()
            while peer.epoch < 3:
                peer.step([1], 16)

        def begin():
            global peer, idle
            peer, idle = swarmstep.Peer(**first), ThreadPoolExecutor()
            idle.submit(int)
            threading.Thread(target=train).start()

        multiprocessing.get_context("fork").Process(target=begin).start()
    """)
    process.wait(PATIENCE_S)
    assert list((office.first_folder / "states").glob(f"{3:012}-*"))


def test_and_leaves_in_good_order_if_it_is_terminated_then(office):
    office.init(1)
    code = f"""
        import multiprocessing, threading

        def train():
            threading.main_thread().join()
            while peer.epoch < 3:
                peer.step([1], 16)
            with open({str(office.folder / "faults")!r}, "w") as rules:
                print("sync first-peer slow 300 0 -1", file=rules)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)
            threading.Event().wait()

        def begin():
            global peer
            peer = swarmstep.Peer(**first)
            threading.Thread(target=train).start()

        multiprocessing.get_context("fork").Process(target=begin).start()
    """
    office.script(code, env=with_faults(office)).wait(PATIENCE_S)
    assert list((office.first_folder / "states").glob(f"{3:012}-*"))


def test_and_so_it_does_if_a_thread_makes_it_once_the_target_has_returned(office):
    office.init(1)
    code = f"""
        import multiprocessing, threading

        def train():
            global peer
            threading.main_thread().join()
            peer = swarmstep.Peer(**first)
            while peer.epoch < 3:
                peer.step([1], 16)
            with open({str(office.folder / "faults")!r}, "w") as rules:
                print("sync first-peer slow 300 0 -1", file=rules)
            print("trained")

        multiprocessing.get_context("fork").Process(target=lambda: threading.Thread(target=train).start()).start()
    """
    assert office.script(code, env=with_faults(office)).communicate(timeout=PATIENCE_S)[0] == "trained\n"
    assert list((office.first_folder / "states").glob(f"{3:012}-*"))


@pytest.mark.parametrize("is_made_late", [False, True])
def test_a_childs_peer_stays_open_for_a_thread_that_another_thread_has_started(office, is_made_late):
    office.init(1)
    process = office.script(f"""
        import multiprocessing, threading

        def make():
            global peer
            peer = swarmstep.Peer(**first)

        def train(starter):
            starter.join()
            while peer.epoch < 3:
                peer.step([1], 16)
            print("trained")

        def hand_on():
            threading.main_thread().join()
            if {is_made_late}:
                make()
            threading.Thread(target=train, args=[threading.current_thread()]).start()

        def begin():
            if not {is_made_late}:
                make()
            threading.Thread(target=hand_on).start()

        multiprocessing.get_context("fork").Process(target=begin).start()
    """)
    assert process.communicate(timeout=PATIENCE_S)[0] == "trained\n"
    assert list((office.first_folder / "states").glob(f"{3:012}-*"))


@pytest.mark.parametrize("is_made_late", [False, True])
def test_a_child_that_waits_for_its_thread_leaves_in_good_order_on_ctrl_c(office, is_made_late):
    office.init(1)
    code = f"""
        import multiprocessing, threading

        def train(peer):
            threading.main_thread().join()
            peer = peer or swarmstep.Peer(**first)
            while peer.epoch < 3:
                peer.step([1], 16)
            with open({str(office.folder / "faults")!r}, "w") as rules:
                print("sync first-peer slow 300 0 -1", file=rules)
            print("trained")
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            threading.Event().wait()

        def begin():
            threading.Thread(target=train, args=[None if {is_made_late} else swarmstep.Peer(**first)]).start()

        multiprocessing.get_context("fork").Process(target=begin).start()
    """
    assert office.script(code, env=with_faults(office)).communicate(timeout=PATIENCE_S)[0] == "trained\n"
    assert list((office.first_folder / "states").glob(f"{3:012}-*"))


@pytest.mark.parametrize("closes", [False, True])
def test_a_childs_thread_may_wait_for_all_the_others(office, closes):
    office.init(1)
    process = office.script(f"""
        import multiprocessing, threading

        def others():
            return [it for it in threading.enumerate() if it is not threading.current_thread() and not it.daemon]

        def train():
            global peer
            threading.main_thread().join()
            peer = swarmstep.Peer(**first)
            while peer.epoch < 3:
                peer.step([1], 16)
            if {closes}:
                peer.close()
                while any(it.is_alive() for it in others()):
                    time.sleep(0.01)
            for it in others():
                it.join()
            print("ended")

        multiprocessing.get_context("fork").Process(target=lambda: threading.Thread(target=train).start()).start()
    """)
    assert process.communicate(timeout=PATIENCE_S)[0] == "ended\n"
    assert list((office.first_folder / "states").glob(f"{3:012}-*"))


def test_it_may_poll_them_too_while_its_peer_is_open(office):
    office.init(1)
    process = office.script("""
        import multiprocessing, threading

        def train():
            global peer
            threading.main_thread().join()
            peer = swarmstep.Peer(**first)
            others = set(threading.enumerate()) - {threading.current_thread()}
            while any(it.is_alive() and not it.daemon for it in others):
                time.sleep(0.01)
            print("ended")

        multiprocessing.get_context("fork").Process(target=lambda: threading.Thread(target=train).start()).start()
    """)
    assert process.communicate(timeout=PATIENCE_S)[0] == "ended\n"


def test_it_may_wait_until_the_count_of_threads_has_fallen(office):
    office.init(1)
    process = office.script("""
        import multiprocessing, threading

        def train():
            global peer
            threading.main_thread().join()
            before = threading.active_count()
            peer = swarmstep.Peer(**first)
            print(threading.active_count() - before)

        multiprocessing.get_context("fork").Process(target=lambda: threading.Thread(target=train).start()).start()
    """)
    assert process.communicate(timeout=PATIENCE_S)[0] == "0\n"


def test_a_sigterm_that_python_swallows_still_ends_the_loop(office):
    office.init(1)
    process = office.script("""
        class Signals:
            def __del__(self):
                signal.raise_signal(signal.SIGTERM)

        peer = swarmstep.Peer(**first)
        Signals()
        while peer.epoch < 3:
            peer.step([1], 16)
    """)
    assert process.wait(PATIENCE_S) == 143


def test_a_peer_in_a_child_of_multiprocessing_speaks_and_leaves_in_good_order(office):
    office.init(1)
    process = office.script(
        """
        import multiprocessing

        def train(until):
            global peer
            peer = swarmstep.Peer(**first | {"show_progress": True})
            while peer.epoch < until:
                peer.step([1], 16)

        train(1)
        peer.close()
        print("in the child:", file=sys.stderr)
        child = multiprocessing.get_context("fork").Process(target=train, args=[3])
        child.start()
        child.join()
        """,
        stderr=subprocess.PIPE,
    )
    assert "samples" in process.communicate(timeout=PATIENCE_S)[1].split("in the child:")[1]
    assert list((office.first_folder / "states").glob(f"{3:012}-*"))


def test_workers_hold_neither_the_folder_nor_the_port_nor_connections_of_a_parent_that_was_killed(office):
    import torch

    office.init(torch.nn.Linear(1, 1), rows=64)
    first = office.first()
    office.keep_busy(first)
    process = office.script(f"""
        import socket, torch
        own = socket.create_server(("127.0.0.1", 0))
        settings = first | {{"folder": {str(office.folder / "ann")!r}}}
        optimizer = swarmstep.Optimizer(torch.nn.Linear(1, 1), {office.invite("ann", first.address)!r}, **settings)
        loss = lambda model, batch: (model(batch[:, None].float()).mean(), len(batch))
        batches = optimizer.minimize(loss, range(64), 4, num_workers=2, multiprocessing_context="fork")
        next(batches), next(batches)
        print(optimizer.address, own.getsockname()[1])
        time.sleep(1000)
    """)
    address, own_port = process.stdout.readline().split()
    workers = psutil.Process(process.pid).children()
    assert len(workers) == 2 and len(psutil.Process(process.pid).net_connections()) > 3
    for worker in workers:
        # They would otherwise notice in a few seconds, and end.
        worker.suspend()
        assert [connection.laddr.port for connection in worker.net_connections()] == [int(own_port)]
    process.kill()
    process.wait()
    assert office.join("ann", first.address, listen=address).address == address


def test_a_forked_child_cannot_use_the_peer_and_does_not_end_it(office):
    office.init(1)
    process = office.script("""
        import os
        peer = swarmstep.Peer(**first)
        if os.fork() == 0:
            try:
                peer.step([1], 16)
            except swarmstep.StoppedError as error:
                sys.exit(7)
        code = os.waitstatus_to_exitcode(os.wait()[1])
        while peer.epoch < 1:
            peer.step([1], 16)
        print(code, peer.parameters)
    """)
    assert process.communicate(timeout=PATIENCE_S)[0] == "7 [-1.]\n"


def test_the_command_leaves_on_ctrl_c_and_passes_on_its_exit_code(office):
    office.init(1)
    folder = office.first_folder
    helper = office.spawn(COMMAND, "join", "--dir", folder, "--listen=127.0.0.1:0", stderr=subprocess.PIPE)
    assert any("Ctrl-C" in line for line in helper.stderr)
    wait_until(lambda: json.loads(command("status", "--json", "--dir", folder))["phase"] != "stopped")
    helper.send_signal(signal.SIGINT)
    assert "Left the swarm" in helper.communicate(timeout=PATIENCE_S)[1]
    assert helper.returncode == 0
    assert subprocess.run([COMMAND, "status", "--dir", os.devnull], capture_output=True).returncode == 2


def test_the_packages_command_has_no_lab():
    done = subprocess.run([COMMAND, "lab", "--help"], capture_output=True, text=True)
    assert done.returncode == 2 and "unrecognized subcommand 'lab'" in done.stderr


@pytest.mark.skipif(sys.platform != "linux", reason="only there are workers forked")
def test_a_loaders_worker_cannot_be_a_peer_since_it_has_given_up_the_codecs_tables(office):
    office.init(1)
    process = office.script("""
        from torch.utils.data import DataLoader

        def collate(_):
            try:
                swarmstep.Peer(**first)
            except swarmstep.StoppedError as error:
                return str(error)

        with swarmstep.Peer(**first) as peer:
            print(*DataLoader([0], num_workers=1, collate_fn=collate, multiprocessing_context="fork"))
            while peer.epoch < 3:
                peer.step([1], 16)
    """)
    assert process.communicate(timeout=PATIENCE_S)[0] == "a loader's worker cannot be a peer\n"
    assert process.returncode == 0
