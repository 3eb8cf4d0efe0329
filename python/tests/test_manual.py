"""The questions in the manual's page on queries."""

import re
import time
from collections.abc import Callable
from itertools import permutations
from pathlib import Path

from conftest import Cluster

from tidewater import Insert

NOW, DAY = int(time.time()), 86_400
RING = FIRST, SECOND, THIRD = 447400123456, 447400123457, 447400123458
FAR, PREMIUM = 447400123999, 37120912345


def test_each_question_gets_its_answer(start: Callable[..., Cluster]) -> None:
    client = start("--window", "7d", "--programs", "suspicion").client()
    client.write([Insert(FIRST, PREMIUM, time=NOW), Insert(FIRST, PREMIUM, time=NOW)])
    client.write(Insert(src, dst, 5, NOW - 4 * DAY) for src, dst in permutations(RING, 2))
    client.write(Insert(FAR, THIRD, time=NOW - days * DAY) for days in (3, 2, 1))
    client.flag(FIRST, SECOND)
    scores = {found.id: found.score for found in client.lookup([THIRD, FAR, PREMIUM]).subscribers}
    suspects = sorted(scores, key=lambda id: (-scores[id], id))
    first_columns = [
        suspects,
        suspects,
        [0, 1, 2],
        [FIRST],
        [FIRST],
        [THIRD],
        [THIRD],
        [FIRST],
        sorted({score // 100 * 100 for score in scores.values()}),
    ]

    page = (Path(__file__).parents[2] / "docs/queries.md").read_text(encoding="utf-8")
    questions = re.findall(r"^-- (.*)\n([^;]*;)", page, re.MULTILINE)
    for (question, sql), expected in zip(questions, first_columns, strict=True):
        assert [row[0] for row in client.query(sql).rows] == expected, question
