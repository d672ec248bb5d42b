# docs/kubernetes.md is the guide to installing. The secrets RELEASE-master, -node, -operator and -monitor must exist.

image:
  # Required: where you pushed the image that scripts/package builds.
  repository: ""
  # By default, the chart's version. Quote one that looks like a number, or give it with --set-string.
  tag: ""
  # Such as sha256:…, to pin the image whatever its tag comes to name.
  digest: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# On every object and pod.
labels: {}
annotations: {}

# It is part of each master's name, so it can't change after the first install.
clusterDomain: cluster.local
# Whether pods' addresses are IPv6.
ipv6: false
# The label that names a machine's rack, or empty for none. It is read from each pod, to which Kubernetes 1.35 and later copy
# this one. Any other needs an admission policy that copies it.
rackLabel: topology.kubernetes.io/zone
# An admission policy holds each rollout while a pod of its set is down. It needs Kubernetes 1.30, and the right to make such a policy.
guardRollouts: true
# The id of a cluster that is lost for good. With empty masters, this makes its successor, and every disk is emptied.
succeeds: ""
# An entry for each group of masters after the first, which has the values below. Entries are only ever added at the end.
# One may override `master`, `node` and `witness`, and may have its own `succeeds`. With `state: retired` workers leave the group,
# once it keeps and pins nothing. With `state: removed` its servers are deleted, whatever it holds.
moreGroups: []

master:
  # 1, 3 or 5. Run `kvkeep masters add` after raising it, and `kvkeep masters remove` before lowering it.
  replicas: 3
  cpu: 4
  # The request and the limit, in Mi or Gi. The default of --max-records follows it: 280 bytes each, in three quarters of it.
  memory: 16Gi
  # An SSD. Empty means the cluster's default class.
  storageClass: ""
  storage: 100Gi
  # Never put two masters on one machine, and prefer different racks.
  spread: true
  # A restarted master has a new IP address. It is not ready for this long, for DNS caches to forget the old one.
  minReadySeconds: 30
  # More flags of `kvkeep master`, such as `election-timeout: 500ms`.
  settings: {}
  nodeSelector: {}
  tolerations: []
  # As in a pod's spec, here and below. The rule of `spread` is added to it.
  affinity: {}
  # As in a pod's spec. One without a labelSelector spreads this role's own pods.
  topologySpreadConstraints: []
  podLabels: {}
  podAnnotations: {}
  priorityClassName: ""

node:
  # False if only engines lend their disks.
  enabled: true
  # Either a folder on each drive, which must exist. Then a node runs on every machine that `nodeSelector` picks.
  # A node does not start without its folders, so it never fills the system disk when a drive has failed to mount.
  hostPaths: []
  # Gives those folders to the node's user. Empty if they already belong to user 65532.
  chownImage: docker.io/library/busybox:1.37
  # Or local persistent volumes. Then `replicas` nodes run, each on its own machine with `count` volumes.
  volumes:
    storageClass: ""
    replicas: 1
    count: 1
    # The least size to claim.
    size: 1Ti
    # Filesystem, or Block for a raw device.
    mode: Filesystem
  # Of each disk, such as 3.5TB. Raise it to grow them. A raw device needs none, and is then used whole.
  diskSize: ""
  cpu: 8
  # The request and the limit, in Mi or Gi. After 1Gi, and 1Gi for each disk, three quarters of it is --ram-cache.
  memory: 24Gi
  # Use the machine's own network, and its port 7110.
  hostNetwork: false
  # How many nodes on host paths an upgrade restarts at once.
  maxUnavailable: 1
  # More flags of `kvkeep node`, such as `write-budget: 3`.
  settings: {}
  nodeSelector: {}
  tolerations: []
  affinity: {}
  topologySpreadConstraints: []
  podLabels: {}
  podAnnotations: {}
  priorityClassName: ""

# Nodes that take no objects, and only witness the masters' history. They use the nodes' secret.
witness:
  # `auto` makes up three with the nodes on volumes. With host paths, set 2 for one machine, or 1 for two.
  replicas: auto
  # Empty means the cluster's default class. Never restore these volumes together with the masters'.
  storageClass: ""
  nodeSelector: {}
  tolerations: []
  affinity: {}
  topologySpreadConstraints: []
  podLabels: {}
  podAnnotations: {}
  priorityClassName: ""

# A pod with the operator's credential, for commands and the status page.
console:
  enabled: true
  affinity: {}
  topologySpreadConstraints: []
  podLabels: {}
  podAnnotations: {}

# A PodMonitor for each role and the alert rules, for the Prometheus Operator, and the dashboard, for Grafana's sidecar.
monitoring:
  enabled: false
  # Those by which your Prometheus selects its objects.
  labels: {}

# An example of an engine that uses the cluster. It needs the secret RELEASE-tenant-TENANT.
vllm:
  enabled: false
  # Built from deploy/vllm.Containerfile.
  image: ""
  model: HuggingFaceTB/SmolLM2-135M-Instruct
  tenant: default
  replicas: 1
  gpus: 1
  # For vLLM itself. The local cache is added to it, since its pages count against the pod that writes them.
  memory: 32Gi
  # Shared by all engines on a machine.
  localCache:
    hostPath: /dev/shm/kvkeep
    size: 32Gi
  # More arguments of `vllm serve`.
  args: []
  nodeSelector: {}
  tolerations: []
  affinity: {}
  topologySpreadConstraints: []
  podLabels: {}
  podAnnotations: {}
