#!/usr/bin/env bash
# Renews cmd/millrace/default.pgo, the CPU profile that guides the compiler.
#
# Run it from the repository's root, on Linux with four cores or more, after the hot paths have changed or moved.
# Its arguments go to `millrace bench shipments`. The rates should keep the nodes' cores well over half busy.
set -euo pipefail

work=$(mktemp -d)
trap 'kill -INT $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
go build -trimpath -o "$work/millrace" ./cmd/millrace

profile() {
	local protocol=$1 rate=$2 seconds=$3
	shift 3
	"$work/millrace" bench shipments --nodes 3 --protocol "$protocol" --rate "$rate" --duration "$((seconds + 10))s" --residents 30000 "$@" >"$work/log" 2>&1 &
	local bench=$! fetches=()
	until grep -q offered "$work/log"; do
		kill -0 $bench 2>/dev/null || { cat "$work/log"; exit 1; }
		sleep 1
	done
	for address in $(ps -o args= --ppid $bench | sed 's/.* --listen \([^ ]*\).*/\1/'); do
		curl -fsS "http://$address/debug/pprof/profile?seconds=$seconds" -o "$work/$protocol-${#fetches[@]}.pprof" &
		fetches+=($!)
	done
	for fetch in "${fetches[@]}"; do
		wait "$fetch"
	done
	kill -INT $bench
	wait $bench || true
	rm "$work/log"
}

profile stream 12000 40 "$@"
profile zeebe 6000 10 "$@"
profile rest 6000 10 "$@"
go tool pprof -proto -output cmd/millrace/default.pgo "$work"/*.pprof
