"""The rules that a cluster keeps, for `tidewater feed alerts --rule NAME` to follow."""

import builtins
from collections.abc import Callable

import msgspec

from ._gateways import Gateways
from .answers import Rows
from .errors import Refused

_Conditions = tuple[str, str | None]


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
    orders_revision: int | None = None

    def conditions_of(self, name: str) -> _Conditions | None:
        return next(((rule.when, rule.until) for rule in self.rules if rule.name == name), None)


class Rules:
    """A client's `rules`. Storing or dropping one needs an analyst's token.

    A change is `Refused` with 412 if somebody else changes that rule while it is on its way.
    """

    def __init__(self, gateways: Gateways, query: Callable[[str], Rows]) -> None:
        self._gateways = gateways
        self._query = query

    def create(self, name: str, when: str, *, until: str | None = None, replace: bool = False) -> Rule:
        """Stores a rule. Another of that name is `Refused` with 409, unless this one may `replace` it."""
        body = msgspec.json.encode({"name": name, "when": when, "until": until, "replace": replace})
        answer = self._change("/v1/rules/create", body, name, (when, until), self._listing())
        return msgspec.json.decode(answer, type=Rule)

    def list(self) -> builtins.list[Rule]:
        """Every stored rule, by name."""
        return self._listing().rules

    def get(self, name: str) -> Rule:
        """One of them, or else it raises `KeyError`."""
        return {rule.name: rule for rule in self.list()}[name]

    def test(self, name: str, *, limit: int = 1000) -> Rows:
        """The first `limit` subscribers who match a stored rule now, with all their columns."""
        return self._query(f"SELECT * FROM subscribers WHERE {self.get(name).condition} ORDER BY id LIMIT {limit:d}")

    def drop(self, name: str) -> None:
        """Drops a rule, and so stops its feeds. It raises `KeyError` if there is none."""
        listing = self._listing()
        if listing.conditions_of(name) is None:
            raise KeyError(name)
        self._change("/v1/rules/drop", msgspec.json.encode({"name": name}), name, None, listing)

    def _listing(self) -> _Listing:
        return msgspec.json.decode(self._gateways.request("/v1/rules", {}).data, type=_Listing)

    def _change(self, path: str, body: bytes, name: str, wanted: _Conditions | None, listing: _Listing) -> bytes:
        """An abandoned attempt may be carried out much later, so each holds only if no order has come since `listing`.

        It is made again unless that order has changed this rule to something else than is `wanted`.
        """
        acceptable = [listing.conditions_of(name), wanted]
        while listing.conditions_of(name) in acceptable:
            try:
                return self._gateways.at_orders_revision(listing.orders_revision).request(path, {}, body).data
            except Refused as refusal:
                if refusal.status != 412:
                    raise
                # If an attempt may have applied, a rule that is as it was seen may have been put back.
                acceptable = [wanted] if refusal._may_be_done else acceptable
            listing = self._listing()
        raise Refused(412, f"somebody else may have changed the rule {name} meanwhile; look at it again")
