#!/bin/bash
# pair.sh NAME SECONDS 'RATE VAR=VALUE...' 'RATE VAR=VALUE...' runs two clusters side by side, and profiles the second.
one() {
	local d=/tmp/$1 cores=$2 seconds=$3 rate=$4
	shift 4
	mkdir -p $d
	env PROBE=$d REPORTS=$d TIME_LIMIT=$((seconds + 75)) "$@" scripts/bench-table.sh "$cores shipments --rate $rate --duration ${seconds}s" | tail -1 | cut -f2- >$d/row
}
one $1a 0-7 $2 $3 &
one $1b 16-23 $2 $4 &
sleep $(($2 - 15))
perf record -q -C 16-18 -F 299 -g -o /tmp/$1.perf sleep 40
wait
