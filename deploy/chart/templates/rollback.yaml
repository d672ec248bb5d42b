{{- /* A rollback renders nothing anew, so master.yaml can't refuse a lower count there. It runs this revision's hook.
The hook removes the masters that this revision lacks, and fails the rollback if it can't. With no primary at all, it does nothing.
It runs this revision's image. If that is older than the chart, it fails: remove the masters yourself, and use --no-hooks. */}}
{{- include "kvkeep.eachGroup" (list . "kvkeep.rollbackJob") }}
{{- define "kvkeep.rollbackJob" }}
{{- if and .Values.console.enabled (lt (int .Values.master.replicas) 5) }}
{{- $metadata := include "kvkeep.metadata" (list . "rollback") | fromYaml }}
{{- $_ := set $metadata.annotations "helm.sh/hook" "pre-rollback" }}
{{- $_ := set $metadata.annotations "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded" }}
{{- $args := list "masters" "trim" "--timeout=20s" }}
{{- range $index := untilStep 4 (sub (int .Values.master.replicas) 1 | int) -1 }}
{{- $args = append $args (printf "%s-%d.%s" (include "kvkeep.masterSet" $) $index (include "kvkeep.masterSuffix" $)) }}
{{- end }}
apiVersion: batch/v1
kind: Job
metadata: {{ toJson $metadata }}
spec:
  backoffLimit: 0
  ttlSecondsAfterFinished: 600
  template:
    {{- include "kvkeep.command" (dict "root" . "name" "rollback" "args" $args) | nindent 4 }}
{{- end }}
{{- end }}
