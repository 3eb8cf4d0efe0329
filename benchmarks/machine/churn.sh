#!/usr/bin/env bash
# Memory while the graph is replaced over five times. Once is an expiry and an insert for each of its 3.8M edges.
. "$(dirname "$0")/common.sh"

start --workers 8
run churn 400000 110 --subscribers 500000 --writers 8 --bulk --settle 30 --verify sampled
