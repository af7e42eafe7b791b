apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-host
  labels: {{- include "tenure.labels" . | nindent 4 }}
data:
  host.yaml: |
    {{- include "tenure.hostFile" . | nindent 4 }}
  trust.pem: {{ .Values.tls.trust | default "" | quote }}
