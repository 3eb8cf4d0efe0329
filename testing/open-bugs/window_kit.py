"""What the scenes about the window share: a replay of history, and a cluster that is started by hand."""

import itertools
import random
from by_hand import *

DAY = 86_400
WEEK = 7 * DAY
START = 1_700_000_000
numbers = itertools.count(1)


def calls(times):
    """A row for each time. Each is a new edge, so the graph has as many edges as calls that count."""
    return [f"replay,{n},insert,{n // 4},{(1 << 40) + n % 50_021},1,{time}\n" for time, n in zip(times, numbers)]


def send(cluster, rows, batch_rows=10_000):
    """Returns the acknowledgements."""
    answers = []
    for first in range(0, len(rows), batch_rows):

        def attempt():
            code, answer = cluster.write(rows[first : first + batch_rows])
            assert code in (0, 200, 429, 503), (code, answer)
            return code == 200 and answer

        answers.append(until(attempt, 60))
        assert answers[-1], "a batch was not taken"
    return answers


class Scene(ByHand):
    def begin(self, names, *flags):
        for number in (0, 1):
            self.coordinator(number, "--dir", self.folder / f"witness-{number}")
            self.gateway(number)
        for name in names:
            self.worker(name, *flags)

    def now(self, gateway=0):
        """The status, or an empty one."""
        code, status = self.call("/v1/status?workers=true&wait_ms=300", timeout=5, gateway=gateway)
        return status if code == 200 else {}


def file_of_calls(cluster, name, times):
    file = cluster.folder / name
    file.write_text(
        "src,dst,time\n" + "".join(f"{n // 4 + 1},{(1 << 40) + n},{time}\n" for time, n in zip(times, numbers))
    )
    return file


def run_import(cluster, file):
    """Returns the exit code, and the status afterwards."""
    done = cluster.run(
        "import", file, "--url", cluster.url, "--rejects", cluster.folder / f"rejects-{next(numbers)}.csv"
    )
    print(f"importing {file.name} gave {done.returncode}: {done.stdout.strip()} {done.stderr.strip()[:200]}")
    return done.returncode, cluster.status(cluster.must_write(["probe,0,unflag,1,,,\n"]))
