#!/usr/bin/env python3
"""The workers' memory in bytes an edge, settled and at its peak, through the life of a cluster with a week's window.

The steps are `import`, `stream`, `kill` (one worker, which comes back), `restart` (everything), `shrink` (a quarter of
the workers freeze for good), `churn` (the window moves on by --replacements weeks) and `verify`.
A cluster in --dir is kept, so a later run can start with `restart`.

--budget also says which code allocated the bytes. It needs llvm-symbolizer, and a binary from
`cargo build --features tikv-jemallocator/profiling`.
"""

import argparse
import json
import math
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SAMPLE_PAUSE_S = 0.05
# Freed memory goes back to the system within two seconds.
SETTLING_S = 4
WEEK_S = 7 * 86_400
# For each subscriber, in the generator's stream for a window.
CALLS_A_WEEK = 15
# These only hold what others put in them, so their callers are charged.
CONTAINERS = re.compile(r"^(graph::(lists|column|pages|slot_set|parts)|model::|engine::peers::messages)")


class Cluster:
    """A cluster under `tidewater up`, and a record of its workers' anonymous resident memory."""

    def __init__(self, options, folder):
        self.options, self.folder = options, folder
        self.url = f"http://127.0.0.1:{options.port}"
        self.log = (folder / "log").open("a")
        self.up, self.frozen, self.samples = None, [], []
        threading.Thread(target=self.keep_sampling, daemon=True).start()

    def start(self):
        environment = {"TIDEWATER_PROGRAMS": "fraud", **os.environ}
        if self.options.budget:
            profiling = f"prof:true,lg_prof_sample:16,lg_prof_interval:26,prof_prefix:{self.folder}/heap"
            environment["MALLOC_CONF"] = ",".join(filter(None, [environment.get("MALLOC_CONF"), profiling]))
        command = [self.options.binary, "up", "--dir", self.folder / "cluster", "--port", self.options.port]
        command += ["--workers", self.options.workers, "--replicas", self.options.replicas, "--window", "7d"]
        self.up = subprocess.Popen(map(str, command), stdout=self.log, stderr=self.log, env=environment)
        self.wait_for(lambda status: status.get("superstep"))

    def stop(self):
        for pid in self.frozen:
            os.kill(pid, signal.SIGKILL)
        if self.up:
            self.up.terminate()
            self.up.wait()
        self.up, self.frozen = None, []

    def workers(self):
        tasks = Path(f"/proc/{self.up.pid}/task").iterdir()
        children = [int(pid) for task in tasks for pid in (task / "children").read_text().split()]
        running = (pid for pid in children if pid not in self.frozen)
        return [pid for pid in running if "worker" in Path(f"/proc/{pid}/cmdline").read_text().split("\0")]

    def keep_sampling(self):
        while True:
            try:
                pages = {pid: Path(f"/proc/{pid}/statm").read_text().split() for pid in self.workers()}
                page = os.sysconf("SC_PAGE_SIZE")
                self.samples.append({pid: (int(it[1]) - int(it[2])) * page for pid, it in pages.items()})
            except (OSError, AttributeError):
                pass  # A process has just ended.
            time.sleep(SAMPLE_PAUSE_S)

    def user_seconds(self):
        ticks = {pid: int(Path(f"/proc/{pid}/stat").read_text().split()[13]) for pid in self.workers()}
        return Counter({pid: count / os.sysconf("SC_CLK_TCK") for pid, count in ticks.items()})

    def get(self, path):
        try:
            return json.load(urllib.request.urlopen(self.url + path, timeout=5))
        except OSError:
            return {}

    def wait_for(self, test):
        while not test(status := self.get("/v1/status")):
            if self.up.poll() is not None:
                raise SystemExit((self.folder / "log").read_text()[-2000:])
            time.sleep(0.3)
        return status

    def bench(self, *arguments):
        command = [self.options.binary, "bench", "--url", self.url, "--dir", self.folder / "cluster"]
        command += ["--subscribers", self.options.subscribers, "--seed", self.options.seed, *arguments]
        done = subprocess.run(map(str, command), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.log.write(done.stdout)
        if done.returncode != 0:
            raise SystemExit(done.stdout)
        return done.stdout

    def stream(self, rate, seconds, verify):
        record = self.folder / "streams"
        earlier = record.read_text().split() if record.exists() else []
        record.write_text(" ".join([*earlier, f"{rate}x{seconds}"]))
        after = ["--after", ",".join(earlier)] if earlier else []
        return self.bench("--loaded", *after, "--rate", rate, "--duration", seconds, "--verify", verify, "--samples", 4)

    def harm(self, pids, how):
        before = self.wait_for(lambda status: status.get("superstep"))
        for pid in pids:
            os.kill(pid, how)
        self.wait_for(lambda status: status.get("superstep", 0) > before["superstep"] and status["epoch"] > before["epoch"])


def take_step(cluster, step):
    options = cluster.options
    if step == "import":
        cluster.bench("--bulk", "--load-only", "0/1")
        cluster.wait_for(lambda status: status.get("edges", 0) > 7 * options.subscribers)
    elif step == "stream":
        cluster.stream(options.rate, options.duration, "none")
    elif step == "kill":
        cluster.harm(cluster.workers()[-1:], signal.SIGKILL)
    elif step == "restart":
        cluster.stop()
        cluster.start()
    elif step == "shrink":
        cluster.frozen = cluster.workers()[-max(options.workers // 4, 1) :]
        cluster.harm(cluster.frozen, signal.SIGSTOP)
    else:
        raise SystemExit(f"there is no step called {step}")


def measure(cluster, step):
    began, first = time.time(), len(cluster.samples)
    used = cluster.user_seconds() if cluster.up else Counter()
    take_step(cluster, step)
    took, used = time.time() - began, (cluster.user_seconds() - used).total()
    cut = cluster.wait_for(lambda status: status.get("superstep"))["cut"]
    # Placement looks at the graph after an import or a recovery, and a base is written.
    time.sleep(SETTLING_S)
    status = cluster.wait_for(lambda status: status.get("placing") is False)
    time.sleep(cluster.options.linger)
    edges, samples = status["edges"] * cluster.options.replicas, cluster.samples[first:]
    last = samples[-1]
    settled, peak = sum(last.values()), max(sum(sample.get(pid, 0) for pid in last) for sample in samples)
    worst = max(sample.get(pid, 0) / last[pid] for sample in samples for pid in last)
    figures = f"{settled / edges:7.1f} {peak / edges:6.1f} {peak / settled:6.2f} {worst:13.2f}"
    print(f"{step:8} {figures} {cut:6.3f} {took:8.0f} {used:9.1f}", flush=True)
    if cluster.options.budget:
        print_budget(cluster, began, edges)


def churn(cluster):
    """Prints the memory under an unbroken stream, for each time that the window has replaced the graph."""
    options = cluster.options
    # A little more than enough, since the first day is partly over.
    seconds = math.ceil(1.02 * options.replacements * CALLS_A_WEEK * options.subscribers / options.churn_rate)
    with ThreadPoolExecutor() as pool:
        report = pool.submit(cluster.stream, options.churn_rate, seconds, "sampled")
        began, first = cluster.get("/v1/status")["stream_time"], len(cluster.samples)
        print("week   least  median    peak    cut", flush=True)
        for week in range(1, options.replacements + 1):
            status = cluster.wait_for(lambda it: it and (report.done() or it["stream_time"] >= began + week * WEEK_S))
            edges = status["edges"] * options.replicas
            figures = sorted(sum(sample.values()) / edges for sample in cluster.samples[first:])
            first = len(cluster.samples) - 1
            figures = " ".join(f"{figure:7.1f}" for figure in (figures[0], figures[len(figures) // 2], figures[-1]))
            print(f"{(status['stream_time'] - began) / WEEK_S:4.1f} {figures} {status['cut']:6.3f}", flush=True)
        print(*re.findall(r".*(?:hecksum|reference).*", report.result())[-2:], sep="\n")


def read_profile(path):
    """The bytes that each stack holds, with its addresses counted from the start of the binary."""
    stacks, libraries = path.read_text().split("MAPPED_LIBRARIES:")
    period, base = int(re.match(r"heap_v2/(\d+)", stacks)[1]), int(libraries.split("-")[0], 16)
    held = Counter()
    for stack, count, size in re.findall(r"@ (.*)\n +t\*: ([1-9]\d*): (\d+)", stacks):
        addresses = tuple(int(address, 16) - base - 1 for address in stack.split())
        held[addresses] += int(size) / (1 - math.exp(-int(size) / int(count) / period))
    return held


def functions_at(addresses, binary):
    """For each address, the paths of Tidewater's own functions there, innermost first."""
    lines = "\n".join(map(hex, addresses))
    text = subprocess.run(["llvm-symbolizer", "--obj", binary], input=lines, capture_output=True, text=True).stdout
    text = re.sub(r"::h[0-9a-f]{16}.*|\$LT\$[A-Z]\w*\$GT\$|<[A-Z]\w*>|::_?(\$u7b\$|\{).*", "", text).replace("..", "::")
    own = r"(?m)^(?:_\$LT\$|<)?tidewater_([\w:]+)(?:.*(::\w+))?$"
    return [["".join(parts) for parts in re.findall(own, frames)] for frames in text.split("\n\n")]


def print_budget(cluster, since, edges):
    """Prints what each function had allocated in every worker's last profile, and in its largest."""
    columns = [Counter(), Counter()]
    for pid in cluster.workers():
        paths = sorted(cluster.folder.glob(f"heap.{pid}.*"), key=lambda path: path.stat().st_mtime)
        profiles = [read_profile(path) for path in paths if path.stat().st_mtime > since] or [Counter()]
        columns[0] += profiles[-1]
        columns[1] += max(profiles, key=Counter.total)
    addresses = sorted({address for column in columns for stack in column for address in stack})
    names = dict(zip(addresses, functions_at(addresses, cluster.options.binary)))
    charged = [Counter(), Counter()]
    for column, totals in zip(columns, charged):
        for stack, size in column.items():
            callers = dict.fromkeys(name for it in stack for name in names[it] if not CONTAINERS.search(name))
            totals[" < ".join("::".join(name.split("::")[-2:]) for name in list(callers)[:3]) or "libraries"] += size / edges
    print(f"    {'allocated, which counts untouched room too':96} {'last':>6} {'peak':>6}")
    for name, _ in (charged[0] | charged[1]).most_common(32):
        print(f"    {name:96} {charged[0][name]:6.1f} {charged[1][name]:6.1f}")
    print(f"    {'in all':96} {charged[0].total():6.1f} {charged[1].total():6.1f}", flush=True)
    for path in cluster.folder.glob("heap.*"):
        path.unlink()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("steps", nargs="*", default=["import", "stream", "kill", "restart", "shrink", "verify"])
    built = Path(__file__).resolve().parents[2] / "target/release/tidewater"
    parser.add_argument("--binary", default=os.environ.get("TIDEWATER", built))
    parser.add_argument("--dir", type=Path)
    parser.add_argument("--budget", action="store_true")
    numbers = {"subscribers": 4_000_000, "workers": 4, "replicas": 1, "rate": 20_000, "duration": 30, "linger": 10}
    numbers |= {"replacements": 5, "churn-rate": 100_000}
    numbers |= {"seed": os.environ.get("SEED", random.randrange(1 << 15)), "port": os.environ.get("PORT", 7400)}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=int(default))
    options = parser.parse_args()
    folder = (options.dir or Path(tempfile.mkdtemp())).resolve()
    folder.mkdir(exist_ok=True)
    cluster = Cluster(options, folder)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        print(f"{options.subscribers} subscribers, {options.replicas} x {options.workers} workers, seed {options.seed}")
        if options.steps[0] != "restart":
            cluster.start()
            time.sleep(1)
            print(f"An empty worker takes {max(cluster.samples[-1].values()) >> 20} MiB, which the figures include.")
        print("step     settled   peak  ratio  worst worker    cut  seconds  user CPU", flush=True)
        for step in options.steps:
            if step == "verify":
                print(*re.findall(r".*(?:hecksum|window|erified).*", cluster.stream(1000, 1, "sampled")), sep="\n")
            elif step == "churn":
                churn(cluster)
            else:
                measure(cluster, step)
    finally:
        cluster.stop()
        if not options.dir:
            shutil.rmtree(folder)


main()
