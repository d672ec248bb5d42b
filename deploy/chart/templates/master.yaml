{{- include "kvkeep.eachGroup" (list . "kvkeep.masterServers") }}
{{- define "kvkeep.masterServers" }}
{{- $master := .Values.master }}
{{- $self := list . "master" }}
{{- $mebibytes := int64 (include "kvkeep.mebibytes" $master.memory) }}
{{- if le $mebibytes 1024 }}{{ fail "master.memory must be over 1Gi." }}{{ end }}
{{- $settings := dict "log-format" "json" }}
{{- /* A master is ready only while it is in the group, and deleting several of those at once can stop the rest. */}}
{{- range $index := untilStep (int $master.replicas) 5 1 }}
{{- $pod := printf "%s-%d" (include "kvkeep.masterSet" $) $index }}
{{- range dig "status" "conditions" list (lookup "v1" "Pod" $.Release.Namespace $pod) }}
{{- if and (eq .type "Ready") (eq .status "True") }}
{{- fail (printf "Before lowering master.replicas, run `kvkeep masters remove %s.%s`, and wait until that pod is not ready." $pod (include "kvkeep.masterSuffix" $)) }}
{{- end }}
{{- end }}
{{- end }}
# In the pods' template, a change of their number would restart one master just as others are deleted.
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "kvkeep.metadata" $self | nindent 2 }}
data:
  masters: {{ include "kvkeep.masters" . | quote }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "kvkeep.metadata" $self | nindent 2 }}
spec:
  clusterIP: None
  # No master is ready until it has reached the others by name.
  publishNotReadyAddresses: true
  ports: [{name: kvkeep, port: 7100}]
  selector:
    {{- include "kvkeep.selector" $self | nindent 4 }}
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
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "kvkeep.metadata" $self | nindent 2 }}
spec:
  serviceName: {{ include "kvkeep.masterSet" . }}
  replicas: {{ $master.replicas }}
  # `kvkeep init` needs every master to be up.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      {{- include "kvkeep.selector" $self | nindent 6 }}
  template:
    metadata:
      {{- include "kvkeep.podMetadata" $self | nindent 6 }}
    spec:
      {{- include "kvkeep.placement" (dict "self" $self "apart" $master.spread "overRacks" $master.spread) | nindent 6 }}
      {{- include "kvkeep.pod" (dict "root" . "values" $master) | nindent 6 }}
      containers:
        - name: master
          {{- include "kvkeep.container" . | nindent 10 }}
          {{- include "kvkeep.server" $master | nindent 10 }}
          args:
            - master
            - --dir=/data/master
            - --listen={{ include "kvkeep.anyAddress" . }}:7100
            - --advertise=$(POD_NAME).{{ include "kvkeep.masterSuffix" . }}
            - --credentials=/credentials
            {{- include "kvkeep.flags" (mergeOverwrite $settings $master.settings) | indent 12 }}
          env:
            {{- include "kvkeep.rack" . | nindent 12 }}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - name: KVKEEP_MASTERS
              valueFrom: {configMapKeyRef: {name: {{ include "kvkeep.masterSet" . }}, key: masters}}
          ports: [{name: kvkeep, containerPort: 7100}]
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        {{- include "kvkeep.credentials" $self | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $master.storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources: {requests: {storage: {{ $master.storage | quote }}}}
{{- end }}
