#!/usr/bin/env bash
# soak.sh [SECONDS]: an hour, by default, of churn under a window on five seats, with random faults and `tidewater verify`.
# It fails if any answer was wrong or anything drifted, and leaves soak.svg in $RESULTS. It needs Linux.
. "$(dirname "$0")/common.sh"

seconds=${1:-3600} subscribers=${SUBSCRIBERS:-1000000} rate=${RATE:-25000}
# With a fifth more calls than usual, a week of stream time is about 20 calls a subscriber.
week=$((20 * subscribers / rate))
# The first week replaces the base graph, and placement takes a little longer to follow.
warm_up=$((week * 3 / 2))
# What follows is judged in thirds, and each needs a minute to have figures of every kind.
seconds_min=$((warm_up + (warm_up > 180 ? warm_up : 180)))
if ((seconds < seconds_min)); then
    echo "Warming up takes $warm_up s. Give $seconds_min s or more, or fewer SUBSCRIBERS." >&2 && exit 2
fi
python3 -m venv "$RESULTS/venv"
"$RESULTS/venv/bin/pip" install --quiet --disable-pip-version-check matplotlib

rm -f "$RESULTS"/soak.*
start --workers "${WORKERS:-6}" --coordinators 5 --window 7d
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
