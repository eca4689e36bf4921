"""A loop whose parameters move to another branch is told so."""

import shutil

from runs import wait_until


def test_discarded_epochs_are_told_even_to_a_loop_that_shows_no_progress(office, capfd):
    office.init(1)
    twin = office.folder / "twin"
    shutil.copytree(office.first_folder, twin, ignore=shutil.ignore_patterns("identity*"))
    loser, winner = office.first(), office.first(folder=twin)
    assert loser.key != winner.key
    for peer, epochs in [(loser, 3), (winner, 6)]:
        while peer.epoch < epochs:
            peer.step([1.0], 16)
    lost = loser.epoch
    office.join("bridge", winner.address, peers=[loser.address])

    wait_until(lambda: {"kind": "discarded", "epochs": lost} in loser.status()["warnings"])
    assert (loser.status()["epochs_discarded"], winner.status()["epochs_discarded"]) == (lost, 0)
    assert f"{lost} of its epochs were discarded" in capfd.readouterr().err
