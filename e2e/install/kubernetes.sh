#!/bin/bash
# Installs the Helm chart on a real API server, scheduler and controller manager, all on loopback. There is no kubelet, so no
# container runs: the machines are mere objects, and this script says when a pod is ready.
set -euo pipefail
PATH=$PWD/.clients/kubernetes/bin:$PWD/.clients:$PATH
port=${PORT:-13400}
dir=$(mktemp -d)
export KUBECONFIG=$dir/config HELM_CACHE_HOME=$dir KUBECACHEDIR=$dir
trap 'kill -KILL $(jobs -p); wait 2>/dev/null; rm -rf "$dir"' EXIT

fail() { echo "$1" && kubectl get pods -o wide && exit 1; }

# await WHAT COMMAND... tries for two minutes.
await() {
  for _ in $(seq 240); do "${@:2}" >/dev/null 2>&1 && return || sleep 0.5; done
  fail "Gave up waiting until $1."
}

start_control_plane() {
  openssl genrsa -out "$dir/key" 2048 2>/dev/null
  token=$(openssl rand -hex 16)
  echo "$token,admin,admin,system:masters" >"$dir/tokens"
  etcd --data-dir "$dir/etcd" --unsafe-no-fsync --listen-peer-urls "http://127.0.0.1:$((port + 1))" \
    --listen-client-urls "http://127.0.0.1:$port" --advertise-client-urls "http://127.0.0.1:$port" &>"$dir/etcd.log" &
  kube-apiserver --etcd-servers "http://127.0.0.1:$port" --cert-dir "$dir" --bind-address 127.0.0.1 --advertise-address 127.0.0.1 \
    --endpoint-reconciler-type none --secure-port $((port + 2)) --token-auth-file "$dir/tokens" --service-cluster-ip-range 10.96.0.0/24 \
    --service-account-issuer test --service-account-key-file "$dir/key" --service-account-signing-key-file "$dir/key" \
    --disable-admission-plugins TaintNodesByCondition &>"$dir/api.log" &
  await "the API server has a certificate" test -s "$dir/apiserver.crt"
  kubectl config set-cluster test --server "https://127.0.0.1:$((port + 2))" --certificate-authority "$dir/apiserver.crt"
  kubectl config set-credentials admin --token "$token"
  kubectl config set-context test --cluster test --user admin --namespace millrace
  kubectl config use-context test
  await "the API server is ready" kubectl get --raw /readyz
  kube-scheduler --kubeconfig "$KUBECONFIG" --secure-port 0 --leader-elect=false &>"$dir/scheduler.log" &
  kube-controller-manager --kubeconfig "$KUBECONFIG" --secure-port 0 --leader-elect=false \
    --controllers statefulset,disruption,serviceaccount,persistentvolume-binder &>"$dir/controllers.log" &
  kubectl create namespace millrace
  kubectl label namespace millrace pod-security.kubernetes.io/enforce=restricted
  kubectl create -f - <<<$'---\n{apiVersion: storage.k8s.io/v1, kind: StorageClass, metadata: {name: zonal}, provisioner: kubernetes.io/no-provisioner, volumeBindingMode: WaitForFirstConsumer}'
}

# add_machine NAME ZONE adds a volume in that zone too.
add_machine() {
  kubectl create -f - <<YAML
---
{apiVersion: v1, kind: Node, metadata: {name: $1, labels: {kubernetes.io/hostname: $1, topology.kubernetes.io/zone: $2}},
 status: {allocatable: {cpu: "4", memory: 16Gi, pods: "9"}}}
---
{apiVersion: v1, kind: PersistentVolume, metadata: {name: $1},
 spec: {capacity: {storage: 100Gi}, accessModes: [ReadWriteOnce], storageClassName: zonal, hostPath: {path: /none},
  nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: topology.kubernetes.io/zone, operator: In, values: [$2]}]}]}}}}
YAML
}

# This stands in for the Prometheus Operator's definition, and has no schema.
define_service_monitors() {
  kubectl create -f - <<YAML
---
{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: servicemonitors.monitoring.coreos.com},
 spec: {group: monitoring.coreos.com, scope: Namespaced, names: {kind: ServiceMonitor, plural: servicemonitors},
  versions: [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]}}
