{{- if not .Values.servers }}{{ fail "servers must list at least one server" }}{{ end }}
{{- range .Values.servers }}
{{- $selector := dict "app.kubernetes.io/name" "twinfer" "app.kubernetes.io/instance" .name }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .name }}
data:
  server.toml: |
    name = {{ quote .name }}
    cluster_file = "/etc/twinfer/cluster/cluster.toml"
    certificate = "/etc/twinfer/tls/tls.crt"
    private_key = "/etc/twinfer/tls/tls.key"
    listen_address = "0.0.0.0:7000"
    metrics_address = "0.0.0.0:9100"
    data_directory = "/var/lib/twinfer/server"
    {{- $.Values.settings | nindent 4 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .name }}
spec:
  # A server becomes ready only once its partner has reached it.
  publishNotReadyAddresses: true
  selector: {{- toYaml $selector | nindent 4 }}
  ports:
    - {name: tls, port: 7000}
  {{- with .service }}{{ toYaml . | nindent 2 }}{{ end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name }}
spec:
  serviceName: {{ .name }}
  replicas: 1
  # An upgrade of the chart would otherwise restart all servers at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- toYaml $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- toYaml $selector | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      # It exceeds drain_timeout_s and its extension for slow models.
      terminationGracePeriodSeconds: 180
      {{- with .nodeSelector }}
      nodeSelector: {{- toYaml . | nindent 8 }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: server
          image: {{ required "image is required" $.Values.image | quote }}
          args: [server, --config, /etc/twinfer/node/server.toml]
          ports:
            - {name: tls, containerPort: 7000}
            - {name: metrics, containerPort: 9100}
          # No liveness probe: the check of a large ledger precedes the first answer, at every start.
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
          resources:
            limits: {cpu: {{ quote $.Values.cpu }}, memory: {{ quote $.Values.memory }}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: node, mountPath: /etc/twinfer/node}
            - {name: cluster, mountPath: /etc/twinfer/cluster}
            - {name: tls, mountPath: /etc/twinfer/tls}
            - {name: data, mountPath: /var/lib/twinfer}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: node, configMap: {name: {{ .name }}}}
        - {name: cluster, configMap: {name: {{ $.Values.clusterConfigMap }}}}
        - {name: tls, secret: {secretName: {{ .name }}-tls, defaultMode: 0440}}
        - {name: temporary, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $.Values.storage }}}
{{- end }}
---
# The metrics port has no authentication. A pod's own node, and so its readiness probe, is always admitted.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
spec:
  podSelector:
    matchExpressions:
      - key: app.kubernetes.io/instance
        operator: In
        values:
          {{- range .Values.servers }}
          - {{ quote .name }}
          {{- end }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: tls}]
    {{- with .Values.metricsClients }}
    - ports: [{port: metrics}]
      from: {{- toYaml . | nindent 8 }}
    {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: twinfer}
