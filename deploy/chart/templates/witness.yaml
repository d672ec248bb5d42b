{{- include "kvkeep.eachGroup" (list . "kvkeep.witnessServers") }}
{{- define "kvkeep.witnessServers" }}
{{- $witness := .Values.witness }}
{{- $self := list . "witness" }}
{{- $replicas := include "kvkeep.witnesses" . | int }}
{{- if $replicas }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "kvkeep.metadata" $self | nindent 2 }}
spec:
  serviceName: {{ .Release.Name }}-{{ include "kvkeep.component" $self }}
  replicas: {{ $replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      {{- include "kvkeep.selector" $self | nindent 6 }}
  template:
    metadata:
      {{- include "kvkeep.podMetadata" $self | nindent 6 }}
    spec:
      {{- include "kvkeep.placement" (dict "self" $self "apart" false "overRacks" true "avoids" (list "node" "witness")) | nindent 6 }}
      {{- include "kvkeep.pod" (dict "root" . "values" $witness) | nindent 6 }}
      containers:
        - name: witness
          {{- include "kvkeep.container" . | nindent 10 }}
          {{- include "kvkeep.server" (dict "cpu" "100m" "memory" "256Mi") | nindent 10 }}
          args:
            - node
            - --witness
            - --disk=/data/witness.disk
            - --host=$(MACHINE)
            - --listen={{ include "kvkeep.anyAddress" . }}:7110
            - --advertise={{ ternary "[$(POD_IP)]" "$(POD_IP)" .Values.ipv6 }}:7110
            - --masters=/cluster/cluster
            {{- with .group }}
            - --group={{ . }}
            {{- end }}
            - --credentials=/credentials
            - --log-format=json
          env:
            {{- include "kvkeep.rack" . | nindent 12 }}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports: [{name: kvkeep, containerPort: 7110}]
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: cluster, mountPath: /cluster, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        {{- include "kvkeep.credentials" (list . "node") | nindent 8 }}
        {{- include "kvkeep.clusterFile" (list . false) | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $witness.storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources: {requests: {storage: 1Gi}}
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
