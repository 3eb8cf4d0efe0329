"""The copy of one superstep in DuckDB, held against DuckDB on the calls that were sent."""

import random
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import duckdb
import pytest
from conftest import Cluster

import tidewater
from tidewater import Insert, _duckdb, tables

NOW, HOUR = int(time.time()) - 60, 3_600
IDS = [*range(447_400_000_000, 447_400_000_030), 37_120_900, 2**64 - 1]
RANG_BACK = """
    SELECT DISTINCT a.dst FROM calls a JOIN calls b ON a.dst = b.src AND a.src = b.dst AND b.time > a.time
    WHERE NOT a.answered ORDER BY ALL
"""


def calls(count: int, ages: range) -> list[Insert]:
    draw = random.Random(count)
    pairs = (draw.sample(IDS, 2) for _ in range(count))
    return [Insert(a, b, time=NOW - draw.choice(ages), duration=draw.choice([0, 40]), imei=a % 5 + 1) for a, b in pairs]


def truth_of(sent: list[Insert]) -> duckdb.DuckDBPyConnection:
    truth = duckdb.connect()
    truth.register("sent", tables.to_arrow(sent))
    return truth.execute("""
        CREATE VIEW calls AS SELECT src, dst, time, duration, duration > 0 AS answered FROM sent;
        CREATE VIEW edges AS SELECT src, dst, count(*) AS weight FROM sent GROUP BY ALL
    """)


@pytest.mark.filterwarnings("ignore::tidewater.LateWarning")
def test_joins_and_windows_get_the_true_answer_and_what_is_not_kept_cannot_be_asked(
    start: Callable[..., Cluster],
) -> None:
    client = start("--window", "7d", "--programs", "fraud,activity").client()
    recent = [*calls(400, range(HOUR // 2)), Insert(IDS[0], IDS[1], time=NOW, duration=0, imei=1)]
    client.write(recent)
    client.flag(*IDS[:3], reason="Zoë's case")
    client.clear(5)
    copy, truth = client.duckdb(), truth_of(recent)
    for sql in [
        RANG_BACK,
        "SELECT src, time, lag(time) OVER (PARTITION BY src ORDER BY time) FROM calls ORDER BY ALL",
        "SELECT a.src, sum(b.weight) FROM edges a JOIN edges b ON a.dst = b.src GROUP BY ALL ORDER BY ALL",
    ]:
        assert copy.sql(sql).fetchall() == truth.sql(sql).fetchall() != [], sql
    for sql in [
        "SELECT id, score, community, flagged, voice_calls, activity_capped FROM subscribers ORDER BY id",
        "SELECT * FROM marks ORDER BY id",
        "SELECT id, reason FROM flags ORDER BY id",
        "SELECT subscriber, kind, value, time_max, stream_time() FROM links ORDER BY 1, 2, 3",
    ]:
        assert repr(copy.sql(sql).fetchall()) == repr(list(map(tuple, client.query(sql).rows))), sql
    assert copy.sql("SELECT cutoff()").fetchall() == [(client.status().cutoff,)]

    client.write(calls(100, range(2 * HOUR, 50 * HOUR)))
    later = client.duckdb()
    assert later.sql(RANG_BACK.replace("calls", "recent_calls")).fetchall() == truth.sql(RANG_BACK).fetchall()
    for sql, advice in [
        (RANG_BACK, "recent_calls"),
        ("SELECT count(*) FROM calls WHERE time < stream_time() - 7200", "recent_calls"),
        ("FROM edges WHERE time > stream_time() - 3600", "time_m"),
    ]:
        with pytest.raises(duckdb.Error, match=advice):
            later.sql(sql).fetchall()

    narrow = client.duckdb("marks", calls="time > stream_time() - 3600 -- the last hour")
    assert narrow.sql("SHOW TABLES").fetchall() == [("calls",), ("flags",), ("marks",), ("recent_calls",)]
    assert narrow.sql(RANG_BACK).fetchall() == truth.sql(RANG_BACK).fetchall()
    with pytest.raises(tidewater.Refused, match="no longer has"):
        client.duckdb(calls="time > stream_time() - 86400")
    with pytest.raises(ValueError, match="no table users"):
        client.duckdb("users")
    # A gateway has eight pins, so these would be refused if a failure kept one.
    for _ in range(9):
        with pytest.raises(tidewater.Refused, match="colour"):
            client.duckdb("edges", edges="colour = 1")

    client.write(Insert(IDS[0], IDS[1], time=NOW, duration=1, imei=100 + n) for n in range(20))
    with pytest.warns(tidewater.IncompleteWarning, match="subscribers and links may not"):
        capped = client.duckdb()
    assert capped.sql("SELECT id FROM subscribers WHERE activity_capped").fetchall() == [(IDS[0],)]


def test_all_tables_are_of_one_superstep_under_writes_and_when_a_worker_and_a_gateway_are_lost_halfway(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, stop = cluster.client(), threading.Event()
    assert client.duckdb().sql("SELECT count(*) FROM subscribers FULL JOIN edges ON id = src").fetchall() == [(0,)]

    def keep_writing() -> None:
        writer, id = cluster.client(), 2
        while not stop.is_set():
            writer.write([Insert(1, id := id + 1), tidewater.Flag(id)])

    download, faults = _duckdb.Copy._download, ["gateway", "worker"]

    def download_after_a_fault(copy: _duckdb.Copy, sql: str, file: Any) -> bool:
        if "FROM edges" in sql:
            cluster.client().write([Insert(1, 2)])
            if faults:
                gateway = f"gateway-{cluster.urls.index(copy._gateway._urls[0])}"
                cluster.signal(gateway if faults.pop() == "gateway" else "worker-1", signal.SIGKILL)
        return download(copy, sql, file)

    monkeypatch.setattr(_duckdb.Copy, "_download", download_after_a_fault)
    client.write([Insert(1, 2), tidewater.Flag(2)])
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(keep_writing)
        try:
            copy = client.duckdb()
        finally:
            stop.set()
        writing.result()
    lists = ["SELECT id FROM subscribers WHERE flagged", "SELECT dst FROM edges", "SELECT id FROM flags"]
    first, *others = (sorted(copy.sql(sql).fetchall()) for sql in lists)
    assert first and others == [first, first] and not faults
