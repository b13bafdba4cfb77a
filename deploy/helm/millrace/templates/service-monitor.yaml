{{- if .Values.serviceMonitor.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "millrace.labels" . | nindent 4 }}
    {{- with .Values.serviceMonitor.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  # This service also lists the pods that are not ready, whose metrics matter most.
  selector:
    matchLabels: {{- include "millrace.labels" . | nindent 6 }}
      app.kubernetes.io/component: peers
  endpoints:
    - port: http
      interval: 15s
      # The alerts and the dashboard expect one job for each cluster, with a name that begins with "millrace".
      relabelings:
        - {action: replace, targetLabel: job, replacement: millrace-{{ .Release.Namespace }}-{{ .Release.Name }}}
      {{- if not .Values.insecure }}
      scheme: https
      tlsConfig:
        serverName: {{ .Release.Name }}.{{ .Release.Namespace }}.svc
        ca:
          secret: {name: {{ .Values.certsSecret }}, key: ca.crt}
      authorization:
        credentials: {name: {{ required "serviceMonitor needs its tokenSecret" .Values.serviceMonitor.tokenSecret }}, key: token}
      {{- end }}
{{- end }}
