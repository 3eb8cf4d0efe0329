#!/usr/bin/env python3
# It runs only with --all.
"""With fields, a mass caller still loses points, and its alert, by ringing its victims again at other hours.

docs/suspicion.md says that ringing a stranger again costs no points while none of the caller's contacts has a level.
Each caller makes one-minute calls to its strangers, at random times of one day, and again on each of the next four.

With --control all calls are at one instant.
"""

import itertools
import random
from cluster import *

IS_CONTROL, DAY = "--control" in sys.argv[2:], 86_400
first, draw, seqs = (int(time.time()) // DAY - 5) * DAY, random.Random(1), itertools.count()
callers = dict(enumerate([16, 24, 40, 150] * 5, 1))
scores: dict[int, list[int]] = {caller: [] for caller in callers}
cluster = Cluster()
cluster.options = ["--window", "7d", "--workers", "1"]


def rows(sql: str, position: int) -> list[list[int]]:
    status, answer = cluster.call(f"/v1/query?min_cutoff={position}&wait_ms=60000", {"sql": sql}, timeout=90)
    assert status == 200, answer
    return answer["rows"]


with cluster:
    cluster.must_write([f"clock,0,insert,900,901,1,{int(time.time())}\n"])
    for day in range(5):
        calls = "".join(
            f"switch,{next(seqs)},insert,{caller},{caller * 1000 + n},1,{first + (not IS_CONTROL) * (day * DAY + draw.randrange(DAY))},60,,,,\n"
            for caller, count in callers.items()
            for n in range(count)
        )
        status, answer = cluster.call("/v1/updates", HEADER.strip() + ",duration,kind,answered,imei,cell\n" + calls)
        assert status == 200, answer
        for caller, score in rows("SELECT id, score FROM subscribers WHERE id < 100", answer["position"]):
            scores[caller].append(score)
        print(
            "the victims' highest score and level:",
            rows("SELECT max(score), max(level) FROM subscribers WHERE id >= 1000", answer["position"]),
        )
for caller, history in scores.items():
    print(f"{callers[caller]} victims: {history}")
fallen = sum(history != sorted(history) for history in scores.values())
lapsed = sum(any(a >= 500 > b for a, b in itertools.pairwise(history)) for history in scores.values())
verdict(
    fallen,
    f"of {len(callers)} mass callers, {fallen} lost points by ringing their victims again, and {lapsed} their alert",
)
