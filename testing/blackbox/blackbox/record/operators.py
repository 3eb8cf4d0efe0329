"""Operators: one copies the log a stretch at a time, some read it again slowly, and others watch checkpoints and epochs."""

import random
import re
import time
from itertools import count

from .gateway import exchange


class Operators:
    def __init__(self, run, writers):
        self.run, self.writers = run, writers
        self._marks = [0]  # where the stretches meet
        self._last_seen = {}

    def keep_copying(self):
        rng = random.Random(f"{self.run.seed}:log")
        while not self.run.stopping.wait(rng.uniform(0.2, 3)):
            self._copy_more(rng.choice(self.run.urls))

    def keep_rereading(self, name):
        """Reads several stretches at once, slowly enough for faults to catch it in the middle."""
        rng = random.Random(f"{self.run.seed}:{name}")
        while not self.run.stopping.wait(0.5):
            after, upto = sorted(rng.choices(self._marks, k=2))
            after, upto = rng.choice((0, after)), rng.choice((upto, self._marks[-1]))
            self._download(rng.choice(self.run.urls), after, upto, again=True, pace=self.run.slowly(rng))

    def copy_all(self, url):
        """Whether the last stretch arrived, and then the whole log at once."""
        return self._copy_more(url) and self._download(url, 0, self._marks[-1], whole=True)

    def watch(self, url):
        for turn in count():
            if self.run.stopping.wait(0.1):
                return
            self.all_saved(url)
            if turn % 10 == 0:
                seen, _ = exchange(url, "GET", f"/v1/timeline?after_ms={time.time_ns() // 10**6}", timeout=1)
                for epoch in (seen["body"] or {}).get("epochs", ()):
                    self._note_change("epoch", (url, epoch["epoch"]), seen, epoch)

    def all_saved(self, url):
        """Whether a checkpoint holds all that has been acknowledged."""
        seen, content = exchange(url, "GET", "/metrics", timeout=1)
        metrics = dict(re.findall(r"^tidewater_checkpoints?_(cutoff|failing) (\S+)$", content.decode(), re.MULTILINE))
        if len(metrics) < 2:
            return False
        state = {name: int(float(value)) for name, value in metrics.items()}
        self._note_change("checkpoint", url, seen, state)
        return state["cutoff"] >= self.writers.highest and not state["failing"]

    def _note_change(self, kind, key, seen, state):
        if self._last_seen.get(key) != state:
            self._last_seen[key] = state
            self.run.recording.add(kind, gateway=seen["gateway"], end=seen["end"], **state)

    def _copy_more(self, url):
        upto = self.writers.highest
        if arrived := self._download(url, self._marks[-1], upto):
            self._marks.append(upto)
        return arrived

    def _download(self, url, after, upto, whole=False, again=False, pace=None):
        path = f"/v1/log?cutoff={upto}" + f"&after={after}" * (not whole)
        seen, content = exchange(url, "GET", path, timeout=15, pace=pace)
        if seen.get("began_as") == 200:
            seen["file"] = self.run.recording.keep(content)
        self.run.recording.add("download", after=after, upto=upto, whole=whole, again=again, **seen)
        return seen["status"] == 200
