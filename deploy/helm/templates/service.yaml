{{- if .Values.service.enabled }}
# Any node accepts any query, so one Service has all pools.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "shoal.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "shoal.labels" . | nindent 4 }}
  ports:
    - { name: postgres, port: 5432, targetPort: postgres }
    - { name: flight, port: 8815, targetPort: flight }
    - { name: http, port: 8080, targetPort: http }
{{- end }}
