{{/* Takes (list $ TEMPLATE), and renders it for each group whose servers run. Its root has the group's number and values. */}}
{{- define "kvkeep.eachGroup" -}}
{{- $root := first . }}
{{- $template := last . }}
{{- range $group, $own := prepend ($root.Values.moreGroups | default list) (pick $root.Values "succeeds") }}
{{- $values := mergeOverwrite (deepCopy (omit $root.Values "succeeds")) (deepCopy $own) }}
{{- if or (ne (toString $own.state) "removed") (eq $template "kvkeep.initJob") }}
---
{{ include $template (dict "Release" $root.Release "Chart" $root.Chart "Values" $values "group" $group) }}
{{- end }}
{{- end }}
{{- end }}

{{/* Takes (list $ COMPONENT), as do the next three. The first group's names are those of a release with only one. */}}
{{- define "kvkeep.component" -}}
{{ with (first .).group }}g{{ . }}-{{ end }}{{ last . }}
{{- end }}

{{- define "kvkeep.selector" -}}
app.kubernetes.io/name: kvkeep
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ include "kvkeep.component" . }}
{{- end }}

{{/* It ends within `labels`, so that a caller can add more. */}}
{{- define "kvkeep.metadata" -}}
{{- $root := first . -}}
name: {{ $root.Release.Name }}-{{ include "kvkeep.component" . }}
namespace: {{ $root.Release.Namespace | quote }}
annotations: {{ toJson ($root.Values.annotations | default dict) }}
labels:
  {{- toYaml (merge (include "kvkeep.selector" . | fromYaml) ($root.Values.labels | default dict)) | nindent 2 }}
{{- end }}

{{/* A user's labels never replace those that select the pod. */}}
{{- define "kvkeep.podMetadata" -}}
{{- $all := (first .).Values -}}
{{- $own := get $all (last .) -}}
labels: {{ toJson (merge (include "kvkeep.selector" . | fromYaml) ($own.podLabels | default dict) ($all.labels | default dict)) }}
annotations: {{ toJson (merge dict ($own.podAnnotations | default dict) ($all.annotations | default dict)) }}
{{- end }}

{{/* Takes (dict "self" (list $ COMPONENT) "apart" BOOL). With "apart", no two of its pods share a machine.
It prefers machines with none of the components that "avoids" lists, and with "overRacks", racks with none of its own pods. */}}
{{- define "kvkeep.placement" -}}
{{- $own := get (first .self).Values (last .self) -}}
{{- $peers := dict "matchLabels" (include "kvkeep.selector" .self | fromYaml) -}}
{{- $affinity := deepCopy ($own.affinity | default dict) -}}
{{- if .apart -}}
{{- $field := "requiredDuringSchedulingIgnoredDuringExecution" -}}
{{- $anti := $affinity.podAntiAffinity | default dict -}}
{{- $rule := dict "topologyKey" "kubernetes.io/hostname" "labelSelector" $peers -}}
{{- $_ := set $affinity "podAntiAffinity" (set $anti $field (append (get $anti $field | default list) $rule)) -}}
{{- end -}}
{{- range .avoids -}}
{{- $field := "preferredDuringSchedulingIgnoredDuringExecution" -}}
{{- $anti := $affinity.podAntiAffinity | default dict -}}
{{- $others := dict "matchLabels" (include "kvkeep.selector" (list (first $.self) .) | fromYaml) -}}
{{- $rule := dict "weight" 100 "podAffinityTerm" (dict "topologyKey" "kubernetes.io/hostname" "labelSelector" $others) -}}
{{- $_ := set $affinity "podAntiAffinity" (set $anti $field (append (get $anti $field | default list) $rule)) -}}
{{- end -}}
{{- with and .overRacks (first .self).Values.rackLabel -}}
{{- $field := "preferredDuringSchedulingIgnoredDuringExecution" -}}
{{- $anti := $affinity.podAntiAffinity | default dict -}}
{{- $rule := dict "weight" 100 "podAffinityTerm" (dict "topologyKey" . "labelSelector" $peers) -}}
{{- $_ := set $affinity "podAntiAffinity" (set $anti $field (append (get $anti $field | default list) $rule)) -}}
{{- end -}}
{{- $spread := list -}}
{{- range $own.topologySpreadConstraints -}}
{{- $spread = append $spread (set (deepCopy .) "labelSelector" (.labelSelector | default $peers)) -}}
{{- end -}}
affinity: {{ toJson $affinity }}
topologySpreadConstraints: {{ toJson $spread }}
{{- end }}

{{/* An entry of `env`. On a pod without that label it is empty, which means no rack. */}}
{{- define "kvkeep.rack" -}}
{{- with .Values.rackLabel -}}
- {name: KVKEEP_RACK, valueFrom: {fieldRef: {fieldPath: "metadata.labels['{{ . }}']"}}}
{{- end -}}
{{- end }}

{{- define "kvkeep.masterSet" -}}
{{ .Release.Name }}-{{ include "kvkeep.component" (list . "master") }}
{{- end }}

{{/* What follows a master's pod name in its address. */}}
{{- define "kvkeep.masterSuffix" -}}
{{ include "kvkeep.masterSet" . }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}:7100
{{- end }}

{{- define "kvkeep.masters" -}}
{{- range $index := until (int .Values.master.replicas) -}}
{{ if $index }},{{ end }}{{ include "kvkeep.masterSet" $ }}-{{ $index }}.{{ include "kvkeep.masterSuffix" $ }}
{{- end -}}
{{- end }}

