"""What a cluster rounds, forgets or caps, held against DuckDB on every call that was sent."""

import io
import json
import random
import subprocess
import time
import warnings
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import pytest
import urllib3
from conftest import BINARY, Cluster

import tidewater
from tidewater import Insert, tables

NOW, HOUR, DAY = int(time.time()) - 60, 3_600, 86_400
BUSY, ROAMER, QUIET, CALLEE = 77, 78, 79, 500
TRUTH = f"""
    CREATE MACRO stream_time() AS {NOW};
    CREATE VIEW calls AS SELECT * FROM sent;
    CREATE VIEW edges AS SELECT src, dst, count(*) AS weight, max(time) AS time, min(time) AS first_time
        FROM sent GROUP BY src, dst;
    CREATE VIEW links AS SELECT src AS subscriber, 'imei' AS kind, imei AS value, max(time) AS time FROM sent GROUP BY ALL
        UNION SELECT src, 'cell', cell, max(time) FROM sent GROUP BY ALL;
    CREATE VIEW subscribers AS SELECT id, count(DISTINCT imei) AS handsets, count(DISTINCT cell) AS cells,
        count(*) FILTER (time + duration + 3600 > {NOW}) AS hour_calls,
        coalesce(sum(duration) FILTER (time + duration + 3600 > {NOW}), 0) AS hour_seconds
        FROM (SELECT src AS id FROM sent UNION SELECT dst FROM sent) LEFT JOIN sent ON src = id GROUP BY id
"""


def call(src: int, dst: int, age: int, duration: int = 0, imei: int = 1, cell: int = 1) -> Insert:
    return Insert(src, dst, time=NOW - age, duration=duration, imei=imei, cell=cell)


def history() -> list[Insert]:
    draw = random.Random(1)
    ages = [0, 600, HOUR - 1, HOUR, HOUR + 1, 3 * HOUR, DAY, 3 * DAY, 6 * DAY]
    return [
        *(call(QUIET, CALLEE, age, 30) for age in (0, 60)),
        *(call(BUSY, 1_000 + n, n % 900, n % 3) for n in range(1_500)),
        *(call(ROAMER, CALLEE, n * HOUR, 5, imei=1 + n, cell=1 + n % 12) for n in range(40)),
        *(call(src, CALLEE + n, draw.choice(ages), draw.choice([0, 9_000])) for src in range(1, 30) for n in range(3)),
    ]


def loaded(start: Callable[..., Cluster]) -> Cluster:
    cluster = start("--window", "7d", "--programs", "degrees,activity,recent")
    client = cluster.client()
    with pytest.warns(tidewater.LateWarning, match="no rule"):
        written = client.write(history())
    assert written.too_late_for_rules == sum(NOW - (it.time or 0) - (it.duration or 0) >= HOUR for it in history())
    client.status()
    return cluster


