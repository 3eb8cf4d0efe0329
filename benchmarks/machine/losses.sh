#!/usr/bin/env bash
# Loses workers one after another under load, and says how many losses were repaired in place. Every fourth is the
# leader and every tenth a freeze. In the second half two workers are spared, so that their memory can be followed.
export TIDEWATER_PROGRAMS=${TIDEWATER_PROGRAMS:-suspicion}
. "$(dirname "$0")/common.sh"

workers=${WORKERS:-8} losses=${LOSSES:-200}
status() { curl -s "http://127.0.0.1:$PORT/v1/status?workers=true" | jq -rc "$1"; }
await() { until [ "$(status "$1" 2>/dev/null)" = true ]; do sleep 0.2; done; }
pid_of() { jq -r ".nodes[] | select(.name == \"$1\") | .pid" "$cluster/cluster.json"; }

lose_workers() {
    await '.edges > 0'
    for ((loss = 1; loss <= losses; loss++)); do
        await ".repairs.protected_workers == $workers"
        sleep "0.$((RANDOM % 10))"
        name=worker-$((loss * 3 % workers))
        ((loss % 4)) || name=$(status '.workers[0].name')
        ((loss * 2 <= losses)) || name=worker-$((2 + loss % (workers - 2)))
        pid=$(pid_of "$name") before=$(status '.epoch + .repairs.completed')
        if ((loss % 10)); then kill -KILL "$pid"; else kill -STOP "$pid"; fi
        await ".epoch + .repairs.completed > $before"
        ((loss % 10)) || kill -CONT "$pid"
        if ((loss % 10 == 0)); then
            echo -n "after $loss losses: $(status '{epoch, edges, resident_bytes} + .repairs')"
            for name in worker-{0,1} coordinator-0 gateway-0; do
                echo -n ", $name $(($(ps -o rss= -p "$(pid_of "$name")" || echo 0) / 1024)) MiB"
            done
            echo
        fi
        sleep 0.5
    done
}

start --workers "$workers" --coordinators "${COORDINATORS:-5}" --window 7d
lose_workers &
losing=$!
for ((part = 1; ; part++)); do
    run "losses-$part" "${RATE:-2000}" 120 --subscribers "${SUBSCRIBERS:-100000}" --verify full "$@"
    kill -0 $losing 2>/dev/null || break
done
wait $losing
"$TIDEWATER" verify --url "http://127.0.0.1:$PORT"
