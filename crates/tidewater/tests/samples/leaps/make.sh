#!/usr/bin/env bash
# make.sh BINARY: how stored.tar.xz was made, with the last release in which calls waited and stream time leapt (5268c5a4).
# It holds a killed cluster that keeps the graphs from before two leaps, has trimmed its log past both, and has two calls
# waiting. Keep the archive as it is: every later build must open it.
set -euo pipefail
tidewater=$(realpath "$1")
archive=$(dirname "$(realpath "$0")")/stored.tar.xz
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
export TIDEWATER_URL=http://127.0.0.1:7400
day=86400 time=1600000000

get() { curl -sSf --retry 60 --retry-all-errors --retry-delay 1 "$TIDEWATER_URL$1"; }
# Sends the rows of its input, and sets `position`.
post() {
    { echo source,seq,op,src,dst,weight,time; cat; } >batch
    position=$(curl -sSf --retry 60 "$TIDEWATER_URL/v1/updates" -H 'content-type: text/csv' --data-binary @batch | grep -oP '"position":\K\d+')
}
# calls SOURCE FIRST LAST TIME
calls() {
    post < <(seq "$2" "$3" | awk "{ print \"$1,\" \$1 \",insert,\" \$1 \",\" \$1 + 1 \",1,$4\" }")
    get "/v1/status?min_cutoff=$position" >/dev/null
}
# Changes more than a base of the graph holds, and leaves the graph as it was.
outgrow_base() {
    post < <(seq 0 7999 | awk -v source="base-$position" '{ print source "," $1 "," ($1 % 2 ? "unflag," : "flag,") 100000 + int($1 / 2) ",,," }')
    sleep 0.5
}
# Fills the local log's segments with repeats, until all that came before has been trimmed.
trim() {
    local first=$position
    seq 0 9999 | sed 's/.*/padding,0,expire,9223372036854775807,9223372036854775806,,/' >padding
    for _ in $(seq 400); do post <padding; done
    while curl -sf -o /dev/null "$TIDEWATER_URL/v1/log?after=$first&cutoff=$((first + 1))"; do
        outgrow_base
    done
}

setsid "$tidewater" up --dir folder --workers 1 --programs fraud --window 7d --trim-after 10ms --checkpoint-interval 100ms &
up=$!
get /v1/status >/dev/null
# The status names a second leap if the stream before it has lasted a window, and outweighs the first graph.
for steps in 1 20; do
    for step in $(seq $steps); do
        calls "calls-$steps-$step" $((step * 500)) $((step * 500 + 499)) $((time += day / 2))
    done
    for _ in 1 2 3; do outgrow_base; done
    calls "last-$steps" 50000 50009 $time
    "$tidewater" export edges >"before-$position.csv"
    calls "wrong-$steps" 60000 61999 $((time += 30 * day))
    sleep 1
    get /v1/status | grep -q "\"position_before_leap\":$((position - 1))"
    trim
done
calls saved 1 1 $((time + 30 * day))
for _ in 1 2 3; do outgrow_base; done
calls logged 2 2 $((time + 40 * day))
"$tidewater" export edges >killed.csv
"$tidewater" status
kill -KILL -- -$up
sleep 2

rm -rf folder/logs folder/cluster.json folder/data/*.audit
XZ_OPT=-9 tar --create --xz --sparse --owner 0 --group 0 --file "$archive" folder before-*.csv killed.csv
