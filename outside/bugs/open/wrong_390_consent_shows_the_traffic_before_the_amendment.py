"""After `amend --codec f32` has begun in a run that was made with rot2-4, `train` still asks for consent with the old traffic.
--control makes the run with f32."""

import re

from rig_volunteer import *


def play(rig):
    rig.shard(2000), rig.init(keys=f'codec = "{"f32" if CONTROL else "rot2-4"}"'), rig.first_peer()
    if not CONTROL:
        rig.run("amend", "--dir", "run", "--yes", "--codec", "f32", "--from", 1)
    ada = rig.train("ada", "--until-epoch", 8)
    need(ada.says("Left the swarm", 150), ada.said())
    told = float(re.search(r"moves about ([\d.]+) kB", ada.said())[1])
    least = 8e-3 * int(re.search(r"of ([\d,]+) parameters", ada.said())[1].replace(",", ""))
    return (
        told < least,
        f"consent was asked for {told} kB an epoch; one gradient and one update alone take {least:.0f} kB",
    )


main(play)