YAML
  kubectl wait --for condition=Established crd/servicemonitors.monitoring.coreos.com
}

set_ready() {
  kubectl patch pod "millrace-$1" --subresource status --type merge \
    --patch '{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "'"$2"'", "lastTransitionTime": "2020-01-01T00:00:00Z"}]}}' >/dev/null
}

upgrade() { helm upgrade --install millrace deploy/helm/millrace --set "serviceMonitor.enabled=true,storage.className=zonal,$1"; }
has() { [ "$(kubectl get "$1" -o "jsonpath={$2}")" = "$3" ]; }
placed() { kubectl get pods -o 'jsonpath={range .items[*]}{.spec.nodeName}{"\n"}{end}' | cut -c1 | sort | xargs; }
are_placed() { [[ $(placed) =~ ^$1$ ]]; }
is_stuck() { kubectl get pods -o 'jsonpath={.items[*].status.conditions[*].message}' | grep -q 'topology spread'; }
ending() { kubectl get pods -o 'jsonpath={.items[?(@.metadata.deletionTimestamp)].metadata.name}'; }
only_ends() { [ "$(ending)" = "millrace-$1" ]; }
evict() { kubectl create --raw "/api/v1/namespaces/millrace/pods/millrace-$1/eviction?dryRun=All" -f - <<<'{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "millrace-'"$1"'"}}'; }

start_control_plane >/dev/null
define_service_monitors >/dev/null
for machine in a1 a2 b1 b2; do add_machine $machine "${machine:0:1}"; done >/dev/null

! upgrade nodes=6 &>"$dir/refusal" && grep -q 'do not learn their zones' "$dir/refusal" || fail "Six nodes that do not know their zones are accepted."
upgrade image.tag=1 >/dev/null
await "two zones have a pod each" are_placed 'a b'
await "the third pod is refused" is_stuck
add_machine c1 c >/dev/null
await "three zones have a pod each" are_placed 'a b c'
selector=$(kubectl get servicemonitor millrace -o 'go-template={{range $k, $v := .spec.selector.matchLabels}}{{$k}}={{$v}},{{end}}')
[ "$(kubectl get services --selector "${selector%,}" -o name)" = service/millrace-peers ] || fail "The monitor selects other services."

set_ready 0 False
set_ready 1 True
set_ready 2 True
await "two pods are ready" has statefulset/millrace .status.readyReplicas 2
await "the budget is used up" has poddisruptionbudget/millrace .status.currentHealthy 2
! evict 2 &>/dev/null || fail "A pod can be evicted beside a dead one."
upgrade image.tag=2 | grep 'no running pod is replaced' >/dev/null || fail "The upgrade does not say that it waits."
await "the upgrade is seen" has statefulset/millrace .status.observedGeneration 2
[ -z "$(ending)" ] || fail "A pod is replaced beside a dead one."

set_ready 0 True
await "all pods are ready" has statefulset/millrace .status.readyReplicas 3
await "a pod can be evicted" evict 2
upgrade image.tag=2 >/dev/null
for pod in 2 1 0; do
  await "only pod $pod is being replaced" only_ends $pod
  kubectl delete pod "millrace-$pod" --force &>/dev/null
  await "it has the new image" has "pod/millrace-$pod" '.spec.containers[0].image' millrace:2
  await "it has a machine" are_placed 'a b c'
  [ -z "$(ending)" ] || fail "Two pods are down at once."
  set_ready $pod True
done

set_ready 0 False
await "two pods are ready" has statefulset/millrace .status.readyReplicas 2
upgrade image.tag=3,rollBesideDeadPod=true >/dev/null
await "the waiver replaces a pod" only_ends 2
kubectl delete pod millrace-2 --force &>/dev/null

add_machine c2 c >/dev/null
upgrade nodes=6,zones.podsAreLabelled=true,image.tag=3 >/dev/null
await "six pods are spread evenly" are_placed 'a a b b c c'
kubectl delete node c1 c2 >/dev/null
kubectl delete pods --all --force &>/dev/null
await "the pods of two zones are back, although the third is lost" are_placed 'a a b b'
echo "The chart installs and rolls on $(kube-apiserver --version)."
