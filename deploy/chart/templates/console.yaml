{{- if .Values.console.enabled }}
{{- $self := list . "console" }}
apiVersion: apps/v1
kind: Deployment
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
      {{- include "kvkeep.placement" (dict "self" $self) | nindent 6 }}
      {{- include "kvkeep.pod" (dict "root" . "values" .Values.master) | nindent 6 }}
      terminationGracePeriodSeconds: 1
      containers:
        - name: console
          {{- include "kvkeep.container" . | nindent 10 }}
          # On loopback, so only someone who may forward a port can see it.
          args: [watch, "--listen=127.0.0.1:7180"]
          env:
            - {name: KVKEEP_MASTERS, value: /cluster/cluster}
            - {name: KVKEEP_CREDENTIALS, value: /credentials}
          resources:
            requests: {cpu: 10m, memory: 128Mi}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: cluster, mountPath: /cluster, readOnly: true}
      volumes:
        {{- include "kvkeep.credentials" (list . "operator") | nindent 8 }}
        {{- include "kvkeep.clusterFile" (list . true) | nindent 8 }}
{{- end }}
