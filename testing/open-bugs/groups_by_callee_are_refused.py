#!/usr/bin/env python3
"""The manual's own "Whom have both of these numbers called?" gets 422 once the two have rung 100,000 numbers between them.

docs/queries.md says that groups by `id` or `src` do not count against the 100,000, nor those of `edges` by `dst` if no
time is read. They do count if the condition names callers, or in a walk.

With --control each caller has a tenth as many callees.
"""

from answers_kit import IS_CONTROL, Desk, insert, verdict

A, B, HUB, FIRST = 447_400_123_456, 447_400_123_457, 447_400_123_458, 447_500_000_000
SIZE = 5_100 if IS_CONTROL else 51_000
WANTED = {
    f"SELECT dst FROM edges WHERE src IN ({A}, {B}) GROUP BY dst HAVING count(*) = 2": [[FIRST + SIZE - 1]],
    "SELECT dst FROM edges WHERE src IN (SELECT id FROM subscribers WHERE flagged) GROUP BY dst HAVING count(*) >= 2": [
        [FIRST + SIZE - 1]
    ],
    f"SELECT id FROM neighbours({HUB}, hops => 1) GROUP BY id LIMIT 1": [[HUB]],
}

with Desk("--workers", 2) as desk:
    callees = {A: range(SIZE), B: range(SIZE - 1, 2 * SIZE), HUB: range(2 * SIZE)}
    desk.send(
        [insert(src, FIRST + n) for src in callees for n in callees[src]]
        + [{"op": "flag", "src": src} for src in (A, B)]
    )
    wrong = 0
    for sql, rows in WANTED.items():
        status, answer = desk.query(sql)
        assert status in (200, 422), (status, answer)
        print(sql, "->", status, answer.get("rows", answer.get("detail")))
        wrong += answer.get("rows") != rows
    verdict(
        wrong, f"{wrong} of {len(WANTED)} queries with an answer of one row were refused for groups that do not count"
    )
