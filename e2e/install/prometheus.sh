#!/bin/bash
# Runs Prometheus with the shipped rules beside three nodes. It must page when a job type loses its
# worker, and when all nodes are killed. This takes about four minutes, because the rules wait.
set -euo pipefail
. e2e/install/node.sh
work=$(mktemp -d)
port=${PORT:-18080}
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

nodes=()
for n in 0 1 2; do
  bin/millrace node --data "$work/$n" --mark-dir "$work/marks-$n" --state-dir "$work/state" --log-level error --expect 3 --join 127.0.0.1:$((port + 20)) \
    --listen 127.0.0.1:$((port + n)) --grpc-listen 127.0.0.1:$((port + 10 + n)) --peer-listen 127.0.0.1:$((port + 20 + n)) &
  nodes+=($!)
done
cp deploy/prometheus/alerts.yml "$work"
sed -e '/scheme:\|tls_config:\|authorization:/d' -e "s/targets: .*/targets: [127.0.0.1:$port, 127.0.0.1:$((port + 1)), 127.0.0.1:$((port + 2))]/" \
  deploy/prometheus/prometheus.yml >"$work/prometheus.yml"
prometheus --config.file "$work/prometheus.yml" --storage.tsdb.path "$work/series" --web.listen-address 127.0.0.1:$((port + 30)) --log.level error &

client() { bin/millrace "$@" --address "127.0.0.1:$port"; }
call() { curl --silent --fail --noproxy '*' "$@"; }
query() { call "127.0.0.1:$((port + 30))/api/v1/query" --data-urlencode "query=$1" | grep -q '"metric"'; }
pages() { query "ALERTS{alertname=~'$1', alertstate='firing', severity='page'}"; }
start() { client start shipment --variables '{"port": "Oslo", "hold": "PT1H", "returnWindow": "PT1H"}'; }

await call "127.0.0.1:$port/readyz"
client deploy examples/models/shipment.bpmn
start
call "127.0.0.1:$port/v2/jobs/activation" --data '{"type": "book-carrier", "timeout": 3600000, "maxJobsToActivate": 1}' | grep -q jobKey
await query 'count(millrace_ready == 1) == 3'
if pages '.+'; then
  echo "Prometheus pages for a healthy cluster." && exit 1
fi

start
SECONDS=0
sleep 100
await pages MillraceJobsUnserved
echo "A job type without workers paged after $SECONDS s."

kill -KILL "${nodes[@]}"
SECONDS=0
await pages MillraceClusterDown
echo "A dead cluster paged after $SECONDS s."
