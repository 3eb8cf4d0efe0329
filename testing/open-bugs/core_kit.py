"""What the scenes about workers share: a cluster that is started by hand, and a graph of a chosen size."""

import itertools
import random
from by_hand import *


class Scene(ByHand):
    batches, draw = itertools.count(), random.Random(1).randrange

    def begin(self, names, *flags):
        for number in (0, 1):
            self.coordinator(number, "--dir", self.folder / f"witness-{number}")
            self.gateway(number)
        for name in names:
            self.worker(name, *flags)
        self.await_running()

    def now(self, gateway=0):
        """The status, or an empty one."""
        code, status = self.call("/v1/status?workers=true&wait_ms=300", timeout=5, gateway=gateway)
        return status if code == 200 else {}

    def fill_until(self, is_enough, subscribers=1_000_000, limit_s=100):
        """Sends random calls until the status satisfies is_enough. Returns that status."""
        draw, deadline = self.draw, time.monotonic() + limit_s
        for batch in self.batches:
            rows = [
                f"fill,{batch * 10_000 + row},insert,{draw(subscribers)},{draw(subscribers)},1,\n"
                for row in range(10_000)
            ]
            code, answer = self.write(rows)
            status = self.status(answer["position"], 20) if code == 200 else self.now()
            if status and is_enough(status):
                return status
            assert time.monotonic() < deadline, "the graph did not reach its size"

    def fill_memory(self, mebibytes):
        """Fills until every worker keeps about so much, also after a rest in which it gives back what it can."""
        has = lambda size: (
            lambda status: status["memory_full"] or min(it["resident_bytes"] for it in status["workers"]) > size << 20
        )
        for _ in range(12):
            self.fill_until(has(mebibytes + 8))
            time.sleep(5)
            assert self.shows_an_update(20)
            if has(mebibytes)(self.status()):
                return
        raise AssertionError("the workers' memory did not fill")
