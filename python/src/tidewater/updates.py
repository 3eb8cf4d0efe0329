"""Changes to the graph. The client gives each one its id as it sends it."""

from msgspec import Struct


class Insert(Struct, frozen=True, omit_defaults=True, tag_field="op", tag="insert"):
    """Adds calls to the edge from `src` to `dst`. `time` is in Unix seconds, and by default now."""

    src: int
    dst: int
    weight: int = 1
    time: int | None = None


class Expire(Struct, frozen=True, tag_field="op", tag="expire"):
    """Removes an edge whole."""

    src: int
    dst: int


class Flag(Struct, frozen=True, tag_field="op", tag="flag", rename={"id": "src"}):
    """Marks a subscriber as known fraud."""

    id: int


class Clear(Struct, frozen=True, tag_field="op", tag="clear", rename={"id": "src"}):
    """Marks a subscriber as known to be honest, in place of any flag."""

    id: int


class Unflag(Struct, frozen=True, tag_field="op", tag="unflag", rename={"id": "src"}):
    """Takes either mark away."""

    id: int


Update = Insert | Expire | Flag | Clear | Unflag
