#!/bin/bash
# Measures what the continuous backup costs, and how long a restore takes. Needs Linux, curl, jq, and `make build .clients/versitygw`.
#
#   bench-backups.sh DIR load      loads the residents into pairs of three-node clusters, and writes the first points
#   bench-backups.sh DIR compare   runs shipments on all clusters at once; the first of each pair backs up to S3 every minute
#   bench-backups.sh DIR restore   kills the first cluster under load, restores it, and checks its residents
#
# A cluster with backups gets PERCENT of the RATE. If its p99 is no worse at 95, they cost at most 5% of the score.
# Each cluster takes CORES cores from FIRST_CORE on: one for each node, and the rest for its generator and the S3 server.
set -euo pipefail

dir=$1
: "${RESIDENTS:=2000000}" "${RATE:=4000}" "${PERCENT:=100}" "${DURATION:=125s}" "${PAIRS:=1}" "${CORES:=8}" "${FIRST_CORE:=0}" "${PORT:=13000}"
millrace=${MILLRACE:-bin/millrace}
clusters=$(seq 0 $((2 * PAIRS - 1)))
export AWS_ENDPOINT_URL=http://127.0.0.1:$PORT AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench-secret
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT

cores() { echo "$((FIRST_CORE + $1 * CORES + $2))-$((FIRST_CORE + $1 * CORES + CORES - 1))"; }
spare_cores() { cores "$1" $((CORES > 3 ? 3 : 0)); }
address() { echo "127.0.0.1:$((PORT + 10 + 10 * $1 + 3 * $2 + $3))"; }
addresses() { echo "$(address "$1" 0 "$2"),$(address "$1" 1 "$2"),$(address "$1" 2 "$2")"; }
metric() { curl -sf "$(address "$1" 0 0)/metrics" | awk -v name="millrace_$2" '$1 == name { printf "%d", $2 }'; }
stored() { du -sb "$dir/s3/backups/$1" | cut -f1; }

# start CLUSTER FOLDER [FLAG...] pins each node to one core, unless $loading is set.
start() {
	local cluster=$1 folder=$2 node pin
	shift 2
	for node in 0 1 2; do
		pin=$((FIRST_CORE + cluster * CORES + node))
		GOMAXPROCS=${loading:+3} taskset -c "$([[ ${loading:-} ]] && cores "$cluster" 0 || echo $pin)" "$millrace" node --cores 1 --memory 2GiB \
			--data "$dir/$folder/$node" --mark-dir "$dir/$folder/marks" --state-dir "$dir/$folder/state" --machine "$node" \
			--listen "$(address "$cluster" $node 0)" --grpc-listen "$(address "$cluster" $node 1)" --peer-listen "$(address "$cluster" $node 2)" \
			--join "$(addresses "$cluster" 2)" --expect 3 "$@" 2>>"$dir/$folder-$node.log" &
		nodes+=($!)
	done
}

await_ready() {
	for node in 0 1 2; do
		until curl -sf "$(address "$1" $node 0)/readyz" >/dev/null; do sleep 0.2; done
	done
}

await_point() {
	local now=$EPOCHSECONDS
	until (($(metric "$1" backup_timestamp_seconds) >= now - $2)); do sleep 0.5; done
}

# start_all gives the first cluster of each pair the schedule $1.
start_all() {
	for cluster in $clusters; do
		if ((cluster % 2)); then start "$cluster" "$cluster"; else start "$cluster" "$cluster" --backup-dir "s3://backups/$cluster" --backup-every "$1"; fi
	done
	for cluster in $clusters; do await_ready "$cluster"; done
}

# generate CLUSTER WORD... takes the place of the shell that runs it.
generate() {
	exec taskset -c "$(spare_cores "$1")" "$millrace" bench "${@:2}" --address "$(addresses "$1" 0)" --population p --residents "$RESIDENTS" --json 2>>"$dir/$1-bench.log"
}

ship() {
	generate "$1" shipments --server-cores 3 --seed "$RANDOM" "${@:2}" | jq -r --arg name "$( (($1 % 2)) && echo without || echo with)" \
		'"\($name): \(.rate)/s, limits kept \(.withinLimits), wrong \(.wrong), \(.costMicroseconds) µs, p99 \(.p99Ms) ms, \(.residentsChecked) residents checked"'
}

compare() { ship "$1" --rate $(($1 % 2 ? RATE : RATE * PERCENT / 100)) --duration "$DURATION"; }

# on_all FUNCTION WORD... runs it for all clusters at once.
on_all() {
	local running=()
	for cluster in $clusters; do
		"$1" "$cluster" "${@:2}" &
		running+=($!)
	done
	wait "${running[@]}"
}

mkdir -p "$dir/s3/backups"
taskset -c "$(spare_cores 0)" .clients/versitygw --access bench --secret bench-secret --port "127.0.0.1:$PORT" --quiet posix "$dir/s3" >>"$dir/s3.log" 2>&1 &
nodes=()
case $2 in
load)
	loading=1 start_all 0
	on_all generate night load --timers 1 --subscribers 1 --at "$(date -ud tomorrow +%FT%TZ)" >/dev/null
	echo "loaded in $SECONDS s"
	kill "${nodes[@]}"
	wait "${nodes[@]}"
	start_all 5s
	SECONDS=0
	for cluster in $clusters; do ((cluster % 2)) || await_point "$cluster" 600; done
	echo "the first point took $SECONDS s and $(stored 0) bytes, where a node has $(du -sb "$dir/0/0" | cut -f1)"
	await_point 0 0
	before=$(stored 0)
	await_point 0 -4
	await_point 0 -4
	echo "two idle points took $(($(stored 0) - before)) bytes"
	;;
compare)
	start_all 1m
	before=$(stored 0)
	on_all compare | sort
	echo "the points took $(($(stored 0) - before)) bytes"
	;;
restore)
	clusters=0
	start_all 10s
	generate 0 shipments --rate "$RATE" --duration 1m >/dev/null &
	nodes+=($!)
	await_point 0 -15
	kill -KILL "${nodes[@]}"
	wait "${nodes[@]}" 2>/dev/null || true
	rm -r "$dir/0"
	SECONDS=0
	start 0 restored --restore s3://backups/0
	await_ready 0
	echo "restored $(stored 0) bytes, and ready after $SECONDS s"
	ship 0 --rate 100 --duration 5s
	;;
esac
