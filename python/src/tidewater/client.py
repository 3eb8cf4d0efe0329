"""The client: ids for writes, and floors for reads."""

from __future__ import annotations

import operator
import os
import threading
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import datetime
from typing import TYPE_CHECKING, Literal, Self, TypeVar
from urllib.parse import quote

import msgspec
import urllib3

from ._gateways import Gateways, Query
from ._process import PerProcess
from .alerts import _COLUMNS, _E, _SCORES, ColumnEvent, Event, _follow
from .answers import (
    Community,
    Contacts,
    Evidence,
    Explanation,
    Found,
    Marked,
    Reasons,
    Review,
    Rings,
    Rows,
    Screening,
    Source,
    Stamp,
    Status,
    Subscriber,
    Suspects,
    Written,
)
from .errors import IncompleteWarning, LateWarning, Refused, RepeatsWarning, TidewaterError
from .imports import ImportedFile, list_files, undo_files
from .rules import Rules
from .updates import Clear, Flag, Forget, Insert, MarkState, OnlyIf, Unflag, Update, _as_row

if TYPE_CHECKING:
    import pandas as pd
    import pyarrow as pa
    from duckdb import DuckDBPyConnection

BATCH_UPDATES_MAX = 10_000

Imported = Literal["skip", "count"]
Answer = TypeVar("Answer", bound=Stamp)
# Makes the body of a request, given where its updates start, their source and the first one's number.
Encoder = Callable[[int, str, int], bytes]


class _Reserved(msgspec.Struct):
    source: str
    first_seq: int


class _Acknowledgement(msgspec.Struct):
    position: int
    late: int = 0
    repeats: int = 0
    imported: int = 0
    imported_repeats: int = 0
    forgotten: int = 0
    too_late_for_rules: int = 0


class _Number(msgspec.Struct):
    id: int


class _Sources(msgspec.Struct):
    sources: list[Source]
    next: str | None


