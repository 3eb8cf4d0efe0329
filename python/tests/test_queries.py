"""SQL, held against DuckDB on exports of the same pin and on the calls that were sent, and walks, held against a plain search."""

import io
import json
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import duckdb
import networkx as nx
import pyarrow as pa
import pyarrow.parquet
import pytest
import urllib3
from conftest import PATIENCE, Cluster
from random_sql import MACROS, Generator

import tidewater
from tidewater import tables

GROUPS, GROUP_SIZE = 150, 30
# Some ids need all 64 bits, and many share their first digits.
IDS = [(447_400_000_000, 37_120_900, 0, 2**64 - 5_000)[index % 4] + index for index in range(GROUPS * GROUP_SIZE)]
WEEK = 7 * 86_400
START = 1_700_000_000
END = START + WEEK
# It has made a call with fields, and is no longer in the graph.
DEPARTED = 999_999


class PinLost(Exception):
    pass


class Pinned:
    """One superstep, as a gateway holds it and as DuckDB has its exports."""

    def __init__(self, url: str) -> None:
        self._url, self._http, self._pin = url, urllib3.PoolManager(retries=False), ""
        self.stamp = json.loads(self._request("POST", "pins?"))
        self._pin = self.stamp["pin"]
        self.duckdb = duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False})
        self.duckdb.execute(MACROS)
        for name, table in [("f", "subscribers?program=fraud&"), ("b", "subscribers?program=bfs&"), ("e", "edges?")]:
            self.duckdb.register(name, parquet(self._request("GET", f"export/{table}raw=true&format=parquet")))
        self.duckdb.register("sent", tables.to_arrow(RECORDS))
        self.duckdb.execute(f"""
            CREATE TABLE subscribers AS SELECT id::HUGEINT AS id, community::HUGEINT AS community,
                score::HUGEINT AS score, risk::HUGEINT AS fraud_risk, flagged = 1 AS flagged,
                nullif(depth::HUGEINT, {2**64 - 1}) AS depth FROM f JOIN b USING (id);
            CREATE MACRO stream_time() AS {END};
            CREATE TABLE edges AS SELECT COLUMNS(*)::HUGEINT, time::HUGEINT AS time_min FROM e;
            CREATE TABLE calls AS SELECT COLUMNS('src|dst|time|duration')::HUGEINT, kind, answered FROM sent
                WHERE time + duration + 3600 > {END};
            CREATE TABLE links AS SELECT src::HUGEINT AS subscriber, 'imei' AS kind, imei::HUGEINT AS value FROM sent
                UNION SELECT src, 'cell', cell FROM sent WHERE cell > 0
        """)
        self.owners = dict(self.duckdb.execute("SELECT id, worker FROM f").fetchall())

    def _request(self, method: str, path: str, body: object = None) -> bytes:
        pin = f"&pin={self._pin}" if self._pin and method != "DELETE" else ""
        response = self._http.request(method, f"{self._url}/v1/{path}{pin}", json=body)
        if response.status in (410, 503):
            raise PinLost
        assert response.status < 300, (body, response.data)
        return response.data

    def rows(self, sql: str) -> list[tuple[Any, ...]]:
        answer = json.loads(self._request("POST", "query?", {"sql": sql}))
        assert (answer["superstep"], answer["cutoff"]) == (self.stamp["superstep"], self.stamp["cutoff"])
        self.was_complete = answer.get("complete", True)
        return [tuple(row) for row in answer["rows"]]

    def streamed(self, sql: str) -> Counter[tuple[Any, ...]]:
        table = parquet(self._request("POST", "query?format=parquet", {"sql": sql, "stream": True}))
        # A span of `calls` is marked, since most callers also have calls without fields.
        table = table if self.was_complete else table.drop_columns("complete")
        return Counter(zip(*(column.to_pylist() for column in table.columns), strict=True))

    def release(self) -> None:
        self._request("DELETE", f"pins/{self._pin}")


def parquet(data: bytes) -> pa.Table:
    return pyarrow.parquet.ParquetFile(io.BytesIO(data)).read()


