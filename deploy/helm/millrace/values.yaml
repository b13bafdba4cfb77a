image:
  repository: millrace
  # The default is the chart's appVersion.
  tag: ""

# Raise this to grow the cluster. Before you lower it, run `millrace drain` for the last pod.
nodes: 3

# The Secret with ca.crt, tls.crt and tls.key from `millrace certs`.
certsSecret: millrace-certs
# The Secret with the file `tokens` from `millrace token`. It may be empty if oidc.issuer is set.
tokensSecret: millrace-tokens
# Runs without TLS and without tokens, so that anybody who can reach a pod can do anything.
insecure: false

oidc:
  issuer: ""
  audience: ""
  rolesClaim: roles
  # With these two, people sign in to the console. A client's secret goes in envFromSecret.
  clientId: ""
  consoleUrl: ""

backups:
  # Either a place in a bucket, such as s3://backups/millrace, whose credentials go in envFromSecret,
  # or the name of a PersistentVolumeClaim that all nodes can mount. Without either there are no backups.
  s3: ""
  claim: ""
  # How often the continuous backup takes a point, such as 1m. Empty means that backups are taken only on request.
  every: ""
  # How far back its points reach, such as 72h. Empty means 7 days. It counts when the cluster is founded.
  # Change it later with `millrace settings set backup-keep=72h`.
  keep: ""

documents:
  # As for backups, but another place. Without either, the routes of documents answer 501.
  s3: ""
  claim: ""

# A Secret whose keys become variables, such as AWS_ACCESS_KEY_ID or MILLRACE_OIDC_CLIENT_SECRET.
envFromSecret: ""
# A ServiceAccount through which the cloud gives the pods a role, in place of such keys.
serviceAccountName: ""
# Further flags of `millrace node`, such as --retention=720h. That flag and --dedup-window count when the cluster
# is founded, and `millrace settings set` changes them later.
extraArgs: []

storage:
  size: 100Gi
  # Empty means the default class.
  className: ""
  # Each pod has a second volume, for --state-dir, by which it notices a data volume that has been restored from a
  # snapshot. Never restore this one. Each write is synced there too, so raise the size if small volumes are slow.
  # With "" there is none, and two pods that come back on restored data volumes at once can lose writes.
  stateSize: 10Gi

zones:
  # There must be three nodes or more, and the first three run only in three different zones. With false, one zone may
  # hold a quorum of a shard.
  required: true
  # More than three nodes must also know their zones. Kubernetes copies the label topology.kubernetes.io/zone
  # to pods from 1.35 on. Set this if something else does that in an older cluster.
  podsAreLabelled: false

# While a pod is not ready, `helm upgrade` replaces no running pod, because shards that both hold would stop meanwhile.
# Set this to accept that pause.
rollBesideDeadPod: false

serviceMonitor:
  # This needs the Prometheus Operator.
  enabled: false
  # The labels by which your Prometheus selects its monitors.
  labels: {}
  # The Secret whose key `token` is from `millrace token prometheus --role monitor`.
  tokenSecret: millrace-monitor

# There is no CPU limit, because a throttled node looks paused to its peers.
resources:
  requests: {cpu: "1", memory: 4Gi}
  limits: {memory: 4Gi}

nodeSelector: {}
tolerations: []
podAnnotations: {}
