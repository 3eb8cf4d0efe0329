"""Seeded expressions on text and digits, and the table of marks, held against DuckDB on the marks that were sent."""

import csv
import io
import random
import re
from collections import Counter
from collections.abc import Callable
from typing import Any

import duckdb
import pyarrow.parquet
import urllib3
from conftest import Cluster

import tidewater
from tidewater import Alerts, Insert

WORDS = [
    "",
    "4",
    "07",
    "-1",
    "44",
    "4.5",
    "a",
    "A b",
    "sim_box",
    "100%",
    "x\\y",
    "it's",
    'a, "b"',
    "é",
    "É",
    "日本",
    "🙂",
]
IDS = [0, 7, 10, 100, 4407, 37_120_900, 447_400_100_007, 2**63, 2**64 - 1, *range(4_400, 44_000, 397)]


def quoted(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def word(draw: random.Random) -> str:
    return "".join(draw.choices(WORDS, k=draw.choice([1, 1, 2, 3])))


class Generator:
    """Where the two dialects differ, a text has both forms, as in `«a¦b»`: first Tidewater's, and then DuckDB's."""

    def __init__(self, draw: random.Random, table: str) -> None:
        self._draw, self._table = draw, table
        self._id = "dst" if table == "edges" else "id"

    def query(self) -> str:
        draw = self._draw
        columns = draw.choice(
            [
                f"{self._id}, {self._text(3)}, {self._condition(2)}",
                f"DISTINCT {self._text(3)}, {self._text(1)}",
                f"min({self._text(2)}), count({self._text(2)}), count(DISTINCT {self._text(2)})",
                f"substr(max({self._text(2)}), 2), min({self._text(1)}) {self._like()}",
                f"{self._text(3)} AS k, count(*)",
            ]
        )
        where = f" WHERE {self._condition(2)}" if draw.random() < 0.6 else ""
        grouping = " GROUP BY k" if " AS k" in columns else ""
        order = f" ORDER BY 1 {draw.choice(['ASC', 'DESC'])}, 2 LIMIT 40 OFFSET {draw.choice([0, 0, 0, 3])}"
        return f"SELECT {columns} FROM {self._table}{where}{grouping}{order}"

    def _slice(self) -> str:
        return f"{self._draw.choice([1, 1, 2, 3, 9, 30, -1, -2, -4, -24])}, {self._draw.choice([0, 1, 2, 3, 24])}"

    def _digits(self) -> str:
        wide = f"{self._id}«¦::HUGEINT»"
        number = self._draw.choice([self._id, self._id, f"(9000 - {wide})", f"({wide} * 1000000000000)"])
        number = self._draw.choice([number, number, f"CASE WHEN {self._id} % 3 = 0 THEN {number} END"])
        return f"substr(({number})«¦::VARCHAR», {self._slice()})"

    def _text(self, depth: int) -> str:
        draw = self._draw
        if depth == 0 or draw.random() < 0.2:
            columns = [] if self._table == "edges" else ["reason", "reason", "set_by", "substr(state, 1)"]
            return draw.choice([self._digits(), *columns])
        inner, other = self._text(depth - 1), draw.choice([self._text(depth - 1), quoted(word(draw)), "NULL"])
        match draw.randrange(4):
            case 0:
                return f"coalesce({inner}, {other})"
            case 1:
                return f"CASE WHEN {self._condition(depth - 1)} THEN {other} ELSE {inner} END"
            case 2:
                return f"CASE {self._text(0)} WHEN {quoted(word(draw))} THEN {other} WHEN '4' THEN {inner} END"
            case _:
                return f"substr({inner}, {draw.choice([self._slice(), '2', '-3'])})"

    def _like(self) -> str:
        draw = self._draw
        escape = draw.choice(["", "", "!", "\\"])
        pieces = [*"%%%%%__", *(escape + letter for letter in "%_\\!a"), *(it for it in WORDS if "\\" not in it)]
        pattern = quoted("".join(draw.choices(pieces, k=draw.randrange(4))))
        return f"{draw.choice(['LIKE', 'NOT LIKE', 'ILIKE'])} {pattern}{f' ESCAPE {quoted(escape)}' if escape else ''}"

    def _condition(self, depth: int) -> str:
        draw = self._draw
        text, known = self._text(depth), quoted(word(draw))
        match draw.randrange(9):
            case 0 | 1 | 2:
                return f"({text} {self._like()})"
            case 3:
                return f"({text} {draw.choice(['=', '<>', '<', '>='])} {draw.choice([known, self._text(depth)])})"
            case 4:
                return f"({text} {draw.choice(['IN', 'NOT IN'])} ({known}, '4', '44', ''))"
            case 5:
                return f"({text} BETWEEN {known} AND {quoted(word(draw))})"
            case 6:
                return f"({text} IS NULL)"
            case 7:
                inner = Generator(draw, draw.choice(["flags", "edges"]))
                return f"({text} {draw.choice(['IN', 'NOT IN'])} (SELECT {inner._text(1)} FROM {inner._table}))"
            case _:
                return f"({self._id} % 2 = 0)"


def marked(client: tidewater.Client) -> duckdb.DuckDBPyConnection:
    """Marks most numbers, changes some of the marks, and gives DuckDB what should be left."""
    draw, marks = random.Random(1), dict[int, tuple[int, str, str | None]]()
    client.write(Insert(1, id) for id in IDS[::2])
    for _ in range(120):
        state, ids = draw.choice(["flagged", "flagged", "cleared", None]), draw.sample(IDS, 2)
        client.unflag(*ids)
        reason = draw.choice([word(draw).strip() or None, word(draw).strip() or None, None, "é" * 250])
        marks = {id: mark for id, mark in marks.items() if id not in ids}
        if state:
            (client.flag if state == "flagged" else client.clear)(*ids, reason=reason)
            marks |= {id: (id, state, reason) for id in ids}
    truth = duckdb.connect(config={"threads": 1})
    truth.execute("""
        CREATE TABLE marks (id UBIGINT, state VARCHAR, reason VARCHAR, set_by VARCHAR);
        CREATE VIEW flags AS FROM marks WHERE state = 'flagged';
        CREATE TABLE edges (dst UBIGINT)
    """)
    truth.executemany("INSERT INTO marks VALUES (?, ?, ?, NULL)", list(marks.values()))
    truth.executemany("INSERT INTO edges VALUES (?)", [[id] for id in IDS[::2]])
    return truth


def test_random_expressions_on_text_equal_duckdb_and_every_format_has_the_same_text(
    start: Callable[..., Cluster],
) -> None:
    cluster = start("--workers", "3", "--region", "none")
    client, outcomes = cluster.client(), Counter[str]()
    truth = marked(client)
    for seed in range(500):
        draw = random.Random(seed)
        text = Generator(draw, draw.choice(["marks", "marks", "flags", "edges"])).query()
        sql, for_duckdb = (re.sub("«(.*?)¦(.*?)»", form, text) for form in (r"\1", r"\2"))
        try:
            rows = client.query(sql).rows
        except tidewater.Refused as refusal:
            is_dialled = "no number begins as '0" in refusal.detail
            assert is_dialled or "nested at most 3 deep" in refusal.detail, (seed, sql)
            outcomes["dialled" if is_dialled else "refused"] += 1
            continue
        assert list(map(tuple, rows)) == truth.execute(for_duckdb).fetchall(), (seed, sql)
        outcomes["rows" if rows else "empty"] += 1
    assert outcomes["rows"] > 300 and outcomes["refused"] < 20 and outcomes["dialled"] < 10, outcomes

    sql = "SELECT id, state, reason FROM marks"
    expected = sorted(truth.execute(sql).fetchall())
    for is_streamed in (False, True):

        def table(format: str, stream: bool = is_streamed) -> bytes:
            url = f"{cluster.urls[0]}/v1/query?format={format}"
            return urllib3.request("POST", url, json={"sql": sql, "stream": stream}).data

        found: list[Any] = pyarrow.parquet.read_table(io.BytesIO(table("parquet"))).to_pylist()
        assert sorted(tuple(row.values()) for row in found) == expected
        _, *lines = csv.reader(io.StringIO(table("csv").decode()))
        assert sorted((int(id), state, reason or None) for id, state, reason in lines) == expected

    for id, set_at in client.query("SELECT id, set_at FROM marks LIMIT 3").rows:
        assert (mark := client.mark_of(id).mark) and mark.set_at == set_at


def test_a_rule_has_the_same_expressions(start: Callable[..., Cluster]) -> None:
    client = start("--programs", "degrees").client()
    events = client.alerts_where("CASE WHEN degree > 9 THEN substr(degree, 2) ELSE 'few' END LIKE '0_'")
    client.write(Insert(src, 1_000 + n) for src in (7, 10, 105, 115) for n in range(src))
    assert [alert["id"] for alert in next(it for it in events if isinstance(it, Alerts)).alerts] == [105]
