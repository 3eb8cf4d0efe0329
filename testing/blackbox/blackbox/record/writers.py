"""Writers. Each sends one batch until it is acknowledged, and only then the next."""

import json
import random
import re
import subprocess
import threading
import time
from contextlib import ExitStack
from itertools import count, cycle

from .gateway import exchange

COLUMNS = "source", "seq", "op", "src", "dst", "weight", "time"


def as_csv(columns, rows):
    return "".join(",".join("" if cell is None else str(cell) for cell in row) + "\n" for row in [columns, *rows])


def as_json(rows):
    updates = [{name: cell for name, cell in zip(COLUMNS, row, strict=True) if cell is not None} for row in rows]
    return json.dumps({"updates": updates})


class Writers:
    def __init__(self, run):
        self.run = run
        self.highest = 0
        self._imported: set[tuple[int, int, int]] = set()
        self._turns = [threading.Lock() for _ in range(run.population.substreams)]
        self._names = count()
        self._noting = threading.Lock()

    def stream(self, substream, rate):
        rng = substream.rng
        while not self.run.stopping.is_set():
            size = rng.choices((1, 20, 100, 2000), (10, 50, 39.8, 0.2))[0]
            due = time.monotonic() + size / rate
            with self._turns[substream.substream]:
                if rng.random() < 0.02:
                    rows, bad_row = substream.bad_batch()
                    self._attempt(rng, self._declare(rows, bad_row=bad_row), rows)
                self.send(rng, substream.batch(size))
                if not self.run.abandoned.is_set() and (closing := substream.closing()):
                    self._close(self.run.urls[substream.substream % len(self.run.urls)], *closing)
            self.run.stopping.wait(max(0.001, due - time.monotonic()))

    def keep_time_and_import(self, rows_each):
        """The last substream moves stream time, and now and then imports a file. It never does both at once."""
        run, population = self.run, self.run.population
        rng = random.Random(f"{run.seed}:imports")
        began = time.monotonic()
        while not run.stopping.wait(2):
            self.tick(rng, population.began + int(time.monotonic() - began))
            if rng.random() < run.import_chance:
                calls = [population.call(rng, population.substreams - 1) for _ in range(rows_each)]
                self.import_file(rng, population.dated(rng, calls, population.window // 4))

    def tick(self, rng, now):
        """Moves stream time while no other batch is unanswered."""
        with ExitStack() as turns:
            for turn in self._turns:
                turns.enter_context(turn)
            self.send(rng, [["clock", now, "insert", 1000, 1001, 1, now]])
            self.run.population.stream_time = now

    def send(self, rng, rows):
        name = self._declare(rows)
        while not self._attempt(rng, name, rows, hang_up=rng.random() < 0.02):
            if self.run.abandoned.wait(0.05):
                return
        if rng.random() < 0.02:
            self._attempt(rng, name, rows)

    def import_file(self, rng, calls):
        """Imports with `tidewater import`, which is cut short or repeated at random, with and without --bulk."""
        if rng.random() < 0.7:
            calls = [call for call in calls if (call[0], call[1], call[3]) not in self._imported]
        name = next(self._names)
        rows = [["import", f"{name}:{number}", "insert", *call] for number, call in enumerate(calls)]
        self.run.recording.add("batch", name=name, rows=rows, bad_row=None, whole=False)
        file = self.run.recording.folder / f"import-{name}.csv"
        file.write_text(as_csv(COLUMNS[3:], calls))
        keys = {(src, dst, when) for src, dst, _, when in calls}
        # Random calls may equal those of an earlier file, and each is a call of its own.
        options = [] if keys.isdisjoint(self._imported) else ["--anyway"]
        oldest = self.run.population.stream_time - self.run.population.window
        self._imported = keys | {key for key in self._imported if key[2] >= oldest}
        patience = rng.choice((rng.uniform(0.02, 0.2), 60))
        # The streams have other calls of the same seconds.
        options.append("--not-streamed")
        while not self._import(rng, name, [file, *options], patience) or rng.random() < 0.25:
            patience = 60
            if self.run.abandoned.wait(0.05):
                break
        file.unlink()

    def _import(self, rng, name, arguments, patience):
        command = [self.run.binary, "import", *arguments, "--url", ",".join(self.run.urls)]
        command += ["--bulk"] * (rng.random() < 0.7)
        seen = {"start": time.monotonic(), "status": None, "body": None, "was_memory_full": False}
        has_ended = threading.Event()
        threading.Thread(target=self._watch_memory, args=(seen, has_ended), daemon=True).start()
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=patience, check=False)
            seen["said"] = done.stdout + done.stderr
            if done.returncode == 0:
                seen |= {"status": 200, "body": {"position": int(re.search(r"position (\d+)", seen["said"])[1])}}
        except subprocess.TimeoutExpired:
            seen["failure"] = "killed"
        has_ended.set()
        return self._note(name, seen | {"end": time.monotonic()})

    def _watch_memory(self, seen, has_ended):
        """The command keeps its refusals to itself, though they move the window like any others."""
        for url in cycle(self.run.urls):
            if has_ended.wait(0.25):
                return
            status, _ = exchange(url, "GET", "/v1/status?min_superstep=0&wait_ms=0", timeout=1)
            if status["status"] == 200 and status["body"]["memory_full"]:
                seen["was_memory_full"] = True

    def _close(self, url, below, row):
        """Neither request is recorded, so if the row with a closed id were applied, it would show as a stray flag."""
        seen, _ = exchange(url, "POST", "/v1/sources/close", json.dumps({"source": row[0], "below": below}), timeout=3)
        if seen["status"] == 200:
            exchange(url, "POST", "/v1/updates", as_json([row]), timeout=3)

    def _declare(self, rows, bad_row=None):
        name = next(self._names)
        self.run.recording.add("batch", name=name, rows=rows, bad_row=bad_row, whole=True)
        return name

    def _attempt(self, rng, name, rows, hang_up=False):
        body = (as_csv(COLUMNS, rows), "text/csv") if rng.random() < 0.5 else (as_json(rows), "application/json")
        seen, _ = exchange(rng.choice(self.run.urls), "POST", "/v1/updates", *body, timeout=3, hang_up=hang_up)
        return self._note(name, seen)

    def _note(self, name, seen):
        self.run.recording.add("write", batch=name, **seen)
        if seen["status"] == 200:
            with self._noting:
                self.highest = max(self.highest, seen["body"]["position"])
        return seen["status"] == 200
