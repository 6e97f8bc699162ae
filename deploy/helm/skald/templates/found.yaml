{{- /*
Founding a cluster that has lost every volume would hide the loss. So a mark that outlasts the release
says that it has run. A new cluster has a new authority, and so another mark.

The Job that founds is no hook, since with --wait Helm runs hooks only once the cluster is ready.
A second Job is one, and holds the mark back until the first has succeeded.
*/}}
{{- if .Values.found }}
{{- $name := include "skald.firstSecret" . }}
{{- $authority := lookup "v1" "Secret" .Release.Namespace $name | dig "data" "authority.crt" "" }}
{{- if not $authority }}
{{- fail (printf "found needs to read the Secret %s. Create it first, and use helm install rather than helm template" $name) }}
{{- end }}
{{- $mark := printf "%s-founded-%s" .Release.Name (sha256sum $authority | trunc 8) }}
{{- if not (lookup "v1" "ConfigMap" .Release.Namespace $mark) }}
{{- range $founds := list true false }}
{{- with $ }}
apiVersion: batch/v1
kind: Job
metadata:
  labels: {{- include "skald.labels" . | nindent 4 }}
  {{- if $founds }}
  name: {{ .Release.Name }}-found-{{ .Release.Revision }}
  {{- else }}
  name: {{ .Release.Name }}-await-founding
  annotations:
    helm.sh/hook: post-install,post-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
  {{- end }}
spec:
  backoffLimit: 0
  # Founding ends first, and both before Helm gives up at 5 minutes, so none comes without its mark.
  activeDeadlineSeconds: {{ ternary 270 290 $founds }}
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
            {{- if $founds }}
            - |
              [[ -z $ALREADY_FOUNDED ]] || exit 0
              said=`skald found "$@" 2>&1` && exit
              [[ $said =~ --new-volumes\ ([-0-9a-f]+) ]] || { echo "$said"; exit 1; }
              exec skald found "$@" --new-volumes "${BASH_REMATCH[1]}"
            {{- else }}
            # Without --new-volumes, this founds nothing.
            - until skald found "$@"; do sleep 2; done
            {{- end }}
            - found
          env:
            # A rollback makes this Job again, without rendering the chart.
            - name: ALREADY_FOUNDED
              valueFrom:
                configMapKeyRef: {name: {{ $mark }}, key: note, optional: true}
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
{{- end }}
{{- end }}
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
