"""The client: ids for writes, and floors for reads."""

from __future__ import annotations

import operator
import os
import threading
import uuid
from collections.abc import Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Literal, Self, TypeVar

import msgspec
import urllib3

from ._gateways import Gateways, Query
from .alerts import Event, _follow
from .answers import Community, Contacts, Explanation, Found, Rings, Stamp, Status, Subscriber, Suspects
from .updates import Flag, Unflag, Update

if TYPE_CHECKING:
    import pandas as pd
    import pyarrow as pa

BATCH_UPDATES_MAX = 10_000

Answer = TypeVar("Answer", bound=Stamp)


class Client:
    """A way into one cluster, which threads may share.

    Every read comes from a superstep at least as late as any that this client has seen, and includes all of its writes.
    `urls`, `token` and `ca` default to TIDEWATER_URL, TIDEWATER_TOKEN and TIDEWATER_CA, as on the command line.
    A request that fails for a passing reason is tried on each gateway in turn, for `patience` seconds.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        patience: float = 60.0,
    ) -> None:
        urls = os.environ.get("TIDEWATER_URL", "http://127.0.0.1:7400") if urls is None else urls
        self._gateways = Gateways(
            urls.split(",") if isinstance(urls, str) else urls,
            token or os.environ.get("TIDEWATER_TOKEN"),
            os.fspath(ca) if ca else os.environ.get("TIDEWATER_CA"),
            patience,
        )
        self._lock = threading.Lock()
        self._floor = Stamp(superstep=0, cutoff=0)
        # The process that they were made in, the source, and the next number.
        self._own_ids = (0, "", 0)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes its connections."""
        self._gateways.close()

    def write(self, updates: Iterable[Update], *, source: str | None = None, first_seq: int = 0) -> int:
        """Makes updates durable, in order, and returns their position in the log. Each 10,000 go in whole or not at all.

        With a `source`, they are numbered from `first_seq`, and sending the same numbers again changes nothing, even
        from another process. Without one the client picks ids, which cover its own retries but not a second call.
        """
        listed = list(updates)
        source, first_seq = self._ids(source, first_seq, len(listed))

        def batch(start: int) -> bytes:
            fields = msgspec.to_builtins(listed[start : start + BATCH_UPDATES_MAX], enc_hook=operator.index)
            rows = [{"source": source, "seq": seq, **row} for seq, row in enumerate(fields, first_seq + start)]
            return msgspec.json.encode({"updates": rows})

        return self._send(map(batch, range(0, len(listed), BATCH_UPDATES_MAX)), "application/json")

    def write_calls(self, calls: pa.Table | pd.DataFrame, *, source: str | None = None, first_seq: int = 0) -> int:
        """Like `write`, for a table with the columns src and dst, and perhaps weight and time (seconds or timestamps)."""
        from . import tables

        checked = tables._checked_calls(calls)
        source, first_seq = self._ids(source, first_seq, checked.num_rows)
        return self._send(tables._as_csv(checked, source, first_seq, BATCH_UPDATES_MAX), "text/csv")

    def flag(self, *ids: int) -> int:
        """Marks subscribers as known fraud."""
        return self.write(map(Flag, ids))

    def unflag(self, *ids: int) -> int:
        """Takes that mark away."""
        return self.write(map(Unflag, ids))

    def include(self, position: int) -> None:
        """Makes later reads wait for a write that someone else made."""
        self._raise_floor(0, position)

    def status(self) -> Status:
        """The size and health of the cluster."""
        return self._read(Status, "/v1/status", {})

    def subscriber(self, id: int) -> Subscriber | None:
        """One score, or None for a number with no calls and no flag. This is by far the cheapest read."""
        return self._find(Subscriber, f"/v1/subscribers/{operator.index(id)}", {})

    def lookup(self, ids: Iterable[int]) -> Found:
        """Up to 10,000 subscribers, all from one superstep."""
        return self._read(Found, "/v1/lookup", {}, msgspec.json.encode({"ids": list(map(operator.index, ids))}))

    def rings(self, limit: int = 100) -> Rings:
        """The most suspicious communities."""
        return self._read(Rings, "/v1/rings", {"limit": limit})

    def suspects(self, limit: int = 100) -> Suspects:
        """The unflagged subscribers with the highest scores."""
        return self._read(Suspects, "/v1/suspects", {"limit": limit})

    def ring(self, label: int, limit: int = 100) -> Community | None:
        """The members of the community with this label, and the calls among them."""
        return self._find(Community, f"/v1/rings/{operator.index(label)}", {"limit": limit})

    def ring_of(self, id: int, limit: int = 100) -> Community | None:
        """The same for a subscriber's community. Follow a case this way, since labels change."""
        return self._find(Community, f"/v1/subscribers/{operator.index(id)}/ring", {"limit": limit})

    def contacts(self, id: int, start: int = 0, limit: int = 100) -> Contacts | None:
        """A page of a subscriber's contacts."""
        return self._find(Contacts, f"/v1/subscribers/{operator.index(id)}/contacts", {"from": start, "limit": limit})

    def explain(self, id: int, limit: int = 100) -> Explanation | None:
        """The parts of a score, and the contacts that contribute most."""
        return self._find(Explanation, f"/v1/subscribers/{operator.index(id)}/explanation", {"limit": limit})

    def alerts(self, threshold: int, *, after: int | None = None) -> Iterator[Event]:
        """The scores that cross a threshold after a superstep, by default the present one, for as long as you iterate.

        Each crossing comes once and in order, or else a `Gap` covers it. Any gateway can take the feed over.
        """
        events = _follow(self._gateways, threshold, self.status().superstep if after is None else after)

        def seen(event: Event) -> Event:
            self._raise_floor(event.superstep, 0)
            return event

        return map(seen, events)

    def export(
        self, table: Literal["subscribers", "edges", "rings", "owners"], *, program: str | None = None
    ) -> pa.Table:
        """A whole table of one superstep, which its schema's metadata names. Its `to_pandas()` gives a frame."""
        from . import tables

        response = self._ask(f"/v1/export/{table}", {"format": "parquet", "program": program})
        headers = response.headers
        return tables._from_parquet(response.data, headers["Tidewater-Superstep"], headers["Tidewater-Cutoff"])

    def _ids(self, source: str | None, first_seq: int, count: int) -> tuple[str, int]:
        if source is not None:
            return source, operator.index(first_seq)
        if first_seq:
            raise ValueError("`first_seq` needs a `source`")
        with self._lock:
            pid, source, seq = self._own_ids
            # A forked child that went on with its parent's ids would have its updates dropped as repeats.
            if pid != os.getpid():
                pid, source, seq = os.getpid(), f"python:{uuid.uuid4().hex}", 0
            self._own_ids = (pid, source, seq + count)
        return source, seq

    def _send(self, batches: Iterator[bytes], media_type: str) -> int:
        position = self._floor.cutoff
        for batch in batches:
            response = self._gateways.request("/v1/updates", {}, batch, media_type)
            position = msgspec.json.decode(response.data)["position"]
            self.include(position)
        return position

    def _read(self, kind: type[Answer], path: str, query: Query, body: bytes | None = None) -> Answer:
        return msgspec.json.decode(self._ask(path, query, body).data, type=kind)

    def _find(self, kind: type[Answer], path: str, query: Query) -> Answer | None:
        response = self._ask(path, query)
        return None if response.status == 404 else msgspec.json.decode(response.data, type=kind)

    def _ask(self, path: str, query: Query, body: bytes | None = None) -> urllib3.BaseHTTPResponse:
        floor = self._floor
        wanted = {"min_superstep": floor.superstep, "min_cutoff": floor.cutoff}
        response = self._gateways.request(path, {**query, **wanted}, body)
        self._raise_floor(int(response.headers["Tidewater-Superstep"]), int(response.headers["Tidewater-Cutoff"]))
        return response

    def _raise_floor(self, superstep: int, cutoff: int) -> None:
        with self._lock:
            self._floor = Stamp(max(self._floor.superstep, superstep), max(self._floor.cutoff, cutoff))
