{{- /* Two groups' nodes on one machine would race for its disk files. */}}
{{- $earlier := list }}
{{- range $group, $own := prepend (.Values.moreGroups | default list) dict }}
{{- $node := mergeOverwrite (deepCopy $.Values.node) (deepCopy ($own.node | default dict)) }}
{{- if and (ne (toString $own.state) "removed") (ne (toString $node.enabled) "false") }}
{{- range $other := $earlier }}
{{- $apart := ne (toJson $node.affinity) (toJson $other.affinity) }}
{{- range $label, $value := $node.nodeSelector }}
{{- $apart = or $apart (and (hasKey ($other.nodeSelector | default dict) $label) (ne (toString $value) (get $other.nodeSelector $label | toString))) }}
{{- end }}
{{- range $node.hostPaths }}
{{- if and (not $apart) (has . ($other.hostPaths | default list)) }}
{{- fail (printf "The nodes of group %d would share %s with an earlier group's. Give each group its own value of one label in node.nodeSelector." $group .) }}
{{- end }}
{{- end }}
{{- end }}
{{- $earlier = append $earlier $node }}
{{- end }}
{{- end }}
{{- include "kvkeep.eachGroup" (list . "kvkeep.nodeServers") }}
{{- define "kvkeep.nodeServers" }}
{{- $node := .Values.node }}
{{- if $node.enabled | toString | ne "false" }}
{{- $self := list . "node" }}
{{- $claims := not (empty $node.volumes.storageClass) }}
{{- if eq $claims (not (empty $node.hostPaths)) }}{{ fail "Set one of node.hostPaths and node.volumes.storageClass." }}{{ end }}
{{- $raw := and $claims (eq $node.volumes.mode "Block") }}
{{- if not (or $raw $node.diskSize) }}{{ fail "Set node.diskSize, such as 3.5TB." }}{{ end }}
{{- $disks := until (ternary (int $node.volumes.count) (len ($node.hostPaths | default list)) $claims) }}
{{- $spare := sub (include "kvkeep.mebibytes" $node.memory) (mul 1024 (add1 (len $disks))) }}
{{- if le $spare 0 }}{{ fail (printf "node.memory must be over %dGi for %d disks." (add1 (len $disks)) (len $disks)) }}{{ end }}
{{- $settings := dict "ram-cache" (printf "%dMiB" (div (mul $spare 3) 4)) "log-format" "json" }}
{{- with $node.diskSize }}{{ $_ := set $settings "disk-size" . }}{{ end }}
{{- /* A runtime makes a device's file in place, and only /dev is sure to be on a file system that allows those. */}}
{{- $path := ternary "/dev/kvkeep-disk-" "/disks/" $raw }}
apiVersion: apps/v1
kind: {{ ternary "StatefulSet" "DaemonSet" $claims }}
metadata:
  {{- include "kvkeep.metadata" $self | nindent 2 }}
spec:
  selector:
    matchLabels:
      {{- include "kvkeep.selector" $self | nindent 6 }}
  template:
    metadata:
      {{- include "kvkeep.podMetadata" $self | nindent 6 }}
    spec:
      {{- include "kvkeep.placement" (dict "self" $self "apart" $claims) | nindent 6 }}
      {{- /* Group 6, disk, owns block devices. */}}
      {{- include "kvkeep.pod" (dict "root" . "values" $node "groups" (ternary (list 6) list $raw)) | nindent 6 }}
      {{- if $node.hostNetwork }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      {{- end }}
      {{- if and (not $claims) $node.chownImage }}
      initContainers:
        - name: chown
          image: {{ $node.chownImage | quote }}
          command: [chown, "65532:65532"{{ range $disks }}, /disks/{{ . }}{{ end }}]
          securityContext:
            runAsNonRoot: false
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts:
            {{- range $disks }}
            - {name: disk-{{ . }}, mountPath: /disks/{{ . }}}
            {{- end }}
      {{- end }}
      containers:
        - name: node
          {{- include "kvkeep.container" . | nindent 10 }}
          {{- include "kvkeep.server" $node | nindent 10 }}
          args:
            - node
            {{- range $disks }}
            - --disk={{ $path }}{{ . }}{{ if not $raw }}/kv.disk{{ end }}
            {{- end }}
            - --host=$(MACHINE)
            - --listen={{ include "kvkeep.anyAddress" . }}:7110
            - --advertise={{ ternary "[$(POD_IP)]" "$(POD_IP)" .Values.ipv6 }}:7110
            - --masters=/cluster/cluster
            {{- with .group }}
            - --group={{ . }}
            {{- end }}
            - --credentials=/credentials
            {{- include "kvkeep.flags" (mergeOverwrite $settings $node.settings) | indent 12 }}
          env:
            {{- include "kvkeep.rack" . | nindent 12 }}
            {{- /* Within the 30 s that a pod has to stop. As a variable, it is ignored by releases before 0.6.0. */}}
            - {name: KVKEEP_ANNOUNCE_STOP, value: 20s}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports: [{name: kvkeep, containerPort: 7110}]
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: cluster, mountPath: /cluster, readOnly: true}
          {{- if $raw }}
          volumeDevices:
          {{- end }}
            {{- range $disks }}
            - {name: disk-{{ . }}, {{ ternary "devicePath" "mountPath" $raw }}: {{ $path }}{{ . }}}
            {{- end }}
      volumes:
        {{- include "kvkeep.credentials" $self | nindent 8 }}
        {{- include "kvkeep.clusterFile" (list . false) | nindent 8 }}
        {{- range $index, $path := $node.hostPaths }}
        - {name: disk-{{ $index }}, hostPath: {path: {{ $path | quote }}, type: Directory}}
        {{- end }}
  {{- if $claims }}
  serviceName: {{ .Release.Name }}-{{ include "kvkeep.component" $self }}
  replicas: {{ $node.volumes.replicas }}
  podManagementPolicy: Parallel
  volumeClaimTemplates:
    {{- range $disks }}
    - metadata: {name: disk-{{ . }}}
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: {{ $node.volumes.storageClass | quote }}
        volumeMode: {{ $node.volumes.mode }}
        resources: {requests: {storage: {{ $node.volumes.size | quote }}}}
    {{- end }}
  {{- else }}
  updateStrategy:
    rollingUpdate: {maxUnavailable: {{ $node.maxUnavailable }}}
  {{- end }}
{{- if $claims }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "kvkeep.metadata" $self | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "kvkeep.selector" $self | nindent 6 }}
{{- end }}
{{- end }}
{{- end }}
