#!/usr/bin/env bash
# How long results pause when a coordinator is restarted on purpose, killed or frozen. Each has its turn, so
# the leaders of both logs are among them. The aim is under 0.5 s.
. "$(dirname "$0")/common.sh"

gap=${GAP:-20}
start --workers "${WORKERS:-4}" --coordinators 5
for harm in ${HARMS:-stop kill freeze}; do
    faults=
    for number in {0..4}; do
        faults+=${faults:+,}$harm:coordinator-$number@$((5 + number * gap))$([ "$harm" != freeze ] || echo "+$((gap * 2 / 5))")
    done
    run "seats-$harm" "${RATE:-20000}" $((5 + 5 * gap)) --subscribers "${SUBSCRIBERS:-100000}" --faults "$faults"
    echo "  load average: $(cut -d ' ' -f 1-3 /proc/loadavg)"
done
