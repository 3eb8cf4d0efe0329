#!/usr/bin/env bash
# The target's graph and rate on fewer workers.
. "$(dirname "$0")/common.sh"

for workers in ${WORKERS:-6}; do
    start --workers "$workers" --coordinators 5
    run "fewest-$workers" 200000 40 --subscribers "${SUBSCRIBERS:-10000000}" --reads 20000 --writers 8 --bulk --settle 900 \
        --verify sampled
done
