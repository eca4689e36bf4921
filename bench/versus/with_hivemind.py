"""Joins a hivemind run, with the best settings that we found. docs/hivemind.md has the others that were tried."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

import torch

from .mended_hivemind import GradientAverager, PatientAverager, hivemind
from .model import FEATURES, LEARNING_RATE, Model
from .work import PORT, Place


@dataclass(frozen=True)
class Tuning:
    """What `--tune` can change."""

    group_size: int = 0
    """0 is the whole swarm. A group that is full starts without waiting out `matchmaking_s`."""
    matchmaking_s: float = 0
    """0 is as long as can be hidden: 15 s behind compute, or with overlap 45 s behind the round before."""
    request_timeout_s: float = 10
    """For matchmaking and the DHT, whose messages queue behind gradients."""
    reducer_up_mbit: float = 20
    """A peer with a slower uplink declares no bandwidth, and so is given nothing to reduce."""
    server_up_mbit: float = 20
    """A peer with a slower uplink is a client even if it can be dialled: it keeps no records and leads no group."""
    part_bytes: int = 2**17
    chunk_timeout_s: float = 40
    round_timeout_s: float = 90
    """After a fault most peers wait this out, so it is as short as leaves a healthy round room."""
    refresh_s: float = 3
    """The longest that a peer goes without looking up the swarm's progress."""
    mended: bool = True
    """Whether a reducer waits for a round that a sender has begun before it."""


def join(model: Model, place: Place, loss: Callable[[torch.Tensor], torch.Tensor]) -> tuple[Iterator[object], str]:
    """Gives an iterator that trains on one batch at a time, and this peer's address."""
    tuning, address = Tuning(**place.tuning), f"/ip4/{place.public_ip}/tcp/{PORT}"
    serves = place.reachable and place.up_mbit >= tuning.server_up_mbit
    dht = hivemind.DHT(
        [place.founder] if place.founder else None,
        start=True,
        client_mode=not serves,
        host_maddrs=[f"/ip4/0.0.0.0/tcp/{PORT}"],
        announce_maddrs=[address] if serves else None,
        no_listen=not serves,
        dht_mode="server" if serves else "client",
        wait_timeout=tuning.request_timeout_s,
        num_replicas=3,
        cache_locally=False,
        cache_nearest=0,
        cache_on_store=False,
        nat_port_map=False,
        auto_nat=False,
        use_relay=False,
        startup_timeout=120,
    )
    averaging = {
        "bandwidth": place.up_mbit if place.up_mbit >= tuning.reducer_up_mbit else 0,
        "target_group_size": tuning.group_size or place.peers,
        "request_timeout": tuning.request_timeout_s,
        "part_size_bytes": tuning.part_bytes,
    }
    optimizer = hivemind.Optimizer(
        dht=dht,
        run_id="versus",
        target_batch_size=place.target_samples,
        batch_size_per_step=place.batch,
        params=list(model.parameters()),
        optimizer=partial(torch.optim.SGD, lr=LEARNING_RATE),
        offload_optimizer=True,
        reuse_grad_buffers=True,
        delay_optimizer_step=place.overlap,
        delay_grad_averaging=place.overlap,
        # Never, within a trial. It would double that epoch's traffic.
        average_state_every=1000,
        client_mode=not serves,
        matchmaking_time=tuning.matchmaking_s or (45 if place.overlap else 15),
        next_chunk_timeout=tuning.chunk_timeout_s,
        averaging_timeout=tuning.round_timeout_s,
        # Whatever its documents say, `averager_opts` reaches only the averager of parameters.
        averager_opts=averaging,
        grad_averager_factory=partial(PatientAverager if tuning.mended else GradientAverager, **averaging),
        tracker_opts={"max_refresh_period": tuning.refresh_s},
        verbose=True,
    )

    def batches() -> Iterator[object]:
        while True:
            loss(torch.randn(place.batch, FEATURES)).backward()
            yield optimizer.step()

    return batches(), f"{address}/p2p/{dht.peer_id}"
