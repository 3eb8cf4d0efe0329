#!/usr/bin/env bash
# What repairs cost in calm, and the worst freshness after each kind of loss. Two of the workers pose as one machine.
# With TIDEWATER_REPAIRS=false, every loss takes a whole recovery instead.
export TIDEWATER_PROGRAMS=${TIDEWATER_PROGRAMS:-suspicion}
. "$(dirname "$0")/common.sh"

load=(--subscribers "${SUBSCRIBERS:-5000000}" --writers 8 --reads 20000)
rate=${RATE:-200000}
start --workers $((${WORKERS:-20} - 2)) --coordinators 5 --window 7d
pair=()
for name in pair-0 pair-1; do
    "$TIDEWATER" worker --config "$cluster/tidewater.toml" --dir "$cluster/$name" --name $name \
        --machine a-machine-of-two >"$RESULTS/$name.log" 2>&1 &
    pair+=($!)
done
until curl -s "http://127.0.0.1:$PORT/metrics" | grep "^tidewater_workers ${WORKERS:-20}" >/dev/null; do sleep 0.5; done

run calm "$rate" 15 "${load[@]}" --bulk --settle 15 --verify none
run workers "$rate" 42 "${load[@]}" --verify none --faults kill:worker-9@3,freeze:worker-5@17+4,kill:leader@32
(
    # The stream has begun once the cutoff moves.
    cutoff() { curl -s "http://127.0.0.1:$PORT/metrics" | awk '$1 == "tidewater_cutoff" { print int($2) }'; }
    before=$(cutoff)
    until [ "$(cutoff)" -gt $((before + 100)) ]; do sleep 0.2; done
    sleep 3 && kill -KILL "${pair[@]}"
) &
run machine "$rate" 12 "${load[@]}" --verify sampled
cp -r "$cluster/logs" "$RESULTS"
