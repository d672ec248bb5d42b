{{- /* A rollback renders nothing anew, so master.yaml can't refuse a lower count there. It runs this revision's hook.
The hook removes the masters that this revision lacks, and fails the rollback if it can't. With no primary at all, it does nothing.
It runs this revision's image. If that is older than the chart, it fails: remove the masters yourself, and use --no-hooks. */}}
{{- if and .Values.console.enabled (lt (int .Values.master.replicas) 5) }}
{{- $metadata := include "kvkeep.metadata" (list . "rollback") | fromYaml }}
{{- $_ := set $metadata.annotations "helm.sh/hook" "pre-rollback" }}
{{- $_ := set $metadata.annotations "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded" }}
{{- /* It runs wherever the console does, under a label of its own. */}}
{{- $pod := include "kvkeep.podMetadata" (list . "console") | fromYaml }}
{{- $_ := set $pod.labels "app.kubernetes.io/component" "rollback" }}
apiVersion: batch/v1
kind: Job
metadata: {{ toJson $metadata }}
spec:
  backoffLimit: 0
  ttlSecondsAfterFinished: 600
  template:
    metadata: {{ toJson $pod }}
    spec:
      {{- include "kvkeep.placement" (dict "self" (list . "console")) | nindent 6 }}
      {{- include "kvkeep.pod" (dict "root" . "values" .Values.master) | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: trim
          {{- include "kvkeep.container" . | nindent 10 }}
          args:
            - masters
            - trim
            - --timeout=20s
            {{- range $index := untilStep 4 (sub (int .Values.master.replicas) 1 | int) -1 }}
            - {{ $.Release.Name }}-master-{{ $index }}.{{ include "kvkeep.masterSuffix" $ }}
            {{- end }}
          env:
            - {name: KVKEEP_MASTERS, value: {{ include "kvkeep.masters" . | quote }}}
            - {name: KVKEEP_CREDENTIALS, value: /credentials}
          resources:
            requests: {cpu: 10m, memory: 128Mi}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        {{- include "kvkeep.credentials" (list . "operator") | nindent 8 }}
{{- end }}
