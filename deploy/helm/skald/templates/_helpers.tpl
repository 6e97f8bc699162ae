{{- define "skald.labels" -}}
app.kubernetes.io/name: skald
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* Every node's address, with commas between. */}}
{{- define "skald.urls" -}}
{{- range $i, $node := keys .Values.nodes | sortAlpha -}}
{{ if $i }},{{ end }}https://{{ $.Release.Name }}-{{ $node }}-0.{{ $.Release.Name }}.{{ $.Release.Namespace }}.svc:{{ $.Values.port }}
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
