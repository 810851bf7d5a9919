# The Helm chart exposed the metrics port to the whole cluster

**Found by** a reader of the chart (a model).

**Symptom.** Every pod of the cluster could read a server's load and its models' names, although the setup guide says to keep that port private.

**Cause.** The port must listen on the pod's address for the readiness probe, and the chart had no NetworkPolicy.

**Fix.** A policy admits everyone to the TLS port, and only `metricsClients` to the metrics. The default is the servers' namespace.

**Cost.** A Prometheus in another namespace must be listed. A cluster whose network plugin ignores policies is as open as before.

**Test.** `test_the_helm_chart_admits_only_its_namespace_to_the_metrics_port` reads the template. `helm template` and `helm lint` accepted it. No cluster has enforced it.
