{{- $names := list }}
{{- range .Values.pools }}
{{- if has .name $names }}{{ fail (printf "pools has the name %q twice" .name) }}{{ end }}
{{- $names = append $names .name }}
{{- $pool := deepCopy $.Values.poolDefaults }}
{{- range $key, $value := . }}{{ $_ := set $pool $key $value }}{{ end }}
{{- $poolLabels := set (include "shoal.labels" $ | fromYaml) "app.kubernetes.io/component" $pool.name }}
{{- $isAutoscaled := gt (int $pool.maxReplicas) (int $pool.replicas) }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $pool.name }}
  labels: {{ toJson $poolLabels }}
spec:
  maxUnavailable: {{ $pool.maxUnavailable }}
  # A slow node is not ready, and is the best one to evict.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: { matchLabels: {{ toJson $poolLabels }} }

{{- range $zone := $.Values.zones | default (list "") }}
{{- $name := list $.Release.Name $pool.name $zone | compact | join "-" }}
{{- $labels := set (deepCopy $poolLabels) "shoal/zone" $zone }}
---
# Nodes are interchangeable and find each other in the ledger, so a Deployment suffices.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec:
  {{- if not $isAutoscaled }}
  replicas: {{ int $pool.replicas }}
  {{- else }}
  {{- with lookup "apps/v1" "Deployment" $.Release.Namespace $name }}
  # Without it, the upgrade that adds the autoscaler would leave one node.
  replicas: {{ .spec.replicas }}
  {{- end }}
  {{- end }}
  selector: { matchLabels: {{ toJson $labels }} }
  minReadySeconds: {{ int $.Values.minReadySeconds }}
  strategy:
    # Two versions share no work, so the new nodes start before the old ones stop.
    rollingUpdate: { maxSurge: 100%, maxUnavailable: 0 }
  template:
    {{- include "shoal.pod" (dict "Values" $.Values "pool" $pool "zone" $zone "labels" $labels) | nindent 4 }}

{{- if $isAutoscaled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: Deployment, name: {{ $name }} }
  minReplicas: {{ int $pool.replicas }}
  maxReplicas: {{ int $pool.maxReplicas }}
  metrics:
    - type: Pods
      pods:
        metric: { name: shoal_demand_threads }
        target: { type: AverageValue, averageValue: {{ mul $pool.threads $pool.targetUtilizationPercent 10 }}m }
  behavior:
    # A node takes its cache with it, so they leave one at a time.
    scaleDown:
      stabilizationWindowSeconds: 600
      policies: [{ type: Pods, value: 1, periodSeconds: 120 }]
{{- end }}
{{- end }}
{{- end }}
