# promtool test rules alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: only our own member raises the ineligibility alert
    interval: 1m
    input_series:
      - {series: 'up{job="auditlog-node", instance="a", node_member="2"}', values: 1x30}
      - {series: 'auditlog_member_eligible{instance="a", member="1"}', values: 0x30}
      - {series: 'auditlog_member_eligible{instance="a", member="2"}', values: 0x30}
    alert_rule_test:
      - alertname: AuditlogOwnMemberIneligible
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, member: "2"}
            exp_annotations: {summary: "Our node may not lead", runbook: a-low-score}
      - alertname: AuditlogNodeDown
        eval_time: 20m
        exp_alerts: []
  - name: a complete small shard is not near its quorum
    interval: 1m
    input_series:
      - {series: 'auditlog_member_score{instance="a", member="0"}', values: 100x30}
      - {series: 'auditlog_member_score{instance="a", member="1"}', values: 100x30}
      - {series: 'auditlog_member_score{instance="a", member="2"}', values: 100x30}
      - {series: 'auditlog_member_score{instance="a", member="3"}', values: 100x30}
      - {series: 'auditlog_quorum{instance="a"}', values: 3x30}
      - {series: 'auditlog_member_score{instance="b", member="0"}', values: 100x30}
      - {series: 'auditlog_member_score{instance="b", member="1"}', values: 100x30}
      - {series: 'auditlog_member_score{instance="b", member="2"}', values: 100x30}
      - {series: 'auditlog_member_score{instance="b", member="3"}', values: 100x30}
      - {series: 'auditlog_quorum{instance="b"}', values: 3x30}
      - {series: 'auditlog_voting_peers{instance="a"}', values: 3x30}
      - {series: 'auditlog_voting_peers{instance="b"}', values: 2x30}
    alert_rule_test:
      - alertname: AuditlogShardNearQuorum
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "Nodes are missing, and the shard tolerates few more failures", runbook: a-shard-has-stopped}
  - name: the first duplicate warning fires, and an old one does not
    interval: 1m
    input_series:
      - {series: 'auditlog_warnings_total{instance="a", kind="duplicate_node", member="2"}', values: _x18 1 1 1}
      - {series: 'auditlog_warnings_total{instance="b", kind="duplicate_node"}', values: 1x30}
    alert_rule_test:
      - alertname: AuditlogDuplicateNode
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, kind: duplicate_node, member: "2"}
            exp_annotations: {summary: "Two processes run as the node of member 2", runbook: a-ban}
  - name: a problem in a counter's first sample fires, and an old one does not
    interval: 1m
    input_series:
      - {series: 'auditlog_damage_reports_total{instance="a"}', values: _x70 1x20}
      - {series: 'auditlog_damage_reports_total{instance="b"}', values: 1x90}
      - {series: 'auditlog_gateway_source_problems_total{instance="a"}', values: _x70 1x20}
      - {series: 'auditlog_gateway_source_problems_total{instance="b"}', values: 1x90}
    alert_rule_test:
      - alertname: AuditlogDiskDamaged
        eval_time: 80m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The node found damaged data and repairs it from peers", runbook: a-lost-disk}
      - alertname: AuditlogGatewayBadInput
        eval_time: 80m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A source has oversize, malformed or unreadable records", runbook: gateway-trouble}
  - name: a stalled gateway
    interval: 1m
    input_series:
      - {series: 'auditlog_gateway_spool_stall_seconds{instance="g", spool="sources"}', values: 0+60x30}
    alert_rule_test:
      - alertname: AuditlogGatewayStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, instance: g, spool: sources}
            exp_annotations: {summary: "Spooled entries get no receipts", runbook: a-shard-has-stopped}
  - name: a gap from before the first scrape fires, and later stops
    interval: 1m
    input_series:
      - {series: 'auditlog_gateway_source_last_gap_timestamp_seconds{source="a", cause="file_missing"}', values: _x10 600x90}
      - {series: 'auditlog_gateway_source_last_gap_timestamp_seconds{source="b", cause="not_watching"}', values: _x10 600x90}
    alert_rule_test:
      - alertname: AuditlogGatewayGap
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, source: a, cause: file_missing}
            exp_annotations: {summary: "Records of a source may be missing or repeated", runbook: gateway-trouble}
      - alertname: AuditlogGatewayWasNotWatching
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, source: b, cause: not_watching}
            exp_annotations: {summary: "The gateway did not watch a source for a period", runbook: gateway-trouble}
      - alertname: AuditlogGatewayGap
        eval_time: 80m
        exp_alerts: []
  - name: a lasting problem fires for as long as it lasts
    interval: 1m
    input_series:
      - {series: 'auditlog_gateway_source_lasting_problems{source="a"}', values: 1x200}
      - {series: 'auditlog_gateway_source_lasting_problems{source="b"}', values: 1x100 0x100}
    alert_rule_test:
      - alertname: AuditlogGatewaySourceBlocked
        eval_time: 3h
        exp_alerts:
          - exp_labels: {severity: critical, source: a}
            exp_annotations: {summary: "A file is unreadable or a syslog sender is refused", runbook: gateway-trouble}
  - name: a slow leader fires, and a slow follower does not
    interval: 1m
    input_series:
      - {series: 'auditlog_leader{instance="a"}', values: 1x20}
      - {series: 'auditlog_vote_delay_seconds_sum{instance="a", member="1"}', values: 0+30x20}
      - {series: 'auditlog_vote_delay_seconds_count{instance="a", member="1"}', values: 0+100x20}
      - {series: 'auditlog_vote_delay_seconds_sum{instance="a", member="2"}', values: 0+30x20}
      - {series: 'auditlog_vote_delay_seconds_count{instance="a", member="2"}', values: 0+100x20}
      - {series: 'auditlog_vote_delay_seconds_sum{instance="a", member="3"}', values: 0+4x20}
      - {series: 'auditlog_vote_delay_seconds_count{instance="a", member="3"}', values: 0+100x20}
      - {series: 'auditlog_vote_delay_seconds_sum{instance="a", member="4"}', values: 0+4x20}
      - {series: 'auditlog_vote_delay_seconds_count{instance="a", member="4"}', values: 0+100x20}
      - {series: 'auditlog_vote_delay_seconds_sum{instance="a", member="5"}', values: 0+5x20}
      - {series: 'auditlog_vote_delay_seconds_count{instance="a", member="5"}', values: 0+100x20}
    alert_rule_test:
      - alertname: AuditlogLeaderSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, member: "1"}
            exp_annotations: {summary: "The votes of the leader, member 1, are slow", runbook: slow-appends}
  - name: appends are slow when over 1% take over a second
    interval: 1m
    input_series:
      - {series: 'auditlog_stage_seconds_bucket{instance="a", stage="total", le="1.0"}', values: 0+98x20}
      - {series: 'auditlog_stage_seconds_bucket{instance="a", stage="total", le="2.5"}', values: 0+100x20}
      - {series: 'auditlog_stage_seconds_bucket{instance="a", stage="total", le="+Inf"}', values: 0+100x20}
      - {series: 'auditlog_stage_seconds_bucket{instance="b", stage="total", le="1.0"}', values: 0+100x20}
      - {series: 'auditlog_stage_seconds_bucket{instance="b", stage="total", le="+Inf"}', values: 0+100x20}
    alert_rule_test:
      - alertname: AuditlogAppendsSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, stage: total}
            exp_annotations: {summary: "Over 1% of appends take over a second", runbook: slow-appends}