class Client:
    """A way into one cluster, which threads may share, and which a forked child may go on using.

    Every read comes from a superstep at least as late as any that this client has seen, and includes all of its writes.
    It keeps to the cluster that answers first: after a restore from a backup, every request raises `OtherCluster`.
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
        gateways = Gateways(
            urls.split(",") if isinstance(urls, str) else urls,
            token or os.environ.get("TIDEWATER_TOKEN"),
            os.fspath(ca) if ca else os.environ.get("TIDEWATER_CA"),
            patience,
        )
        self._connect(gateways)

    def _connect(self, gateways: Gateways) -> None:
        self._gateways = gateways
        self._lock = PerProcess(threading.Lock)
        self._floor = Stamp(superstep=0, cutoff=0)
        self.rules = Rules(self._gateways, self.query)
        """The rules that the cluster keeps for its feeds of alerts."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes its connections."""
        self._gateways.close()

    def write(
        self,
        updates: Iterable[Update],
        *,
        source: str | None = None,
        first_seq: int | None = None,
        reason: str | None = None,
        imported: Imported | None = None,
    ) -> Written:
        """Makes updates durable, in order. Each 10,000 go in whole or not at all, and an error's `saved` says how many did.

        Every call is new data: the cluster gives it ids, which cover the client's own retries. To make a call safe to
        repeat, even from another process, give it a `source` and the `first_seq` to number it from. Updates whose ids
        were used before are then skipped. The result counts them, and a `RepeatsWarning` tells of any.

        A new call that is dated within the span of an imported file is `Refused` with 409, since the file may have it
        too. `imported="skip"` leaves such calls out, and `imported="count"` counts them as other calls than the file's.

        The audit log keeps `reason`, one line of up to 500 bytes, with each flag, clear and unflag.
        """
        listed = list(updates)

        def batch(start: int, source: str, first_seq: int) -> bytes:
            fields = msgspec.to_builtins(listed[start : start + BATCH_UPDATES_MAX], enc_hook=operator.index)
            rows = [{"source": source, "seq": seq, **_as_row(row)} for seq, row in enumerate(fields, first_seq)]
            return msgspec.json.encode({"updates": rows})

        def latest() -> int | None:
            return max((it.time for it in listed if isinstance(it, Insert) and it.time is not None), default=None)

        query: Query = {"reason": reason, "imported": imported}
        return self._write(batch, "application/json", len(listed), latest, source, first_seq, query)

    def write_calls(
        self,
        calls: pa.Table | pd.DataFrame,
        *,
        fields: Sequence[str] = (),
        source: str | None = None,
        first_seq: int | None = None,
        imported: Imported | None = None,
    ) -> Written:
        """Like `write`, for a table with the columns src and dst, and perhaps weight and time.

        Times are Unix seconds, or timestamps that have a zone.
        Upper and lower case are the same in their names. `fields` lists those of the columns duration, kind, answered,
        imei and cell that are to be sent too, which needs a cluster with a window.
        """
        from . import tables

        checked = tables._checked_calls(calls, fields)

        def batch(start: int, source: str, first_seq: int) -> bytes:
            return tables._as_csv(checked.slice(start, BATCH_UPDATES_MAX), source, first_seq)

        def latest() -> int | None:
            return tables._latest_time(checked)

        return self._write(batch, "text/csv", checked.num_rows, latest, source, first_seq, {"imported": imported})

    def flag(self, *ids: int | str, reason: str | None = None, only_if: MarkState | None = None) -> Written:
        """Marks subscribers as known fraud. With `only_if`, only those in that state when the mark is applied."""
        return self._mark(map(Flag, ids), reason, only_if)

    def clear(self, *ids: int | str, reason: str | None = None, only_if: MarkState | None = None) -> Written:
        """Marks subscribers as known to be honest, in place of any flag."""
        return self._mark(map(Clear, ids), reason, only_if)

    def unflag(self, *ids: int | str, reason: str | None = None, only_if: MarkState | None = None) -> Written:
        """Takes either mark away. With `only_if="cleared"`, for example, a flag stays."""
        return self._mark(map(Unflag, ids), reason, only_if)

    def forget(self, *ids: int | str, before: int | datetime | None = None, reason: str | None = None) -> Written:
        """Drops subscribers' marks, activities and calls in both directions, and ignores their late calls.

        With `before`, in Unix seconds or as a time that has a zone, the calls from then on stay. That is `Refused` with 422
        if the cluster cannot tell them from the earlier ones. It needs a writer's token.
        """
        if isinstance(before, datetime):
            if before.utcoffset() is None:
                raise ValueError("`before` needs a time zone")
            before = int(before.timestamp())
        return self.write((Forget(subscriber, before) for subscriber in ids), reason=reason)

    def _mark(self, marks: Iterable[Flag | Clear | Unflag], reason: str | None, only_if: MarkState | None) -> Written:
        return self.write((mark if only_if is None else OnlyIf(only_if, mark) for mark in marks), reason=reason)

    def close_source(self, source: str, *, below: int) -> int:
        """Makes a source's ids below a number count as seen, for good, which frees its gaps. Returns the position."""
        return self._log("/v1/sources/close", msgspec.json.encode({"source": source, "below": operator.index(below)}))

    def hand_over(self, source: str, *, to: str) -> int:
        """Gives a source to the token of this name, and returns the position. It needs an admin's token."""
        # An attempt that is left in a frozen gateway must not undo a later handover.
        end = msgspec.json.decode(self._gateways.request("/v1/log/end", {}).data, type=_Acknowledgement)
        order = {"source": source, "token": to, "as_of": end.position}
        return self._log("/v1/admin/hand-over", msgspec.json.encode(order))

    def sources(self, prefix: str | None = None) -> Iterator[Source]:
        """The sources whose names begin with `prefix`, in order, with their owners, gaps and repeats."""
        query: Query = {"prefix": prefix or None, "min_cutoff": self._floor.cutoff}
        while True:
            page = msgspec.json.decode(self._gateways.request("/v1/sources", query).data, type=_Sources)
            yield from page.sources
            if page.next is None:
                return
            query = {**query, "after": page.next}

    def include(self, position: int) -> None:
        """Makes later reads wait for a write that someone else made."""
        self._raise_floor(0, position)

    def status(self) -> Status:
        """The size and health of the cluster."""
        return self._read(Status, "/v1/status", {})

    def screen(self, number: int | str) -> Screening:
        """The score of an id, or of a number as it was dialled, which is 0 if it is unknown. No read is cheaper."""
        written = quote(number, safe="+") if isinstance(number, str) else f"id:{operator.index(number)}"
        return self._read(Screening, f"/v1/screen/{written}", {})

    def subscriber(self, id: int) -> Subscriber | None:
        """One subscriber's community and score, or None for a number with no calls and no flag."""
        return self._find(Subscriber, f"/v1/subscribers/id:{operator.index(id)}", {})

    def lookup(self, ids: Iterable[int]) -> Found:
        """Up to 10,000 subscribers, all from one superstep."""
        return self._read(Found, "/v1/lookup", {}, msgspec.json.encode({"ids": list(map(operator.index, ids))}))

    def rings(self, limit: int = 100) -> Rings:
        """The most suspicious communities."""
        return self._read(Rings, "/v1/rings", {"limit": limit})

    def suspects(self, limit: int = 100) -> Suspects:
        """The unflagged subscribers with the highest scores."""
        return self._read(Suspects, "/v1/suspects", {"limit": limit})

    def review(self, limit: int = 200) -> Review:
        """The unmarked subscribers whose verdicts would teach a model most. Flag or clear each."""
        return self._read(Review, "/v1/review", {"limit": limit})

    def ring(self, label: int, limit: int = 100) -> Community | None:
        """The members of the community with this label, and the calls among them."""
        return self._find(Community, f"/v1/rings/{operator.index(label)}", {"limit": limit})

    def ring_of(self, id: int, limit: int = 100) -> Community | None:
        """The same for a subscriber's community. Follow a case this way, since labels change."""
        return self._find(Community, f"/v1/subscribers/id:{operator.index(id)}/ring", {"limit": limit})

    def contacts(self, id: int, start: int = 0, limit: int = 100) -> Contacts | None:
        """A page of a subscriber's contacts."""
        return self._find(
            Contacts, f"/v1/subscribers/id:{operator.index(id)}/contacts", {"from": start, "limit": limit}
        )

    def mark_of(self, id: int) -> Marked:
        """A number's mark, with who set it, when and why."""
        return self._read(Marked, f"/v1/subscribers/id:{operator.index(id)}/mark", {})

    def reasons(self, id: int, limit: int = 5) -> Reasons | None:
        """Why a subscriber has its score, in sentences that each name at most `limit` contacts."""
        return self._find(Reasons, f"/v1/subscribers/id:{operator.index(id)}/explanation", {"limit": limit})

    def explain(self, id: int, limit: int = 100) -> Explanation | None:
        """The parts of a score of `fraud`, and the contacts that contribute most."""
        query: Query = {"limit": limit, "program": "fraud"}
        return self._find(Explanation, f"/v1/subscribers/id:{operator.index(id)}/explanation", query)

    def evidence_of(self, id: int) -> Evidence | None:
        """A subscriber's community with the reasons for every member's score, all from one superstep."""
        return self._find(Evidence, f"/v1/subscribers/id:{operator.index(id)}/evidence", {})

    def evidence(self, label: int) -> Evidence | None:
        """The same for the community with this label."""
        return self._find(Evidence, f"/v1/rings/{operator.index(label)}/evidence", {})

    def query(self, sql: str) -> Rows:
        """Answers one SELECT from one superstep. `pd.DataFrame(answer.rows, columns=answer.columns)` gives a frame.

        It warns of an answer that is not `complete`, since such a frame would not say so.
        """
        answer = self._read(Rows, "/v1/query", {}, msgspec.json.encode({"sql": sql}))
        if not answer.complete:
            why = "a cap has left something out, or calls came without fields"
            warnings.warn(f"the answer may not be complete: {why}", IncompleteWarning, 2)
        return answer

    def duckdb(self, *tables: str, **conditions: str) -> DuckDBPyConnection:
        """Copies tables of one superstep into a new DuckDB in this process, for joins and window functions.

        `tables` names those to copy, by default all: subscribers, edges, calls, links and marks. A keyword copies only
        the rows of a table that meet a condition in the cluster's SQL, as in `edges="src = 447400123456"`.

        The calls are copied as `recent_calls`. The view `calls` fails if the cluster has dropped any that meet their
        condition. Edges and links have only the bounds of their times, such as `time_min` and `time_max`.
        It warns if a cap may have cut a table short.
        """
        try:
            from . import _duckdb
        except ModuleNotFoundError as error:
            error.add_note("`pip install duckdb` provides it")
            raise

        wanted = dict.fromkeys(tables or _duckdb.TABLES, "true") | conditions
        if unknown := wanted.keys() - _duckdb.TABLES:
            raise ValueError(f"there is no table {min(unknown)}; there are {', '.join(_duckdb.TABLES)}")
        copy = self._gateways.at_one(self.status, lambda gateway, status: _duckdb.Copy(gateway, status, wanted))
        self._raise_floor(copy.stamp.superstep, copy.stamp.cutoff)
        if copy.incomplete:
            why = "a cap has left something out, or calls came without fields"
            warnings.warn(f"{' and '.join(copy.incomplete)} may not be complete: {why}", IncompleteWarning, 2)
        return copy.connection

    def number(self, text: str, *, region: str | None = None) -> int:
        """The id of a number as a person wrote it. A national one is read in `region`, by default the gateway's."""
        response = self._gateways.request("/v1/numbers", {"text": text, "region": region})
        return msgspec.json.decode(response.data, type=_Number).id

    def alerts(self, threshold: int, *, after: int | str | None = None) -> Iterator[Event]:
        """The scores that cross a threshold after a superstep, by default the present one, for as long as you iterate.

        Each crossing comes once and in order, or else a `Gap` covers it. Any gateway can take the feed over.
        `after` may be an event's `place`. After a restore from a backup, the feed tells a `Gap` and goes on.
        """
        return self._alerts(_SCORES, {"threshold": threshold}, after)

    def alerts_for(
        self, threshold: int, *, program: str | None = None, column: str | None = None, after: int | str | None = None
    ) -> Iterator[ColumnEvent]:
        """The same for any program and column. Each alert is a dictionary with that program's columns."""
        return self._alerts(_COLUMNS, {"threshold": threshold, "program": program, "column": column}, after)

    def alerts_where(self, condition: str, *, after: int | str | None = None) -> Iterator[ColumnEvent]:
        """The same for a rule: a condition in SQL on a subscriber's results. Each alert says if it now `matches`."""
        return self._alerts(_COLUMNS, {"where": condition}, after)

    def _alerts(self, decoder: msgspec.json.Decoder[_E], query: Query, after: int | str | None) -> Iterator[_E]:
        events = _follow(self._gateways, decoder, query, str(self.status().superstep if after is None else after))

        def seen(event: _E) -> _E:
            if event.place.startswith(f"{self._gateways.cluster}:"):
                self._raise_floor(event.superstep, 0)
            return event

        return map(seen, events)

    def imports(self) -> list[ImportedFile]:
        """Every file that has been imported, and until when it can be undone. It needs a writer's token."""
        return list_files(self._gateways)

    def undo_import(self, name: str, *others: str, accept_loss: bool = False) -> int:
        """Takes the files of these names, paths or sources out again, and keeps all other writes. It needs an admin.

        Returns the position from which results lack them. This client's next read waits for that, which takes a replay.
        It is `Refused` with 409 if another file or a stream has left calls out for them, unless you `accept_loss`.
        """
        position = undo_files(self._gateways, name, others, accept_loss)
        self.include(position)
        return position

    def export(
        self,
        table: Literal["subscribers", "edges", "rings", "owners", "flags", "cleared", "activity"],
        *,
        program: str | None = None,
    ) -> pa.Table:
        """A whole table of one superstep, which its schema's metadata names. Its `to_pandas()` gives a frame."""
        from . import tables

        response = self._ask(f"/v1/export/{table}", {"format": "parquet", "program": program})
        headers = response.headers
        return tables._from_parquet(response.data, headers["Tidewater-Superstep"], headers["Tidewater-Cutoff"])

    def _write(
        self,
        batch: Encoder,
        media_type: str,
        count: int,
        latest: Callable[[], int | None],
        source: str | None,
        first_seq: int | None,
        query: Query,
    ) -> Written:
        if (source is None) != (first_seq is None):
            raise ValueError("give both `source` and `first_seq`, or neither to have new ids chosen for you")
        repeats, in_spans, too_late, forgotten = 0, 0, 0, 0
        position, late, saved, sent = self._floor.cutoff, 0, 0, 0
        try:
            while size := min(BATCH_UPDATES_MAX, count - saved):
                if source is None or first_seq is None:
                    body = batch(saved, *self._reserve(size))
                else:
                    body = batch(saved, source, operator.index(first_seq) + saved)
                sent = size
                answer = self._acknowledged("/v1/updates", body, media_type, query)
                position, late, saved, sent = answer.position, late + answer.late, saved + size, 0
                in_spans += answer.imported
                too_late += answer.too_late_for_rules
                forgotten += answer.forgotten
                # Ids that the cluster has given out are repeated only by this client's own retries.
                if source is None:
                    in_spans += answer.imported_repeats
                else:
                    repeats += answer.repeats
        except TidewaterError as error:
            error._place(saved, sent, count)
            if isinstance(error, Refused) and error.row is not None:
                error._advise_for(latest)
            raise
        except BaseException as error:
            doubt = f", and the next {sent} may have been saved" if sent else ""
            error.add_note(f"The first {saved} of {count} updates were saved{doubt}")
            raise
        finally:
            # Also after a failure, whose `saved` includes these. Python shows the same words only once, so they name the ids.
            if repeats and first_seq is not None:
                ids = f"{source} ({first_seq} to {first_seq + saved - 1})"
                words = f"{repeats} of {count} updates were skipped, since their ids in {ids} had been used before"
                warnings.warn(words, RepeatsWarning, stacklevel=3)
        if late:
            words = f"{late} of {count} updates had no effect, since they are calls that have already left the window"
            warnings.warn(words, LateWarning, stacklevel=3)
        elif too_late:
            words = (
                f"{too_late} of {count} calls ended over an hour before stream time, so no rule on `recent` sees them"
            )
            warnings.warn(words, LateWarning, stacklevel=3)
        if forgotten:
            words = f"{forgotten} of {count} calls had no effect, since they are dated before a number's forget"
            warnings.warn(words, LateWarning, stacklevel=3)
        return Written(position, repeats, late, imported=in_spans, too_late_for_rules=too_late, forgotten=forgotten)

    def _reserve(self, count: int) -> tuple[str, int]:
        response = self._gateways.request("/v1/sources/reserve", {}, msgspec.json.encode({"count": count}))
        ids = msgspec.json.decode(response.data, type=_Reserved)
        return ids.source, ids.first_seq

    def _log(self, path: str, body: bytes) -> int:
        return self._acknowledged(path, body, "application/json", {}).position

    def _acknowledged(self, path: str, body: bytes, media_type: str, query: Query) -> _Acknowledgement:
        response = self._gateways.request(path, query, body, media_type)
        answer = msgspec.json.decode(response.data, type=_Acknowledgement)
        self.include(answer.position)
        return answer

    def _read(self, kind: type[Answer], path: str, query: Query, body: bytes | None = None) -> Answer:
        return msgspec.json.decode(self._ask(path, query, body).data, type=kind)

    def _find(self, kind: type[Answer], path: str, query: Query) -> Answer | None:
        response = self._ask(path, query)
        return None if response.status == 404 else msgspec.json.decode(response.data, type=kind)

    def _ask(self, path: str, query: Query, body: bytes | None = None) -> urllib3.BaseHTTPResponse:
        floor = self._floor
        # A floor of 0 would let a gateway that is cut off answer from before what others have shown.
        wanted = {"min_superstep": floor.superstep or None, "min_cutoff": floor.cutoff}
        response = self._gateways.request(path, {**query, **wanted}, body)
        self._raise_floor(int(response.headers["Tidewater-Superstep"]), int(response.headers["Tidewater-Cutoff"]))
        return response

    def _raise_floor(self, superstep: int, cutoff: int) -> None:
        with self._lock.get():
            self._floor = Stamp(max(self._floor.superstep, superstep), max(self._floor.cutoff, cutoff))
