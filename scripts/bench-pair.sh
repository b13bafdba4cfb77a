#!/bin/bash
# Compares the CPU time of two builds on a machine that is not quiet. Needs jq.
#
#   bench-pair.sh old new 3 shipments --cpus 0-3 --rate 4400 --duration 20s --residents 3000
#
# The arguments are the two programs, the number of pairs, and then what follows `millrace bench`. Both clusters of a pair run at the same
# time on the same cores, so whatever disturbs one disturbs the other. Choose a rate at which they keep those cores about 80% busy together.
# Both then have the longest batch interval, and the cheaper one does not spend its gain on more rounds. A difference of under 1% is noise.
set -euo pipefail

old=$1 new=$2 pairs=$3
shift 3
reports=$(mktemp -d)
trap 'rm -rf "$reports"' EXIT

row='def r: . * 10 | round / 10;
	[(map(.costMicroseconds | r) | .[]), (100 * (.[1].costMicroseconds / .[0].costMicroseconds - 1) | r),
		(map(.p99Ms | round) | .[]), (map(.refused) | .[]), (map(.wrong) | add)] | @tsv'

printf 'old µs\tnew µs\t%%\told p99\tnew p99\told refused\tnew refused\twrong\n'
for ((pair = 0; pair < pairs; pair++)); do
	for side in old new; do
		"$new" bench "$@" --binary "${!side}" --json >"$reports/$side.json" 2>"$reports/$side.txt" || tail -n 1 "$reports/$side.txt" &
	done
	wait
	jq -rs "$row" "$reports/old.json" "$reports/new.json"
done
