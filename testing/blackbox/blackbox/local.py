"""A campaign on one machine: `tidewater up` with five seats and tokens, amid faults that leave nodes alive but unwell.

One more worker and one more gateway are started here, so that they can come back with a wrong clock or another store.
Beside each such fault, nodes are killed and frozen at random. Only processes of this cluster are touched.
"""

import ctypes
import json
import os
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from .record.gateway import exchange
from .record.run import Run
from .record.tokens import issue

DAY = 86_400
AT_FDCWD, RENAME_EXCHANGE = -100, 2
VICTIMS = {"worker": 5, "gateway": 3, "coordinator": 4}


class Local:
    FAULTS = (
        "stutter",
        "two stutter",
        "worker ahead",
        "worker behind",
        "gateway ahead",
        "gateway behind",
        "worker with an empty store",
        "worker with a stale store",
        "gateway with an empty store",
        "gateway with a stale store",
        "store blinks",
        "three coordinators frozen",
        "everything killed",
    )

    def __init__(self, folder, binary, port, window, memory_limit):
        self.folder, self.binary, self.window = Path(folder).absolute(), binary, window
        self.dir, self.tokens = self.folder / "cluster", self.folder / "tokens"
        self.store = self.dir / "data/store"
        self.urls = [f"http://127.0.0.1:{port + offset}" for offset in (999, 0, 1)]  # imports begin with the first
        self.audits = [self.folder / "extra.audit", *(self.dir / f"data/gateway-{n}.audit" for n in range(2))]
        limit = ["--memory-limit", memory_limit] if memory_limit else []
        config = ["--config", self.dir / "tidewater.toml"]
        self.commands = {
            "up": ["up", "--dir", self.dir, "--port", port, "--coordinators", "5", "--window", f"{window}s", *limit],
            "worker": ["worker", *config, "--name=extra", "--machine=extra", "--dir", self.folder / "extra", *limit],
            "gateway": ["gateway", *config, f"--listen=127.0.0.1:{port + 999}", "--audit", self.audits[0]],
        }
        self.commands["up"] += ["--take-old-calls", "--programs", "fraud", "--config", self.folder / "tokens.toml"]
        self.children, self.faults = {}, []

    def record(self, seed, subscribers, rate, duration, faults):
        """Leaves the record in `record`, beside the cluster's files."""
        self.folder.mkdir(parents=True)
        source = Path(__file__).with_name("wrong_clock.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.folder / "wrong_clock.so", source], check=True)
        os.environ["TIDEWATER_TOKEN"] = issue(self.binary, self.tokens, "recorder", "admin")
        (self.folder / "tokens.toml").write_text(f'[gateway]\ntokens = "{self.tokens}"\n')
        try:
            self._start_all()
            run = Run(self.folder / "record", self.urls, self.binary, seed, subscribers, self.window, self.tokens, 0.2)
            signal.signal(signal.SIGTERM, lambda *_: run.stopping.set())
            with ThreadPoolExecutor(2) as pool:
                harms = [pool.submit(self._sicken, run, faults), pool.submit(self._strike, run)]
                try:
                    run.record(rate, duration)
                finally:
                    run.stopping.set()
                    run.loaded.set()
                    self._add_to_record(run.recording.folder)
            for harm in harms:
                harm.result()
            subprocess.run([self.binary, "verify", "--url", self.urls[1]], check=True)
        finally:
            for child in self.children.values():
                child.terminate()
                child.wait()

    def _add_to_record(self, record):
        (record / "faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in self.faults))
        for number, audit in enumerate(self.audits):
            shutil.copy(audit, record / f"gateway-{number}.audit")

    def _start(self, name, *options, **environment):
        if old := self.children.get(name):
            old.kill()
            old.wait()
        with (self.folder / f"{name}.log").open("a") as log:
            command = [str(word) for word in (self.binary, *self.commands[name], *options)]
            self.children[name] = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | environment)

    def _start_all(self):
        (self.dir / "cluster.json").unlink(missing_ok=True)
        self._start("up")
        while not (self.dir / "cluster.json").exists() or exchange(self.urls[1], "GET", "/readyz")[0]["status"] != 200:
            if self.children["up"].poll() is not None:
                raise RuntimeError(f"`up` has ended: see {self.folder}/up.log")
            time.sleep(0.2)
        self._start("worker")
        self._start("gateway")

    def _nodes(self, *roles):
        with suppress(FileNotFoundError):
            nodes = json.loads((self.dir / "cluster.json").read_text())["nodes"]
            return [node for node in nodes if node["role"] in roles and node["pid"]]
        return []

    def _signal(self, nodes, number):
        """A pid in the report may have ended, and been given to somebody else."""
        for node in nodes:
            with suppress(OSError):
                if str(self.dir) in Path(f"/proc/{node['pid']}/cmdline").read_text():
                    os.kill(node["pid"], number)

    @contextmanager
    def _noting(self, role, fault, *names):
        start = time.time()
        yield
        for name in names:
            self.faults.append({"machine": name, "role": role, "fault": fault, "start": start, "end": time.time()})
            print(json.dumps(self.faults[-1]), flush=True)

    def _strike(self, run):
        """Kills and freezes, but thaws no coordinator, since `replicas` counts on three staying frozen."""
        rng = random.Random(f"{run.seed}:strikes")
        run.loaded.wait()
        while not run.stopping.wait(rng.uniform(4, 12)):
            (role,) = rng.choices(list(VICTIMS), list(VICTIMS.values()))
            fault, seconds = rng.choice(("kill", "kill", "freeze")), rng.choice((1, 2.2, 4))
            if nodes := self._nodes(role):
                node = rng.choice(nodes)
                if fault == "freeze" and role != "coordinator":
                    self._freeze([node], seconds)
                else:
                    with self._noting(role, "kill", node["name"]):
                        self._signal([node], signal.SIGKILL)

    def _freeze(self, nodes, seconds):
        self._signal(nodes, signal.SIGSTOP)
        with self._noting(nodes[0]["role"], "freeze", *(node["name"] for node in nodes)):
            time.sleep(seconds)
        self._signal(nodes, signal.SIGCONT)

    def _sicken(self, run, faults):
        rng = random.Random(f"{run.seed}:faults")
        run.loaded.wait()
        while faults:
            for fault in rng.sample(faults, len(faults)):
                if run.stopping.wait(3):
                    return
                if fault.endswith("stutter"):
                    self._stutter(rng, run, rng.sample(self._nodes("worker"), 1 if fault == "stutter" else 2))
                elif fault == "store blinks":
                    self._blink(rng, run)
                elif fault == "three coordinators frozen":
                    self._freeze(rng.sample(self._nodes("coordinator"), 3), 8)
                elif fault == "everything killed":
                    self._kill_everything()
                else:
                    self._misconfigure(run, fault)

    def _stutter(self, rng, run, nodes):
        """Stops workers for most of the time, but never for as long as the failure timeout."""
        until, stopped = time.monotonic() + 22, rng.choice((0.3, 0.9, 1.6))
        with self._noting("worker", f"stutter {stopped}", *(node["name"] for node in nodes)):
            while time.monotonic() < until and not run.stopping.wait(stopped / 9):
                self._signal(nodes, signal.SIGSTOP)
                time.sleep(stopped)
                self._signal(nodes, signal.SIGCONT)

    def _blink(self, rng, run):
        """Swaps the store with a plain file and back, so that every use of it fails, and none makes a new one."""
        file, until = self.dir / "data/no-store", time.monotonic() + 20
        file.touch()
        rename = ctypes.CDLL(None, use_errno=True).renameat2
        with self._noting("store", "blink", "store"):
            while time.monotonic() < until and not run.stopping.is_set():
                for _ in range(2):
                    if rename(AT_FDCWD, bytes(file), AT_FDCWD, bytes(self.store), RENAME_EXCHANGE):
                        raise OSError(ctypes.get_errno(), "the store could not be swapped")
                    time.sleep(rng.choice((0.02, 0.2, 1, 3)))

    def _kill_everything(self):
        with self._noting("machine", "kill all", "all"):
            nodes = self._nodes(*VICTIMS)
            for child in self.children.values():
                child.kill()
            self._signal(nodes, signal.SIGKILL)
            self._start_all()

    def _misconfigure(self, run, fault):
        role = fault.split()[0]
        with self._noting(role, fault, "extra"):
            if fault.endswith("store"):
                other = self.folder / f"store-{time.time_ns()}"
                other.mkdir()
                if "stale" in fault:
                    with suppress(OSError):  # files come and go meanwhile
                        shutil.copytree(self.store, other, dirs_exist_ok=True)
                self._start(role, "--store", other)
            else:
                offset = 2 * DAY if fault.endswith("ahead") else -2 * DAY
                self._start(role, LD_PRELOAD=str(self.folder / "wrong_clock.so"), CLOCK_OFFSET=str(offset))
            run.stopping.wait(15 if fault.endswith("store") else 9)
            self._start(role)
