#!/bin/bash
# Takes the rows of the table of throughput in docs/performance.md, on a quiet machine with 32 cores.
#
#   bench-throughput.sh '0-15 score' '16-31 old-score'
#   bench-throughput.sh '0-11 hold' '12-31 zeebe zeebe rest=6000 rest'
#
# Each argument is some cores, and the rows that run on them in turn. More than two clusters at a time disturb each other.
# With `old-` in front, a row's nodes run the program $OLD. Unless a rate follows `=`, each run of a row moves towards
# that row's limit. The folder $REPORTS carries the runs from one call to the next.
# With `-short` at its end, a row has a tenth of the residents, and lasts for $SHORT or a minute.
set -euo pipefail
shopt -s nullglob

all=${REPORTS:?name a folder for the reports}
short="--duration ${SHORT:-1m} --residents 20000"
idle="--duration 10s --residents 0"

# share gives a part of the best rate that `score` has kept.
share() {
	jq -s --argjson part "$1" '(map(select(.withinLimits).rate) | max // error("no run of score has kept the limits")) * $part / 100 | ceil * 100' \
		"$all"/score/*/1.json </dev/null
}

# next gives the rate for a row's next run. Its second argument is the rate for the first.
next() {
	jq -s --argjson first "$2" '(map(select(.withinLimits).rate) | max) as $kept | (map(select(.rate > $kept).rate) | min) as $missed |
		if $kept and $missed then ($kept + $missed) / 2 elif $kept then $kept * (if last.p99Ms < 65 then 1.12 else 1.06 end)
		elif $missed then $missed * (if last.p99Ms < 125 then 0.93 else 0.86 end) else $first end | . / 100 | round * 100' "$all/$1"/*/1.json </dev/null
}

rate() {
	local row=${1#old-}
	case ${row%-short} in
	score) next "$1" 10800 ;;
	zeebe) next "$1" 7400 ;;
	rest) next "$1" 5800 ;;
	six) next "$1" 52000 ;;
	early) next "$1" 9300 ;;
	mixed) next "$1" 5400 ;;
	chain) next "$1" 3200 ;;
	hold) share 0.95 ;;
	half) share 0.5 ;;
	idle) echo 30 ;;
	*) echo 10 ;;
	esac
}

method() {
	case $1 in
	old-*) echo "$(method "${1#old-}") --binary ${OLD:?name the other program}" ;;
	*-short) echo "$(method "${1%-short}") $short" ;;
	score | half) echo shipments ;;
	hold) echo "shipments --duration 10m --data $all/data" ;;
	zeebe | rest) echo "shipments --protocol $1" ;;
	six) echo "shipments --node-cores 6" ;;
	idle) echo "shipments $idle" ;;
	tasks-*) echo "chain --protocol ${1#tasks-} $idle" ;;
	*) echo "$1" ;;
	esac
}

measure() {
	local cores=$1 row rate earlier
	IFS== read -r row rate <<<"$2"
	earlier=("$all/$row"/*)
	rate=${rate:-$(rate "$row")}
	REPORTS=$all/$row/${#earlier[@]} "$(dirname "$0")/bench-table.sh" "$cores $(method "$row") --rate $rate" | sed "1d; s/^[^\t]*\t/$row\t/"
	if [[ $row == hold ]]; then
		du -sm "$all"/data/node-*/*/groups
		rm -r "$all/data"
	fi
}

"$(dirname "$0")/bench-table.sh"
for lane; do
	read -ra words <<<"$lane"
	for row in "${words[@]:1}"; do
		measure "${words[0]}" "$row"
	done &
done
wait