def calls(draw: random.Random, count: int) -> list[tidewater.Insert]:
    """Mostly within groups, so that vertices have reason to move."""
    made = []
    for _ in range(count):
        caller = draw.randrange(len(IDS))
        near = caller - caller % GROUP_SIZE + draw.randrange(GROUP_SIZE)
        callee = draw.choices([near, draw.randrange(len(IDS)), draw.randrange(3)], [85, 5, 10])[0]
        made.append(tidewater.Insert(IDS[caller], IDS[callee], draw.choice([1, 2, 90]), START + draw.randrange(WEEK)))
    return made


def record(draw: random.Random, src: int, dst: int) -> tidewater.Insert:
    """A call with fields. No caller reaches the cap on handsets or cells."""
    is_text = draw.random() < 0.3
    return tidewater.Insert(
        src,
        dst,
        time=END - draw.randrange(6_000 if src != DEPARTED else 1),
        duration=0 if is_text else draw.randrange(900),
        kind="sms" if is_text else "voice",
        answered=is_text or draw.random() < 0.8,
        imei=35_000_000 + draw.randrange(15),
        cell=draw.randrange(8),
    )


PAIRS = [(DEPARTED, IDS[0]), *((it.src, it.dst) for it in calls(random.Random(4), 4_000) if it.src != it.dst)]
RECORDS = [record(random.Random(seed), *pair) for seed, pair in enumerate(PAIRS)]


def loaded(start: Callable[..., Cluster]) -> Cluster:
    cluster = start("--workers", "3", "--window", "7d", "--programs", f"fraud,bfs:source={IDS[40]}")
    draw, client = random.Random(1), cluster.client()
    client.write([*RECORDS, *calls(draw, 8_000), tidewater.Expire(*PAIRS[0]), *map(tidewater.Flag, IDS[::17])])
    client.status()
    return cluster


def check_query(pinned: Pinned, seed: int, may_stream: bool) -> bool:
    """Returns whether the answer had any rows."""
    query = Generator(random.Random(seed), [DEPARTED, *IDS]).query()
    expected = pinned.duckdb.execute(query.for_duckdb).fetchall()
    assert pinned.rows(query.sql) == expected, (seed, query.sql)
    if query.can_stream and may_stream:
        assert pinned.streamed(query.sql) == Counter(expected), (seed, query.sql)
    return bool(expected)


def test_random_queries_equal_duckdb_while_vertices_move_and_a_worker_fails(start: Callable[..., Cluster]) -> None:
    cluster, stop = loaded(start), threading.Event()

    def keep_writing() -> None:
        draw, client = random.Random(2), cluster.client()
        while not stop.wait(0.05):
            expiries = [tidewater.Expire(call.src, call.dst) for call in calls(draw, 100)]
            client.write([*calls(draw, 20), *expiries])

    seed, with_rows, moves_under_pins, lost_pins, is_killed = 0, 0, 0, 0, False
    previous: dict[int, int] = {}
    deadline = time.monotonic() + PATIENCE
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(keep_writing)
        try:
            while seed < 500 or not moves_under_pins:
                assert time.monotonic() < deadline, (
                    f"{seed} queries were checked, and {moves_under_pins} vertices moved"
                )
                try:
                    pinned = Pinned(cluster.urls[0])
                    moves_under_pins += sum(pinned.owners.get(id, owner) != owner for id, owner in previous.items())
                    previous = pinned.owners
                    for _ in range(50):
                        if seed == 210 and not is_killed:
                            is_killed = True
                            pool.submit(cluster.signal, "worker-1", signal.SIGKILL)
                        # A stream that loses its pin breaks the connection, which other tests cover.
                        with_rows += check_query(pinned, seed, may_stream=not is_killed or lost_pins > 0)
                        seed += 1
                    pinned.release()
                except PinLost:
                    assert is_killed
                    lost_pins, previous = lost_pins + 1, {}
        finally:
            stop.set()
        writing.result()
    assert lost_pins and with_rows > seed / 2


