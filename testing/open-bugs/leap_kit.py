"""A windowed cluster that trims its log at once, and ways to move it on."""

import itertools
import random

from by_hand import *

DAY = 86_400
START = int(time.time()) - 100 * DAY
WINDOW = ["--workers", 1, "--window", "7d"]
SEQS = itertools.count()


class Trimming(Cluster):
    def __init__(self) -> None:
        super().__init__(*WINDOW, "--trim-after", "10ms", "--checkpoint-interval", "100ms")

    def send(self, rows: list[str]) -> int:
        position = until(lambda: (reply := self.write(rows))[0] == 200 and reply[1]["position"], 40)
        assert position
        return position

    def calls(self, callers: range, date: int) -> int:
        return self.send([f"s,{next(SEQS)},insert,{n},{n + 1},1,{date}\n" for n in callers])

    def outgrow_base(self) -> None:
        position = self.send(
            [f"m,{next(SEQS)},{op},{n},,,\n" for n in range(10_000, 14_000) for op in ("flag", "unflag")]
        )
        until(lambda: self.status(position) and self.metric("checkpoint_cutoff") >= position, 10, 0.05)

    def trim(self, limit_s: float = 25) -> bool:
        """Fills the local log's segment, and says whether all that came before has then been trimmed."""
        padding = "".join(
            f"large,{n},expire,{random.getrandbits(62)},{random.getrandbits(62)},,\n" for n in range(10_000)
        )
        first, *_ = [self.send([padding]) for _ in range(200)]
        return until(
            lambda: self.outgrow_base() or self.call(f"/v1/log?after={first}&cutoff={first + 1}")[0] == 410, limit_s
        )
