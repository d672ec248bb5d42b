{{- /* The Job makes the cluster, or finds the one that runs, and keeps the cluster file in this ConfigMap. Helm templates no data
there, so no upgrade or rollback changes the id. A finished line also keeps any later Job from making a second cluster. */}}
{{- $cluster := include "kvkeep.metadata" (list . "cluster") | fromYaml }}
{{- $metadata := include "kvkeep.metadata" (list . "init") | fromYaml }}
apiVersion: v1
kind: ConfigMap
metadata: {{ toJson $cluster }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {{ toJson $metadata }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{ toJson $metadata }}
rules: [{apiGroups: [""], resources: [configmaps], resourceNames: [{{ quote $cluster.name }}], verbs: [get, patch]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{ toJson $metadata }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ quote $metadata.name }}}
subjects: [{kind: ServiceAccount, name: {{ quote $metadata.name }}, namespace: {{ quote .Release.Namespace }}}]
{{- include "kvkeep.eachGroup" (list . "kvkeep.initJob") }}
{{- /* Deleting a group that workers still use would leave every remove and purge unconfirmed. */}}
{{- range $group, $line := lookup "v1" "ConfigMap" .Release.Namespace $cluster.name | dig "data" "cluster" "" | trim | splitList "\n" }}
{{- if gt $group (len ($.Values.moreGroups | default list)) }}
{{- fail (printf "The cluster file has a line for group %d, so moreGroups must keep its entry. To take it out of use, give it `state: retired`." $group) }}
{{- end }}
{{- end }}
{{- /* The finished Job of an install of 0.5.0 or earlier stays, and starts no more pods. A rollback would otherwise run it again. */}}
{{- with lookup "batch/v1" "Job" .Release.Namespace $metadata.name | dig "metadata" "annotations" "kvkeep/template" "" }}
{{- $_ := set $metadata.annotations "kvkeep/template" . }}
---
apiVersion: batch/v1
kind: Job
metadata: {{ toJson $metadata }}
spec:
  backoffLimit: 100
  completions: 1
  parallelism: 0
  template: {{ . }}
{{- end }}
{{- define "kvkeep.initJob" }}
{{- /* It is no hook, since under --wait a hook would wait for servers that wait for it. A Job's template can't change, so its name
follows the template. A further group's Job waits for the lines before its own. */}}
{{- $metadata := include "kvkeep.metadata" (list . "init") | fromYaml }}
{{- $place := printf "--config-map=%s-cluster" .Release.Name }}
{{- $args := list "init" "--timeout=1h" $place }}
{{- with .group }}{{ $args = concat $args (list "--add-group" (printf "--group=%d" .)) }}{{ end }}
{{- with .Values.succeeds }}{{ $args = append $args (printf "--succeeds=%s" .) }}{{ end }}
{{- if has .Values.state (list "retired" "removed") }}{{ $args = list "groups" "retire" (toString .group) "--timeout=1m" $place }}{{ end }}
{{- if eq (toString .Values.state) "removed" }}{{ $args = append $args "--force" }}{{ end }}
{{- $template := include "kvkeep.command" (dict "root" . "name" "init" "args" $args) | fromYaml }}
{{- $_ := set (set $template.spec "serviceAccountName" (printf "%s-init" .Release.Name)) "automountServiceAccountToken" true }}
apiVersion: batch/v1
kind: Job
metadata: {{ toJson (set $metadata "name" (printf "%s-%s" $metadata.name (toJson $template | sha256sum | trunc 5))) }}
spec:
  backoffLimit: 100
  template: {{ toJson $template }}
{{- end }}
