# Required: where you have pushed the image that scripts/package writes.
image: ""

# Required: this operator's servers. `name` is that of the cluster file, and must be a DNS label. The Secret NAME-tls
# holds the server's tls.crt and tls.key. `service` is merged into the specification of its Service.
servers: []
# - name: pair0-party0
#   nodeSelector: {topology.kubernetes.io/zone: a}
#   service: {type: LoadBalancer}

# The ConfigMap with the key cluster.toml.
clusterConfigMap: twinfer-cluster

# Who may read the metrics port, as the peers of a NetworkPolicy. The default is the pods of the servers' namespace.
metricsClients:
  - podSelector: {}
# - namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: monitoring}}

# Of each server. Its worker count and its memory_limit_mib follow these limits.
cpu: 4
memory: 16Gi
storage: 50Gi
storageClassName: ""

# Further lines of each server's node file.
settings: |
  link_rate_mbit_s = 1000
