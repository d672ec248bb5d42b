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
---
{{- /* It is no hook, since under --wait a hook would wait for servers that wait for it. A Job's template can't change, so its name
follows the template. */}}
{{- $args := list "init" "--timeout=1h" (printf "--config-map=%s" $cluster.name) }}
{{- with .Values.succeeds }}{{ $args = append $args (printf "--succeeds=%s" .) }}{{ end }}
{{- $template := include "kvkeep.command" (dict "root" . "name" "init" "args" $args) | fromYaml }}
{{- $_ := set (set $template.spec "serviceAccountName" $metadata.name) "automountServiceAccountToken" true }}
apiVersion: batch/v1
kind: Job
metadata: {{ toJson (set (deepCopy $metadata) "name" (printf "%s-%s" $metadata.name (toJson $template | sha256sum | trunc 5))) }}
spec:
  backoffLimit: 100
  template: {{ toJson $template }}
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
