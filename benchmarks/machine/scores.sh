#!/usr/bin/env bash
# scores.sh [BENCH_OPTIONS...]: `suspicion` against `fraud` at the target rate, on the same graph and stream. Each runs
# twice, once first and once second, since a host has its moods. MODEL=FILE gives `suspicion` a model of one's own.
. "$(dirname "$0")/common.sh"

load=(--subscribers "${SUBSCRIBERS:-10000000}" --reads 20000 --writers 8 --bulk --settle 90 --verify sampled "$@")
for name in fraud-1 suspicion-1 suspicion-2 fraud-2; do
    options=(--workers "${WORKERS:-24}" --coordinators "${COORDINATORS:-5}" --programs "${name%-*}")
    if [ "${name%-*}" = suspicion ] && [ -n "${MODEL:-}" ]; then
        options+=(--model "$MODEL")
    fi
    start "${options[@]}"
    run "$name" "${RATE:-200000}" "${DURATION:-40}" "${load[@]}"
done

python3 - "$RESULTS" <<'END'
import json, statistics, sys

def figures(name):
    run = json.load(open(f"{sys.argv[1]}/{name}.json"))
    seconds = [it for it in run["timeline"] if 0 <= it["second"] < run["duration_s"] and it["memory_bytes"]]
    return {
        "workers' CPU, microseconds an update": 1e6 * run["processes"]["worker"]["cpu_s"] / run["updates"],
        "computing, microseconds an update": 1e6 * run["worker_busy_s"] / run["updates"],
        "workers' memory, median MiB": statistics.median(it["memory_bytes"] for it in seconds) / 2**20,
    }

for turn in (1, 2):
    fraud, suspicion = figures(f"fraud-{turn}"), figures(f"suspicion-{turn}")
    for what in fraud:
        print(f"{turn}: {what}: {suspicion[what]:.1f} against {fraud[what]:.1f}, or {suspicion[what] / fraud[what]:.2f}")
END
