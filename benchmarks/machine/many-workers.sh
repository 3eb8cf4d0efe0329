#!/usr/bin/env bash
# Hundreds of worker processes start, move vertices while a stream runs, and are verified in full.
. "$(dirname "$0")/common.sh"

for workers in ${WORKERS:-600 1000}; do
    start --workers "$workers"
    run "many-$workers" 5000 20 --subscribers 300000 --reads 200
done
