#!/usr/bin/env bash
# soak.sh [SECONDS]: an hour, by default, of churn under a window on Kafka, with random faults and `tidewater verify`.
# It fails if any answer was wrong or anything drifted, and leaves soak.svg in $RESULTS. It needs Linux.
. "$(dirname "$0")/common.sh"

seconds=${1:-3600} subscribers=${SUBSCRIBERS:-1000000} rate=${RATE:-25000}
# The stream replaces a subscriber's edges in 15 updates, not counting repeat calls, which are a fifth of it. With a
# window of 15, an edge that is called again leaves by the stream's own expiry, and most others by the window.
window=$((15 * subscribers / rate))
# The window drops the base graph at once, so the graph takes one window to fill, and placement a little longer.
warm_up=$((window * 3 / 2))
# What follows is judged in thirds, and each needs a minute to have figures of every kind.
seconds_min=$((warm_up + (warm_up > 180 ? warm_up : 180)))
if ((seconds < seconds_min)); then
    echo "Warming up takes $warm_up s. Give $seconds_min s or more, or fewer SUBSCRIBERS." >&2 && exit 2
fi
python3 -m venv "$RESULTS/venv"
"$RESULTS/venv/bin/pip" install --quiet --disable-pip-version-check matplotlib

rm -f "$RESULTS"/soak.*
start --workers "${WORKERS:-6}" --log kafka --window "${window}s"
python3 "$here/soak/attend.py" "$TIDEWATER" "$RESULTS" "$seconds" "$SEED" &
attendant=$!
# Only running jobs are signalled: the number of one that has ended may belong to another process by now.
# Unless the soak passes, the cluster's folder stays as evidence.
trap 'kill $(jobs -pr) 2>/dev/null || true; wait; echo "The cluster is kept in $cluster."' EXIT
run soak "$rate" "$seconds" --subscribers "$subscribers" --repeats 0.2 --bulk
[ -e "$RESULTS/soak.json" ]
wait "$attendant"
"$RESULTS/venv/bin/python" "$here/soak/judge.py" "$RESULTS" "$warm_up"
trap stop EXIT
