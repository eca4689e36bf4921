"""Checks of what is promised for a span of time: who trains, who waits, who counts, and how much traffic there is."""

import itertools
from collections.abc import Iterator

from .checker import CALM_S, Check, History
from .record import Event

HEADERS = 1.1
""""Leave a tenth to spare, since your provider also counts packets' headers"."""
KILL_COST = 0.005
"""The share of a monthly cap that a kill may cost."""
NEARLY_ALL = 0.8
"""A peer leaves "just short" of its cap. Its machine has then moved at least this share of it."""
AVERAGE_S = 10
START_USES = 32
"""A paused trainer that is started again uses the network about 16 times, by LATE 1950. A download takes thousands."""


def _spans(history: History, what: str) -> list[Event]:
    return [it for it in history.of("span") if it["what"] == what]


def _answers(history: History, span: Event, until: float) -> list[Event]:
    return [it for it in history.answers if span["since"] < it["t"] < until]


def those_who_may_train_do_within_a_minute(history: History) -> Iterator[str]:
    """With or without a quorum. Each is given an update that is new."""
    for span in _spans(history, "training"):
        end = span["since"] + CALM_S
        new = {it["state_hash"] for it in history.sealed_between(span["since"], end)}
        if idle := set(span["peers"]) - {it["peer"] for it in _answers(history, span, end) if it["state_hash"] in new}:
            yield f"peers {sorted(idle)} had no new update within a minute of {span['since']:.1f} s"


def those_who_cannot_know_tell_nothing(history: History) -> Iterator[str]:
    for span in _spans(history, "silence"):
        for it in [it for it in _answers(history, span, span["t"]) if it["peer"] in span["peers"]][:1]:
            yield f"at {it['t']:.1f} s peer {it['peer']} told epoch {it['epoch']}, though it had to wait"


def nothing_is_saved_without_those_whom_it_takes(history: History) -> Iterator[str]:
    for span in _spans(history, "no saves"):
        highest = max((it["epoch"] for it in history.answers if it["t"] < span["since"]), default=0)
        for it in [it for it in _answers(history, span, span["t"]) if (it["saved"] or 0) > highest + 1][:1]:
            yield f"at {it['t']:.1f} s peer {it['peer']} called {it['saved']} saved"


def samples_count_only_while_their_peer_takes_part(history: History) -> Iterator[str]:
    for span in _spans(history, "counted"):
        if missing := set(span["peers"]) - history.contributors_between(span["since"], span["t"]):
            yield f"no sample of peers {sorted(missing)} counted from {span['since']:.1f} s to {span['t']:.1f} s"
    for span in _spans(history, "shut out") + _spans(history, "absence") + _spans(history, "paused"):
        if counted := history.contributors_between(span["since"], span["t"]).intersection(span["peers"]):
            yield f"samples of peers {counted} counted in the {span['what']} of {span['since']:.1f} s"


def an_absent_peer_moves_no_data(history: History) -> Iterator[str]:
    for span in _spans(history, "absence") + _spans(history, "paused"):
        if max(span["uses"], default=0) > (START_USES if span["what"] == "paused" else 0):
            yield f"from {span['since']:.1f} s peers {span['peers']} had {span['uses']} datagrams and connections"


def caps_are_kept(history: History) -> Iterator[str]:
    """By the counters of the machines' network cards. An upload's average may be a second's worth over."""
    for cap in history.of("cap"):
        peer = cap["peer"]
        readings = [it for it in history.of("traffic") if it["peer"] == peer]
        if most := cap.get("max_monthly_bytes"):
            used = (readings[-1]["sent"] + readings[-1]["received"]) / most
            kills = sum(it["peer"] == peer and it["signal"] == "SIGKILL" for it in history.of("kill"))
            if not NEARLY_ALL < used < HEADERS + KILL_COST * kills:
                yield f"peer {peer} has moved {used:.0%} of its monthly cap"
        if most := cap.get("max_upload_bytes_per_s"):
            pairs = [(one, it) for one, it in itertools.combinations(readings, 2) if it["t"] > one["t"] + AVERAGE_S]
            used = max((it["sent"] - one["sent"]) / (it["t"] - one["t"] + 1) for one, it in pairs) / most
            if not 0.5 < used < HEADERS:
                yield f"at its busiest peer {peer} sent {used:.0%} of its cap" + ", which tests little" * (used < 1)


SPAN_CHECKS: list[Check] = [
    those_who_may_train_do_within_a_minute,
    those_who_cannot_know_tell_nothing,
    nothing_is_saved_without_those_whom_it_takes,
    samples_count_only_while_their_peer_takes_part,
    an_absent_peer_moves_no_data,
    caps_are_kept,
]
