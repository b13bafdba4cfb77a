#!/bin/bash
# Takes the figures of the table of throughput in docs/performance.md, on a quiet machine with 32 cores.
#
#   bench-throughput.sh round 10000 OLD 9800    Both builds run for two minutes, side by side. Repeat this three times or more.
#   bench-throughput.sh hold                    The hold of ten minutes, with the other rows beside it.
#
# The rates are for the first round. After each, the builds change cores, and each one's rate moves towards its limit.
# The folder $REPORTS carries that from one call to the next.
set -euo pipefail

all=${REPORTS:?name a folder for the reports}
table=$(dirname "$0")/bench-table.sh
cores=(0-11 12-31)
mkdir -p "$all"
shopt -s nullglob

# Both take the number of a build, which is 1 for this one.
best() { jq -s '(map(select(.withinLimits).rate) | max) // (map(.rate) | min * 0.9)' "$all"/round-*/"$1".json; }

next() {
	jq -s --argjson first "$2" '(map(select(.withinLimits).rate) | max) as $kept | (map(select(.rate > $kept).rate) | min) as $missed |
		if $kept and $missed then ($kept + $missed) / 2 elif $kept then $kept * (if last.p99Ms < 65 then 1.12 else 1.06 end)
		elif $missed then $missed * 0.88 else $first end | . / 100 | round * 100' "$all"/round-*/"$1".json </dev/null
}

share() { jq -n "$(best 1) * $1 / 100 | round * 100"; }

case $1 in
round)
	earlier=("$all"/round-*)
	n=${#earlier[@]}
	REPORTS=$all/round-$n "$table" "${cores[n % 2]} shipments --rate $(next 1 "$2")" "${cores[1 - n % 2]} shipments --rate $(next 2 "$4") --binary $3"
	;;
hold)
	short="--duration 30s --residents 20000"
	REPORTS=$all/hold "$table" "${cores[0]} shipments --rate $(share 0.95) --duration 10m --data $all/data" \
		"${cores[1]} shipments --protocol zeebe --rate $(share 0.76)" \
		"${cores[1]} shipments --protocol rest --rate $(share 0.68)" \
		"${cores[1]} shipments --rate $(share 0.5) $short" \
		"${cores[1]} early --rate $(share 0.82) $short" \
		"${cores[1]} mixed --rate $(share 0.5) $short" \
		"${cores[1]} chain --rate $(share 0.27) $short" \
		"${cores[1]} shipments --rate 30 --duration 10s --residents 0"
	jq '{completed, residentsPerNode}' -c "$all/hold/1.json"
	du -sm "$all"/data/node-1/*/groups
	;;
esac
