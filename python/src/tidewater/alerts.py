"""The feed of alerts. After any event, it can be resumed from that event's `place`."""

import os
from collections.abc import Iterator
from typing import Generic, TypeVar

import msgspec
import urllib3

from ._gateways import Gateways, Query
from .answers import Profile
from .errors import OtherCluster


class Alert(Profile, frozen=True):
    """A score that has reached the threshold, or fallen below it."""

    previous_score: int


Fields = dict[str, int | bool | None]
"""An alert of any program: `id`, the program's columns, and `previous_` with the watched column's name, or `matches`."""

_A = TypeVar("_A")


class _Event(msgspec.Struct, frozen=True, kw_only=True):
    place: str = ""
    """Names the cluster and the superstep. Save it, and pass it as `after` to resume."""


class Alerts(_Event, Generic[_A], frozen=True, tag="alerts"):
    """Every crossing of the threshold in one superstep."""

    superstep: int
    cutoff: int
    alerts: list[_A]
    unscored: list[_A] = []
    """Those who had reached the threshold, and are now hubs that the model does not score. They have not fallen."""
    time: int = 0
    """The superstep's stream time, in Unix seconds."""


class Progress(_Event, frozen=True, tag="progress"):
    """There is nothing more to tell up to here. It comes first, and after every few seconds of quiet."""

    superstep: int


class Delayed(_Event, frozen=True, tag="delayed"):
    """Results are held up, so quiet does not mean that nothing has happened. It comes in place of `Progress`."""

    superstep: int
    state: str
    detail: str


class Gap(_Event, frozen=True, tag="gap"):
    """The crossings after `after`, up to `superstep`, are not known. Read the present scores to catch up.

    `after` is 0 if the feed came from another cluster, or from this one before it was restored from a backup.
    """

    after: int
    superstep: int


Event = Alerts[Alert] | Progress | Delayed | Gap
ColumnEvent = Alerts[Fields] | Progress | Delayed | Gap

_E = TypeVar("_E", Event, ColumnEvent)

_SCORES: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)
_COLUMNS: msgspec.json.Decoder[ColumnEvent] = msgspec.json.Decoder(ColumnEvent)


def _follow(gateways: Gateways, decoder: msgspec.json.Decoder[_E], query: Query, after: str) -> Iterator[_E]:
    while True:
        try:
            response = gateways.request("/v1/alerts", {**query, "after": after}, streamed=True)
        except OtherCluster as error:
            # The place names the old cluster, so the new one opens with a gap.
            after = after if ":" in after else f"{error.expected}:{after}"
            gateways = gateways.anew()
            continue
        opener, place = os.getpid(), after
        try:
            for line in response:
                # A gateway writes each event's id, and then its data as one line.
                if line.startswith(b"id:"):
                    place = line.removeprefix(b"id:").strip().decode()
                elif line.startswith(b"data:") and line.endswith(b"\n"):
                    event = decoder.decode(line.removeprefix(b"data:"))
                    after = place
                    yield msgspec.structs.replace(event, place=after)
                    # After a fork the connection is the parent's, and what a child read from it the parent would miss.
                    if os.getpid() != opener:
                        break
        except urllib3.exceptions.HTTPError:
            continue
        finally:
            response.close()
