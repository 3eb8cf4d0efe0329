# What the scripts in this folder share. Each run leaves NAME.json in $RESULTS, and prints a few lines about it.
# shellcheck shell=bash

set -euo pipefail
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
TIDEWATER=${TIDEWATER:-$here/../../target/release/tidewater}
RESULTS=${RESULTS:-$here/../../target/benchmarks}
SEED=${SEED:-$RANDOM}
PORT=${PORT:-7400}
# Most targets are for `fraud`.
export TIDEWATER_PROGRAMS=${TIDEWATER_PROGRAMS:-fraud}
mkdir -p "$RESULTS"
cluster=$RESULTS/cluster

# start UP_OPTIONS...: an empty cluster, for any number of runs. It replaces the last one.
start() {
    stop
    "$TIDEWATER" up --dir "$cluster" --port "$PORT" "$@" >"$RESULTS/up.log" 2>&1 &
    supervisor=$! earlier=
    until [ -e "$cluster/cluster.json" ]; do
        kill -0 "$supervisor" 2>/dev/null || { cat "$RESULTS/up.log" && exit 1; }
        sleep 0.2
    done
}

stop() {
    if [ -n "${supervisor:-}" ]; then
        kill "$supervisor" && wait "$supervisor" || true
        supervisor=
    fi
    rm -rf "$cluster"
}
# A run that fails does not stop the later ones, but it fails the script.
trap 'stop; [ -z "${has_failed:-}" ] || exit 1' EXIT

# run NAME RATE SECONDS BENCH_OPTIONS...: the first run on a cluster loads the graph, and later ones carry on.
run() {
    local name=$1 rate=$2 seconds=$3 status=0
    shift 3
    rm -f "$RESULTS/$name.json"
    "$TIDEWATER" bench --url "http://127.0.0.1:$PORT,http://127.0.0.1:$((PORT + 1))" --dir "$cluster" \
        --seed "$SEED" --rate "$rate" --duration "$seconds" --out "$RESULTS/$name.json" \
        ${earlier:+--loaded --after "$earlier"} "$@" >"$RESULTS/$name.txt" 2>&1 || status=$?
    earlier=${earlier:+$earlier,}${rate}x$seconds
    [ "$status" = 0 ] || { has_failed=yes && echo "$name FAILED: $(tail -n 1 "$RESULTS/$name.txt")"; }
    [ ! -e "$RESULTS/$name.json" ] || python3 "$here/summarise.py" "$RESULTS/$name.json"
}