{{/* How many witnesses run. The chart can't count the machines that nodes on host paths will have. */}}
{{- define "kvkeep.witnesses" -}}
{{- $node := .Values.node -}}
{{- if not (kindIs "string" .Values.witness.replicas) }}{{ .Values.witness.replicas }}
{{- else if $node.enabled | toString | eq "false" }}3
{{- else if $node.volumes.storageClass }}{{ get (dict "0" 3 "1" 2 "2" 1) (toString $node.volumes.replicas) | default 0 }}
{{- else }}0
{{- end }}
{{- end }}

{{- define "kvkeep.anyAddress" -}}
{{ ternary "[::]" "0.0.0.0" .Values.ipv6 }}
{{- end }}

{{/* A quantity in Mi, Gi or Ti, as a number of Mi. */}}
{{- define "kvkeep.mebibytes" -}}
{{ mulf (regexFind "^[0-9.]+" .) (get (dict "Mi" 1 "Gi" 1024 "Ti" 1048576) (trunc -2 .)) | int64 }}
{{- end }}

{{/* A map of settings as flags. JSON writes a large number whole, where a template would give it an exponent. */}}
{{- define "kvkeep.flags" -}}
{{- range $name, $value := . }}
{{- if not (kindIs "bool" $value) }}
- {{ printf "--%s=%s" $name (kindIs "string" $value | ternary (toString $value) (toJson $value)) | quote }}
{{- else if $value }}
- {{ printf "--%s" $name | quote }}
{{- end }}
{{- end }}
{{- end }}

{{/* What every pod of kvkeep's image has. Takes (dict "root" $ "values" ITS_VALUES "groups" MORE_GROUPS). */}}
{{- define "kvkeep.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .root.Values.image.pullSecrets }}
nodeSelector: {{ toJson (.values.nodeSelector | default dict) }}
tolerations: {{ toJson (.values.tolerations | default list) }}
priorityClassName: {{ .values.priorityClassName | default "" | quote }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  supplementalGroups: {{ toJson (.groups | default list) }}
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "kvkeep.container" -}}
{{- $image := .Values.image -}}
{{- $repository := required "Set image.repository to where you pushed the image." $image.repository -}}
image: "{{ $repository }}:{{ $image.tag | default .Chart.AppVersion }}{{ with $image.digest }}@{{ . }}{{ end }}"
imagePullPolicy: {{ $image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* Takes a server's values. It has no limit on CPU, since throttling would make heartbeats late. */}}
{{- define "kvkeep.server" -}}
resources:
  requests: {cpu: {{ .cpu | quote }}, memory: {{ .memory }}}
  limits: {memory: {{ .memory }}}
{{- /* A start reads a snapshot or the disks' indexes, and may format or grow a disk. */}}
startupProbe:
  httpGet: {path: /healthz, port: kvkeep}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 300
livenessProbe:
  httpGet: {path: /healthz, port: kvkeep}
  periodSeconds: 10
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /readyz, port: kvkeep}
  {{- /* Before Kubernetes 1.34, a StatefulSet that starts its pods in parallel ignores its own minReadySeconds. */}}
  initialDelaySeconds: {{ .minReadySeconds | default 0 }}
  periodSeconds: 2
  timeoutSeconds: 2
{{- end }}

{{/* Takes (list $ HOLDER). Mount it whole: a subPath would never see a renewed certificate. */}}
{{- define "kvkeep.credentials" -}}
- name: credentials
  secret: {secretName: {{ (first .).Release.Name }}-{{ last . }}, defaultMode: 0440}
{{- end }}

{{/* The volume of the cluster file, /cluster/cluster. Takes (list $ AWAITED). A pod does not start without an awaited file.
Mount it whole: a subPath would never see a new id. */}}
{{- define "kvkeep.clusterFile" -}}
- name: cluster
  configMap: {name: {{ (first .).Release.Name }}-cluster{{ if last . }}, items: [{key: cluster, path: cluster}]{{ end }}}
{{- end }}

{{/* The pod of a Job that runs one operator's command. It runs wherever the console does, under a label of its own.
Takes (dict "root" $ "name" COMPONENT "args" WORDS). */}}
{{- define "kvkeep.command" -}}
{{- $pod := include "kvkeep.podMetadata" (list .root "console") | fromYaml }}
{{- $_ := set $pod.labels "app.kubernetes.io/component" .name -}}
metadata: {{ toJson $pod }}
spec:
  {{- include "kvkeep.placement" (dict "self" (list .root "console")) | nindent 2 }}
  {{- include "kvkeep.pod" (dict "root" .root "values" .root.Values.master) | nindent 2 }}
  restartPolicy: Never
  containers:
    - name: {{ .name }}
      {{- include "kvkeep.container" .root | nindent 6 }}
      args: {{ toJson .args }}
      env:
        - {name: KVKEEP_MASTERS, value: {{ include "kvkeep.masters" .root | quote }}}
        - {name: KVKEEP_CREDENTIALS, value: /credentials}
      resources:
        requests: {cpu: 10m, memory: 128Mi}
      volumeMounts:
        - {name: credentials, mountPath: /credentials, readOnly: true}
  volumes:
    {{- include "kvkeep.credentials" (list .root "operator") | nindent 4 }}
{{- end }}
