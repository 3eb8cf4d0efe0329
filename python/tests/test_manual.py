"""The questions in the manual's pages on queries and rules."""

import re
import time
from collections.abc import Callable
from itertools import permutations
from pathlib import Path

from conftest import Cluster

from tidewater import Alerts, Insert

TASKS = Path(__file__).parents[2] / "docs/tasks"
NOW, DAY = int(time.time()), 86_400
RING = FIRST, SECOND, THIRD = 447400123456, 447400123457, 447400123458
FAR, PREMIUM = 447400123999, 37120912345


def test_each_question_gets_its_answer(start: Callable[..., Cluster]) -> None:
    client = start("--window", "7d", "--programs", "suspicion,activity,recent").client()
    client.write(Insert(FIRST, PREMIUM, time=NOW - age, duration=1000, imei=7 + age, cell="LDS-0412") for age in (0, 1))
    client.write([Insert(SECOND, THIRD, time=NOW - 3 * DAY, kind="sms", imei=7, cell=5)])
    client.write(Insert(src, dst, 5, NOW - 4 * DAY) for src, dst in permutations(RING, 2))
    client.write(Insert(FAR, THIRD, time=NOW - days * DAY) for days in (3, 2, 1))
    client.flag(FIRST, reason="A SIM box")
    client.flag(SECOND)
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
        ["447", "371"],
        [FIRST],
        [FIRST, SECOND],
        [FIRST],
        [NOW - 1, NOW],
        [FIRST],
        [FIRST],
        [FIRST],
    ]

    page = (TASKS / "query.md").read_text(encoding="utf-8")
    questions = re.findall(r"^-- (.*)\n([^;]*;)", page, re.MULTILINE)
    for (question, sql), expected in zip(questions, first_columns, strict=True):
        assert [row[0] for row in client.query(sql).rows] == expected, question

    [[time_of_use]] = client.query(f"SELECT DISTINCT time_min FROM links WHERE subscriber = {SECOND}").rows
    assert NOW - 4 * DAY < time_of_use <= NOW - 3 * DAY

    [rule] = re.findall(r"wangiri --when '([^']*)'", (TASKS / "rules.md").read_text(encoding="utf-8"))
    events = client.alerts_where(rule)
    client.write(Insert(FAR, callee, time=NOW, duration=0) for callee in range(200))
    told = next(event for event in events if isinstance(event, Alerts))
    assert (told.time, [(it["id"], it["hour_unanswered"], it["matches"]) for it in told.alerts]) == (
        NOW,
        [(FAR, 200, True)],
    )
