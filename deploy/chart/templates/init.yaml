{{- /* Masters make a cluster only when told to. This is no hook, since under --wait a hook would wait for masters that wait for it.
It has no time to live, so that a tool which puts back deleted objects does not run it again. The first upgrade deletes it. */}}
{{- if .Release.IsInstall }}
{{- $args := list "init" "--timeout=1h" }}
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "kvkeep.metadata" (list . "init") | nindent 2 }}
spec:
  backoffLimit: 100
  template:
    {{- include "kvkeep.command" (dict "root" . "name" "init" "args" $args) | nindent 4 }}
{{- end }}
