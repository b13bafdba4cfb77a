#!/bin/bash
# Each call runs the next round: up to three clusters side by side.
echo >>/tmp/round
export MILLRACE=/tmp/millrace
OLD="X_LAZY=0 X_HEAP=0 X_PRE=0"
trio() { # RATE SECONDS RESIDENTS SETTINGS...
	local r=$1 s=$2 n=$3 c=0; shift 3
	for v in "$@"; do scripts/exp.sh $c $((c + 9)) $r $s $n $v >/tmp/out$c 2>&1 & c=$((c + 10)); done
	wait; cat /tmp/out*0 | sed 's/X_//g; s/ rec null//; s/unfinished/cut/' | tr -s ' ' | grep -v "${DROP:-^$}"; rm /tmp/out*0
}
case $(wc -l </tmp/round) in
1) EPISODES=0 SCENARIO=overload TIME_LIMIT=55 trio 33000 18 5000 "$OLD" "$OLD GOMAXPROCS=3" ALL=1 ;;
2) TIME_LIMIT=58 trio 12000 45 40000 "$OLD" "X_HEAP=0 X_PRE=0" "X_LAZY=0 X_PRE=0" ;;
3) TIME_LIMIT=58 trio 12000 45 40000 "X_LAZY=0 X_HEAP=0" "$OLD" "$OLD GOMAXPROCS=3" ;;
4) NOPERF=1 TIME_LIMIT=40 trio 5000 30 30000 X_PRE=0 ALL=1 "$OLD"
   NOPERF=1 TIME_LIMIT=16 trio 30 12 0 ALL=1 X_LAZY=2 "$OLD" ;;
5) TIME_LIMIT=53 trio 13500 40 40000 ALL=1 MR_PAT=1 "$OLD" ;;
6) TIME_LIMIT=165 trio 11000 120 200000 PACK=1 ALL=1 "$OLD" ;;
esac
