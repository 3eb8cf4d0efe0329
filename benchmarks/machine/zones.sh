#!/usr/bin/env bash
# How long results pause when each of three zones is frozen or killed, and when one coordinator or gateway is. The aims
# are 1.5 s for a zone, and 0.5 s for the others.
. "$(dirname "$0")/common.sh"

gap=${GAP:-20} workers=${WORKERS:-4}

# nodes TARGET: the processes of a zone, or else the one that is named.
nodes() {
    case $1 in
    zone-0) echo coordinator-{0,3} gateway-0 "$(seq -f worker-%g 0 $((workers - 1)))" ;;
    zone-1) echo coordinator-{1,4} gateway-1 "$(seq -f worker-%g "$workers" $((2 * workers - 1)))" ;;
    zone-2) echo coordinator-2 ;;
    *) echo "$1" ;;
    esac
}

start --workers "$workers" --coordinators 5 --zones 3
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
