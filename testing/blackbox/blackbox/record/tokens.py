"""Clients with tokens of their own: one that is revoked, one that trespasses, a greedy one and a modest one."""

import json
import random
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import count
from pathlib import Path

from .gateway import FAILURES, bearer, connect, exchange
from .writers import as_json

NEVER = f"/v1/subscribers/1?min_cutoff={2**60}&wait_ms=20000"
STRAY = 998_000_000_000  # no request that flags this number may be applied, so the model knows nothing of it


def issue(binary, file, name, role):
    command = [binary, "token", name, "--role", role, "--tokens", file]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip()


def stray_flag(source, seq):
    return as_json([[source, seq, "flag", STRAY, None, None, None]])


class Tokens:
    def __init__(self, run):
        self.run, self.file = run, Path(run.tokens)
        roles = {"greedy": "reader", "modest": "reader", "rival": "admin"}
        self._tokens = {name: issue(run.binary, self.file, name, role) for name, role in roles.items()}
        self._for_good = self.file.read_text()

    def jobs(self):
        return [(self.keep_revoking,), (self.keep_trespassing,), (self.be_greedy,), (self.be_modest,)]

    def keep_revoking(self):
        for number in count():
            token = issue(self.run.binary, self.file, f"leaver-{number}", "writer")
            if self.run.stopping.wait(2.5):
                return
            with ThreadPoolExecutor(3 * len(self.run.urls)) as pool:
                waiting = [pool.submit(exchange, url, "GET", NEVER, timeout=30, token=token) for url in self.run.urls]
                feed = "/v1/alerts?threshold=1000"
                feeds = [pool.submit(self._follow, url, feed, token) for url in self.run.urls]
                time.sleep(0.5)
                draft = self.file.with_suffix(".new")
                draft.write_text(self._for_good)
                draft.replace(self.file)
                revoked = time.monotonic()
                time.sleep(2)
                for url in self.run.urls:
                    for request in ("GET", "/v1/rings"), ("POST", "/v1/updates", stray_flag(f"leaver-{number}", 0)):
                        seen, _ = exchange(url, *request, timeout=3, token=token)
                        self.run.recording.add("revoked", what="new", revoked=revoked, **seen)
                for read in waiting:
                    self.run.recording.add("revoked", what="waiting", revoked=revoked, **read.result()[0])
                for feed in feeds:
                    self.run.recording.add("revoked", what="feed", revoked=revoked, **feed.result())

    def keep_trespassing(self):
        """`clock` has an owner before any of these clients starts."""
        rng = random.Random(f"{self.run.seed}:trespass")
        attempts = [
            ("rival", "/v1/updates", stray_flag("clock", 1)),
            ("rival", "/v1/sources/close", json.dumps({"source": "clock", "below": 2**40})),
            ("modest", "/v1/updates", stray_flag("modest", 1)),
        ]
        self.run.stopping.wait(2)
        while not self.run.stopping.wait(0.2):
            who, path, body = rng.choice(attempts)
            seen, _ = exchange(rng.choice(self.run.urls), "POST", path, body, timeout=3, token=self._tokens[who])
            self.run.recording.add("trespass", who=who, path=path, **seen)

    def be_greedy(self):
        """Asks for more pins, waiting reads, feeds and exports than it may have, and reads none of them."""
        rng, token = random.Random(f"{self.run.seed}:greed"), self._tokens["greedy"]
        paths = [NEVER] * 300 + ["/v1/alerts?threshold=1"] * 24 + ["/v1/export/edges", "/v1/suspects?limit=1024"] * 20
        while not self.run.stopping.wait(3):
            url = rng.choice(self.run.urls)
            self._hoard_pins(url, token)
            with ExitStack() as held, suppress(*FAILURES):
                for path in paths:
                    held.enter_context(connect(url, 2)).request("GET", path, headers=bearer(token))
                self.run.stopping.wait(5)

    def be_modest(self):
        rng, token = random.Random(f"{self.run.seed}:modest"), self._tokens["modest"]
        self.run.stopping.wait(2)
        while not self.run.stopping.wait(0.2):
            path = rng.choice(("/v1/rings?limit=1", "/v1/suspects?limit=1", f"/v1/rings?min_cutoff={2**60}&wait_ms=50"))
            seen, _ = exchange(rng.choice(self.run.urls), "GET", path, timeout=40, token=token)
            self.run.recording.add("bystander", path=path, **seen)

    def _hoard_pins(self, url, token):
        """Pins that all still work after the last was given were held at once."""
        asked = [exchange(url, "POST", "/v1/pins", timeout=3, token=token)[0] for _ in range(4)]
        pins = {seen["body"]["pin"] for seen in asked if seen["status"] == 200}
        used = Counter(exchange(url, "GET", f"/v1/export/rings?pin={pin}", token=token)[0]["status"] for pin in pins)
        for pin in pins:
            exchange(url, "DELETE", f"/v1/pins/{pin}", timeout=3, token=token)
        self.run.recording.add("greed", pins=used[200], refusals=[seen for seen in asked if seen["status"] == 429])

    def _follow(self, url, path, token):
        """Follows a feed for as long as a waiting read would wait."""
        seen, until = {"gateway": url, "outlasted": False}, time.monotonic() + 20
        with suppress(*FAILURES), connect(url, 30) as connection:
            connection.request("GET", path, headers=bearer(token))
            response = connection.getresponse()
            seen["began_as"] = response.status
            while not seen["outlasted"] and response.readline():
                seen["outlasted"] = time.monotonic() > until
        return seen | {"end": time.monotonic()}
