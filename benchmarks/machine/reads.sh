#!/usr/bin/env bash
# reads.sh BINARY READS[:FLOORLESS]...: single reads under a stream, on five seats, with four cores for each of two gateways alone.
# Each argument after the first is one run. In 200000:0.5, half of the reads bring no floor, and a tenth are of unknown
# numbers. They are screenings, unless SCREENINGS=0. A bare rate has none of that, and suits release 0.1.0 too.
set -euo pipefail
binary=$1
shift
port=${PORT:-7400} rate=${RATE:-200000} seconds=${SECONDS_EACH:-10}
folder=$(mktemp -d)
taskset -cp "8-$(($(nproc) - 1))" $$ >/dev/null
TOKIO_WORKER_THREADS=4 "$binary" up --dir "$folder" --port "$port" --coordinators 5 --workers "${WORKERS:-20}" --window 7d --programs suspicion >/dev/null 2>&1 &
up=$!
trap 'kill $up; wait $up || true; rm -rf "$folder"' EXIT
until curl -sf -o /dev/null "http://127.0.0.1:$((port + 1))/v1/status" && [ -e "$folder/cluster.json" ]; do
    kill -0 $up
    sleep 0.2
done
options=(--url "http://127.0.0.1:$port,http://127.0.0.1:$((port + 1))" --dir "$folder" --writers 8 --rate "$rate"
    --subscribers "${SUBSCRIBERS:-5000000}" --seed "${SEED:-$RANDOM}" --duration "$seconds" --out "$folder/report.json")
core=0
for pid in $(python3 -c 'import json, sys; print(*(node["pid"] for node in json.load(sys.stdin)["nodes"] if "gateway" in node["name"]))' <"$folder/cluster.json"); do
    taskset -acp "$core-$((core + 3))" "$pid" >/dev/null
    core=$((core + 4))
done
state=(--bulk --settle 15) earlier=
while [ $# -gt 0 ]; do
    verify=$([ $# = 1 ] && echo sampled || echo none)
    mix=()
    [[ $1 != *:* ]] || mix=(--floorless-reads "${1#*:}" --unknown-reads 0.1 --screenings "${SCREENINGS:-1}")
    "$binary" bench "${options[@]}" "${state[@]}" --reads "${1%:*}" "${mix[@]}" --verify "$verify" >/dev/null 2>"$folder/errors" ||
        { tail -n 3 "$folder/errors"; exit 1; }
    python3 - "$1" "$folder/report.json" <<'PYTHON'
import json, sys
report = json.load(open(sys.argv[2]))
read = report["read"]
cores = " ".join(f"{role[:2]} {usage['cpu_s'] / report['elapsed_s']:.1f}" for role, usage in report["processes"].items())
print(f"{sys.argv[1]}: {read['p50_ms']}/{read['p99_ms']} ms, {read['misses']} missed, fresh {report['freshness']['p99_ms']:.0f}; {cores}")
PYTHON
    earlier=${earlier:+$earlier,}${rate}x$seconds
    state=(--loaded --after "$earlier")
    shift
done
