{{- define "millrace.labels" -}}
app.kubernetes.io/name: millrace
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/* The domain of the pods' names, which are the nodes' identities. */}}
{{- define "millrace.peers" -}}
{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc
{{- end }}

{{/* The first three pods found the cluster. Later ones join it, so growing changes no flag and restarts no pod. */}}
{{- define "millrace.founders" -}}
{{ min 3 (int .Values.nodes) }}
{{- end }}

{{- define "millrace.join" -}}
{{- $addresses := list }}
{{- range until (int (include "millrace.founders" .)) }}
{{- $addresses = append $addresses (printf "%s-%d.%s:7400" $.Release.Name . (include "millrace.peers" $)) }}
{{- end }}
{{- join "," $addresses }}
{{- end }}

{{/* "true" if a running cluster has a pod that is not ready. Without an API server to ask, it is empty. */}}
{{- define "millrace.holdsRoll" -}}
{{- $status := dig "status" dict (lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name) }}
{{- $ready := int (dig "readyReplicas" 0 $status) }}
{{- if and (not .Values.rollBesideDeadPod) (gt $ready 0) (lt $ready (int (dig "replicas" 0 $status))) }}true{{ end }}
{{- end }}

{{- define "millrace.check" -}}
{{- if lt (int .Values.nodes) 1 }}{{ fail "nodes must be at least 1" }}{{ end }}
{{- if and .Values.zones.required (lt (int .Values.nodes) 3) }}
{{- fail "with fewer than three nodes one zone could hold a quorum: raise nodes, or set zones.required=false" }}
{{- end }}
{{- if and .Values.zones.required (semverCompare "<1.28.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "before Kubernetes 1.28 pods cannot insist on three zones, so one zone could hold a quorum: set zones.required=false" }}
{{- end }}
{{- if and .Values.zones.required (gt (int .Values.nodes) 3) (not .Values.zones.podsAreLabelled) (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "before Kubernetes 1.35 pods do not learn their zones, so one zone could hold a quorum: copy the label topology.kubernetes.io/zone to the pods and set zones.podsAreLabelled, or set zones.required=false" }}
{{- end }}
{{- $claims := dig "spec" "volumeClaimTemplates" list (lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name) }}
{{- if and .Values.storage.stateSize (eq (len $claims) 1) }}
{{- fail (printf "Kubernetes cannot add the volume for --state-dir to a StatefulSet that exists: run `kubectl -n %s delete statefulset %s --cascade=orphan`, upgrade again, and then delete the pods one at a time, each when all are ready" .Release.Namespace .Release.Name) }}
{{- end }}
{{- if and .Values.backups.s3 .Values.backups.claim }}{{ fail "give backups.s3 or backups.claim, and not both" }}{{ end }}
{{- if and .Values.backups.every (not (or .Values.backups.s3 .Values.backups.claim)) }}{{ fail "backups.every needs backups.s3 or backups.claim" }}{{ end }}
{{- if not (or .Values.insecure (and .Values.certsSecret (or .Values.tokensSecret .Values.oidc.issuer))) }}
{{- fail "give certsSecret, and tokensSecret or oidc.issuer; or else set insecure" }}
{{- end }}
{{- end }}
