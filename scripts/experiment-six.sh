#!/bin/bash
# Runs six-core nodes with one variable set, and profiles the first. Usage: experiment-six.sh FOLDER RATE NAME=VALUE
d=$1; mkdir -p $d
printf '#!/bin/sh\nexec env %s %s "$@"\n' "$3" $PWD/bin/millrace >$d/node; chmod +x $d/node
TIME_LIMIT=70 REPORTS=$d scripts/bench-table.sh "0-31 shipments --node-cores 6 --rate $2 --duration 25s --residents 20000 --binary $d/node" | sed 1d | cut -f2- &
for i in $(seq 100); do grep -qs offered $d/1.txt && break; sleep 0.3; done
a=$(sed -n 's/.* from \([^ ]*\) on$/\1/p' $d/1.txt); a=${a#http://}
syncs() { curl -s $a/metrics | grep -E '^millrace_log_sync' | cut -c14- | xargs; }
sleep 5; echo "$3"; syncs
curl -s "$a/debug/pprof/profile?seconds=8" -o $d/cpu; syncs
wait
go tool pprof -tags $d/cpu | tr -s ' \n' ' '; echo
