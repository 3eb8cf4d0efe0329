#!/usr/bin/env bash
# against.sh BINARY...: builds of different commits in turn, three times, each with its own `bench` and the same seeds.
. "$(dirname "$0")/common.sh"

# The baseline's writers have one batch on its way at a time, so all do.
export BENCH_IN_FLIGHT=1

for round in 1 2 3; do
    for binary in "$@"; do
        echo "$binary"
        # Either way a write has three copies.
        copies=--log=kafka
        [[ $("$binary" up --help) == *kafka://* ]] || copies=--coordinators=5
        "$binary" bench "$copies" --workers 24 --subscribers 2000000 --seed $((SEED + round)) --bulk --settle 10 \
            --rate 200000 --reads 20000 --writers 8 --duration 10 --verify sampled \
            --out "$RESULTS/against.json" >/dev/null
        python3 "$here/summarise.py" "$RESULTS/against.json"
    done
done
