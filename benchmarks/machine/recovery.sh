#!/usr/bin/env bash
# How soon results are fresh again after each kind of node is killed or frozen. Every coordinator has
# its turn, so the one in charge is among them. Worker 0 is the leader until it is lost.
. "$(dirname "$0")/common.sh"

faults=kill:worker-0@4,kill:worker-5@12,kill:coordinator-0@20,kill:coordinator-1@25,kill:gateway-0@30
at=35
for node in worker-{0,5} coordinator-{0..4} gateway-1; do
    faults+=,freeze:$node@$at+9
    at=$((at + 12))
done
start --workers 8 --spares 1 --coordinators 5
run recovery 50000 "$at" --subscribers 1000000 --bulk --settle 60 --faults "$faults"
