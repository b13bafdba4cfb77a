apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "millrace.labels" . | nindent 4 }}
spec:
  selector: {{- include "millrace.labels" . | nindent 4 }}
  ports:
    - {name: http, port: 8080}
    - {name: grpc, port: 26500}
---
# This service gives each node a stable name. Nodes become ready by talking to each other, so the names
# must resolve before the pods are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{- include "millrace.labels" . | nindent 4 }}
    app.kubernetes.io/component: peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "millrace.labels" . | nindent 4 }}
  ports:
    - {name: http, port: 8080}
    - {name: peer, port: 7400}
