#!/usr/bin/env bash
# The least that a superstep takes, by route and number of workers: a small graph that never moves, and a thin stream.
. "$(dirname "$0")/common.sh"

floor() {
    start --workers "$2" --route "$1" --placement hash --checkpoint-interval 1h
    run "floor-$1-$2" 2000 "$3" --subscribers 20000 --reads 0
}

for workers in ${BOTH_ROUTES:-8 16 24 32 64 128 256}; do
    floor direct "$workers" 4
    floor grid "$workers" 4
done
# Directly, these would need up to a million connections.
for workers in ${GRID_ONLY:-600 1000}; do
    floor grid "$workers" 10
done
