{{/* Takes (list $ COMPONENT), as do the next two. */}}
{{- define "kvkeep.selector" -}}
app.kubernetes.io/name: kvkeep
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "kvkeep.metadata" -}}
name: {{ (first .).Release.Name }}-{{ last . }}
namespace: {{ (first .).Release.Namespace | quote }}
labels:
  {{- include "kvkeep.selector" . | nindent 2 }}
{{- end }}

{{- define "kvkeep.apart" -}}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels:
            {{- include "kvkeep.selector" . | nindent 12 }}
{{- end }}

{{/* What follows a master's pod name in its address. */}}
{{- define "kvkeep.masterSuffix" -}}
{{ .Release.Name }}-master.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}:7100
{{- end }}

{{- define "kvkeep.masters" -}}
{{- range $index := until (int .Values.master.replicas) -}}
{{ if $index }},{{ end }}{{ $.Release.Name }}-master-{{ $index }}.{{ include "kvkeep.masterSuffix" $ }}
{{- end -}}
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
image: "{{ required "Set image.repository to where you pushed the image." $image.repository }}:{{ $image.tag | default .Chart.AppVersion }}"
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
  periodSeconds: 2
  timeoutSeconds: 2
{{- end }}

{{/* Takes (list $ HOLDER). Mount it whole: a subPath would never see a renewed certificate. */}}
{{- define "kvkeep.credentials" -}}
- name: credentials
  secret: {secretName: {{ (first .).Release.Name }}-{{ last . }}, defaultMode: 0440}
{{- end }}
