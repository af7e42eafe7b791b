# Gives each host its name. Hosts must find each other before any can be ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-hosts
  labels: {{- include "tenure.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tenure.labels" . | nindent 4 }}
  ports:
    - { name: tcp-hosts, port: 7400 }
    - { name: tcp-api, port: 7480 }
---
# For game servers and commands: any host that may grant objects.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tenure.labels" . | nindent 4 }}
spec:
  selector: {{- include "tenure.labels" . | nindent 4 }}
  ports:
    - { name: tcp-hosts, port: 7400 }
    - { name: tcp-api, port: 7480 }
