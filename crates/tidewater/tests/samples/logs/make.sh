#!/usr/bin/env bash
# make.sh BINARY: how stored.tar.xz was made, with the last release that kept its log in a folder or on Kafka. Keep the
# archive as it is: every later build must convert it.
#
# Each folder took one batch, was killed, took another, and was killed again. `earlier` has its logs from in between.
set -euo pipefail
tidewater=$(realpath "$1")
archive=$(dirname "$(realpath "$0")")/stored.tar.xz
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
url=http://127.0.0.1:7400

run() {
    setsid "$tidewater" up --dir "$1" --log "$1" --workers 1 --programs fraud &
    local up=$! position
    curl -sSf --retry 180 --retry-all-errors --retry-delay 1 -o /dev/null "$url/v1/status"
    position=$({
        echo source,seq,op,src,dst,weight,time
        for src in $(seq $(($2 * 100)) $(($2 * 100 + 99))); do echo "test,$src,insert,$src,$((src / 7 + 1000000)),1,1"; done
    } | curl -sSf --retry 60 --retry-all-errors "$url/v1/updates" -H 'content-type: text/csv' --data-binary @- | tr -dc 0-9)
    curl -sSf --retry 60 -o "$1.status" "$url/v1/status?min_cutoff=$position"
    kill -KILL -- -$up
    sleep 3
    rm -rf "$1/logs" "$1/cluster.json"
}

mkdir earlier
for log in local kafka; do
    run $log 0
    cp -a --sparse=always $log earlier/
    run $log 1
done
rm -r earlier/*/{nodes,data/store,data/coordinator-*}
# A conversion reads only the brokers' records.
rm -r {.,earlier}/kafka/kafka/controller-*
find {.,earlier}/kafka/kafka -type f ! -path '*/tidewater-*-0/*.log' ! -name meta.properties ! -name ledger.json -delete
sed -i "s|$scratch|/sample|" {.,earlier}/*/tidewater.toml
tar --create --xz --sparse --owner 0 --group 0 --file "$archive" local kafka earlier ./*.status
