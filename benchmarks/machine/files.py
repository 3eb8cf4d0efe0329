#!/usr/bin/env python3
"""Times `run`, a first import and `verify` on the same calls in several forms. It needs `pip install duckdb`.

Each line ends with digests of what `run` wrote and of the cluster's graph, which must be the same for every build.
"""

import argparse
import hashlib
import json
import re
import subprocess
import tempfile
import time
import urllib.request
from contextlib import suppress
from pathlib import Path
from typing import Any

import duckdb

MOBILE = "(7400000000 + hash({}) % 200000000)"
NUMBERS = f"'{{0}}' || {MOBILE.format('src')} AS src, '{{0}}' || {MOBILE.format('dst')} AS dst, weight, time"
FIELDS = """src, dst, strftime(make_timestamp(time * 1000000), '%Y-%m-%dT%H:%M:%SZ') AS time, hash(time) % 600 AS seconds,
    if(time % 5 = 0, 'sms', 'voice') AS kind, 35000000000000 + hash(src) % 100000000000 AS imei, 'c' || time % 5000 AS cell"""
# For each file, its columns and the options that read it.
FORMS: dict[str, tuple[str, str]] = {
    "ids.csv": ("*", ""),
    "ids.csv.gz": ("*", ""),
    "ids.parquet": ("*", ""),
    "ids.json": ("*", ""),
    "fields.csv": (FIELDS, "--duration seconds --kind kind --imei imei --cell cell"),
    "plus.csv": (NUMBERS.format("+44"), ""),
    "national.csv": (NUMBERS.format("0"), "--region GB"),
    "bare.csv": (NUMBERS.format("44"), "--region GB"),
}


def make_files(binary: str, folder: Path, subscribers: int, seed: int, names: list[str]) -> None:
    if not (folder / "base.csv").exists():
        timed(binary, "simulate", f"--out={folder}", f"--subscribers={subscribers}", f"--seed={seed}", "--duration=1")
    calls = f"SELECT src, dst, weight, 1735000000 + time % 500000 AS time FROM '{folder}/base.csv' ORDER BY 4, hash(src, dst)"
    for name in names:
        if not (folder / name).exists():
            duckdb.sql(f"COPY (SELECT {FORMS[name][0]} FROM ({calls})) TO '{folder / name}'")


def timed(*command: str) -> tuple[float, str]:
    began = time.monotonic()
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        raise SystemExit(f"{' '.join(command)}: {done.stdout}{done.stderr}")
    return time.monotonic() - began, done.stdout


def status(url: str, position: int) -> dict[str, Any]:
    for _ in range(3000):
        with suppress(OSError), urllib.request.urlopen(f"{url}/v1/status?min_superstep=0&min_cutoff={position}") as answer:
            return dict(json.load(answer))
        time.sleep(0.05)
    raise SystemExit("the cluster does not answer")


def time_run(binary: str, file: Path, options: list[str]) -> str:
    out = file.with_name("scores.out")
    window = ["--window=7d"] if "--duration" in options else []
    seconds, _ = timed(binary, "run", f"--edges={file}", f"--out={out}", *window, *options)
    return f"run {seconds:.2f} [{hashlib.sha256(out.read_bytes()).hexdigest()[:4]}]"


def time_import(arguments: argparse.Namespace, file: Path, options: list[str], verifies: bool) -> str:
    """The seconds until the rows are durable, and until reads show them."""
    binary, url = arguments.binary, f"http://127.0.0.1:{arguments.port}"
    with tempfile.TemporaryDirectory(dir=arguments.folder) as data:
        cluster = [f"--dir={data}", f"--port={arguments.port}", f"--workers={arguments.workers}", f"--coordinators={arguments.coordinators}"]
        up = subprocess.Popen([binary, "up", "--window=7d", "--take-old-calls", *cluster], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            status(url, 0)
            began = time.monotonic()
            durable, said = timed(binary, "import", str(file), f"--url={url}", *options)
            checksum = status(url, int(re.findall(r"position (\d+)", said)[0]))["checksum"]
            line = f"{durable:.2f}/{time.monotonic() - began:.2f} [{str(checksum)[:4]}]"
            if verifies:
                line += f" verify {timed(binary, 'verify', f'--url={url}')[0]:.2f}"
                line += f" full-run {timed(binary, 'verify', f'--url={url}', '--full-run')[0]:.2f}"
            return line
        finally:
            up.terminate()
            up.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("folder", type=Path, help="where the files are made, once for all builds")
    parser.add_argument("--subscribers", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--forms", nargs="+", choices=FORMS, default=list(FORMS))
    parser.add_argument("--commands", nargs="*", choices=["check", "run", "import", "bulk", "verify"], default=["run", "import"])
    parser.add_argument("--workers", type=int, default=20)
    parser.add_argument("--coordinators", default="3")
    parser.add_argument("--port", type=int, default=17400)
    arguments = parser.parse_args()
    make_files(arguments.binary, arguments.folder, arguments.subscribers, arguments.seed, arguments.forms)
    for name in arguments.forms:
        file, options, parts = arguments.folder / name, FORMS[name][1].split(), [name]
        if "check" in arguments.commands:
            parts.append(f"check {timed(arguments.binary, 'import', '--dry-run', str(file), *options)[0]:.2f}")
        if "run" in arguments.commands:
            parts.append(time_run(arguments.binary, file, options))
        if "import" in arguments.commands:
            parts.append("import " + time_import(arguments, file, options, "verify" in arguments.commands))
        if "bulk" in arguments.commands:
            parts.append("bulk " + time_import(arguments, file, [*options, "--bulk"], verifies=False))
        print(*parts, flush=True)


if __name__ == "__main__":
    main()
