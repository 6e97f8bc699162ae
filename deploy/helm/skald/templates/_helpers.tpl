{{- define "skald.labels" -}}
app.kubernetes.io/name: skald
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* Every node's address, with commas between. */}}
{{- define "skald.urls" -}}
{{ include "skald.urlsOf" (list . (keys .Values.nodes)) }}
{{- end }}

{{/* Likewise, given the root and some nodes' names. */}}
{{- define "skald.urlsOf" -}}
{{- $root := first . -}}
{{- range $i, $node := last . | sortAlpha -}}
{{ if $i }},{{ end }}https://{{ $root.Release.Name }}-{{ $node }}-0.{{ $root.Release.Name }}.{{ $root.Release.Namespace }}.svc:{{ $root.Values.port }}
{{- end }}
{{- end }}

{{/* The Secret from which the pods that are not nodes take single files. */}}
{{- define "skald.firstSecret" -}}
{{ .Release.Name }}-{{ keys .Values.nodes | sortAlpha | first }}
{{- end }}

{{/* What every pod's spec has. */}}
{{- define "skald.pod" -}}
enableServiceLinks: false
automountServiceAccountToken: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- range $key, $value := pick .Values "imagePullSecrets" "nodeSelector" "tolerations" "priorityClassName" }}
{{- if $value }}
{{ $key }}: {{ toJson $value }}
{{- end }}
{{- end }}
{{- end }}

{{/* What every container has. */}}
{{- define "skald.container" -}}
image: {{ .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "skald.nodeMounts" -}}
volumeMounts:
  - {name: data, mountPath: /var/lib/skald}
  - {name: config, mountPath: /etc/skald, readOnly: true}
{{- end }}
