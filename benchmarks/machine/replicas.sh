#!/usr/bin/env bash
# Two replicas on five seats at the target rate: in calm, then while a worker is killed, frozen, slowed and wiped and a whole
# replica is killed, each harm after the last has healed, and last with a fault in each replica at once.
# Every harm falls on the replica that is answering. No update should be a second late, and nothing refused, until the last run.
. "$(dirname "$0")/common.sh"

workers=${WORKERS:-12}
rate=${RATE:-200000}
load=(--subscribers "${SUBSCRIBERS:-10000000}" --reads "${READS:-20000}" --writers 8 --verify sampled)
harms=kill:worker@10,freeze:worker@healed+10,slow:worker@healed+20,wipe:worker@healed,kill:replica@healed

start --workers "$workers" --replicas 2 --spares 1 --coordinators "${COORDINATORS:-5}" --trim-after 1m
run replicas-calm "$rate" "${CALM_SECONDS:-60}" "${load[@]}" --bulk --settle 600
run replicas-harms "$rate" "${HARM_SECONDS:-360}" "${load[@]}" --settle 600 --faults "$harms"
[ ! -e "$RESULTS/replicas-harms.json" ] || python3 "$here/plot.py" "$RESULTS/replicas-harms.json" >"$RESULTS/replicas-harms.svg"

# A spare may have taken any worker's place by now, so this run gets a new cluster, in which the names say who works for whom.
start --workers "$workers" --replicas 2 --spares 1 --coordinators "${COORDINATORS:-5}"
run replicas-both "$rate" "${CALM_SECONDS:-60}" "${load[@]}" --bulk --settle 600 \
    --faults "kill:worker-1@10,kill:worker-$((workers + 1))@10"
