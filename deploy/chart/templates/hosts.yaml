{{- $byZone := eq .Values.rackFrom "zone" }}
{{- if and $byZone (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "before Kubernetes 1.35 a pod is not told its zone; upgrade, or set rackFrom: node" }}
{{- end }}
{{- $scheme := ternary "HTTP" "HTTPS" .Values.insecure }}
{{- $image := printf "%s:%v" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) }}
{{- $sharedSecret := not (or .Values.insecure .Values.tls.volume) }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tenure.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-hosts
  replicas: {{ .Values.hosts }}
  # No host is ready until most run. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  updateStrategy: { type: RollingUpdate }
  minReadySeconds: 5
  selector:
    matchLabels: {{- include "tenure.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tenure.labels" . | nindent 8 }}
      annotations:
        checksum/host: {{ include "tenure.hostFile" . | sha256sum | quote }}
        {{- with .Values.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      # A host takes 20 s at most to hand its work over.
      terminationGracePeriodSeconds: {{ add .Values.safeToStopSeconds 40 }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" $byZone }}
          labelSelector:
            matchLabels: {{- include "tenure.labels" . | nindent 14 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "tenure.labels" . | nindent 18 }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      {{- with .Values.image.pullSecrets }}
      imagePullSecrets:
        {{- range . }}
        - name: {{ quote . }}
        {{- end }}
      {{- end }}
      {{- if $sharedSecret }}
      # The secret has every pod's key, so the host sees only a copy of its own. A subPath would
      # never be renewed.
      initContainers:
        - name: key
          image: {{ $image | quote }}
          restartPolicy: Always
          command:
            - sh
            - -c
            - |
              trap exit TERM
              umask 077
              while :; do
                cmp -s "/keys/$POD.pem" "/own/$POD.pem" ||
                  { cat "/keys/$POD.pem" >/own/next && mv /own/next "/own/$POD.pem"; }
                sleep 2
              done
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          startupProbe:
            exec: { command: [sh, -c, 'test -s "/own/$POD.pem"'] }
            periodSeconds: 1
            failureThreshold: 60
          resources:
            requests: { cpu: 10m, memory: 32Mi }
            limits: { memory: 32Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: keys, mountPath: /keys, readOnly: true }
            - { name: tls, mountPath: /own }
      {{- end }}
      containers:
        - name: host
          image: {{ $image | quote }}
          args:
            - host
            - /etc/tenure/config/host.yaml
            - --name=$(POD)
            - --advertise=$(POD).{{ include "tenure.domain" . }}:7400
            - --tag=rack=$({{ ternary "ZONE" "TENURE_MACHINE" $byZone }})
            {{- if not .Values.insecure }}
            - --tls=$(TENURE_TLS)
            {{- end }}
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: TENURE_MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            {{- if $byZone }}
            - name: ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            {{- end }}
            - { name: RUNTIME_DIRECTORY, value: /run/tenure }
            - { name: TENURE_JAVA_OPTS, value: {{ quote .Values.javaOptions }} }
            # For commands in the pod.
            - { name: TENURE_HOST, value: "$(POD).{{ include "tenure.domain" . }}:7480" }
            {{- if not .Values.insecure }}
            - { name: TENURE_TLS, value: {{ include "tenure.tls" . | quote }} }
            - { name: TENURE_TRUST, value: /etc/tenure/config/trust.pem }
            {{- end }}
          ports:
            - { name: hosts, containerPort: 7400 }
            - { name: api, containerPort: 7480 }
          # A large log takes minutes to read.
          startupProbe:
            httpGet: { path: /live, port: api, scheme: {{ $scheme }} }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 900
          # Never /health: a restart cannot help a host that is cut off.
          livenessProbe:
            httpGet: { path: /live, port: api, scheme: {{ $scheme }} }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
            terminationGracePeriodSeconds: 10
          readinessProbe:
            httpGet: { path: /health, port: api, scheme: {{ $scheme }} }
            periodSeconds: 2
            timeoutSeconds: 2
          lifecycle:
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - >-
                    TENURE_JAVA_OPTS=-Xmx128m tenure safe-to-stop "host=$POD"
                    --wait {{ .Values.safeToStopSeconds | int }}s >>/proc/1/fd/2 2>&1
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/tenure }
            - { name: config, mountPath: /etc/tenure/config, readOnly: true }
            - { name: memory, mountPath: /run/tenure }
            - { name: tmp, mountPath: /tmp }
            {{- if not .Values.insecure }}
            - { name: tls, mountPath: /etc/tenure/tls, readOnly: true }
            {{- end }}
      volumes:
        - name: config
          configMap: { name: {{ .Release.Name }}-host }
        - name: memory
          {{- if .Values.nodeMemory }}
          hostPath: { path: /dev/shm, type: Directory }
          {{- else }}
          emptyDir: { medium: Memory }
          {{- end }}
        - { name: tmp, emptyDir: {} }
        {{- if not .Values.insecure }}
        - name: tls
          {{- with .Values.tls.volume }}
          {{- toYaml . | nindent 10 }}
          {{- else }}
          emptyDir: { medium: Memory }
        - name: keys
          secret:
            secretName: {{ .Values.tls.secret | default (printf "%s-hosts" .Release.Name) }}
            defaultMode: 288 # 0440
          {{- end }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ quote .Values.storage.size }} }
