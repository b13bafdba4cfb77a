#!/bin/bash
# exp.sh CPUS RATE SECONDS RESIDENTS STEP [VAR=VALUE...]
d=$(mktemp -d); c=$1 r=$2 s=$3 n=$4 step=$5; shift 5
env "$@" MR_EV=$d REPORTS=$d $(dirname $0)/bench-table.sh "$c shipments --rate $r --duration ${s}s --residents $n" | tail -n +2 | cut -f2-11 | tr '\t' ' ' >$d/row
echo "== $* $(cat $d/row)
$(python3 $(dirname $0)/exp.py $d $step $s | tail -n ${LINES_KEPT:-99})"
[ -n "$KEEP" ] && { rm -rf $KEEP; mv $d $KEEP; }
rm -rf $d
