"""The rules that a cluster keeps, for `tidewater feed alerts --rule NAME` to follow."""

import builtins
from collections.abc import Callable

import msgspec

from ._gateways import Gateways
from .answers import Rows


class Rule(msgspec.Struct, frozen=True):
    """Two conditions in SQL on a subscriber's results, which may read any programs' columns."""

    name: str
    when: str
    """An alert opens when a number begins to meet this."""
    until: str | None = None
    """An alert closes when this holds, and none opens while it does."""
    fault: str | None = None
    """Why it cannot be followed now, as when a program that it reads no longer runs."""

    @property
    def condition(self) -> str:
        """The one condition under which an alert opens, for a query's WHERE or for `alerts_where`."""
        # Either may end in a comment, so each has its line to itself.
        unless = "" if self.until is None else f" AND CASE WHEN ({self.until}\n) THEN false ELSE true END"
        return f"({self.when}\n){unless}"


class _Listing(msgspec.Struct):
    rules: list[Rule]


class Rules:
    """A client's `rules`. Storing or dropping one needs an analyst's token."""

    def __init__(self, gateways: Gateways, query: Callable[[str], Rows]) -> None:
        self._gateways = gateways
        self._query = query

    def create(self, name: str, when: str, *, until: str | None = None, replace: bool = False) -> Rule:
        """Stores a rule. Another of that name is `Refused` with 409, unless this one may `replace` it."""
        body = msgspec.json.encode({"name": name, "when": when, "until": until, "replace": replace})
        return msgspec.json.decode(self._gateways.request("/v1/rules/create", {}, body).data, type=Rule)

    def list(self) -> builtins.list[Rule]:
        """Every stored rule, by name."""
        return msgspec.json.decode(self._gateways.request("/v1/rules", {}).data, type=_Listing).rules

    def get(self, name: str) -> Rule:
        """One of them, or else it raises `KeyError`."""
        return {rule.name: rule for rule in self.list()}[name]

    def test(self, name: str, *, limit: int = 1000) -> Rows:
        """The first `limit` subscribers who match a stored rule now, with all their columns."""
        return self._query(f"SELECT * FROM subscribers WHERE {self.get(name).condition} ORDER BY id LIMIT {limit:d}")

    def drop(self, name: str) -> None:
        """Drops a rule, and so stops its feeds. It raises `KeyError` if there is none."""
        self.get(name)
        self._gateways.request("/v1/rules/drop", {}, msgspec.json.encode({"name": name}))
