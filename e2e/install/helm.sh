#!/bin/bash
# Lints the Helm chart with each set of values, and checks what it renders.
set -euo pipefail
helm=.clients/helm
chart=deploy/helm/millrace

accepts() {
  $helm lint --strict --quiet $chart --set "$1"
  rendered=$($helm template millrace $chart --namespace millrace --set "$1")
  grep -q -- "$2" <<<"$rendered" || { echo "With $1 the chart lacks $2." && exit 1; }
}

refuses() {
  if output=$($helm template millrace $chart --kube-version 1.34.0 --set "$1" 2>&1) || ! grep -q "$2" <<<"$output"; then
    echo "With $1 the chart does not say: $2" && exit 1
  fi
}

accepts nodes=12,zones.podsAreLabelled=true --join=millrace-0.millrace-peers.millrace.svc:7400,millrace-1.millrace-peers.millrace.svc:7400,millrace-2.millrace-peers.millrace.svc:7400$
accepts nodes=1,zones.required=false,insecure=true 'scheme: HTTP}'
accepts backups.s3=s3://backups/millrace,backups.every=6h,envFromSecret=aws --backup-dir=s3://backups/millrace
accepts backups.claim=shared,storage.className=fast 'claimName: shared'
accepts tokensSecret=,oidc.issuer=https://id.example.com,oidc.audience=millrace,oidc.clientId=console,oidc.consoleUrl=https://example.com --console-url=
accepts nodes=3 DoNotSchedule
accepts nodes=6,zones.required=false ScheduleAnyway
accepts nodes=3 --state-dir=/state/node
accepts nodes=3 'metadata: {name: state}'
accepts storage.stateSize= --state-dir=$
accepts backups.claim=shared,backups.every=1m,backups.keep=72h --backup-keep=72h
accepts serviceMonitor.enabled=true,serviceMonitor.labels.release=prometheus 'serverName: millrace.millrace.svc'
refuses nodes=2 'one zone could hold a quorum'
refuses nodes=6 'one zone could hold a quorum'
refuses backups.every=6h 'needs backups.s3'
refuses tokensSecret= 'or else set insecure'
echo "The chart is sound."