def question(draw: random.Random) -> str:
    ago = draw.choice([0, 300, HOUR - 1, HOUR, HOUR + 1, 2 * HOUR, DAY, 2 * DAY + 5, 5 * DAY, 9 * DAY])
    when = f"{draw.choice(['<', '<=', '>', '>=', '=', '<>'])} stream_time() - {ago}"
    who = draw.choice(["> 0", "< 30", *(f"= {id}" for id in (BUSY, ROAMER, QUIET, *draw.sample(range(1, 30), 4)))])
    when_called, kind = draw.choice(["time", "first_time"]), draw.choice(["'imei'", "'cell'"])
    aggregate = draw.choice(["sum", "avg", "min"])
    count = draw.choice(["handsets", "cells", "hour_calls", "hour_seconds"])
    many = f"{draw.choice(['<', '>=', '>', '='])} {draw.choice([1, 8, 12, 16, 40, 1_024, 1_200, 1_500])}"
    return draw.choice(
        [
            f"SELECT count(*) FROM edges WHERE src {who} AND {when_called} {when}",
            f"SELECT sum(CASE WHEN {when_called} {when} THEN weight END) FROM edges WHERE src {who}",
            f"SELECT src FROM edges WHERE src {who} GROUP BY src HAVING {draw.choice(['min', 'max'])}(time) {when}",
            f"SELECT dst FROM edges WHERE src {who} ORDER BY {when_called} DESC, dst LIMIT 1",
            f"SELECT src, dst FROM edges WHERE src {who} ORDER BY {when_called}, src, dst OFFSET {draw.randrange(3)}",
            f"SELECT coalesce({aggregate}(CASE WHEN time {when} THEN 0 ELSE 1 END), 0) FROM calls WHERE src {who}",
            f"SELECT count(CASE WHEN NOT time {when} THEN 1 END) FROM calls WHERE src {who}",
            f"SELECT src FROM calls WHERE src {who} GROUP BY src HAVING NOT max(time) {when}",
            f"SELECT {draw.choice(['DISTINCT time % 7', 'count(DISTINCT time % 7)'])} FROM calls WHERE src {who}",
            f"SELECT count(*), avg(duration) FROM calls WHERE src {who} AND time {when}",
            f"SELECT src FROM calls WHERE src {who} AND NOT time {when} GROUP BY src",
            f"SELECT count(CASE WHEN time {when} THEN 1 END) FROM calls WHERE src {who}",
            f"SELECT src FROM calls WHERE src {who} GROUP BY src HAVING max(time) {when}",
            f"SELECT time % 60, count(*) FROM calls WHERE src {who} GROUP BY 1",
            f"SELECT count(*) FROM links WHERE subscriber {who} AND kind = {kind}",
            f"SELECT subscriber FROM links WHERE subscriber {who} AND kind = {kind} AND value = {draw.randint(1, 40)}",
            f"SELECT value FROM links WHERE subscriber {who} AND time {when}",
            f"SELECT sum({count}) FROM subscribers WHERE id {who}",
            f"SELECT count(*) FROM subscribers WHERE id {who} AND {count} {many}",
            f"SELECT count(*) FROM edges WHERE src IN (SELECT id FROM subscribers WHERE {count} {many})",
        ]
    )


def test_an_answer_is_that_of_all_calls_or_is_refused_or_says_that_it_is_not_complete(
    start: Callable[..., Cluster],
) -> None:
    client, truth = loaded(start).client(), duckdb.connect(config={"threads": 1})
    truth.register("sent", tables.to_arrow(history()))
    truth.execute(TRUTH)
    outcomes = Counter[str]()
    warnings.simplefilter("ignore", tidewater.IncompleteWarning)
    for seed in range(900):
        sql = question(random.Random(seed))
        try:
            answer = client.query(sql)
        except tidewater.Refused as refusal:
            assert any(words in str(refusal) for words in ("time_max", "no longer has", "stops counting")), sql
            outcomes["refused"] += 1
            continue
        outcomes["exact" if answer.complete else "marked"] += 1
        assert not answer.complete or Counter(map(tuple, answer.rows)) == Counter(truth.execute(sql).fetchall()), sql
    assert outcomes["exact"] > 200 and min(outcomes["refused"], outcomes["marked"]) > 30, outcomes

    true_times = {(src, dst): when for src, dst, when in truth.execute("SELECT src, dst, time FROM edges").fetchall()}
    bounds = client.query("SELECT src, dst, time_min, time_max FROM edges").rows
    assert all(low <= true_times[src, dst] <= high < low + DAY for src, dst, low, high in bounds)
    assert client.query("SELECT time FROM edges LIMIT 1").time_resolution_s == DAY


