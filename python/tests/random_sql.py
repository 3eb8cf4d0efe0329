"""Seeded random queries, each with a text that means the same in DuckDB.

Where the two dialects differ, a text has both forms, as in `«/¦//»`: first Tidewater's, and then DuckDB's.
"""

import random
import re
from dataclasses import dataclass

# DuckDB's own division gives fractions.
MACROS = """
    CREATE MACRO quotient(x, y) AS x::HUGEINT // nullif(y, 0);
    CREATE MACRO remainder(x, y) AS x::HUGEINT % nullif(y, 0);
"""
# Each table's columns of ids, and its smaller numbers.
TABLES = {
    "subscribers": (["id", "community"], ["score", "fraud_risk", "depth"]),
    "edges": (["src", "dst"], ["weight", "time_min"]),
    "calls": (["src", "dst"], ["duration", "time"]),
    "links": (["subscriber"], ["value"]),
}
AWKWARD_TEXT = """'a, "b"'"""
KINDS = {"calls": ["voice", "sms"], "links": ["imei", "cell"]}


@dataclass
class Query:
    sql: str
    for_duckdb: str
    can_stream: bool


class Generator:
    def __init__(self, draw: random.Random, ids: list[int]) -> None:
        self._draw, self._ids = draw, ids
        self._table = draw.choice([*TABLES, "subscribers", "edges", "edges"])
        self._id_columns, self._number_columns = TABLES[self._table]

    def query(self) -> Query:
        draw = self._draw
        where = f" WHERE {self._filter(3)}" if draw.random() < 0.85 or self._table == "calls" else ""
        grouping, hidden = "", [self._number(1)]
        is_grouped = draw.random() < 0.55
        if is_grouped:
            keys = [self._key() for _ in range(draw.choice([0, 1, 1, 1, 2]))]
            columns, hidden = [*keys, *(self._aggregate() for _ in range(draw.randint(1, 3)))], [self._aggregate()]
            named = [draw.choice([key, f"c{place}", str(place)]) for place, key in enumerate(keys, 1)]
            grouping = f" GROUP BY {', '.join(named)}" if keys else ""
            grouping += f" HAVING {self._aggregate()} > {draw.choice([0, 1, 1.5, 3])}" if draw.random() < 0.3 else ""
        else:
            columns = [draw.choice([self._key(), self._number(2)]) for _ in range(draw.randint(1, 3))]
        distinct = "DISTINCT " if draw.random() < 0.2 else ""
        names = [f"c{place}" for place in range(1, len(columns) + 1)]
        sortable = names if distinct else [*names, f"({hidden[0]} + 0)"]
        order = [draw.choice(sortable) + draw.choice(["", " ASC", " DESC"]) for _ in range(draw.randrange(3))]
        ordering = f" ORDER BY {', '.join(order)}«¦, " if order else "«¦ ORDER BY "
        limit = f" LIMIT {draw.choice([0, 1, 7, 100, 900])}" if draw.random() < 0.6 else ""
        limit += f" OFFSET {draw.choice([1, 30])}" if draw.random() < 0.15 else ""
        selected = ", ".join(f"{column} AS {name}" for column, name in zip(columns, names, strict=True))
        text = f"SELECT {distinct}{selected} FROM {self._table}{where}{grouping}{ordering}{', '.join(names)}»{limit}"
        sql, for_duckdb = (re.sub("«(.*?)¦(.*?)»", form, text) for form in (r"\1", r"\2"))
        return Query(sql, for_duckdb, can_stream=not (is_grouped or distinct or order or limit))

    def _subquery(self, depth: int) -> str:
        limit = self._draw.choice(["", " ORDER BY 1 DESC LIMIT 40", " ORDER BY 1 OFFSET 40"])
        return f"SELECT {self._draw.choice(self._id_columns)} FROM {self._table} WHERE {self._filter(depth)}{limit}"

    def _filter(self, depth: int) -> str:
        """It keeps to the calls that the table has."""
        held = " AND time + duration + 3600 > stream_time()" if self._table == "calls" else ""
        return f"({self._condition(depth)}){held}"

    def _key(self) -> str:
        draw = self._draw
        id, number = draw.choice(self._id_columns), draw.choice(self._number_columns)
        kind = ["kind"] if self._table in KINDS else []
        named = f"CASE {number} % 3 WHEN 0 THEN 'none' WHEN 1 THEN {draw.choice([*kind, AWKWARD_TEXT])} END"
        return draw.choice([id, id, named, number, f"{id} % {draw.randint(2, 50)}", f"{number} > 1", *kind])

    def _aggregate(self) -> str:
        value = self._number(1)
        plain = [f"{function}({value})" for function in ("sum", "min", "max", "count")]
        return self._draw.choice([*plain, "count(*)", f"count(DISTINCT {self._key()})", f"avg({value} % 1000)"])

    def _number(self, depth: int) -> str:
        """Products stay within 128 bits, beyond which both DuckDB and Tidewater fail."""
        draw = self._draw
        if depth == 0 or draw.random() < 0.3:
            return draw.choice([*self._id_columns, *self._number_columns, f"({draw.randint(-3, 90)})«¦::HUGEINT»"])
        left, right = self._number(depth - 1), self._number(depth - 1)
        sums = [f"({left} + {right})", f"({left} - {right} * {draw.randint(-9, 999)})", f"(- {left})"]
        choices = [f"CASE WHEN {self._condition(0)} THEN {left} {draw.choice(['', f'ELSE {right}'])} END"] * (
            draw.random() < 0.3
        )
        return draw.choice(
            [
                *sums,
                *choices,
                f"coalesce({left}, {right})",
                f"«¦quotient»({left} «/¦,» {right})",
                f"«¦remainder»({left} «%¦,» {right})",
            ]
        )

    def _condition(self, depth: int) -> str:
        draw = self._draw
        id, negation = draw.choice(self._id_columns), draw.choice(["", "", "NOT "])
        some_ids = [
            draw.choice(draw.choice([self._ids, self._ids[:3], [-1, 2**64]])) for _ in range(draw.randint(1, 9))
        ]
        match draw.randrange(10 if depth else 6):
            case 0:
                return f"{self._number(2)} {draw.choice(['=', '<>', '!=', '<', '<=', '>', '>='])} {self._number(1)}"
            case 1:
                return f"{self._number(1)} {negation}BETWEEN {draw.randrange(3)} AND {self._number(1)}"
            case 2:
                return f"{id} = {some_ids[0]}"
            case 3:
                return f"{id} {negation}IN ({', '.join(map(str, some_ids))})"
            case 4 if draw.random() < 0.5:
                pattern = "".join(draw.choices("%%%_1347", k=draw.randint(1, 4)))
                return f"{id}«¦::VARCHAR» {negation}LIKE '{pattern}'"
            case 4:
                return f"starts_with({id}«¦::VARCHAR», '{str(draw.choice(self._ids))[: draw.randint(1, 10)]}')"
            case 5 if self._table == "subscribers":
                of_nulls = ["depth > 9", "depth IS NULL", "depth IN (2, 3)", "(depth > 3) IS NOT TRUE"]
                in_depths = f"score % 9 IN (SELECT depth FROM subscribers WHERE id % 1000 = {draw.randrange(1100)})"
                return negation + draw.choice(["flagged", in_depths, *of_nulls])
            case 5 if self._table in KINDS:
                kind = f"'{draw.choice(KINDS[self._table])}'"
                answered = ["answered"] if self._table == "calls" else []
                return negation + draw.choice(
                    [f"kind = {kind}", f"{kind} < kind", f"kind IN ({kind})", "kind LIKE '%e%'", *answered]
                )
            case 5 if draw.random() < 0.5:
                return f"weight * 0.1 + {draw.choice([0.2, 1])} {draw.choice(['=', '<', '>='])} 0.3"
            case 5:
                return f"{draw.choice(self._number_columns)} % 7 < 3"
            case 6:
                return f"{id} {negation}IN ({Generator(draw, self._ids)._subquery(depth - 1)})"
            case _:
                operator = draw.choice(["AND", "OR"])
                return f"{negation}({self._condition(depth - 1)} {operator} {self._condition(depth - 1)})"
