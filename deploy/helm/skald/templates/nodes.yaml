{{- /* A StatefulSet has one template, so each node needs its own to have its own key and zone. */}}
{{- range $node, $zone := .Values.nodes }}
{{- with $ }}
{{- $router := has $node .Values.routers.nodes }}
{{- $resources := ternary .Values.routers.resources .Values.resources $router }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-{{ $node }}
  labels: {{- include "skald.labels" . | nindent 4 }}
    skald.dev/node: {{ $node }}
spec:
  serviceName: {{ .Release.Name | quote }}
  replicas: 1
  # A rolling update ignores the disruption budget. Replace the pods with roll-pods.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "skald.labels" . | nindent 6 }}
      skald.dev/node: {{ $node }}
  template:
    metadata:
      labels: {{- include "skald.labels" . | nindent 8 }}
        app.kubernetes.io/component: node
        skald.dev/node: {{ $node }}
        {{- if $router }}
        skald.dev/role: router
        {{- end }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec: {{- include "skald.pod" . | nindent 6 }}
      affinity:
        {{- if $zone }}
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  - {key: {{ quote .Values.zoneLabel }}, operator: In, values: [{{ quote $zone }}]}
        {{- end }}
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "skald.labels" . | nindent 18 }}
                  app.kubernetes.io/component: node
      {{- if .Values.restore }}
      initContainers:
        - name: restore
          {{- include "skald.container" . | nindent 10 }}
          command: [skald, restore-node, /etc/skald/node.toml]
          envFrom:
            - secretRef: {name: {{ quote .Values.backup.secret }}}
          resources: {{ toJson $resources }}
          {{- include "skald.nodeMounts" . | nindent 10 }}
      {{- end }}
      containers:
        - name: skald
          {{- include "skald.container" . | nindent 10 }}
          args: [{{ with .Values.mainClass }}--main, {{ quote . }}, {{ end }}/etc/skald/node.toml]
          env:
            # Lets kubectl port-forward reach the console.
            - {name: SKALD_HTTP_LISTEN, value: "0.0.0.0:{{ .Values.port }}"}
            # A pod's own DNS record appears only some time after its start.
            - {name: SKALD_PEER_LISTEN, value: "0.0.0.0:{{ add1 .Values.port }}"}
            - {name: SKALD_ZONE, value: {{ quote $zone }}}
            # The JVM ignores the request, and would size the node for the whole host.
            - name: CPUS
              valueFrom:
                resourceFieldRef: {resource: requests.cpu}
            - name: SKALD_JAVA_OPTS
              value: {{ print "-XX:ActiveProcessorCount=$(CPUS) " .Values.javaOptions | trim | quote }}
            {{- if .Values.backup.to }}
            {{- range $key, $value := omit .Values.backup "secret" }}
            {{- if toString $value }}
            - {name: SKALD_BACKUP_{{ upper $key }}, value: {{ quote $value }}}
            {{- end }}
            {{- end }}
            {{- end }}
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          {{- if or .Values.backup.to .Values.envFrom }}
          envFrom:
            {{- if .Values.backup.to }}
            - secretRef: {name: {{ quote .Values.backup.secret }}}
            {{- end }}
            {{- range .Values.envFrom }}
            - {{ toJson . }}
            {{- end }}
          {{- end }}
          ports:
            - {name: https, containerPort: {{ .Values.port }}}
            - {name: peer, containerPort: {{ add1 .Values.port }}}
          # There is no liveness probe: Kubernetes would restart nodes without asking the budget.
          readinessProbe:
            httpGet: {path: /health, port: {{ .Values.port }}, scheme: HTTPS}
            periodSeconds: 2
          resources: {{ toJson $resources }}
          {{- include "skald.nodeMounts" . | nindent 10 }}
      volumes:
        - name: config
          secret: {secretName: {{ .Release.Name }}-{{ $node }}, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ ternary .Values.routers.storageSize .Values.storage.size $router | quote }}}
{{- end }}
{{- end }}
