#!/usr/bin/env bash
# How long results pause when each of three zones is frozen or killed, and when one coordinator or gateway is. The aims
# are 1.5 s for a zone, one of which has Kafka's active controller, and 0.5 s for the others.
# A build without zones loses the same processes, but 0.1.0 has no third coordinator.
. "$(dirname "$0")/common.sh"

gap=${GAP:-20} workers=${WORKERS:-4}
layout=--replicas=2 third_coordinator=
[[ $("$TIDEWATER" up --help) != *--zones* ]] || layout=--zones=3 third_coordinator=coordinator-2

# nodes TARGET: the processes of a zone, or else the one that is named.
nodes() {
    case $1 in
    zone-0) echo broker-{0,3} {controller,coordinator,gateway}-0 "$(seq -f worker-%g 0 $((workers - 1)))" ;;
    zone-1) echo broker-{1,4} {controller,coordinator,gateway}-1 "$(seq -f worker-%g "$workers" $((2 * workers - 1)))" ;;
    zone-2) echo {broker,controller}-2 "$third_coordinator" ;;
    *) echo "$1" ;;
    esac
}

start --workers "$workers" --log kafka "$layout"
for harm in ${HARMS:-freeze kill}; do
    faults='' at=10
    for target in ${TARGETS:-coordinator-0 gateway-0 zone-0 zone-1 zone-2}; do
        for node in $(nodes "$target"); do
            faults+=${faults:+,}$harm:$node@$at$([ "$harm" != freeze ] || echo +5)
        done
        at=$((at + gap))
    done
    run "zones-$harm" "${RATE:-20000}" "$at" --subscribers "${SUBSCRIBERS:-100000}" --faults "$faults"
    echo "  load average: $(cut -d ' ' -f 1-3 /proc/loadavg)"
done
