#!/bin/bash
# Kills a primary of one node under load, and measures what its standby loses and how soon it serves. It then times a restore of
# the same point. Needs Linux, curl, jq, four cores from FIRST_CORE on, and `make build .clients/versitygw`.
#
#   RESIDENTS=1000000 bench-standby.sh DIR
set -euo pipefail

dir=$1
: "${RESIDENTS:=1000000}" "${RATE:=2000}" "${EVERY:=3s}" "${SECONDS_OF_LOAD:=30}" "${FIRST_CORE:=0}" "${PORT:=13000}"
millrace=${MILLRACE:-bin/millrace}
backups=s3://backups/primary
export AWS_ENDPOINT_URL=http://127.0.0.1:$PORT AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench-secret
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT

address() { echo "127.0.0.1:$((PORT + 10 * ($1 + 1) + ${2:-0}))"; }
now() { echo $((${EPOCHREALTIME/./} / 1000)); }
await_ready() { until curl -sf "$(address "$1")/readyz" >/dev/null; do sleep 0.05; done; }
lag() { "$millrace" promote --json --address "$(address 1)" | jq '.point.lag // 1e9'; }

# start NODE CORE [FLAG...]
start() {
	taskset -c $((FIRST_CORE + $2)) "$millrace" node --cores 1 --memory 2GiB --data "$dir/$1" --mark-dir "$dir/marks" --state-dir "" \
		--listen "$(address "$1")" --grpc-listen "$(address "$1" 1)" --peer-listen "$(address "$1" 2)" "${@:3}" 2>>"$dir/$1.log" &
}

# generate NODE WORD... takes the place of the shell that runs it.
generate() {
	exec taskset -c $((FIRST_CORE + 2)) "$millrace" bench "${@:2}" --address "$(address "$1")" --population p --residents "$RESIDENTS" --json 2>>"$dir/bench.log"
}

mkdir -p "$dir/s3/backups"
taskset -c $((FIRST_CORE + 3)) .clients/versitygw --access bench --secret bench-secret --port "127.0.0.1:$PORT" --quiet posix "$dir/s3" >"$dir/s3.log" 2>&1 &
start 0 0 --backup-dir $backups --backup-every "$EVERY"
primary=$!
start 1 1 --standby-of $backups
standby=$!
await_ready 0
(generate 0 residents) >/dev/null

generate 0 shipments --server-cores 1 --rate "$RATE" --duration 1h >/dev/null &
load=$!
sleep 10
worst=0
for _ in $(seq "$SECONDS_OF_LOAD"); do
	sleep 1
	worst=$(jq -n "[$worst, $(lag)] | max")
done
kill -9 $primary $load
killed=$(now)
point=$("$millrace" promote --accept-data-loss --timeout 10m --json --address "$(address 1)" | jq -r .point.time)
await_ready 1
echo "$RESIDENTS residents, $(du -sm "$dir/1" | cut -f1) MB: served after $(($(now) - killed)) ms, lost $((killed - $(date -d "$point" +%s%3N))) ms, worst lag $worst ms"
(generate 1 shipments --server-cores 1 --seed 2 --rate "$RATE" --duration 5s) | jq -r '"then \(.rate)/s: wrong \(.wrong), \(.residentsChecked) residents checked"'
kill $standby

began=$(now)
start 2 0 --restore $backups
await_ready 2
echo "a restore served after $(($(now) - began)) ms"