def test_rows_are_in_the_order_of_their_true_times_or_refused(start: Callable[..., Cluster]) -> None:
    client = start("--window", "7d").client()
    client.write([call(QUIET, 1, 0), call(QUIET, 2, 3 * DAY), call(QUIET, 3, 6 * DAY), call(QUIET, 4, 6 * DAY + 1)])
    client.write(call(src, CALLEE, 60 * src) for src in range(1, 30))
    latest = f"SELECT dst FROM edges WHERE src = {QUIET} ORDER BY time DESC"
    assert client.query(f"{latest} LIMIT 2").rows == [[1], [2]]
    for sql in (latest, f"SELECT src, time FROM edges WHERE dst = {CALLEE} ORDER BY time"):
        with pytest.raises(tidewater.Refused, match="ORDER BY time_min"):
            client.query(sql)


@pytest.mark.filterwarnings("ignore::tidewater.IncompleteWarning")
def test_calls_without_fields_and_longer_than_is_stored_do_not_go_unnoticed(start: Callable[..., Cluster]) -> None:
    lately = "SELECT count(*) FROM calls WHERE time > stream_time() - 600"
    for options in [(), ("--window", "7d")]:
        client = start(*options).client()
        client.write([Insert(BUSY, CALLEE, time=NOW), Insert(QUIET, CALLEE, time=NOW - 3 * DAY)])
        with pytest.raises(tidewater.Refused, match="without fields"):
            client.query(lately)
    client.write([call(BUSY, CALLEE, 0), call(QUIET, CALLEE, 0), call(ROAMER, CALLEE, 66_000, 66_000)])
    for sql, rows, is_complete in [
        (lately, [[2]], False),
        (f"{lately} AND src = {QUIET}", [[1]], True),
        ("SELECT count(*) FROM calls WHERE duration > 600", [[1]], True),
        ("SELECT count(*) FROM calls WHERE duration < 65800", [[3]], False),
        ("SELECT max(duration) FROM calls", [[65_535]], False),
        (f"SELECT max(duration) FROM calls WHERE src <> {ROAMER}", [[0]], True),
    ]:
        answer = client.query(sql)
        assert (answer.rows, answer.complete) == (rows, is_complete), sql
    with pytest.raises(tidewater.Refused, match="duration stops counting"):
        client.query("SELECT src FROM calls WHERE duration > 86400")


def test_a_rule_tells_of_a_caller_whom_a_cap_may_hide(start: Callable[..., Cluster]) -> None:
    client = start("--window", "7d", "--programs", "recent").client()
    events = client.alerts_where("hour_unanswered >= 300")
    for calls, expected in [
        ([call(QUIET, n, 0) for n in range(1_000, 1_300)], (QUIET, True, True)),
        ([call(BUSY, n, 900, n % 5) for n in range(1_000, 3_000)], (BUSY, False, False)),
        ([call(BUSY, n, 0) for n in range(1_000, 1_300)], (BUSY, True, False)),
    ]:
        client.write(calls)
        superstep, told = client.status().superstep, list[Any]()
        for event in events:
            told += event.alerts if isinstance(event, tidewater.Alerts) else []
            if event.superstep >= superstep:
                break
        assert [(it["id"], it["matches"], it.get("complete", True)) for it in told] == [expected]


