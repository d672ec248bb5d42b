{{- /* Masters make a cluster only when told to. This is no hook, since under --wait a hook would wait for masters that wait for it.
The Job stays for as long as the release, since a rollback to the install, or a tool that puts back deleted objects, would run it
again. Its template can't change, so an upgrade repeats it from an annotation, and lets it start no more pods. */}}
{{- $metadata := include "kvkeep.metadata" (list . "init") | fromYaml }}
{{- $template := include "kvkeep.command" (dict "root" . "name" "init" "args" (list "init" "--timeout=1h")) | fromYaml | toJson }}
{{- if not .Release.IsInstall }}
{{- $template = lookup "batch/v1" "Job" .Release.Namespace $metadata.name | dig "metadata" "annotations" "kvkeep/template" "" }}
{{- end }}
{{- if $template }}
{{- $_ := set $metadata.annotations "kvkeep/template" $template }}
apiVersion: batch/v1
kind: Job
metadata: {{ toJson $metadata }}
spec:
  backoffLimit: 100
  completions: 1
  parallelism: {{ ternary 1 0 .Release.IsInstall }}
  template: {{ $template }}
{{- end }}
