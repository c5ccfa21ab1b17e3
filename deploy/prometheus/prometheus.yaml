# An example. Copy ca.pem, and a token from `skycube token add prometheus`, beside this file.
global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [answers.yaml, alerts.yaml]
scrape_configs:
  - job_name: skycube
    scheme: https
    tls_config: {ca_file: ca.pem}
    # Without a token, no metric names a query or a rule.
    authorization: {credentials_file: prometheus.token}
    static_configs:
      - targets: ["east.example:7000", "west.example:7000", "fra-1.example:7010", "fra-2.example:7010", "fra-3.example:7010"]
  # Each shipper that runs with --metrics.
  - job_name: shippers
    static_configs:
      - targets: ["edge-1.example:7020"]
  - job_name: skycube-errors
    metrics_path: /v1/queries/errors/metrics
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: prometheus.token}
    # Every job that scrapes a query needs this. answers.yaml then records skycube_answer_* from one of the two hubs.
    metric_relabel_configs:
      - {source_labels: [__name__], regex: "(skycube_answer_.+)", target_label: __name__, replacement: "per_hub:$1"}
    static_configs:
      - targets: ["east.example:7000", "west.example:7000"]
