#!/usr/bin/env bash
# Runs one machine's share of a benchmark cluster: Tidewater and SeaweedFS, without TLS.
# Run the same step on every machine, by whatever means you reach them. README.md has the order.
#
#   machine.sh start      start whatever belongs here; run it again after a crash, or on a replacement of the same name
#   machine.sh watch      note every second how busy this machine is, in watch.csv among the logs
#   machine.sh ready      succeed if every replica is in step, placed and saved, and any one zone could be lost
#   machine.sh load ...   load this machine's slice of a graph, given `tidewater bench`'s workload options
#   machine.sh send ...   on a machine with the role `load`: send its share of a run, given `tidewater bench`'s options
#   machine.sh urls       print the gateways, for --url
#   machine.sh add R      on a machine that is not listed: start more workers for replica R, or spares if R is `spare`
set -euo pipefail

here=$(dirname "$0")
dir=${DIR:?give a folder for the data}
bulk=${BULK_DIR:-$dir}   # for the workers' caches and the store's volumes, which are the largest
logs=${LOGS:-$dir/logs}
tidewater=${TIDEWATER:-tidewater}
weed=${WEED:-weed}
each=${WORKERS_EACH:-1}  # processes on a machine of workers
copies=${STORE_COPIES:-3}
name=${CLUSTER:-bench}   # a new name starts a new Tidewater cluster on the same store
host=${HOST:-$(hostname)}

layout=$(grep -v '^#' "${LAYOUT:?name the file that lists the machines}")

# having ROLE: the machines that have it, one on each line.
having() { awk -v role="+$1+" 'index("+" $3 "+", role) { print $1 }' <<<"$layout"; }
# number ROLE: this machine's place among them, from 1. It fails if this machine lacks the role.
number() { having "$1" | grep -nxF "$host" | cut -d: -f1; }
has() { number "$1" >/dev/null; }
# addresses ROLE PATTERN: those machines with commas between, each in the place of the pattern's &.
addresses() { having "$1" | sed "s|.*|$2|" | paste -sd,; }

read -r _ zone roles replica <<<"$(awk -v host="$host" '$1 == host' <<<"$layout")"
zone=${zone#-}
[ -z "$zone" ] || export TIDEWATER_ZONE=$zone
address=$(getent ahostsv4 "$host" | awk 'NR == 1 { print $1 }')
masters=$(addresses filer '&:9333.9334')
export AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench AWS_REGION=us-east-1
export TIDEWATER_CLUSTER=$name TIDEWATER_INSECURE=true TIDEWATER_COORDINATORS
TIDEWATER_COORDINATORS=$(addresses coordinator '&:7402')
# A machine of one core has none to spare for an S3 gateway, and hundreds of gateways would swamp the filers.
has_store_gateway() { [[ $roles =~ filer|store ]] || (($(nproc) > 1)); }
# Its own S3 gateway, and some others. While a volume server is dead, a read that hangs at one may succeed at another.
endpoints=$({ ! has_store_gateway || echo "$host" && having store | shuf; } |
    awk '!seen[$0]++ && ++count <= 4 { print "http://" $0 ":8333" }' | paste -sd,)
export TIDEWATER_STORE="s3://tidewater/$name?endpoints=$endpoints"
mkdir -p "$dir" "$bulk" "$logs"

# Keeps a program running in the background, unless it is running already. Status 78 asks for an operator.
keep() {
    local label=$1
    shift
    flock -n "$dir/$label.lock" bash -c 'until "$@"; do [ $? = 78 ] && break; sleep 1; done' - "$@" \
        </dev/null >>"$logs/$label.log" 2>&1 &
}

# A master, which places the volumes, and a filer, which knows the objects' names. Filers copy each other's changes.
filer() {
    mkdir -p "$dir"/{master,filer}
    local at=(-ip="$host" -ip.bind="$address") peers=none placement=00$((copies - 1))
    [[ $masters != *,* ]] || peers=$masters
    # One copy goes to a second zone. With one in each of three, nothing could be written while a zone is away.
    [ -z "$zone" ] || placement=10$((copies - 2))
    keep master "$weed" master "${at[@]}" -mdir="$dir/master" -port.grpc=9334 -peers="$peers" -telemetry=false \
        -defaultReplication="$placement" -volumeSizeLimitMB=512 -electionTimeout=2s -vacuumIntervalSeconds=60
    keep filer "$weed" filer "${at[@]}" -master="$masters" -dataCenter="$zone" -port.grpc=8889 \
        -defaultStoreDir="$dir/filer" -localSocket="$dir/filer.socket"
    (($(number filer) > 1)) || keep bucket bash -c "printf 's3.bucket.create -name tidewater\nfs.configure \
        -locationPrefix=/buckets/tidewater/ -fsync -volumeGrowthCount $(($(wc -l <<<"$layout") * 2)) -apply\n' |
        $weed shell -master=$masters | grep fsync"
}

volumes() {
    mkdir -p "$bulk/volumes"
    keep volume "$weed" volume -ip="$host" -ip.bind="$address" -master="$masters" -dataCenter="${TIDEWATER_ZONE:-}" \
        -port.grpc=8081 -dir="$bulk/volumes" -max=200
}

# It asks its own zone's filer first.
store_gateway() {
    has_store_gateway || return 0
    local filers
    filers=$(awk -v zone="$zone" '$3 ~ /filer/ { print $2 != zone, $1 ":8888.8889" }' <<<"$layout" | sort | cut -c3-)
    keep s3 "$weed" s3 -ip.bind="$address" -filer="${filers//$'\n'/,}" -dataCenter="$zone" -port.grpc=8334 \
        -port.iceberg=0 -port.lance=0 -localSocket="$dir/s3.socket"
}

workers() {
    keep "workers-$name" "$tidewater" worker --listen "$address:7500" --machine "$host" --dir "$bulk/$name" "$@"
}

coordinator() {
    local machines replicas
    machines=$(having worker | wc -l)
    replicas=$(awk '$3 ~ /worker/ { print $4 + 0 }' <<<"$layout" | sort -u | wc -l)
    ((machines > 0 && machines % replicas == 0)) || { echo "$machines machines cannot be $replicas equal replicas" >&2 && exit 2; }
    keep "coordinator-$name" "$tidewater" coordinator --listen "$address:7402" --advertise "$host" \
        --dir "$dir/coordinator-$name" --replicas "$replicas" --workers $((machines / replicas * each))
}

case ${1:-} in
start)
    [ -n "$roles" ] || { echo "$host is not in the layout; give HOST" >&2 && exit 2; }
    if has filer; then filer; fi
    if has store; then volumes; fi
    store_gateway
    if has coordinator; then coordinator; fi
    if has gateway; then
        keep "gateway-$name" "$tidewater" gateway --listen "$address:7400" --audit "${AUDIT:-$logs/gateway.audit}"
    fi
    if has worker; then workers --processes "$each" --replica "${replica:-0}"; fi
    if has spare; then workers --processes "$each" --spare; fi
    ;;
