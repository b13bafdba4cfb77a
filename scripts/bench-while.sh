#!/bin/bash
# Runs `millrace bench shipments` on nodes of its own, with something out of order from the
# moment that the clock starts. Needs millrace, curl and jq on the PATH.
#
#   bench-while.sh views-stall [FLAG...]
#   MILLRACE_DATABASE=postgres://an/empty/one bench-while.sh exporter-dies [FLAG...]
set -euo pipefail

progress=$(mktemp)
trap 'rm "$progress"; kill $(jobs -p) 2>/dev/null || true' EXIT

await() {
	until grep -q "$1" "$progress"; do
		kill -0 "$bench" 2>/dev/null || exit 1
		sleep 0.05
	done
}

# on_each_view prints what each replica's view answers. A node without that replica answers 409.
on_each_view() {
	for shard in $(curl -sf "${nodes[0]}/api/v1/cluster" | jq '.shards[].id'); do
		for node in "${nodes[@]}"; do
			curl -sf -X "$1" "$node/api/v1/shards/$shard/view$2" || true
		done
	done
}

views-stall() {
	await offering
	on_each_view POST /pause >/dev/null
	sleep 10
	echo "commits that each view lags by after 10 s: $(on_each_view GET "" | jq -sc 'map(.lag)')" >&2
}

exporter-dies() {
	millrace export postgres --address "$(IFS=,; echo "${nodes[*]}")" --database "$MILLRACE_DATABASE" >&2 &
	await offering
	kill -KILL $!
}

trouble=${1:-}
[[ $trouble == views-stall || $trouble == exporter-dies ]] || { echo "name views-stall or exporter-dies first" >&2; exit 2; }
millrace bench shipments "${@:2}" 2> >(tee "$progress" >&2) &
bench=$!
await through
read -ra nodes < <(sed -n 's/.*through \[\(.*\)\]/\1/p' "$progress")
"$trouble"
wait "$bench"
