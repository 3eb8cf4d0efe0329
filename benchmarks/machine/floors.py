#!/usr/bin/env python3
"""floors.py BINARY 3|5: how long point reads take with a floor and without, idle and under a stream, and how long a write takes to show."""

import http.client
import itertools
import json
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress

PORT, SECONDS = 17400, 4
binary, coordinators = sys.argv[1:3]
seqs, done = itertools.count(), threading.Event()


def connect(gateway=0):
    return http.client.HTTPConnection("127.0.0.1", PORT + gateway, timeout=60)


def call(link, path, body=None):
    link.request("POST" if body else "GET", path, body, {"Content-Type": "text/csv"} if body else {})
    reply = link.getresponse()
    return reply.status, reply.read()


def write(link):
    rows = "".join(f"s,{seq},insert,{seq % 1000},{seq * 7 % 997},1,\n" for seq in itertools.islice(seqs, 10))
    status, body = call(link, "/v1/updates", "source,seq,op,src,dst,weight,time\n" + rows)
    return json.loads(body)["position"] if status == 200 else 0


def measure(name, act):
    times, refused, end = [], 0, time.monotonic() + SECONDS
    while (began := time.monotonic()) < end:
        refused += act()[0] not in (200, 404)
        times.append(1000 * (time.monotonic() - began))
        time.sleep(0.002)
    times.sort()
    print(f"{log}, {name}: p50 {times[len(times) // 2]:.2f} ms, p99 {times[len(times) * 99 // 100]:.2f} ms, {refused} of {len(times)} refused")


def measure_reads(link, when):
    measure(f"{when}, no floor", lambda: call(link, "/v1/subscribers/1"))
    measure(f"{when}, floor of 0", lambda: call(link, "/v1/subscribers/1?min_superstep=0"))


def stream():
    link = connect()
    while not done.wait(0.005):
        write(link)


def await_start():
    for _ in range(600):
        with suppress(OSError):
            if (position := write(connect())) and call(connect(1), f"/v1/status?min_cutoff={position}")[0] == 200:
                return
        time.sleep(0.5)
    sys.exit("the cluster did not start")


with tempfile.TemporaryDirectory() as folder:
    options = ["--dir", folder, "--port", str(PORT), "--workers", "3", "--coordinators", coordinators, "--programs", "fraud"]
    up = subprocess.Popen([binary, "up", *options], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    writer = threading.Thread(target=stream, daemon=True)
    try:
        await_start()
        link = connect(1)
        measure_reads(link, "idle")
        measure("a write until it shows", lambda: call(link, f"/v1/subscribers/1?min_superstep=0&min_cutoff={write(link)}"))
        writer.start()
        measure_reads(link, "stream")
        done.set()
        writer.join()
    finally:
        up.terminate()
        up.wait()
