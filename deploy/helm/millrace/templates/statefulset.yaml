{{- include "millrace.check" . }}
{{- $certs := and (not .Values.insecure) .Values.certsSecret }}
{{- $tokens := and (not .Values.insecure) .Values.tokensSecret }}
{{- $scheme := ternary "HTTP" "HTTPS" .Values.insecure -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "millrace.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-peers
  replicas: {{ .Values.nodes }}
  # The first nodes wait for each other, so they must start in parallel. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  updateStrategy:
    {{- if include "millrace.holdsRoll" . }}
    type: OnDelete
    {{- else }}
    type: RollingUpdate
    rollingUpdate: {partition: 0}
    {{- end }}
  selector:
    matchLabels: {{- include "millrace.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "millrace.labels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      # Kubernetes would otherwise set variables such as MILLRACE_PORT, which a node would read as flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      {{- with .Values.serviceAccountName }}
      serviceAccountName: {{ . }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "millrace.labels" . | nindent 18 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "millrace.labels" . | nindent 14 }}
        {{- if .Values.zones.required }}
        # Three zones are enough for every shard to be in three. If this counted all pods, none could be replaced while a zone is lost.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "millrace.labels" . | nindent 14 }}
            matchExpressions:
              - {key: statefulset.kubernetes.io/pod-name, operator: In, values: [{{ range until 3 }}{{ $.Release.Name }}-{{ . }}, {{ end }}]}
        {{- end }}
      containers:
        - name: millrace
          image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
          args:
            - node
            - --data=/data/node
            - --mark-dir=/marks
            - --state-dir={{ if .Values.storage.stateSize }}/state/node{{ end }}
            - --log-format=json
            - --listen=:8080
            - --grpc-listen=:26500
            - --peer-listen=:7400
            - --advertise=$(POD).{{ include "millrace.peers" . }}
            - --join={{ include "millrace.join" . }}
            - --expect={{ include "millrace.founders" . }}
            - --machine=$(MACHINE)
            - --zone=$(ZONE)
            {{- if .Values.insecure }}
            - --insecure
            {{- end }}
            {{- if $certs }}
            - --certs=/etc/millrace/certs
            {{- end }}
            {{- if $tokens }}
            - --tokens=/etc/millrace/tokens/tokens
            {{- end }}
            {{- with .Values.oidc }}
            {{- if .issuer }}
            - --oidc-issuer={{ .issuer }}
            - --oidc-audience={{ required "oidc.issuer needs oidc.audience" .audience }}
            - --oidc-roles-claim={{ .rolesClaim }}
            {{- end }}
            {{- if .clientId }}
            - --oidc-client-id={{ .clientId }}
            - --console-url={{ required "oidc.clientId needs oidc.consoleUrl" .consoleUrl }}
            {{- end }}
            {{- end }}
            {{- if or .Values.backups.s3 .Values.backups.claim }}
            - --backup-dir={{ .Values.backups.s3 | default "/backups" }}
            {{- end }}
            {{- if or .Values.documents.s3 .Values.documents.claim }}
            - --documents={{ .Values.documents.s3 | default "/documents" }}
            {{- end }}
            {{- with .Values.backups.every }}
            - --backup-every={{ . }}
            {{- end }}
            {{- with .Values.backups.keep }}
            - --backup-keep={{ . }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- if dig "requests" "cpu" "" .Values.resources }}
            # A pod need not have a limit on its CPU, so the node is told how many cores it can count on.
            - name: MILLRACE_CORES
              valueFrom: {resourceFieldRef: {resource: requests.cpu}}
            {{- end }}
            - name: MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            # This is empty, unless Kubernetes copies each machine's zone label to its pods.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          {{- with .Values.envFromSecret }}
          envFrom:
            - secretRef: {name: {{ . }}}
          {{- end }}
          ports:
            - {name: http, containerPort: 8080}
            - {name: grpc, containerPort: 26500}
            - {name: peer, containerPort: 7400}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 5
            timeoutSeconds: 6
          # Do not use /readyz for liveness. A node that is waiting for its peers is not ready, and a restart would not help.
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
            timeoutSeconds: 6
            failureThreshold: 6
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: marks, mountPath: /marks}
            {{- if .Values.storage.stateSize }}
            - {name: state, mountPath: /state}
            {{- end }}
            {{- if .Values.documents.claim }}
            - {name: documents, mountPath: /documents}
            {{- end }}
            {{- if .Values.backups.claim }}
            - {name: backups, mountPath: /backups}
            {{- end }}
            {{- if $certs }}
            - {name: certs, mountPath: /etc/millrace/certs, readOnly: true}
            {{- end }}
            {{- if $tokens }}
            - {name: tokens, mountPath: /etc/millrace/tokens, readOnly: true}
            {{- end }}
      volumes:
        # The high-water mark must outlive the container but not the pod, and must not be in a snapshot of the data volume.
        - name: marks
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        {{- with .Values.documents.claim }}
        - name: documents
          persistentVolumeClaim: {claimName: {{ . }}}
        {{- end }}
        {{- with .Values.backups.claim }}
        - name: backups
          persistentVolumeClaim: {claimName: {{ . }}}
        {{- end }}
        {{- with $certs }}
        - name: certs
          secret: {secretName: {{ . }}, defaultMode: 0440}
        {{- end }}
        {{- with $tokens }}
        - name: tokens
          secret: {secretName: {{ . }}, defaultMode: 0440}
        {{- end }}
  volumeClaimTemplates:
    {{- range $name, $size := dict "data" .Values.storage.size "state" .Values.storage.stateSize }}
    {{- if $size }}
    - metadata: {name: {{ $name }}}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $size }}}
    {{- end }}
    {{- end }}
