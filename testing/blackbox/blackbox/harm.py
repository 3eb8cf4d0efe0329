"""Faults that one machine of benchmarks/machines can do to itself, some of them aimed at a moment.

Every machine draws the same schedule from the seed and carries out its own part, so two can fail together without
talking. It touches only processes that were started with the same DIR. Cutting power and networks is left to whoever
owns the machines.
"""

import json
import os
import random
import re
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

from . import disks
from .record.gateway import exchange

HOMES = {"gateway": (1, 2)}
ROLES = {"worker": 8, "coordinator": 6, "gateway": 2, "store": 1}
MOMENTS = "any", "migration", "checkpoint", "recovery", "resizing"
SECONDS_TO_RESTART = 1
FAULTS = "kill", "freeze", "kill all", "freeze all", "wipe", "old disk", "damaged disk", "full disk"
FAULTS_OF = {"worker": FAULTS, "gateway": ("kill", "freeze", "full disk")}


def schedule(seed, services, machines, begin, end):
    """Yields (time, machine, moment, role, fault, seconds). About half come in pairs."""
    rng, due = random.Random(seed), begin
    workers = range(services, machines) or range(services)  # with no machines of their own, they share the services'
    homes = HOMES | {"coordinator": range(services), "store": range(machines), "worker": workers}
    while (due := due + rng.uniform(12, 28)) < end - 20:
        moment = rng.choice(MOMENTS)
        first = "worker" if moment in ("checkpoint", "recovery") else None
        for number in range(2 if moment == "recovery" else rng.choice((1, 2))):
            role = first if first and number == 0 else rng.choices(list(ROLES), list(ROLES.values()))[0]
            fault = rng.choice(FAULTS_OF.get(role, ("kill", "freeze")))
            seconds = 12 if fault == "full disk" else rng.choice((1, 2.2, 4, 9))
            # The first of a pair causes the recovery that the second waits for.
            aim = "any" if moment == "recovery" and number == 0 else moment
            yield due, rng.choice(homes[role]), aim, role, fault, seconds


class Harm:
    def __init__(self, folder, urls, me, to_fill):
        self.folder, self.urls, self.me, self.to_fill = Path(folder), urls, me, to_fill
        self.disk = self.folder / os.environ.get("CLUSTER", "bench")
        self.copy = self.folder / "old-disk"

    def follow(self, seed, machines, begin, end):
        disks.make_room(self.to_fill)  # a power cut may have ended the last run while they were full
        if not self.copy.exists():
            self._copy_disk()
        for due, machine, moment, role, fault, seconds in schedule(seed, *machines, begin, end):
            if machine == self.me and due > time.time() - 5:
                time.sleep(max(0, due - time.time()))
                retired = self._retire() if moment == "resizing" else None
                self.strike(role, fault, seconds, moment if self._wait_for(moment) else "any")
                if retired:
                    time.sleep(5)
                    self._order(retired, False)

    def strike(self, role, fault, seconds, cue="any"):
        """Does one harm now, and prints a line for faults.jsonl."""
        if fault == "full disk":
            if self.to_fill:
                self._tell(role, fault, seconds, cue)
                with disks.full(self.to_fill):
                    time.sleep(seconds / 2)
                    _signal(_one_of(self._processes(role)), signal.SIGKILL)  # so that it must start on a full disk too
                    time.sleep(seconds / 2)
            return
        pids = self._processes(role)
        if fault in ("kill", "freeze"):
            pids = _one_of(pids)
        if not pids:
            return
        if fault.startswith("freeze"):
            _signal(pids, signal.SIGSTOP)
            self._tell(role, fault, seconds, cue)
            time.sleep(seconds)
            _signal(pids, signal.SIGCONT)
            return
        _signal(pids, signal.SIGKILL)
        self._tell(role, fault, SECONDS_TO_RESTART, cue)
        if fault == "damaged disk":
            disks.damage(self.disk)
        if fault in ("wipe", "old disk") and self.disk.exists():
            lost = self.disk.rename(self.folder / f"lost-{time.time_ns()}")
            if fault == "old disk" and self.copy.exists():
                self.copy.rename(self.disk)
            shutil.rmtree(self.copy, ignore_errors=True)
            lost.rename(self.copy)

    def _tell(self, role, fault, seconds, cue):
        now = time.time()
        line = {"machine": self.me, "role": role, "fault": fault, "cue": cue, "start": now, "end": now + seconds}
        with suppress(OSError):  # its own disk may be full
            print(json.dumps(line), flush=True)

    def _copy_disk(self):
        with suppress(OSError):  # files come and go meanwhile, and a torn copy is as good a fault as any
            shutil.copytree(self.disk, self.copy)

    def _wait_for(self, moment):
        """Whether the moment came within a few seconds."""
        if moment == "any":
            return True
        signs = {"migration": self._moves, "checkpoint": self._files, "resizing": self._resize}
        sign = signs.get(moment, self._epoch)
        before, deadline = sign(), time.time() + 6
        while time.time() < deadline:
            now = sign()
            if now == "recovering" or (before is not None and now is not None and now > before):
                return True
            before = now
            time.sleep(0.01)
        return False

    def _moves(self):
        return self._get("/v1/status?wait_ms=0").get("moves")

    def _files(self):
        return {(folder, name) for folder, _, names in os.walk(self.disk) for name in names}

    def _epoch(self):
        epochs = self._get(f"/v1/timeline?after_ms={time.time_ns() // 10**6}").get("epochs")
        return "recovering" if epochs and epochs[-1]["ready_ms"] is None else None

    def _resize(self) -> str | int | None:
        """A resize is a new epoch, or a further term of the present one."""
        return self._epoch() or self._get("/v1/status?wait_ms=0").get("term")

    def _retire(self):
        if workers := self._get("/v1/status?workers=true").get("workers"):
            name = random.choice(workers)["name"]
            self._order(name, True)
            return name
        return None

    def _order(self, name, retired):
        order = json.dumps({"worker": name, "retired": retired})
        any(exchange(url, "POST", "/v1/admin/retire", order, timeout=2)[0]["status"] == 200 for url in self.urls)

    def _get(self, path):
        return exchange(random.choice(self.urls), "GET", path, timeout=0.5)[0]["body"] or {}

    def _processes(self, role):
        """The pids that have a role, each with its parent's."""
        found = {}
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if _role((process / "cmdline").read_text().split("\0")) != role:
                    continue
                if f"DIR={self.folder}".encode() in (process / "environ").read_bytes().split(b"\0"):
                    found[int(process.name)] = int(re.search(r"PPid:\s*(\d+)", (process / "status").read_text())[1])
        return found


def _role(command):
    program = Path(command[0]).name
    if program == "tidewater":
        return next((word for word in command[1:] if word in ROLES), None)
    return "store" if program == "weed" else None


def _one_of(pids):
    """The process that only restarts the others is no victim."""
    leaves = [pid for pid in pids if pid not in pids.values()]
    return random.sample(leaves, min(1, len(leaves)))


def _signal(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)
