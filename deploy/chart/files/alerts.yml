# For a Prometheus that watches one cache, with all of its groups. docs/operations.md and docs/monitoring.md say what to do about each failure.
groups:
  - name: kvkeep
    rules:
      - alert: KvkeepNoPrimary
        expr: sum(kvkeep_cluster_primary) < (max(kvkeep_cluster_groups) or vector(1)) or absent(kvkeep_cluster_primary)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A group has no primary, so nothing can be saved in it. `kvkeep status` says whom the masters wait for."
      - alert: KvkeepDown
        expr: kvkeep_cluster_down == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The group that {{ $labels.instance }} leads can neither save nor load. `kvkeep status` says why."
      - alert: KvkeepDiskAheadOfMasters
        expr: kvkeep_cluster_problems{kind="history_lost"} > 0
        labels: {severity: critical}
        annotations:
          summary: "A disk has seen history that the masters have lost. See `kvkeep status`."
      - alert: KvkeepCorruptMetadata
        expr: increase(kvkeep_cluster_copies_dropped_total{cause="corrupt"}[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A rebuild on {{ $labels.instance }} dropped records that overlapped or lay out of bounds."
      - alert: KvkeepMasterDown
        expr: sum(kvkeep_cluster_masters{role=~"unreachable|recovering"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A master is down or has not caught up."
      - alert: KvkeepFrequentFailovers
        expr: sum(increase(kvkeep_master_promotions_total[15m])) > 4 + (max(kvkeep_cluster_groups) or vector(1))
        labels: {severity: warning}
        annotations:
          summary: "The primary keeps changing. Look for a slow log disk, a starved CPU or a lossy network."
      - alert: KvkeepSnapshotsFailing
        expr: increase(kvkeep_consensus_snapshots_failed_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't write a snapshot, so its log keeps growing."
      - alert: KvkeepDiskNotServing
        expr: kvkeep_namespace_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.id }} on {{ $labels.host }} is quarantined, silent or dormant."
      - alert: KvkeepServerNotScraped
        expr: up{job=~".*kvkeep.*-(master|node).*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer Prometheus, so its other alerts can't fire."
      - alert: KvkeepProblem
        expr: max by (kind) (kvkeep_cluster_problems{kind!~"master_(unreachable|recovering)|disk_(silent|dormant|quarantined)|history_lost"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The primary reports {{ $labels.kind }}. `kvkeep status` has the details."
      - alert: KvkeepQuotaUneven
        # A share is off by over a quarter of what is due, or a group has none.
        expr: |
          (
            max by (tenant) (abs(
              kvkeep_tenant_quota_bytes / kvkeep_tenant_whole_quota_bytes / kvkeep_tenant_room_bytes
              * on (tenant) group_left sum by (tenant) (kvkeep_tenant_room_bytes) - 1
            )) > 0.25
            or count by (tenant) (kvkeep_tenant_quota_bytes) < on () group_left max(kvkeep_cluster_groups)
          )
          and on () sum(kvkeep_cluster_primary) == max(kvkeep_cluster_groups)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The quota of {{ $labels.tenant }} is not divided by the groups' sizes. Run `kvkeep groups balance`."
      - alert: KvkeepEngineNotSharing
        expr: max by (instance, state, reason) ({__name__=~"(vllm|sglang|lmcache)[:_]kvkeep_state", state!="sharing", reason!="decode_server"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The cache of {{ $labels.instance }} is in the state {{ $labels.state }}, for the reason {{ $labels.reason }}. Its log has the details."
      - alert: KvkeepSplitFleet
        expr: max by (tenant, model) (kvkeep_model_key_spaces) > 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The workers for {{ $labels.model }} of {{ $labels.tenant }} use {{ $value }} key spaces, which share no blocks. `kvkeep status` lists them."
      - alert: KvkeepDiskErrors
        expr: increase(kvkeep_node_disk_errors_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A disk on {{ $labels.instance }} failed a {{ $labels.on }}."
      - alert: KvkeepDriveWearsFast
        expr: >-
          kvkeep_namespace_written_bytes_per_day / kvkeep_namespace_capacity_bytes > 3
          and kvkeep_namespace_write_budget_bytes_per_day == 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.id }} on {{ $labels.host }} is written over {{ $value | humanize }} times a day. Set --write-budget to its drive's rating."
      - alert: KvkeepChecksumFailures
        expr: increase(kvkeep_node_checksum_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A chunk failed its checksum on a {{ $labels.on }} at {{ $labels.instance }}. No one was served it."
      - alert: KvkeepSheddingLoad
        expr: rate(kvkeep_node_refusals_total{reason="overloaded"}[5m]) > 1 or rate(kvkeep_master_shed_requests_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is turning requests away."
      - alert: KvkeepConnectionLimit
        expr: increase(kvkeep_master_refused_connections_total[5m]) > 0 or increase(kvkeep_net_rejected_total{reason="full"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is at its limit of connections."
      - alert: KvkeepPeersRejected
        expr: rate(kvkeep_net_rejected_total{reason=~"credential|version|cluster"}[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing a peer with the wrong {{ $labels.reason }}."
      - alert: KvkeepLateLoads
        expr: sum(rate(kvkeep_cluster_on_time_bytes_total[5m])) / sum(rate(kvkeep_cluster_found_bytes_total[5m])) < 0.95
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Under 95% of the bytes that loads find reach them on time. `kvkeep status` says what is full."
      - alert: KvkeepSavesFailing
        expr: sum(rate(kvkeep_cluster_save_blocks_total{result="failed"}[5m])) / sum(rate(kvkeep_cluster_save_blocks_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of the blocks that clients try to save are not acknowledged."
      - alert: KvkeepSlowLookups
        expr: histogram_quantile(0.99, sum by (le) (rate(kvkeep_cluster_lookup_seconds_bucket[5m]))) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One lookup in a hundred waits over 20 ms at its master."
      - alert: KvkeepCredentialExpiring
        expr: kvkeep_net_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. Run `kvkeep credentials renew`."
      - alert: KvkeepCredentialUnreadable
        expr: increase(kvkeep_net_credential_reload_failures_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't load its new credential, and would not start again."
      - alert: KvkeepClusterFileUnreadable
        expr: increase(kvkeep_net_cluster_file_reload_failures_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't read its cluster file, and would not serve after a restart."
