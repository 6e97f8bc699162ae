{{- /*
Founding a cluster that has lost every volume would hide the loss. So a mark that outlasts the release
says that it has run. A new cluster has a new authority, and so another mark.
*/}}
{{- if .Values.found }}
{{- $name := include "skald.firstSecret" . }}
{{- $authority := lookup "v1" "Secret" .Release.Namespace $name | dig "data" "authority.crt" "" }}
{{- if not $authority }}
{{- fail (printf "found needs to read the Secret %s. Create it first, and use helm install rather than helm template" $name) }}
{{- end }}
{{- $mark := printf "%s-founded-%s" .Release.Name (sha256sum $authority | trunc 8) }}
{{- if not (lookup "v1" "ConfigMap" .Release.Namespace $mark) }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-found
  labels: {{- include "skald.labels" . | nindent 4 }}
  annotations:
    helm.sh/hook: post-install,post-upgrade
spec:
  backoffLimit: 0
  # It ends before Helm gives up, at 5 minutes, so that no founding comes later without its mark.
  activeDeadlineSeconds: 280
  template:
    metadata:
      labels: {{- include "skald.labels" . | nindent 8 }}
        app.kubernetes.io/component: found
    spec: {{- include "skald.pod" . | nindent 6 }}
      restartPolicy: Never
      terminationGracePeriodSeconds: 1
      containers:
        - name: found
          {{- include "skald.container" . | nindent 10 }}
          command:
            - bash
            - -c
            - |
              said=`skald found "$@" 2>&1` && exit
              [[ $said =~ --new-volumes\ ([-0-9a-f]+) ]] || { echo "$said"; exit 1; }
              exec skald found "$@" --new-volumes "${BASH_REMATCH[1]}"
            - found
          args:
            - --url={{ include "skald.urls" . }}
            - --ca=/etc/skald/authority.crt
            - --token-file=/etc/skald/admin.tokens
            - --timeout=240
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 512Mi}
          volumeMounts:
            - {name: config, mountPath: /etc/skald, readOnly: true}
      volumes:
        - name: config
          secret:
            secretName: {{ $name }}
            defaultMode: 0440
            items:
              - {key: authority.crt, path: authority.crt}
              - {key: admin.tokens, path: admin.tokens}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $mark }}
  labels: {{- include "skald.labels" . | nindent 4 }}
  annotations:
    helm.sh/hook: post-install,post-upgrade
    helm.sh/hook-weight: "1"
data:
  note: This cluster has run, so the chart won't found it anew. Keep this.
{{- end }}
{{- end }}