def test_every_interface_tells_a_cap_from_a_total_and_gives_counts_that_can_be_subtracted(
    start: Callable[..., Cluster],
) -> None:
    cluster = loaded(start)
    client, url = cluster.client(), cluster.urls[0]

    def command(*arguments: str) -> pd.DataFrame:
        return pd.read_csv(io.BytesIO(subprocess.check_output([BINARY, *arguments, "--url", url])))

    def ask(path: str, body: object = None) -> Any:
        return json.loads(urllib3.request("POST" if body else "GET", f"{url}/v1/{path}", json=body).data)

    for id, is_capped in [(BUSY, True), (QUIET, False)]:
        for stream in [[], ["--stream"]]:
            frame = command("query", f"SELECT dst FROM calls WHERE src = {id}", *stream)
            assert list(frame) == ["dst", "complete"][: 1 + is_capped] and not frame.iloc[:, 1:].any(axis=None)
        found = ask("lookup?program=recent", {"ids": [id]})["subscribers"][0]
        assert [it.get("complete", True) for it in (found, ask(f"subscribers/{id}?program=recent"))] == [
            not is_capped
        ] * 2
    with pytest.warns(tidewater.IncompleteWarning):
        client.query("SELECT count(*) FROM calls")
    assert client.query("SELECT id FROM subscribers WHERE recent_capped OR activity_capped").rows == [[BUSY], [ROAMER]]
    for frame, capped in [
        (client.export("subscribers", program="recent").to_pandas(), BUSY),
        (client.export("activity").to_pandas(), ROAMER),
        (command("export", "subscribers", "--program", "activity"), ROAMER),
        (command("export", "activity"), ROAMER),
    ]:
        assert list(frame.id[frame.complete == 0]) == [capped]
    assert ask("alerts?program=recent&column=hour_calls&threshold=1025")["status"] == 400

    answer = urllib3.request("POST", f"{url}/v1/query?format=parquet", json={"sql": "SELECT * FROM calls"})
    frames = [client.export(table).to_pandas() for table in ("subscribers", "edges", "activity", "owners")]
    for frame in [*frames, pd.read_parquet(io.BytesIO(answer.data))]:
        assert set(frame.select_dtypes("uint64")) == set(frame) & {"id", "src", "dst"}
    degrees = frames[0].set_index("id")
    assert (degrees.out_degree - degrees.in_degree)[1_000] == -1


def test_files_tell_of_late_calls_and_caps_and_a_handset_is_found_in_any_form(
    start: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster, imei = start("--window", "7d", "--programs", "recent"), 352_099_001_761_481
    client, fields = cluster.client(), ["--duration", "duration", "--cell", "cell"]
    assert client.write([call(QUIET, CALLEE, 0, imei=imei, cell=imei // 10)]).too_late_for_rules == 0
    for hours, options in [(3, []), (4, ["--bulk"])]:
        rows = [f"{ROAMER},{CALLEE},{NOW - hours * HOUR - n},{60 if n else 4 * HOUR},{1 + n}\n" for n in range(10)]
        (file := tmp_path / f"{hours}.csv").write_text("src,dst,time,duration,cell\n" + "".join(rows))
        command = [BINARY, "import", str(file), *fields, *options, "--url", cluster.urls[0]]
        assert "9 calls so far had ended" in subprocess.run(command, check=True, capture_output=True, text=True).stderr

    out = tmp_path / "activity.csv"
    subprocess.check_call([BINARY, "run", "--edges", file, *fields, "--window=7d", "--programs=activity", "--out", out])
    assert dict(pd.read_csv(out).set_index("id").complete) == {ROAMER: 0, CALLEE: 1}

    for condition, kinds in [(f"= {imei // 10}", ["cell", "imei"]), (f"IN (1, {imei // 10}07)", ["imei"])]:
        found = client.query(f"SELECT kind FROM links WHERE subscriber = {QUIET} AND value {condition}")
        assert [kind for (kind,) in found.rows] == kinds


def test_a_snapshot_opens_in_pandas_and_duckdb_with_counts_that_subtract_and_says_which_are_at_a_cap(
    start: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start("--window", "7d", "--programs", "fraud,activity,recent")
    client = cluster.client()
    client.write(history())
    client.status()
    subprocess.run([BINARY, "snapshot", "--to", tmp_path, "--min-score", "0", "--url", cluster.urls[0]], check=True)
    (file,) = (tmp_path / "snapshots").iterdir()
    frame = pd.read_parquet(file)
    assert [name for name, kind in frame.dtypes.items() if kind == "uint64"] == ["id", "community"]
    counts = frame.set_index("id")["hour_calls"]
    assert (counts - counts[BUSY])[QUIET] == 2 - 1_024
    for column, capped in [("recent_capped", BUSY), ("activity_capped", ROAMER)]:
        assert duckdb.execute(f"SELECT id FROM '{file}' WHERE {column}").fetchall() == [(capped,)]
