#!/bin/bash
# pair.sh NAME SECONDS 'RATE VAR=VALUE...' 'RATE VAR=VALUE...' runs two clusters side by side.
one() {
	local d=/tmp/$1 cores=$2 seconds=$3 rate=$4
	shift 4
	mkdir -p $d
	env PROBE=$d REPORTS=$d TIME_LIMIT=$((seconds + 75)) "$@" scripts/bench-table.sh "$cores shipments --rate $rate --duration ${seconds}s" | tail -1 | cut -f2- >$d/row
}
one $1a 0-7 $2 $3 &
one $1b 16-23 $2 $4 &
wait
for side in a b; do { cat /tmp/$1$side/row; scripts/timeline/show.py /tmp/$1$side $(($2 / 5 - 1)); } | head -c 995; done
