#!/usr/bin/env bash
# The least that a superstep takes, by route and number of workers: a small graph that never moves, and a thin stream.
# Directly, 600 workers would need 360,000 connections, so try that route only with fewer.
. "$(dirname "$0")/common.sh"

for workers in ${WORKERS:-8 16 24 32 64 128 256 600 1000}; do
    for route in ${ROUTES:-grid relays}; do
        start --workers "$workers" --route "$route" --placement hash --checkpoint-interval 1h
        run "floor-$route-$workers" 2000 $((workers > 256 ? 10 : 4)) --subscribers 20000 --reads 0
    done
done
