# Alert rules for the targets of prometheus.yml. Each runbook is a section of docs/runbooks.md.
groups:
  - name: auditlog-nodes
    rules:
      - alert: AuditlogNodeDown
        expr: >-
          up{job="auditlog-node"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The node does not answer", runbook: a-node-is-down}
      - alert: AuditlogNodeNotReady
        expr: >-
          auditlog_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node runs but takes no appends", runbook: a-node-is-down}
      - alert: AuditlogShardStopped
        expr: >-
          min by (node_shard) (auditlog_checkpoint_age_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node of ours sees new checkpoints in this shard", runbook: a-shard-has-stopped}
      - alert: AuditlogShardNearQuorum
        expr: >-
          auditlog_voting_peers + 1 - auditlog_quorum < 1 + auditlog_quorum / 10
          and auditlog_voting_peers + 1 < count without (member) (auditlog_member_score)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Nodes are missing, and the shard tolerates few more failures", runbook: a-shard-has-stopped}
      - alert: AuditlogAppendsSlow
        expr: >-
          histogram_quantile(0.99, rate(auditlog_stage_seconds_bucket{stage="total"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of appends take over a second", runbook: slow-appends}
      - alert: AuditlogLeaderSlow
        expr: >-
          rate(auditlog_vote_delay_seconds_sum[5m]) / rate(auditlog_vote_delay_seconds_count[5m])
          > ignoring (member) group_left () 0.05 + 2 * quantile without (member)
          (0.5, rate(auditlog_vote_delay_seconds_sum[5m]) / rate(auditlog_vote_delay_seconds_count[5m]) >= 0)
          and on (instance, member) count_values by (instance) ("member", auditlog_leader)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The votes of the leader, member {{ $labels.member }}, are slow", runbook: slow-appends}
      - alert: AuditlogLeadersChangeOften
        expr: >-
          sum without (cause) (increase(auditlog_term_changes_total{cause!="rollback"}[15m])) > 6
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The shard keeps changing its leader", runbook: a-low-score}
      - alert: AuditlogOwnMemberIneligible
        expr: >-
          auditlog_member_eligible == 0
          and on (instance, member) label_replace(up{job="auditlog-node"}, "member", "$1", "node_member", "(.*)")
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Our node may not lead", runbook: a-low-score}
      - alert: AuditlogMemberBanned
        expr: >-
          max by (member) (auditlog_member_banned) == 1
        labels: {severity: critical}
        annotations: {summary: "A member has signed conflicting proposals", runbook: a-ban}
      - alert: AuditlogDuplicateNode
        expr: >-
          auditlog_warnings_total{kind="duplicate_node"} > 0
          unless auditlog_warnings_total{kind="duplicate_node"} offset 10m == auditlog_warnings_total{kind="duplicate_node"}
        labels: {severity: critical}
        annotations: {summary: "Two processes run as the node of member {{ $labels.member }}", runbook: a-ban}
      - alert: AuditlogStorageFailed
        expr: >-
          auditlog_storage_failed == 1
        labels: {severity: critical}
        annotations: {summary: "The node cannot write to its disk", runbook: a-full-disk}
      - alert: AuditlogDiskAlmostFull
        expr: >-
          predict_linear(auditlog_disk_free_bytes[1h], 24 * 3600) < 0
          or auditlog_disk_free_bytes < 10 * 2^30
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The disk has under 10 GiB or fills within a day", runbook: a-full-disk}
      - alert: AuditlogDiskDamaged
        expr: >-
          increase(auditlog_damage_reports_total[1h]) > 0
          or (auditlog_damage_reports_total > 0 unless auditlog_damage_reports_total offset 1h)
        labels: {severity: warning}
        annotations: {summary: "The node found damaged data and repairs it from peers", runbook: a-lost-disk}
      - alert: AuditlogDiskSlow
        expr: >-
          histogram_quantile(0.99, rate(auditlog_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Disk syncs take over 100 ms", runbook: a-low-score}
      - alert: AuditlogHistoryIncomplete
        expr: >-
          auditlog_missing_blocks > 0
          and deriv(auditlog_missing_blocks[30m]) >= 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Backfill makes no progress", runbook: a-lost-disk}
      - alert: AuditlogCodingDelayed
        expr: auditlog_coding_delay_seconds > 3600 and deriv(auditlog_coding_delay_seconds[30m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Old history is not being coded", runbook: coding-has-stopped}
      - alert: AuditlogFragmentsMissing
        expr: auditlog_missing_fragments > 0 and deriv(auditlog_missing_fragments[30m]) >= 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Repair of fragments makes no progress", runbook: coding-has-stopped}
      - alert: AuditlogCertificateExpires
        expr: >-
          auditlog_tls_expiry_timestamp_seconds - time() < 30 * 86400
          or auditlog_gateway_tls_expiry_timestamp_seconds - time() < 30 * 86400
          or auditlog_gateway_sender_tls_expiry_timestamp_seconds - time() < 30 * 86400
          or auditlog_gateway_client_tls_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "A TLS certificate expires within 30 days", runbook: renewing-certificates}
  - name: auditlog-gateways
    rules:
      - alert: AuditlogGatewayDown
        expr: >-
          up{job="auditlog-gateway"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The gateway does not answer", runbook: gateway-trouble}
      - alert: AuditlogGatewayStalled
        expr: >-
          auditlog_gateway_spool_stall_seconds > 60
        labels: {severity: critical}
        annotations: {summary: "Spooled entries get no receipts", runbook: a-shard-has-stopped}
      - alert: AuditlogGatewaySpoolFilling
        expr: >-
          auditlog_gateway_spool_bytes / auditlog_gateway_spool_limit_bytes > 0.4
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The spool is over 40% full", runbook: gateway-trouble}
      - alert: AuditlogGatewayBadInput
        expr: >-
          increase(auditlog_gateway_source_problems_total[15m]) > 0
          or (auditlog_gateway_source_problems_total > 0 unless auditlog_gateway_source_problems_total offset 15m)
        labels: {severity: warning}
        annotations: {summary: "A source has oversize, malformed or unreadable records", runbook: gateway-trouble}
      - alert: AuditlogGatewaySourceBlocked
        expr: >-
          max_over_time(auditlog_gateway_source_lasting_problems[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "A file is unreadable or a syslog sender is refused", runbook: gateway-trouble}
      - alert: AuditlogGatewayGap
        expr: >-
          time() - auditlog_gateway_source_last_gap_timestamp_seconds{cause!="not_watching"} < 3600
        labels: {severity: critical}
        annotations: {summary: "Records of a source may be missing or repeated", runbook: gateway-trouble}
      - alert: AuditlogGatewayWasNotWatching
        expr: >-
          time() - auditlog_gateway_source_last_gap_timestamp_seconds{cause="not_watching"} < 900
        labels: {severity: warning}
        annotations: {summary: "The gateway did not watch a source for a period", runbook: gateway-trouble}
      - alert: AuditlogGatewayRefusesRequests
        expr: >-
          sum without (status) (rate(auditlog_gateway_responses_total{status=~"4..|5.."}[5m]))
          > 0.05 * sum without (status) (rate(auditlog_gateway_responses_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over 5% of HTTP requests fail", runbook: gateway-trouble}
      - alert: AuditlogGatewayDiskAlmostFull
        expr: >-
          auditlog_gateway_disk_free_bytes < 10 * 2^30
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The disk of the gateway has under 10 GiB", runbook: gateway-trouble}
