#!/bin/bash
# Runs several benchmarks, and prints a row of tab-separated figures for each. Needs jq.
#
#   bench-table.sh '0-7 shipments --rate 6000' '0-7 shipments --rate 6000 --binary old' '8-15 chain'
#
# Each argument is the cores for --cpus, and then what follows `millrace bench`. Runs that name the same cores take
# turns, and the others run at the same time. The whole reports and the progress are kept in $REPORTS.
# A run is interrupted after $TIME_LIMIT, and then reports what it has.
set -euo pipefail

millrace=${MILLRACE:-bin/millrace}
reports=${REPORTS:-$(mktemp -d)}
mkdir -p "$reports"

row='def r: if . == null then "" elif . < 20 then (. * 10 | round) / 10 else round end;
	def latency: if . then "\(.p50Ms | r)/\(.p99Ms | r)" else "" end;
	[$run, (.rate | r), (if .unfinished then "unfinished" elif .withinLimits then "kept" else "missed" end), .wrong, .refused,
		(.costMicroseconds | r), (.p99Ms | r), (.requests | (.start, .publish) | latency), ((.meanNode.cpu // 0) * 100 | r),
		(.generatorLoad * 100 | r), ((.meanNode.writtenBytesPerSecond // 0) * .nodes / ([.rate, 1] | max) / 1000 | r), (.idleP50Ms | r),
		(.search // [] | map("\(.rate | r):\(.p99Ms | r)") | join(" "))] | @tsv'

measure() {
	local name=$1 cores=$2
	shift 2
	timeout -s INT "${TIME_LIMIT:-1d}" "$millrace" bench "$@" --cpus "$cores" --json >"$reports/$name.json" 2>"$reports/$name.txt" || tail -n 1 "$reports/$name.txt"
	jq -r --arg run "$*" "$row" "$reports/$name.json"
}

printf 'run\trate\tlimits\twrong\trefused\tµs\tp99\tstart\tpublish\tcpu%%\tgenerator%%\tKB written\tidle\tsearch\n'
for cores in $(printf '%s\n' "${@%% *}" | sort -u); do
	for ((i = 1; i <= $#; i++)); do
		read -ra words <<<"${!i}"
		[[ ${words[0]} != "$cores" ]] || measure "$i" "${words[@]}"
	done &
done
wait
