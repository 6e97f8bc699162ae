{{- /* Refuses what values.schema.json can't express. It makes no object. */}}
{{- if not (regexMatch "^[a-z][-a-z0-9]{0,44}$" .Release.Name) }}
{{- fail "The release's name goes into host names, so it must be a letter and up to 44 letters, digits or hyphens" }}
{{- end }}
{{- $holders := deepCopy .Values.nodes }}
{{- range .Values.routers.nodes }}
{{- if not (hasKey $.Values.nodes .) }}
{{- fail (printf "routers.nodes has %s, so list it with its zone under nodes too" .) }}
{{- end }}
{{- $_ := unset $holders . }}
{{- end }}
{{- if and (lt (values $holders | compact | uniq | len) 3) (not .Values.allowFewerZones) }}
{{- fail "The nodes are in fewer than three zones, so losing one can stop every shard. Spread them, or set allowFewerZones" }}
{{- end }}
{{- if eq (int .Values.replicas) 5 }}
{{- if lt (len $holders) 5 }}
{{- fail "Five replicas need five nodes that are not routers" }}
{{- end }}
{{- $room := dict }}
{{- range values $holders | compact }}
{{- $_ := set $room . (min 2 (add1 (get $room . | default 0))) }}
{{- end }}
{{- $apart := 0 }}
{{- range values $room }}
{{- $apart = add $apart . }}
{{- end }}
{{- if and (lt $apart 5) (not .Values.allowFewerZones) }}
{{- fail "One zone would hold three of five replicas, so losing it can stop every shard. Spread the nodes, or set allowFewerZones" }}
{{- end }}
{{- end }}
{{- if and .Values.found .Values.restore }}
{{- fail "A cluster is either founded or restored, so set only one of found and restore" }}
{{- end }}
{{- if and .Values.backup.to (not .Values.backup.endpoint) }}
{{- fail "backup.to needs backup.endpoint" }}
{{- end }}
{{- if and (or .Values.backup.to .Values.restore) (not .Values.backup.secret) }}
{{- fail "Backups and restores need backup.secret" }}
{{- end }}
{{- range (lookup "apps/v1" "StatefulSet" .Release.Namespace "").items }}
{{- $node := dig "metadata" "labels" "skald.dev/node" "" . }}
{{- $ours := eq (dig "metadata" "labels" "app.kubernetes.io/instance" "" .) $.Release.Name }}
{{- if and $ours $node (not (hasKey $.Values.nodes $node)) (not (has $node $.Values.removed)) }}
{{- fail (printf "This would stop %s for good. Run skald remove-node first, and then list it under removed" $node) }}
{{- end }}
{{- end }}