add)
    store_gateway
    if [ "${2:?name a replica, or say spare}" = spare ]; then
        workers --processes "$each" --spare
    else
        workers --processes "$each" --replica "$2"
    fi
    ;;
watch)
    keep watch python3 "$here/watch.py" "$logs/watch.csv" "http://$address:7400/metrics" "$host" "${roles:-other}" "$dir" "$bulk"
    ;;
ready)
    "$tidewater" status --json --url "$("$0" urls)" | python3 -c '
import json, sys
status = json.load(sys.stdin)
unready = [it["out_of_step"] or "placing" for it in status["replicas"] if it["placing"] or not it["in_step"]]
unready += ["saving a base" for it in status["replicas"] if it["protected_workers"] < it["worker_count"]]
sys.exit("; ".join(unready + [harm for zone in status["zones"] for harm in zone["harms"]]) or None)'
    ;;
load)
    read -ra loaders <<<"${LOADERS:-$({ having load | grep . || having worker; } | xargs)}"
    slice=$(printf '%s\n' "${loaders[@]}" | grep -nxF "$host" | cut -d: -f1) || exit 0
    store_gateway
    # A gateway of its own for the while, so that the graph does not all pass through a few.
    "$tidewater" gateway --listen "$address:7410" --audit "$logs/loading.audit" >>"$logs/loading.log" 2>&1 &
    trap 'kill $!' EXIT
    until "$tidewater" status --url "http://$host:7410" >/dev/null 2>&1; do sleep 1; done
    "$tidewater" bench --url "http://$host:7410" --bulk --load-only $((slice - 1))/${#loaders[@]} "${@:2}"
    ;;
send)
    share=$(number load) || exit 0
    ulimit -n "$(ulimit -Hn)"
    notes=(--note "The store has $copies copies.")
    [ -z "${TIDEWATER_FAILURE_TIMEOUT:-}" ] || notes+=(--note "The failure timeout is $TIDEWATER_FAILURE_TIMEOUT.")
    [ -z "${SHARES_KERNEL:-}" ] || notes+=(--note "The machines are namespaces of one, and no distance apart.")
    exec "$tidewater" bench --url "$("$0" urls)" --loaded --share $((share - 1))/"$(having load | wc -l)" \
        --out "$logs/report.json" "${notes[@]}" "${@:2}"
    ;;
urls)
    addresses gateway 'http://&:7400'
    ;;
*)
    sed -n '2,11p' "$0" >&2
    exit 2
    ;;
esac
