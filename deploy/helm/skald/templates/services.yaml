# Gives each node's pod its name.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "skald.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {{- include "skald.labels" . | nindent 4 }}
    app.kubernetes.io/component: node
  ports:
    - {name: https, port: {{ .Values.port }}}
    - {name: peer, port: {{ add1 .Values.port }}}
---
# The nodes that are ready, for an ingress.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-ready
  labels: {{- include "skald.labels" . | nindent 4 }}
spec:
  selector: {{- include "skald.labels" . | nindent 4 }}
    app.kubernetes.io/component: node
  ports:
    - {name: https, port: {{ .Values.port }}, appProtocol: https}
{{- if .Values.routers.nodes }}
---
# The routers that are ready. The one above keeps every node, so that an ingress can move once these run.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-routers
  labels: {{- include "skald.labels" . | nindent 4 }}
spec:
  selector: {{- include "skald.labels" . | nindent 4 }}
    skald.dev/role: router
  ports:
    - {name: https, port: {{ .Values.port }}, appProtocol: https}
{{- end }}
