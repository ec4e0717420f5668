{{/* The pod of one node. The argument has Values, pool, zone and labels. */}}
{{- define "shoal.pod" -}}
{{- $nodeSelector := deepCopy .pool.nodeSelector }}
{{- with .zone }}{{ $_ := set $nodeSelector "topology.kubernetes.io/zone" . }}{{ end -}}
metadata:
  labels: {{ toJson .labels }}
  annotations:
    prometheus.io/scrape: "true"
    prometheus.io/port: "8080"
spec:
  serviceAccountName: {{ .Values.serviceAccountName }}
  automountServiceAccountToken: false
  imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
  # The variables for a Service named shoal would start with SHOAL_.
  enableServiceLinks: false
  # Covers the preStop delay, 20 s of draining and the last write to the query log.
  terminationGracePeriodSeconds: 40
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    fsGroup: 65532
    seccompProfile: { type: RuntimeDefault }
  nodeSelector: {{ toJson $nodeSelector }}
  tolerations: {{ toJson .pool.tolerations }}
  topologySpreadConstraints:
    - topologyKey: kubernetes.io/hostname
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector: { matchLabels: {{ toJson .labels }} }
  containers:
    - name: shoal
      image: {{ .Values.image | quote }}
      args:
        - node
        {{- range .Values.catalogs }}
        - {{ print "--catalog=" . | quote }}
        {{- end }}
        - {{ print "--ledger=" .Values.ledger | quote }}
        - --config=/etc/shoal/config/shoal.toml
        - --pg-listen={{ .Values.listenHost }}:5432
        - --flight-listen={{ .Values.listenHost }}:8815
        - --http-listen={{ .Values.listenHost }}:8080
        - --peer-listen=$(POD_IP):7000
        {{- with .zone }}
        - --zone={{ . }}
        {{- end }}
        - --workload-classes={{ join "," .pool.workloadClasses }}
        - --threads={{ int .pool.threads }}
        - --memory-limit={{ mul .pool.memoryGiB 896 }}MiB
        - --cache-dir=/var/cache/shoal
        - --disk-cache-limit={{ int .pool.diskCacheGiB }}GiB
        - --spill-limit={{ int .pool.spillGiB }}GiB
        - --log-format=json
        {{- range .Values.extraArgs }}
        - {{ quote . }}
        {{- end }}
      env:
        - name: POD_IP
          valueFrom: { fieldRef: { fieldPath: status.podIP } }
      envFrom:
        - secretRef: { name: {{ .Values.secrets.store }}, optional: true }
      ports:
        - { name: postgres, containerPort: 5432 }
        - { name: flight, containerPort: 8815 }
        - { name: http, containerPort: 8080 }
        - { name: peer, containerPort: 7000 }
        - { name: gossip, containerPort: 7000, protocol: UDP }
      # No CPU limit: a throttled node is a slow node.
      resources:
        requests:
          cpu: {{ int .pool.threads }}
          memory: {{ int .pool.memoryGiB }}Gi
          {{- if not .pool.storageClassName }}
          # Under disk pressure, pods above their request go first. A tenth is for the log and slack.
          ephemeral-storage: {{ add1 (div (mul (add .pool.diskCacheGiB .pool.spillGiB) 11) 10) }}Gi
          {{- end }}
        limits: { memory: {{ int .pool.memoryGiB }}Gi }
      # Fails while the node is slow, draining or cut off. None of these needs a restart.
      readinessProbe:
        httpGet: { path: /health/ready, port: http }
        periodSeconds: 1
        failureThreshold: 2
      lifecycle:
        # The Service stops sending connections before the node drains.
        preStop: { sleep: { seconds: 5 } }
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: { drop: [ALL] }
      volumeMounts:
        - { name: config, mountPath: /etc/shoal/config, readOnly: true }
        {{- if .Values.secrets.tls }}
        - { name: tls, mountPath: /etc/shoal/tls, readOnly: true }
        {{- end }}
        - { name: cache, mountPath: /var/cache/shoal }
  volumes:
    - { name: config, secret: { secretName: {{ .Values.secrets.config }}, defaultMode: 0440 } }
    {{- with .Values.secrets.tls }}
    - { name: tls, secret: { secretName: {{ . }}, defaultMode: 0440 } }
    {{- end }}
    - name: cache
      {{- if .pool.storageClassName }}
      ephemeral:
        volumeClaimTemplate:
          spec:
            storageClassName: {{ .pool.storageClassName }}
            accessModes: [ReadWriteOnce]
            # The disk cache takes at most half of the free space.
            resources: { requests: { storage: {{ add (mul .pool.diskCacheGiB 2) .pool.spillGiB }}Gi } }
      {{- else }}
      emptyDir: {}
      {{- end }}
{{- end }}
