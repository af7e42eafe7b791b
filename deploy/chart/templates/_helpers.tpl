{{- define "tenure.labels" -}}
app.kubernetes.io/name: tenure
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "tenure.domain" -}}
{{ .Values.domain | default (printf "%s-hosts.%s.svc.cluster.local" .Release.Name .Release.Namespace) }}
{{- end }}

{{/* The pod's certificate. It is expanded by Kubernetes. */}}
{{- define "tenure.tls" -}}
/etc/tenure/tls{{ if not .Values.tls.volume }}/$(POD).pem{{ end }}
{{- end }}

{{/* What all hosts have in common. Only the first three are seeds, so that growing restarts none. */}}
{{- define "tenure.hostFile" -}}
cluster: {{ .Values.cluster | default .Release.Name | quote }}
{{- with .Values.group }}
group: {{ quote . }}
{{- end }}
data: /var/lib/tenure/data
listen: 0.0.0.0:7400
http: 0.0.0.0:7480
insecure: {{ .Values.insecure }}
join:
  {{- range until (int (min 3 (max 1 .Values.hosts))) }}
  - {{ $.Release.Name }}-{{ . }}.{{ include "tenure.domain" $ }}:7400
  {{- end }}
  {{- range .Values.join }}
  - {{ quote . }}
  {{- end }}
tags: {{ toJson .Values.tags }}
settings: {{ toJson .Values.settings }}
{{- end }}
