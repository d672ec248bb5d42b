{{- /* A StatefulSet that starts its pods in parallel rolls on although one that it has yet to reach is down, and a disruption
budget does not bind it. This policy refuses the controller that step, and the controller tries again.
An API server stops watching StatefulSets for good once no bound policy reads them. So Helm leaves the policy in place, with
one binding that matches no pod. */}}
{{- if .Values.guardRollouts | toString | ne "false" }}
{{- $name := printf "%s.%s.kvkeep-rollout" .Release.Name .Release.Namespace }}
{{- $metadata := omit (include "kvkeep.metadata" (list . "rollout") | fromYaml) "namespace" }}
{{- $lasting := set (deepCopy $metadata) "name" $name }}
{{- $_ := set $lasting.annotations "helm.sh/resource-policy" "keep" }}
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {{ toJson $lasting }}
spec:
  paramKind: {apiVersion: apps/v1, kind: StatefulSet}
  matchConstraints:
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ .Release.Namespace | quote }}}
    resourceRules: [{apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [DELETE]}]
  matchConditions:
    - name: by-the-controller
      expression: >-
        request.userInfo.username in
        ['system:serviceaccount:kube-system:statefulset-controller', 'system:kube-controller-manager']
  validations:
    - expression: >-
        params.status.?readyReplicas.orValue(0) >= params.spec.replicas
        || has(params.metadata.deletionTimestamp)
        || !oldObject.status.?conditions.orValue([]).exists(it, it.type == 'Ready' && it.status == 'True')
      message: Another pod of this set is not ready, so the rollout waits. Mend that pod, or delete it.
{{- $sets := list "master" "node" "witness" "none" }}
{{- range $index, $_ := .Values.moreGroups }}
{{- range list "master" "node" "witness" }}{{ $sets = append $sets (printf "g%d-%s" (add1 $index) .) }}{{ end }}
{{- end }}
{{- range $sets }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {{ toJson (set (eq . "none" | ternary $lasting $metadata) "name" (printf "%s-%s" $name .)) }}
spec:
  policyName: {{ $name }}
  validationActions: [Deny]
  paramRef: {name: {{ $.Release.Name }}-{{ . }}, namespace: {{ $.Release.Namespace | quote }}, parameterNotFoundAction: Allow}
  matchResources:
    objectSelector:
      matchLabels:
        {{- include "kvkeep.selector" (list $ .) | nindent 8 }}
{{- end }}
{{- end }}
