#!/usr/bin/env bash
# Where the time of a refill goes, and how long the tails get. A worker is killed and comes back, so it stands in for
# itself. Then another is frozen, so the survivors share it. With THREADS=8 WORKERS=3, a stand-in is like a large machine.
export TIDEWATER_PROGRAMS=${TIDEWATER_PROGRAMS:-suspicion}
export RUST_LOG=info,tidewater_worker::checkpoint::tails=debug
. "$(dirname "$0")/common.sh"

load=(--subscribers "${SUBSCRIBERS:-5000000}" --fields --writers 4 --reads 1000)
rate=${RATE:-200000}
start --workers "${WORKERS:-20}" --threads "${THREADS:-1}" --window 7d

run calm "$rate" 10 "${load[@]}" --bulk --settle 10 --verify none
run losses "$rate" 36 "${load[@]}" --verify sampled --faults "${FAULTS:-kill:worker-1@3,freeze:worker-2@20+4}"
cp -r "$cluster/logs" "$RESULTS"
grep -h 'repaired the epoch.*"fetch"' "$RESULTS"/logs/worker-*.log | sort
grep -oh 'own_bytes=[0-9]*' "$RESULTS"/logs/worker-*.log | sort -t= -k2 -n | tail -n 1
