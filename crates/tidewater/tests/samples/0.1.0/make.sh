#!/usr/bin/env bash
# make.sh BINARY: how stored.tar.gz was made, with release 0.1.0. Keep the archive as it is: every later build must open it.
# A later release gets a folder of its own.
set -euo pipefail
tidewater=$(realpath "$1")
archive=$(dirname "$(realpath "$0")")/stored.tar.gz
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
export TIDEWATER_URL=http://127.0.0.1:7400

post() { curl -sSf "$TIDEWATER_URL/v1/updates" -H 'content-type: text/csv' --data-binary "@$1" | tr -dc 0-9; }
await() { curl -sSf --retry 60 --retry-all-errors --retry-delay 1 -o /dev/null "$TIDEWATER_URL/v1/status?min_cutoff=$1"; }
export_tables() {
    mkdir "$1"
    for table in edges flags cleared; do "$tidewater" export $table >"$1/$table.csv"; done
    for program in fraud suspicion; do "$tidewater" export subscribers --program $program --raw >"$1/$program.csv"; done
    curl -sSf -o /dev/null -w '%header{tidewater-superstep}' "$TIDEWATER_URL/v1/status" >"$1/superstep"
}

"$tidewater" simulate --subscribers 2000 --seed 39 --rate 100 --duration 9 --out simulated
time=$(tail -n 1 simulated/base.csv | cut -d, -f4)
head -n 2001 simulated/base.csv >plain.csv
# The bulk file has a hub, which this release's models do not score.
{ echo src,dst,weight,time; sed -n 2002,4001p simulated/base.csv; seq -f "5000,%.0f,1,$time" 1 1100; } >bulk.csv
cp simulated/flags.csv flags.csv
cut -d, -f2- simulated/stream.csv >stream
for part in 0 1 2; do { head -n 1 stream; tail -n +2 stream | split -n r/$((part + 1))/3; } >updates-$part.csv; done

"$tidewater" simulate --subscribers 20000 --seed 39 --society --out society
"$tidewater" train --edges society/base.csv --flags society/flags.csv --outcomes society/outcomes.csv --out model.json
"$tidewater" run --edges bulk.csv --flags flags.csv --model model.json --out run.csv

setsid "$tidewater" up --dir folder --workers 3 --programs fraud,suspicion --model model.json --window 7d \
    --trim-after 3s --checkpoint-interval 1s &
up=$!
await 0
"$tidewater" import plain.csv
"$tidewater" import --bulk bulk.csv
"$tidewater" flag --file flags.csv
"$tidewater" clear 7
await "$(post updates-0.csv)"
# Long enough for checkpoints to be taken, and for the log to be trimmed.
sleep 15
await "$(post updates-1.csv)"
export_tables backed-up
"$tidewater" backup --out backup
await "$(post updates-2.csv)"
export_tables killed
kill -KILL -- -$up
sleep 2

rm -rf folder/logs folder/cluster.json
tar --create --gzip --sparse --owner 0 --group 0 --file "$archive" \
    folder backup model.json run.csv plain.csv bulk.csv flags.csv updates-?.csv backed-up killed
