#!/usr/bin/env bash
# Renews cmd/millrace/default.pgo, the CPU profile that guides the compiler.
#
# Run it from the repository's root, on Linux with four cores or more, after the hot paths have changed or moved.
# Its arguments go to `millrace bench shipments`. The rate should keep the nodes' cores well over half busy.
set -euo pipefail

work=$(mktemp -d)
go build -trimpath -o "$work/millrace" ./cmd/millrace
"$work/millrace" bench shipments --nodes 3 --rate 6000 --duration 50s --residents 30000 "$@" >"$work/log" 2>&1 &
bench=$!
trap 'kill -INT $bench 2>/dev/null; wait; rm -rf "$work"' EXIT

until grep -q offered "$work/log"; do
	kill -0 $bench 2>/dev/null || { cat "$work/log"; exit 1; }
	sleep 1
done
fetches=()
for address in $(ps -o args= --ppid $bench | sed 's/.* --listen \([^ ]*\).*/\1/'); do
	curl -fsS "http://$address/debug/pprof/profile?seconds=40" -o "$work/node-${#fetches[@]}.pprof" &
	fetches+=($!)
done
for fetch in "${fetches[@]}"; do
	wait "$fetch"
done
go tool pprof -proto -output cmd/millrace/default.pgo "$work"/node-*.pprof
