"""Readers: of scores, of analysts' answers, of exports and of the alert feed."""

import json
import random
import time
from collections import deque
from contextlib import suppress
from urllib.parse import urlencode

from .gateway import FAILURES, bearer, connect, exchange

PATHS = {
    "subscriber": "subscribers/{id}",
    "rings": "rings?limit={limit}",
    "status": "status?workers=true",
    "suspects": "suspects?limit={limit}",
    "community": "rings/{label}?limit={limit}",
    "ring_of": "subscribers/{id}/ring?limit={limit}",
    "contacts": "subscribers/{id}/contacts?from={start}&limit={limit}",
    "explanation": "subscribers/{id}/explanation?limit={limit}",
    "lookup": "lookup",
    "neighbourhoods": "neighbourhoods?limit={limit}",
    "pin": "pins",
    "export": "export/{table}",
}
TABLES = "subscribers", "owners", "edges", "rings"
SCORES = {"subscriber": 88, "rings": 6, "status": 6}
INVESTIGATIONS = {"suspects": 1} | dict.fromkeys(
    ("community", "ring_of", "contacts", "explanation", "lookup", "neighbourhoods"), 4
)


class Readers:
    def __init__(self, run, writers):
        self.run, self.writers = run, writers
        self._superstep = 0
        self._told = None
        self._labels = deque([0], maxlen=200)
        self._suspicious = deque([0], maxlen=500)

    def read(self, url, what, about, pace=None, **query):
        path = "/v1/" + PATHS[what].format(**about)
        path += ("&" if "?" in path else "?") + urlencode(query) if query else ""
        body = json.dumps({"ids": about["ids"]}) if "ids" in about else None
        method = "POST" if body or what == "pin" else "GET"
        seen, content = exchange(url, method, path, body, timeout=15 if what in ("pin", "export") else 4, pace=pace)
        if seen.get("began_as") == 200 and what == "export":
            seen["file"] = self.run.recording.keep(content)
        self.run.recording.add("read", what=what, about=about, query=query, **seen)
        self._superstep = max(self._superstep, seen["superstep"] or 0)
        if seen["status"] == 200 and what == "rings":
            self._labels.extend(ring["label"] for ring in seen["body"]["rings"])
        return seen

    def ask(self, name, urls, mixture, pause):
        """Most reads set no floor, so that a gateway gets no help in going forwards."""
        rng = random.Random(f"{self.run.seed}:{name}")
        while not self.run.stopping.wait(pause):
            (what,) = rng.choices(list(mixture), list(mixture.values()))
            floors = {}, {"min_superstep": self._superstep}, {"min_cutoff": self.writers.highest}
            (floor,) = rng.choices(floors, (70, 15, 15))
            self.read(rng.choice(urls), what, self._about(rng, what), wait_ms=500, **floor)

    def export(self, pause):
        rng = random.Random(f"{self.run.seed}:exports")
        while not self.run.stopping.wait(rng.uniform(0.5, 1.5) * pause):
            url = rng.choice(self.run.urls)
            self.read(url, "export", {"table": rng.choice(TABLES)})
            while not self.export_all(url) and not self.run.stopping.wait(0.2):
                url = rng.choice(self.run.urls)

    def export_slowly(self, name):
        rng = random.Random(f"{self.run.seed}:{name}")
        while not self.run.stopping.wait(rng.uniform(0.5, 3)):
            (table,) = rng.choices(TABLES, (2, 1, 4, 0))
            self.read(rng.choice(self.run.urls), "export", {"table": table}, pace=self.run.slowly(rng))

    def export_all(self, url, **floor):
        """Whether every table of one superstep arrived."""
        pinned = self.read(url, "pin", {}, **floor)
        if pinned["status"] != 200:
            return False
        pin = pinned["body"]["pin"]
        whole = all(self.read(url, "export", {"table": table}, pin=pin)["status"] == 200 for table in TABLES)
        exchange(url, "DELETE", f"/v1/pins/{pin}", timeout=1)
        return whole

    def follow_alerts(self):
        """Follows one feed from start to end, changing gateways every few seconds."""
        rng = random.Random(f"{self.run.seed}:alerts")
        while not self.run.stopping.wait(0.1):
            self._follow(rng.choice(self.run.urls), rng.uniform(1, 20))

    def finish_alerts(self, url):
        """Whether the feed has reached the last superstep that was read."""
        self._follow(url, 1)
        return (self._told or 0) >= self._superstep

    def _follow(self, url, seconds):
        until = time.monotonic() + seconds
        with suppress(*FAILURES):
            for event in self._feed(url, self._told):
                self.run.recording.add("alert", gateway=url, event=event)
                self._told = event["superstep"]
                if event["type"] == "alerts":
                    self._suspicious.extend(alert["id"] for alert in event["alerts"][:20])
                if time.monotonic() > until:
                    break

    def _feed(self, url, after):
        query = {"threshold": self.run.threshold} | ({} if after is None else {"after": after})
        with connect(url, timeout=8) as connection:
            connection.request("GET", "/v1/alerts?" + urlencode(query), headers=bearer())
            response = connection.getresponse()
            self.run.recording.add("follow", gateway=url, after=after, status=response.status)
            for line in response:
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    yield json.loads(line[5:])

    def _about(self, rng, what):
        population = self.run.population

        def subscriber():
            star, _ = rng.choice(population.stars(rng.randrange(population.substreams)))
            choices = population.number(population.someone(rng)), rng.choice(self._suspicious), star
            return rng.choices(choices, (55, 40, 5))[0]

        if what == "lookup":
            return {"ids": [subscriber() for _ in range(50)]}
        if what == "neighbourhoods":
            return {"ids": [subscriber() for _ in range(10)], "limit": 20}
        about = {
            "id": subscriber(),
            "label": rng.choice(self._labels),
            "limit": rng.choice((3, 20, 100)),
            "start": rng.choice((0, subscriber())),
        }
        return {name: value for name, value in about.items() if f"{{{name}}}" in PATHS[what]}
