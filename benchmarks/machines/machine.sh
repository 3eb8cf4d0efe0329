#!/usr/bin/env bash
# Runs one machine's share of a benchmark cluster: Kafka, SeaweedFS and Tidewater, without TLS.
# Run the same step on every machine, by whatever means you reach them. README.md has the order.
#
#   machine.sh start      start whatever belongs here; run it again after a crash
#   machine.sh add R      on a machine that is not in HOSTS: start more workers for replica R, or spares if R is `spare`
#   machine.sh load ...   load this machine's slice of a graph, given `tidewater bench`'s workload options. LOADERS names those that do, if not the workers' machines
#   machine.sh store      with STORE_ON=apart, keep a share of the store on a machine that is not in HOSTS
#   machine.sh watch      on any machine: note every second how busy it is, in watch.csv among the logs
#   machine.sh urls       print the gateways, for --url
set -euo pipefail

read -ra hosts <<<"${HOSTS:?name every machine, the service machines first}"
[[ ${1:-} != @(add|store|watch) && (${1:-} != load || -z ${LOADERS:-}) ]] || { ME=${#hosts[@]} && hosts+=("${HOST:-$(hostname)}"); }
me=${ME:?give the position of this machine in HOSTS, from 0}
dir=${DIR:?give a folder for the data}
logs=${LOGS:-$dir/logs}
tidewater=${TIDEWATER:-tidewater}
weed=${WEED:-weed}
services=${SERVICES:-4}   # machines with a broker each; they also run the controllers, coordinators and gateways
each=${WORKERS_EACH:-8}   # workers on each of the other machines
spares=${SPARES_EACH:-0}  # spares on each service machine
replicas=${REPLICAS:-1}   # the other machines are dealt out among the replicas in turn,
idle=${SPARE_MACHINES:-0} # except for so many at the end of HOSTS, whose workers are all spares
store_on=${STORE_ON:-workers} # or `services`, or `apart` for machines of its own, where it slows neither workers nor Kafka
read -ra keepers <<<"${STORE_HOSTS:-}" # those machines, so that no part of the store need run beside Kafka
copies=${STORE_COPIES:-3}
name=${CLUSTER:-bench}    # a new name starts a new Tidewater cluster on the same Kafka and store

host=${hosts[me]}
working=$((${#hosts[@]} - services - idle))
master=${keepers[0]:-${hosts[services - 1]}}
address=$(getent ahostsv4 "$host" | awk '{ print $1; exit }')
controllers=1@${hosts[0]}:9093,2@${hosts[1]}:9093,3@${hosts[2]}:9093
brokers=$(printf '%s:9092,' "${hosts[@]:0:services}")
export AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench AWS_REGION=us-east-1
export TIDEWATER_CLUSTER=$name TIDEWATER_INSECURE=true TIDEWATER_LOG=kafka://${brokers%,}/$name
export TIDEWATER_PROGRAMS=${TIDEWATER_PROGRAMS:-fraud} # most targets are for this one
export TIDEWATER_COORDINATORS=${hosts[0]}:7402,${hosts[3]}:7402
# Its own S3 gateway, and the next eleven. While a volume server is dead, a read that hangs at one may succeed at another.
stores=("${hosts[@]:me}" "${hosts[@]:0:me}")
[ "$store_on" = workers ] || stores=("$host" "${hosts[@]:0:services}")
((${#keepers[@]} == 0)) || stores=("$host" "${keepers[@]:0:4}")
endpoints=$(printf 'http://%s:8333,' "${stores[@]:0:12}")
export TIDEWATER_STORE="s3://tidewater/$name?endpoints=${endpoints%,}"
mkdir -p "$dir" "$logs"

# Keeps a program running in the background, unless it is running already. Status 78 asks for an operator.
keep() {
    local label=$1
    shift
    flock -n "$dir/$label.lock" bash -c 'until "$@"; do [ $? = 78 ] && break; sleep 1; done' - "$@" \
        </dev/null >>"$logs/$label.log" 2>&1 &
}

# A disk is formatted once.
kafka() {
    local options=(--id "$1" --port "$2" --host "$host" --controllers "$controllers" --dir "$dir/kafka-$1")
    [ -z "${KAFKA_JARS:-}" ] || options+=(--jars "$KAFKA_JARS")
    [ -z "${REPLACES:-}" ] || options+=(--replaces "$3")
    keep "kafka-$1" bash -c '[ -e "$0" ] || set -- "$@" --new; exec "$@"' "$dir/kafka-$1" \
        "$tidewater" kafka node "${options[@]}"
}

store() {
    mkdir -p "$dir"/{master,filer}
    local at=(-ip="$host" -ip.bind="$address")
    if [ "$host" = "$master" ]; then
        keep master "$weed" master "${at[@]}" -mdir="$dir/master" -port.grpc=9334 -peers=none -telemetry=false \
            -defaultReplication="00$((copies - 1))" -volumeSizeLimitMB=512
        keep filer "$weed" filer "${at[@]}" -master="$master:9333.9334" -port.grpc=8889 -defaultStoreDir="$dir/filer"
        keep bucket bash -c "printf 's3.bucket.create -name tidewater\nfs.configure -locationPrefix=/buckets/tidewater/ \
            -fsync -volumeGrowthCount $((${#hosts[@]} * 2)) -apply\n' | $weed shell -master=$master:9333.9334 | grep fsync"
    fi
    if [ "$store_on" = "$( ((me < services)) && echo services || echo workers)" ]; then
        volumes
    fi
    store_gateway
}

volumes() {
    mkdir -p "$dir/volumes"
    keep volume "$weed" volume -ip="$host" -ip.bind="$address" -master="$master:9333.9334" -port.grpc=8081 \
        -dir="$dir/volumes" -max=200
}

store_gateway() {
    keep s3 "$weed" s3 -ip.bind="$address" -filer="$master:8888.8889" -port.grpc=8334 -port.iceberg=0 -port.lance=0
}

workers() {
    keep "workers-$name" "$tidewater" worker --listen "$address:7500" --machine "$host" --dir "$dir/$name" "$@"
}

case ${1:-} in
start)
    ((working > 0 && working % replicas == 0)) || { echo "$working machines cannot be $replicas equal replicas" >&2 && exit 2; }
    store
    ((me >= 3)) || kafka $((me + 1)) 9093 $((me + 1))
    ((me >= services)) || kafka "${BROKER_ID:-$((me + 11))}" 9092 $((me + 11))
    if ((me == 0 || me == 3)); then
        keep "coordinator-$name" "$tidewater" coordinator --listen "$address:7402" --advertise "$host" \
            --replicas "$replicas" --workers $((working / replicas * each))
    elif ((me == 1 || me == 2)); then
        keep "gateway-$name" "$tidewater" gateway --listen "$address:7400" --audit "$logs/gateway.audit"
    fi
    if ((me >= services + working)); then
        workers --processes "$each" --spare
    elif ((me >= services)); then
        workers --processes "$each" --replica $(((me - services) % replicas))
    elif ((spares > 0)); then
        workers --processes "$spares" --spare
    fi
    ;;
add)
    store_gateway
    if [ "${2:?name a replica, or say spare}" = spare ]; then
        workers --processes "$each" --spare
    else
        workers --processes "$each" --replica "$2"
    fi
    ;;
store)
    ((${#keepers[@]} == 0)) || store
    volumes
    ;;
watch)
    keep watch python3 "$(dirname "$0")/watch.py" "$logs/watch.csv" "http://$address:7400/metrics"
    ;;
load)
    read -ra loaders <<<"${LOADERS:-${hosts[*]:services}}"
    slice=$(printf '%s\n' "${loaders[@]}" | grep -nxF "$host" | cut -d: -f1) || exit 0
    store_gateway
    # A gateway of its own for the while, so that the graph does not all pass through two.
    "$tidewater" gateway --listen "$address:7410" --audit "$logs/loading.audit" >>"$logs/loading.log" 2>&1 &
    trap 'kill $!' EXIT
    until "$tidewater" status --url "http://$host:7410" >/dev/null 2>&1; do sleep 1; done
    "$tidewater" bench --url "http://$host:7410" --bulk --load-only $((slice - 1))/${#loaders[@]} "${@:2}"
    ;;
urls)
    echo "http://${hosts[1]}:7400,http://${hosts[2]}:7400"
    ;;
*)
    sed -n '2,10p' "$0" >&2
    exit 2
    ;;
esac
