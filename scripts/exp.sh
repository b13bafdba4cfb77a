#!/bin/bash
# exp.sh FIRST_CPU LAST_CPU RATE SECONDS RESIDENTS [VAR=VALUE...]
d=$(mktemp -d); a=$1 b=$2 r=$3 s=$4 n=$5; shift 5
env "$@" MR_EV=$d REPORTS=$d $(dirname $0)/bench-table.sh "$a-$b ${SCENARIO:-shipments} --rate $r --duration ${s}s --residents $n" | tail -n 1 | cut -f2-12 | tr '\t' ' ' >$d/row &
job=$!
while kill -0 $job 2>/dev/null && ! grep -qs offering $d/1.txt; do sleep 0.2; done
if [ -z "$NOPERF" ]; then
taskset -c $b perf record -q -N -B -k CLOCK_MONOTONIC -g -F 200 -C $a-$((a + 2)) -o $d/perf -- sleep $s 2>/dev/null
taskset -c $b perf script -i $d/perf -F comm,cpu,time,ip,sym 2>/dev/null | taskset -c $((b - 1)) python3 $(dirname $0)/exp.py $d $s >$d/more 2>&1
fi
wait
echo "== $* $(cat $d/row) $(jq -r '"\(.completedPerSecond|round)/s rec \(.recoveryMs)"' $d/1.json) at $(grep offering $d/1.txt | cut -c1-7) $(cat $d/more 2>/dev/null)"
[ -n "$KEEP" ] && { rm -rf $KEEP; mv $d $KEEP; }
rm -rf $d
