{{- if .Values.monitoring.enabled }}
{{- include "kvkeep.eachGroup" (list . "kvkeep.podMonitors") }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  {{- include "kvkeep.metadata" (list . "alerts") | nindent 2 }}
    {{- with .Values.monitoring.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  {{- .Files.Get "files/alerts.yml" | nindent 2 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "kvkeep.metadata" (list . "dashboard") | nindent 2 }}
    grafana_dashboard: "1"
data:
  kvkeep.json: {{ .Files.Get "files/grafana-dashboard.json" | toJson }}
{{- end }}
{{- define "kvkeep.podMonitors" }}
{{- $secret := dict "name" (printf "%s-monitor" .Release.Name) "key" "monitor.pem" | toJson }}
{{- range $role := list "master" "node" }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  {{- include "kvkeep.metadata" (list $ $role) | nindent 2 }}
    {{- with $.Values.monitoring.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  selector:
    matchLabels:
      {{- include "kvkeep.selector" (list $ $role) | nindent 6 }}
  podMetricsEndpoints:
    - port: kvkeep
      scheme: https
      interval: 10s
      tlsConfig:
        serverName: {{ $role }}.kvkeep.invalid
        ca: {secret: {{ $secret }}}
        cert: {secret: {{ $secret }}}
        keySecret: {{ $secret }}
---
{{- end }}
{{- end }}
