# An example for member 7. List one target per node, with its http_port, member and shard.
global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: auditlog-node
    static_configs:
      - {targets: ["127.0.0.1:7001"], labels: {node_member: "7", node_shard: "0"}}
      - {targets: ["127.0.0.1:7003"], labels: {node_member: "7", node_shard: "1"}}
  - job_name: auditlog-gateway
    scheme: https
    tls_config: {ca_file: /etc/prometheus/auditlog/authority.crt}
    authorization: {credentials_file: /etc/prometheus/auditlog/monitor.token}
    static_configs:
      - targets: ["localhost:8443"]
