#!/usr/bin/env bash
# cost.sh EARLIER_BINARY: the workers' CPU for an update, in this build and in an earlier one that has no window.
#
# `earlier` and `plain` are sent the same inserts and expiries, so they compare like with like. `window` is sent only
# calls, and its figure includes ending them. The three clusters are placed first, and then take turns.
. "$(dirname "$0")/common.sh"

declare -A binaries=([earlier]=$1 [plain]=$TIDEWATER [window]=$TIDEWATER)
declare -A ports=([earlier]=$PORT [plain]=$((PORT + 30)) [window]=$((PORT + 60)))
supervisors=()
trap 'kill "${supervisors[@]}"; wait; rm -rf "$RESULTS"/cost-*.cluster' EXIT

# bench NAME RUN RATE SECONDS BENCH_OPTIONS...
bench() {
    "${binaries[$1]}" bench --url "http://127.0.0.1:${ports[$1]}" --dir "$RESULTS/cost-$1.cluster" --seed "$SEED" \
        --subscribers "${SUBSCRIBERS:-10000000}" --writers 8 --rate "$3" --duration "$4" --settle 900 \
        --out "$RESULTS/cost-$1-$2.json" "${@:5}" >"$RESULTS/cost-$1-$2.txt" 2>&1 || { tail "$RESULTS/cost-$1-$2.txt" && exit 1; }
}

for name in earlier plain window; do
    options=(--dir "$RESULTS/cost-$name.cluster" --port "${ports[$name]}" --workers "${WORKERS:-8}")
    [ $name != window ] || options+=(--window 7d)
    "${binaries[$name]}" up "${options[@]}" >"$RESULTS/cost-$name.log" 2>&1 &
    supervisors+=($!)
    until [ -e "$RESULTS/cost-$name.cluster/cluster.json" ]; do kill -0 $! && sleep 0.2 || exit 1; done
    bench $name load 1000 1 --bulk --verify none
done
past=1000x1

for round in 1 2 3; do
    for rate in ${RATES:-100000 200000}; do
        for name in earlier plain window; do
            bench $name "$rate-$round" "$rate" "${DURATION:-15}" --loaded --after "$past" --verify sampled
            python3 "$here/summarise.py" "$RESULTS/cost-$name-$rate-$round.json"
        done
        past=$past,${rate}x${DURATION:-15}
    done
done
