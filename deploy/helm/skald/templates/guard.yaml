# A node can be ready while one of its shards has no copy to spare, and a budget sees only readiness.
# So this one counts a further pod, the guard, which is ready only while any one node may stop.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "skald.labels" . | nindent 4 }}
spec:
  minAvailable: {{ len .Values.nodes }}
  selector:
    matchLabels: {{- include "skald.labels" . | nindent 6 }}
    matchExpressions:
      - {key: app.kubernetes.io/component, operator: In, values: [node, guard]}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-guard
  labels: {{- include "skald.labels" . | nindent 4 }}
spec:
  # A second guard would let a second node go.
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- include "skald.labels" . | nindent 6 }}
      app.kubernetes.io/component: guard
  template:
    metadata:
      labels: {{- include "skald.labels" . | nindent 8 }}
        app.kubernetes.io/component: guard
    spec: {{- include "skald.pod" . | nindent 6 }}
      affinity:
        # Beside a node, it would hold up that host's drain until the node ran again.
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- include "skald.labels" . | nindent 20 }}
                    app.kubernetes.io/component: node
      containers:
        - name: guard
          {{- include "skald.container" . | nindent 10 }}
          command: [skald, guard]
          args:
            - --url={{ include "skald.urls" . }}
            - --ca=/etc/skald/authority.crt
            - --bind=0.0.0.0
            - --port={{ add .Values.port 2 }}
          readinessProbe:
            httpGet: {path: /health, port: {{ add .Values.port 2 }}}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 1
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 512Mi}
          volumeMounts:
            - {name: config, mountPath: /etc/skald, readOnly: true}
      volumes:
        - name: config
          secret:
            secretName: {{ include "skald.firstSecret" . }}
            items:
              - {key: authority.crt, path: authority.crt}
