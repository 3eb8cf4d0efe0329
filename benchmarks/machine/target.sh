#!/usr/bin/env bash
# 10M subscribers on five seats: the target rate, then higher ones, then the slow cases. One cluster serves for all.
. "$(dirname "$0")/common.sh"

load=(--subscribers "${SUBSCRIBERS:-10000000}" --reads 20000 --writers 8)
start --workers "${WORKERS:-24}" --coordinators 5
run target 200000 60 "${load[@]}" --bulk --settle 600
# The graph's checksum, which the last run checks, covers these too.
for rate in ${RATES:-400000 600000 800000 1000000}; do
    run "rate-$rate" "$rate" 20 "${load[@]}" --verify none
done
run slow-cases 200000 90 "${load[@]}" --verify sampled \
    --surge 5@5+5 --flash-crowd 0.05@20+10 --export-at 35 --faults kill:worker@65
