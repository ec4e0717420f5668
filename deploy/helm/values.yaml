# Required. Build the image from the Dockerfile.
image: ""
# Required. Each is the value of one --catalog.
catalogs: []
# Required.
ledger: ""

# Values of the label topology.kubernetes.io/zone. Each pool gets one Deployment in each.
zones: []

# Each pool has a name, and may replace any key of poolDefaults.
pools:
  - name: main

poolDefaults:
  workloadClasses: [dashboard, analyst]
  # The nodes in each zone, or in all if there are no zones.
  replicas: 3
  # Above `replicas`, it adds an autoscaler on shoal_demand_threads, which needs a custom metrics API.
  maxReplicas: 0
  # The autoscaler's target. At 50, two zones can carry the load of three.
  targetUtilizationPercent: 50
  threads: 8
  # The container's limit. --memory-limit is seven eighths of it.
  memoryGiB: 32
  diskCacheGiB: 100
  spillGiB: 80
  # The class of a volume for the disk cache and spill files. By default they use the machine's ephemeral storage.
  storageClassName: ""
  # The disruption budget of the whole pool.
  maxUnavailable: 10%
  nodeSelector: {}
  tolerations: []

# Further flags of `shoal node`, such as --allow-writes.
extraArgs: []
# It accepts IPv4 too. If the kernel has IPv6 disabled, use 0.0.0.0.
listenHost: "[::]"
# How long a rollout lets a new node warm its cache before it drains an old one.
minReadySeconds: 60

secrets:
  # Has shoal.toml.
  config: shoal-config
  # Empty with tls_terminated_by_proxy.
  tls: shoal-tls
  # Environment variables for the object store. Absent if the service account has a workload identity.
  store: shoal-store
serviceAccountName: default
imagePullSecrets: []

service:
  enabled: true
  type: ClusterIP
  annotations: {}
