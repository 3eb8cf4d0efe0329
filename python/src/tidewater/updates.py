"""Changes to the graph. The client gives each one its id as it sends it.

A subscriber is its id. In a mark, one that a gateway would doubt, as a national number, is written `"id:N"`.
"""

import math
from typing import Any, Literal

from msgspec import Struct

MarkState = Literal["unmarked", "flagged", "cleared"]


class Insert(Struct, frozen=True, omit_defaults=True, tag_field="op", tag="insert"):
    """Adds calls to the edge from `src` to `dst`. `time` is in Unix seconds, and by default now.

    The last five describe one call, and need a cluster with a window. `duration` is in seconds.
    """

    src: int
    dst: int
    weight: int = 1
    time: int | None = None
    duration: int | None = None
    kind: Literal["voice", "sms"] | None = None
    answered: bool | None = None
    imei: int | str | None = None
    cell: int | str | None = None


class Expire(Struct, frozen=True, tag_field="op", tag="expire"):
    """Removes an edge whole."""

    src: int
    dst: int


class Flag(Struct, frozen=True, tag_field="op", tag="flag", rename={"id": "src"}):
    """Marks a subscriber as known fraud."""

    id: int | str


class Clear(Struct, frozen=True, tag_field="op", tag="clear", rename={"id": "src"}):
    """Marks a subscriber as known to be honest, in place of any flag."""

    id: int | str


class Unflag(Struct, frozen=True, tag_field="op", tag="unflag", rename={"id": "src"}):
    """Takes either mark away."""

    id: int | str


class Forget(
    Struct, frozen=True, omit_defaults=True, tag_field="op", tag="forget", rename={"id": "src", "before": "time"}
):
    """Drops a subscriber's mark, activity and calls: all, or those from `before` a time in Unix seconds.

    A batch that has one cannot insert or expire.
    """

    id: int | str
    before: int | None = None


class OnlyIf(Struct, frozen=True):
    """A flag, clear or unflag that applies only if the subscriber is in this state at that point of the log."""

    state: MarkState
    mark: Flag | Clear | Unflag


Update = Insert | Expire | Flag | Clear | Unflag | Forget | OnlyIf


def _as_row(fields: dict[str, Any]) -> dict[str, Any]:
    """An update's fields, as `msgspec.to_builtins` gives them, in the shape that the API takes."""
    if "state" not in fields:
        # JSON would have these as null, which stands for a weight of 1 and for the present.
        for name in ("weight", "time"):
            if isinstance(value := fields.get(name), float) and not math.isfinite(value):
                raise ValueError(f"a call's `{name}` is {value}")
        return fields
    return {**fields["mark"], "op": f"{fields['mark']['op']}_if_{fields['state']}"}
