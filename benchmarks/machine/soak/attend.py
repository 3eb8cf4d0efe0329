"""attend.py TIDEWATER RESULTS SECONDS SEED: all that happens in a soak besides its load.

While the stream runs, this harms nodes at random, verifies the cluster, and samples memory and disk. Each event is a
line of JSON in RESULTS/soak.jsonl.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# Dealt like cards, so that each has its turn before any has another.
HARMS = [(harm, "worker") for harm in ("kill", "freeze", "wipe")] * 2 + [
    (harm, role) for harm in ("kill", "freeze") for role in ("coordinator", "gateway", "coordinator", "coordinator")
]
# A restart would hide a leak, so these are only ever frozen.
NEVER_KILLED = ("worker-1", "gateway-1", "coordinator-1")
FREEZE_SECONDS = (1, 9)
SAMPLES = 720
VERIFICATIONS = 10
MIB = 1 << 20

tidewater, results, seconds, seed = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
cluster = results / "cluster"


def now():
    return time.monotonic() - began


def moments(gap, spread=0.0, rng=random):
    """Yields about every `gap` seconds, until the last half gap of the stream."""
    due = 0
    while (due := max(now(), due + gap * rng.uniform(1 - spread, 1 + spread))) < seconds - gap / 2:
        time.sleep(max(0, due - now()))
        yield


def record(**event):
    with open(results / "soak.jsonl", "a") as file:
        file.write(json.dumps({"at_s": round(now(), 1), **event}) + "\n")


def listing():
    return json.loads((cluster / "cluster.json").read_text())


def send(node, number):
    # It may not be back yet from the last blow.
    with contextlib.suppress(ProcessLookupError):
        os.kill(node["pid"], number)


def do_harm():
    rng, remaining = random.Random(seed), []
    for _ in moments(min(60, seconds / (len(HARMS) + 2)), spread=0.5, rng=rng):
        remaining = remaining or rng.sample(HARMS, len(HARMS))
        harm, role = remaining.pop()
        spared = () if harm == "freeze" else NEVER_KILLED
        node = rng.choice([node for node in listing()["nodes"] if node["role"] == role and node["name"] not in spared])
        record(fault=f"{harm} {node['name']}")
        send(node, signal.SIGSTOP)
        if harm == "freeze":
            time.sleep(rng.uniform(*FREEZE_SECONDS))
        if harm == "wipe":
            shutil.rmtree(node["dir"], ignore_errors=True)
        send(node, signal.SIGCONT if harm == "freeze" else signal.SIGKILL)


def verify():
    # It replays the whole log, so it takes ever longer. That must not pass for a drift in freshness.
    command = ["nice", "-n", "19", tidewater, "verify", "--json", "--url", ",".join(listing()["gateways"])]
    for _ in moments(seconds / VERIFICATIONS):
        started, ended = now(), subprocess.run(command, capture_output=True, text=True, check=False)
        # With no verdict, a fault broke the download.
        outcome = {"verdict": json.loads(ended.stdout)} if ended.stdout else {"unfinished": ended.stderr.strip()}
        record(**outcome, took_s=round(now() - started, 1))


def resident_mib(nodes):
    pages = 0
    for node in nodes:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pages += int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1])
    return pages * os.sysconf("SC_PAGE_SIZE") / MIB


def disk_mib(folder):
    # Files come and go meanwhile, of which `du` complains.
    return int(subprocess.run(["du", "-sk", cluster / folder], capture_output=True, check=False).stdout.split()[0]) / 1024


def sample():
    for _ in moments(max(1, seconds / SAMPLES)):
        nodes = listing()["nodes"]
        memory = {
            f"{role}s": resident_mib(node for node in nodes if node["role"] == role)
            for role in ("worker", "gateway", "coordinator")
        }
        memory |= {node["name"]: resident_mib([node]) for node in nodes if node["name"] in NEVER_KILLED}
        disk = {folder: disk_mib(folder) for folder in ("data/store", "nodes", "data/coordinator-1")}
        record(memory_mib=memory, disk_mib=disk, machine={"load": os.getloadavg()[0]})


progress = results / "soak.txt"
while not (progress.exists() and "Streaming" in progress.read_text()):
    time.sleep(0.1)
began = time.monotonic()
with ThreadPoolExecutor() as pool:
    for duty in [pool.submit(duty) for duty in (do_harm, verify, sample)]:
        duty.result()
