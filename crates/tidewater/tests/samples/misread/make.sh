#!/bin/bash
# make.sh OLD_BINARY: a backup by the last release that kept each form of an IMEI apart and read by Edition::Previous,
# with the files that it imported. Never run it again.
set -euo pipefail
old=$(realpath "$1") out=$(realpath "$(dirname "$0")")/stored.tar.gz
cd "$(mktemp -d)"
export TIDEWATER_URL=http://127.0.0.1:7400
up() {
    "$old" up --dir folder --port 7400 --workers 2 --programs activity --window 7d "$@" >/dev/null 2>&1 &
    cluster=$!
    until "$old" status >/dev/null 2>&1; do sleep 0.2; done
}
down() { kill $cluster; wait $cluster || true; }
calls() { echo src,dst,time,imei; for imei in "${@:3}"; do echo "$1,9,$2,$imei"; done; }

# Callers 1 and 2 share a handset. Caller 3 has ten, in more forms than an activity has room for.
up --checkpoint-interval 1s
calls 1 1700000000 35209900176148 352099001761481 > early-1
calls 3 1700000001 $(seq 35209900176200 35209900176209) $(seq 3520990017620007 100 3520990017620907) > early-3
"$old" import early-* --imei imei
sleep 5
down

# The rest stays in the log, after the last checkpoint.
up --checkpoint-interval 1h
sleep 3
calls 2 1700000002 3520990017614823 352099001761480 > late-2
calls 1 1700000003 3520990017614801 > late-1
"$old" import late-* --imei imei

# The middle row of each file is read otherwise now, as are all weights in the folder.
mkdir -p files/weight=3
file() { printf 'src,dst,time,secs\n%s\n' "+447400123456,+447400000001,$2,5
$3
+447400123456,+447400000002,$2,5" > "files/$1"; }
file ip-address 1700000010 198.51.100.172,+447400000003,1700000010,5
file undecoded 1700000011 91447700091010,+447400000003,1700000011,5
file day 1700000012 +447400123456,+447400000003,19675,5
file duration 1700000013 +447400123456,+447400000003,1700000013,00:05:36
file abbreviation 1700000014 "+447400123456,+447400000003,2023-11-14 22:13:34 GMT,5
+447400123456,+447400000004,Nov 14 2023 22:13:34 UTC,5"
"$old" import files --region GB --duration secs --rejects bad || [ $? = 3 ]
file weight=3/part 1700000015 +447400123456,+447400000003,1700000015,5
"$old" import files/weight=3

"$old" backup --out backup
down
tar -czf "$out" backup files
