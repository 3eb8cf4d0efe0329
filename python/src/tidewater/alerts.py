"""The feed of alerts. After any event, it can be resumed from that event's `superstep`."""

from collections.abc import Iterator

import msgspec
import urllib3

from ._gateways import Gateways
from .answers import Profile


class Alert(Profile, frozen=True):
    """A score that has reached the threshold, or fallen below it."""

    previous_score: int


class Alerts(msgspec.Struct, frozen=True, tag="alerts"):
    """Every crossing of the threshold in one superstep."""

    superstep: int
    cutoff: int
    alerts: list[Alert]


class Progress(msgspec.Struct, frozen=True, tag="progress"):
    """There is nothing more to tell up to here. It comes first, and after every few seconds of quiet."""

    superstep: int


class Delayed(msgspec.Struct, frozen=True, tag="delayed"):
    """Results are held up, so quiet does not mean that nothing has happened. It comes in place of `Progress`."""

    superstep: int
    state: str
    detail: str


class Gap(msgspec.Struct, frozen=True, tag="gap"):
    """The crossings after `after`, up to `superstep`, are not known. Read the present scores to catch up."""

    after: int
    superstep: int


Event = Alerts | Progress | Delayed | Gap

_DECODER: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)


def _follow(gateways: Gateways, threshold: int, after: int) -> Iterator[Event]:
    while True:
        response = gateways.request("/v1/alerts", {"threshold": threshold, "after": after}, streamed=True)
        try:
            for line in response:
                # A gateway writes each event's data as one line.
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    event = _DECODER.decode(line.removeprefix(b"data:"))
                    after = event.superstep
                    yield event
        except urllib3.exceptions.HTTPError:
            continue
        finally:
            response.close()
