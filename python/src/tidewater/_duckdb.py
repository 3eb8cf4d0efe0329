"""Copying the tables of one superstep into DuckDB. This module needs the `duckdb` extra.

DuckDB cannot know what a cluster has rounded or dropped. So what would mislead there is left out, and a query that
needs it fails: the rounded times, of which only the bounds are copied, and `calls` if some of them are gone.
"""

import shutil
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

import duckdb
import msgspec
import urllib3

from ._gateways import Gateways, Query
from .answers import Rows, Stamp, Status
from .errors import Refused, TidewaterError, Unreachable

TABLES = ("subscribers", "edges", "calls", "links", "marks")
_PROGRAMS_WITH_CAPS = ("activity", "recent")
_DROPPED = (
    "the cluster keeps a call only for an hour, and only if it has fields, so it cannot answer for all calls. Ask "
    'recent_calls, or copy only the last hour with duckdb(calls="time > stream_time() - 3600")'
)


class _Pinned(Stamp, frozen=True):
    pin: str


class Copy:
    """Some tables of the superstep that `status` describes or a later one, each narrowed by its condition."""

    def __init__(self, gateway: Gateways, status: Status, conditions: Mapping[str, str]) -> None:
        self._gateway = gateway
        self.connection = duckdb.connect()
        self.incomplete: list[str] = []
        """The tables that a cap may have cut short."""
        try:
            with self._pinned(status), tempfile.TemporaryDirectory(prefix="tidewater-") as folder:
                for table, condition in conditions.items():
                    self._copy(table, f"({condition}\n)", status, Path(folder, "table.parquet"))
                stream_time = self._rows("SELECT src FROM edges WHERE src = 0 LIMIT 0").stream_time
        except BaseException:
            self.connection.close()
            raise
        constants = {"stream_time": stream_time, "superstep": self.stamp.superstep, "cutoff": self.stamp.cutoff}
        for name, value in constants.items():
            self.connection.execute(f"CREATE MACRO {name}() AS {value}::BIGINT")

    @contextmanager
    def _pinned(self, status: Status) -> Iterator[None]:
        floor: Query = {"min_superstep": status.superstep, "min_cutoff": status.cutoff}
        self.stamp = msgspec.json.decode(self._gateway.request("/v1/pins", floor, b"").data, type=_Pinned)
        try:
            yield
        finally:
            # One that is not released lapses.
            with suppress(TidewaterError):
                self._gateway.delete(f"/v1/pins/{self.stamp.pin}")

    def _copy(self, table: str, condition: str, status: Status, file: Path) -> None:
        columns, booleans = self._columns(table, status)
        is_complete = self._download(f"SELECT {columns} FROM {table} WHERE {condition}", file)
        # Parquet has booleans as 1 and 0.
        casts = ", ".join(f'"{column}" <> 0 AS "{column}"' for column in booleans)
        name, replace = "recent_calls" if table == "calls" else table, f"REPLACE ({casts})" if casts else ""
        self.connection.execute(f"CREATE TABLE {name} AS SELECT * {replace} FROM read_parquet(?)", [str(file)])
        if table == "marks":
            self.connection.execute("CREATE VIEW flags AS FROM marks WHERE state = 'flagged'")
        if table == "calls":
            is_complete &= self._name_all_calls(condition)
        if not is_complete:
            self.incomplete.append(name)

    def _columns(self, table: str, status: Status) -> tuple[str, list[str]]:
        """What to select, and which of those columns are booleans."""
        match table:
            case "subscribers":
                running = (program.name for program in status.programs if program.switched_off is None)
                columns = ", ".join(["*", *(f"{name}_capped" for name in running if name in _PROGRAMS_WITH_CAPS)])
                sample = self._rows(f"SELECT {columns} FROM subscribers LIMIT 1")
                cells = (cell for row in sample.rows for cell in zip(sample.columns, row, strict=True))
                return columns, [name for name, value in cells if isinstance(value, bool)]
            case "edges":
                first = "" if status.window_s is None else ", first_time_min, first_time_max"
                return f"src, dst, weight, time_min, time_max{first}", []
            case "links":
                return "subscriber, kind, value, time_min, time_max", []
            case _:
                return "*", ["answered"] if table == "calls" else []

    def _name_all_calls(self, condition: str) -> bool:
        """Makes `calls` a view of the recent ones, which fails if there were others. Returns false if in doubt."""
        try:
            answer = self._rows(f"SELECT src FROM calls WHERE time >= 0 AND {condition} LIMIT 0")
        except Refused as refusal:
            if refusal.status != 422:
                raise
            # With no view, DuckDB would read any frame of that name. An error within its rows could be optimised away,
            # so this one is raised as a query is bound.
            self.connection.execute(f"""
                CREATE MACRO _dropped_calls() AS 0;
                CREATE VIEW calls AS SELECT recent_calls.* FROM recent_calls, range(_dropped_calls());
                CREATE OR REPLACE MACRO _dropped_calls() AS error('{_DROPPED}')::BIGINT
            """)
            return True
        self.connection.execute("CREATE VIEW calls AS FROM recent_calls")
        return answer.complete

    def _rows(self, sql: str) -> Rows:
        response = self._gateway.request("/v1/query", {"pin": self.stamp.pin}, msgspec.json.encode({"sql": sql}))
        return msgspec.json.decode(response.data, type=Rows)

    def _download(self, sql: str, file: Path) -> bool:
        """Returns whether the answer is complete."""
        body = msgspec.json.encode({"sql": sql, "stream": True})
        response = self._gateway.request("/v1/query", {"pin": self.stamp.pin, "format": "parquet"}, body, streamed=True)
        try:
            with response, file.open("wb") as out:
                shutil.copyfileobj(response, out)
        except urllib3.exceptions.HTTPError as error:
            raise Unreachable(f"a table did not arrive whole: {error}") from error
        return response.headers.get("Tidewater-Complete") != "false"
