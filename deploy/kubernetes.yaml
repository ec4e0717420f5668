# A Shoal cluster. docs/deployment.md creates the three Secrets that it names.
# Set the image, --catalog and --ledger before you apply it.
#
# Nodes are interchangeable and find each other in the ledger, so a Deployment suffices.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: shoal
spec:
  replicas: 3
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: shoal
  strategy:
    # Two versions share no work, so the new nodes start before the old ones stop.
    rollingUpdate: { maxSurge: 100%, maxUnavailable: 0 }
  template:
    metadata:
      labels: *labels
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: "8080"
    spec:
      automountServiceAccountToken: false
      # The variables for a Service named shoal would start with SHOAL_.
      enableServiceLinks: false
      # Covers the preStop delay, 20 s of draining and the last write to the query log.
      terminationGracePeriodSeconds: 40
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: *labels }
      containers:
        - name: shoal
          image: shoal:0.1.0
          args:
            - node
            - --catalog=s3://lake/warehouse
            - --ledger=s3://ledger/shoal
            - --config=/etc/shoal/config/shoal.toml
            # These accept IPv4 too. If the kernel has IPv6 disabled, use 0.0.0.0.
            - --pg-listen=[::]:5432
            - --flight-listen=[::]:8815
            - --http-listen=[::]:8080
            - --peer-listen=$(POD_IP):7000
            - --threads=8
            - --memory-limit=28GiB
            - --cache-dir=/var/cache/shoal
            - --disk-cache-limit=100GiB
            - --spill-limit=80GiB
            - --log-format=json
          env:
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
          envFrom:
            # Absent if the pod has a workload identity.
            - secretRef: { name: shoal-store, optional: true }
          ports:
            - { name: postgres, containerPort: 5432 }
            - { name: flight, containerPort: 8815 }
            - { name: http, containerPort: 8080 }
            - { name: peer, containerPort: 7000 }
            - { name: gossip, containerPort: 7000, protocol: UDP }
          # No CPU limit: a throttled node is a slow node.
          resources:
            # The disk cache and spill files. Under disk pressure, pods above their request go first.
            requests: { cpu: 8, memory: 32Gi, ephemeral-storage: 200Gi }
            limits: { memory: 32Gi }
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
            - { name: tls, mountPath: /etc/shoal/tls, readOnly: true }
            - { name: cache, mountPath: /var/cache/shoal }
      volumes:
        - { name: config, secret: { secretName: shoal-config, defaultMode: 0440 } }
        - { name: tls, secret: { secretName: shoal-tls, defaultMode: 0440 } }
        - { name: cache, emptyDir: {} }
---
apiVersion: v1
kind: Service
metadata:
  name: shoal
spec:
  selector:
    app.kubernetes.io/name: shoal
  ports:
    - { name: postgres, port: 5432, targetPort: postgres }
    - { name: flight, port: 8815, targetPort: flight }
    - { name: http, port: 8080, targetPort: http }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: shoal
spec:
  maxUnavailable: 10%
  # A slow node is not ready, and is the best one to evict.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      app.kubernetes.io/name: shoal
