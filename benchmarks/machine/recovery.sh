#!/usr/bin/env bash
# How soon results are fresh again after each kind of node is killed or frozen. Every coordinator, broker and controller
# has its turn, so the one in charge is among them. Worker 0 is the leader until it is lost.
. "$(dirname "$0")/common.sh"

faults=kill:worker-0@4,kill:worker-5@12,kill:coordinator-0@20,kill:coordinator-1@25,kill:gateway-0@30
at=35
for node in worker-{0,5} coordinator-{0,1} gateway-1 broker-{0..4} controller-{0..2}; do
    faults+=,freeze:$node@$at+9
    at=$((at + 12))
done
start --workers 8 --spares 1 --log kafka
run recovery 50000 "$at" --subscribers 1000000 --bulk --settle 60 --faults "$faults"
