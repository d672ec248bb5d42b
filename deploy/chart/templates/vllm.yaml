{{- if .Values.vllm.enabled }}
{{- $vllm := .Values.vllm }}
{{- $self := list . "vllm" }}
{{- $cache := include "kvkeep.mebibytes" $vllm.localCache.size }}
{{- $options := dict "masters" "/cluster/cluster" "tenant" $vllm.tenant "credentials" "/credentials" }}
{{- $options = merge $options (dict "local_cache" "/local-cache" "local_cache_size" (printf "%sMiB" $cache)) }}
{{- $connector := dict "kv_connector" "KvkeepConnector" "kv_connector_module_path" "kvkeep.vllm" "kv_role" "kv_both" }}
{{- $connector = merge $connector (dict "kv_load_failure_policy" "recompute" "kv_connector_extra_config" $options) }}
apiVersion: v1
kind: Service
metadata:
  {{- include "kvkeep.metadata" $self | nindent 2 }}
spec:
  ports: [{name: http, port: 8000}]
  selector:
    {{- include "kvkeep.selector" $self | nindent 4 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "kvkeep.metadata" $self | nindent 2 }}
spec:
  replicas: {{ $vllm.replicas }}
  selector:
    matchLabels:
      {{- include "kvkeep.selector" $self | nindent 6 }}
  template:
    metadata:
      {{- include "kvkeep.podMetadata" $self | nindent 6 }}
    spec:
      {{- include "kvkeep.placement" (dict "self" $self) | nindent 6 }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson $vllm.nodeSelector }}
      tolerations: {{ toJson $vllm.tolerations }}
      containers:
        - name: vllm
          image: {{ required "Set vllm.image to one built from deploy/vllm.Containerfile." $vllm.image | quote }}
          command: [vllm, serve]
          args:
            - {{ $vllm.model | quote }}
            - --tensor-parallel-size={{ max 1 $vllm.gpus }}
            - {{ printf "--kv-transfer-config=%s" (toJson $connector) | quote }}
            {{- range $vllm.args }}
            - {{ quote . }}
            {{- end }}
          {{- if .Values.rackLabel }}
          env:
            {{- include "kvkeep.rack" . | nindent 12 }}
          {{- end }}
          ports: [{name: http, containerPort: 8000}]
          readinessProbe:
            httpGet: {path: /health, port: http}
          resources:
            limits:
              memory: {{ add (include "kvkeep.mebibytes" $vllm.memory) $cache }}Mi
              nvidia.com/gpu: {{ $vllm.gpus }}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: cluster, mountPath: /cluster, readOnly: true}
            - {name: local-cache, mountPath: /local-cache}
            - {name: shared-memory, mountPath: /dev/shm}
      volumes:
        {{- include "kvkeep.credentials" (list . (printf "tenant-%s" $vllm.tenant)) | nindent 8 }}
        {{- include "kvkeep.clusterFile" (list . true) | nindent 8 }}
        - {name: local-cache, hostPath: {path: {{ $vllm.localCache.hostPath | quote }}, type: DirectoryOrCreate}}
        - {name: shared-memory, emptyDir: {medium: Memory}}
{{- end }}
