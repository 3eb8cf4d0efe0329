"""What the scripts about analysts' answers share: a cluster with the default programs, and short ways to write and ask."""

import sys
import time

sys.dont_write_bytecode = True
from cluster import Cluster, until, verdict  # noqa: E402

IS_CONTROL = "--control" in sys.argv[2:]


def insert(src, dst, **more):
    return dict(op="insert", src=src, dst=dst, **more)


class Desk(Cluster):
    def __init__(self, *options, **more):
        super().__init__(*options, **more)
        del self.options[:2]  # Cluster asks for `fraud`.
        self.seq, self.position, self.past = 0, 0, self.dir / "past"

    def send(self, updates):
        """Writes the updates, and waits until reads show them."""
        for start in range(0, len(updates), 10_000):
            batch = [
                dict(update, source="switch", seq=self.seq + n)
                for n, update in enumerate(updates[start : start + 10_000])
            ]
            self.seq += len(batch)
            for _ in range(300):
                status, answer = self.call("/v1/updates", {"updates": batch})
                if status not in (0, 429, 503):
                    break
                time.sleep(0.2)
            assert status == 200, (status, answer)
            self.position = answer["position"]
        assert self.status(self.position)

    def query(self, sql, **options):
        return self.call("/v1/query", {"sql": sql}, timeout=60, **options)

    def rows(self, sql):
        status, answer = self.query(sql)
        assert status == 200, (sql, status, answer)
        return answer["rows"]

    def must_run(self, *arguments):
        outcome = self.run(*arguments, "--url", self.url)
        assert outcome.returncode == 0, outcome
        return outcome.stdout
