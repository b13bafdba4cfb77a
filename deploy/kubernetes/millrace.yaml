# This runs three nodes in the namespace "millrace". docs/operations.md says how to create the two secrets.
apiVersion: v1
kind: Service
metadata:
  name: millrace
  namespace: millrace
spec:
  selector: {app.kubernetes.io/name: millrace}
  ports:
    - {name: http, port: 8080}
    - {name: grpc, port: 26500}
---
# This service gives each node a stable name, which is its identity. Nodes become ready by talking to
# each other, so the names must resolve before the pods are ready.
apiVersion: v1
kind: Service
metadata:
  name: peers
  namespace: millrace
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: millrace}
  ports:
    - {name: http, port: 8080}
    - {name: peer, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: millrace
  namespace: millrace
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: millrace}
---
# All nodes write their parts of a backup here, and a restore reads them from one folder. So this
# needs a storage class that several machines can mount, such as NFS, EFS, Filestore or Azure Files.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: millrace-backups
  namespace: millrace
spec:
  accessModes: [ReadWriteMany]
  resources:
    requests: {storage: 200Gi}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: millrace
  namespace: millrace
spec:
  serviceName: peers
  replicas: 3
  # The first nodes wait for each other, so they must start in parallel. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: millrace}
  template:
    metadata:
      labels: {app.kubernetes.io/name: millrace}
    spec:
      # Kubernetes would otherwise set variables such as MILLRACE_PORT, which a node would read as flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: millrace}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: millrace}
      containers:
        - name: millrace
          image: millrace:local
          args:
            - node
            - --data=/data/node
            - --mark-dir=/marks
            - --backup-dir=/backups
            - --log-format=json
            - --listen=:8080
            - --grpc-listen=:26500
            - --peer-listen=:7400
            - --advertise=$(POD).peers.millrace.svc
            - --join=millrace-0.peers.millrace.svc:7400,millrace-1.peers.millrace.svc:7400,millrace-2.peers.millrace.svc:7400
            - --expect=3
            - --machine=$(MACHINE)
            - --zone=$(ZONE)
            - --certs=/etc/millrace/certs
            - --tokens=/etc/millrace/tokens/tokens
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # The pod has no limit on its CPU, so the node is told how many cores it can count on.
            - name: MILLRACE_CORES
              valueFrom: {resourceFieldRef: {resource: requests.cpu}}
            - name: MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            # This is empty, unless Kubernetes copies each machine's zone label to its pods.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: http, containerPort: 8080}
            - {name: grpc, containerPort: 26500}
            - {name: peer, containerPort: 7400}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 6
          # Do not use /readyz for liveness. A node that is waiting for its peers is not ready, and a restart would not help.
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            timeoutSeconds: 6
            failureThreshold: 6
          # There is no CPU limit, because a throttled node looks paused to its peers.
          resources:
            requests: {cpu: "1", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: marks, mountPath: /marks}
            - {name: backups, mountPath: /backups}
            - {name: certs, mountPath: /etc/millrace/certs, readOnly: true}
            - {name: tokens, mountPath: /etc/millrace/tokens, readOnly: true}
      volumes:
        # The high-water mark must outlive the container but not the pod, and must not be in a snapshot of the data volume.
        - name: marks
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: backups
          persistentVolumeClaim: {claimName: millrace-backups}
        - name: certs
          secret: {secretName: millrace-certs, defaultMode: 0440}
        - name: tokens
          secret: {secretName: millrace-tokens, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
