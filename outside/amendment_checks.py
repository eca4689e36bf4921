"""Checks of amendments, pauses and a run's end. Under SGD an update's values show which amendment it obeys."""

import itertools
from collections.abc import Iterator

from .checker import Check, History, is_mean
from .record import Event


def _in_force(history: History, epoch: int) -> list[Event]:
    """The settings that the confirmed amendments demand of this epoch, and then those of later, unconfirmed ones."""
    begun = [it for it in history.amendments if it["start"] <= epoch]
    allowed = history.of("run")[:1]
    for it in sorted(begun, key=lambda it: (it["start"], it["asked"])):
        is_due = it["onset"] is not None and it["onset"] <= epoch
        allowed = [it["settings"]] if is_due else [*allowed, it["settings"]]
    return allowed


def confirmed_amendments_hold_from_their_epoch(history: History) -> Iterator[str]:
    """In every update that was ever called backed, or is in the final history. Under Muon only the target shows."""
    lasting = set(history.final[1].updates)
    for name in {it["state"] for it in history.answers if it["backed"] and history.amendments}:
        lasting |= history.state(name).updates
    for seal in history.updates if history.amendments else []:
        if seal["state"] is None or not history.state(seal["state"]).updates <= lasting:
            continue
        counted, change, allowed = history.counted(seal), history.change(seal), _in_force(history, seal["epoch"])
        met = [it for it in allowed if len(counted) >= it["target"]]
        if change and not (history.is_muon or history.is_open) and all(batches for _, batches in counted):
            met = [it for it in met if is_mean(it, seal, counted, *change)]
        if not met:
            wanted = {name: allowed[0].get(name) for name in ("lr", "target", "clip_norm")}
            yield f"epoch {seal['epoch']}, with {len(counted)} samples, was not made under {wanted}"


def a_halt_lasts_and_its_state_is_saved(history: History) -> Iterator[str]:
    """While a run is halted, `amend` says so, and the export has every update that is ever backed up to that epoch."""
    for halt in history.of("halt"):
        if halt["said"] != halt["wanted"]:
            yield f"at {halt['t']:.1f} s the run was {halt['said'] or 'going on'}, and not {halt['wanted']}"
        elif halt["state"] and (state := history.state(halt["state"])).lacks(history.final[1].up_to(halt["epoch"])):
            yield f"the run was {halt['said']} at epoch {halt['epoch']}, and its checkpoint lacks updates up to there"
        elif halt["state"] and halt["t"] < history.final[0] and history.final[1].lacks(state):
            yield f"the final history does not descend from the checkpoint of the pause at epoch {halt['epoch']}"
    for one, other in itertools.pairwise(it for it in history.events if it["kind"] in ("halt", "amend")):
        if one["kind"] == other["kind"] == "halt" and one["state"] != other["state"]:
            yield f"the checkpoint changed while the run was {one['wanted']}"


def trainers_finish_with_the_last_checkpoint(history: History) -> Iterator[str]:
    last = {it["state"] for it in history.of("halt") if it["wanted"] == "ended"}
    for it in history.of("ended"):
        if {it["state"]} != last:
            yield f"peer {it['peer']} was told that the run had ended at {it['epoch']}, with another state"


AMENDMENT_CHECKS: list[Check] = [
    confirmed_amendments_hold_from_their_epoch,
    a_halt_lasts_and_its_state_is_saved,
    trainers_finish_with_the_last_checkpoint,
]