def test_walks_equal_a_plain_search(start: Callable[..., Cluster]) -> None:
    pinned = Pinned(loaded(start).urls[0])
    graph = nx.Graph(pinned.duckdb.execute("SELECT src, dst FROM edges").fetchall())
    graph.add_nodes_from(pinned.owners)
    scores = dict(pinned.duckdb.execute("SELECT id, score FROM subscribers").fetchall())
    lengths, completeness = set(), set()
    for seed in range(200):
        draw = random.Random(seed)
        first, last = (draw.choice(draw.choice([IDS, IDS, IDS, [*IDS[:3], DEPARTED]])) for _ in range(2))
        hops, max_hops, max_degree = draw.randint(1, 4), draw.choice([2, 6, 30]), draw.choice([5, 8, 50, 1024])
        paths = smallest_paths(graph, first, max_degree)

        near = sorted((len(path) - 1, id, scores[id]) for id, path in paths.items() if len(path) <= hops + 1)
        sql = f"SELECT hops, id, score FROM neighbours({first}, hops => {hops}, max_degree => {max_degree})"
        assert pinned.rows(sql) == near, sql
        unbounded = smallest_paths(graph, first, len(graph))
        assert not pinned.was_complete or len(near) == sum(len(path) <= hops + 1 for path in unbounded.values()), sql

        path = paths.get(last, [])
        sql = f"SELECT hops, id FROM path({first}, {last}, max_degree => {max_degree}, max_hops => {max_hops})"
        rows = pinned.rows(sql)
        assert rows == (list(enumerate(path)) if len(path) <= max_hops + 1 else []), sql
        shortest = unbounded.get(last, [])
        assert not pinned.was_complete or rows == list(enumerate(shortest if len(shortest) <= max_hops + 1 else [])), (
            sql
        )
        lengths.add(len(rows))
        completeness.add((bool(rows), pinned.was_complete))
    assert lengths >= {0, 1, 3, 4, 5, 6} and max(lengths) > 8 and len(completeness) == 4


def smallest_paths(graph: nx.Graph, first: int, max_degree: int) -> dict[int, list[int]]:
    """For each vertex within reach, the least of the shortest paths to it."""
    paths: dict[int, list[int]] = {}
    layer = {first: [first]} if first in graph else {}
    while layer:
        paths.update(layer)
        open_ends = [path for id, path in layer.items() if id == first or graph.degree(id) <= max_degree]
        longer = [[*path, id] for path in open_ends for id in graph[path[-1]] if id not in paths]
        layer = {path[-1]: path for path in sorted(longer, reverse=True)}
    return paths


def test_a_query_plus_the_alerts_of_its_rule_equals_a_later_query(start: Callable[..., Cluster]) -> None:
    draw, client = random.Random(3), loaded(start).client()
    rules = [
        "score >= 60 AND NOT flagged",
        "risk * 2 > score + 9 OR flagged",
        "depth IN (3, 4, 6)",
        "depth IS NOT NULL",
        "depth > 4",
    ]
    answers: list[list[tidewater.Rows]] = [[] for _ in rules]
    for _ in range(12):
        for rule, so_far in zip(rules, answers, strict=True):
            so_far.append(client.query(f"SELECT id FROM subscribers WHERE {rule}"))
        numbers = [*draw.sample(IDS, 20), *range(900_000, 900_005)]
        marks = [tidewater.Flag(id) if draw.random() < 0.5 else tidewater.Unflag(id) for id in numbers]
        client.write([*calls(draw, 100), *marks, *(tidewater.Expire(it.src, it.dst) for it in calls(draw, 3000))])

    for rule, (first, *later) in zip(rules, answers, strict=True):
        matching, told = {id for (id,) in first.rows}, set()
        events = client.alerts_where(rule, after=first.superstep)
        event = next(events)
        for answer in later:
            while event.superstep < answer.superstep:
                assert not isinstance(event, tidewater.Gap)
                for alert in event.alerts if isinstance(event, tidewater.Alerts) else []:
                    assert alert["matches"] != (alert["id"] in matching), rule
                    matching ^= {alert["id"]}
                    told.add(alert["matches"])
                event = next(events)
            assert matching == {id for (id,) in answer.rows}, rule
        assert told == {True, False}, rule

    for rule, status in [("score > 1 AND id < 2", 422), ("NOT flagged", 422), ("score >", 400)]:
        with pytest.raises(tidewater.Refused) as refusal:
            next(client.alerts_where(rule))
        assert refusal.value.status == status
