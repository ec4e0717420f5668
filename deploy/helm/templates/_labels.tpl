{{/* Selects all nodes of the release. */}}
{{- define "shoal.labels" -}}
app.kubernetes.io/name: shoal-node
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}
