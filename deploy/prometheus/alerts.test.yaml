# promtool test rules alerts.test.yaml
rule_files: [answers.yaml, alerts.yaml]
tests:
  - name: a site that either hub still hears is not missing
    interval: 1m
    input_series:
      - {series: 'skycube_site_reachable{instance="east", site="fra"}', values: 0x10}
      - {series: 'skycube_site_reachable{instance="west", site="fra"}', values: 1x4 0x5}
    alert_rule_test:
      - {alertname: SkycubeSiteMissing, eval_time: 4m}
      - alertname: SkycubeSiteMissing
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, site: fra}
            exp_annotations: {summary: "No hub hears fra, so answers lack it", runbook: a-site-is-missing}
  - name: a silent producer is reported by whichever hub hears its site
    interval: 1m
    input_series:
      - {series: 'skycube_site_silent_producers{instance="east", site="fra"}', values: 0 0 2x3 0x5}
      - {series: 'skycube_site_reachable{instance="east", site="fra"}', values: 1x11}
      - {series: 'skycube_site_silent_producers{instance="west", site="fra"}', values: 0 0 2x9}
      - {series: 'skycube_site_reachable{instance="west", site="fra"}', values: 1x3 0x7}
    alert_rule_test:
      - {alertname: SkycubeProducerSilent, eval_time: 1m}
      - alertname: SkycubeProducerSilent
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, site: fra}
            exp_annotations: {summary: "Producers at fra have fallen silent, so answers lack their records", runbook: a-producer-is-silent}
      - {alertname: SkycubeProducerSilent, eval_time: 8m}
  - name: a sign of lost lines is reported for an hour, even if the shipper found it before its first scrape and then restarts
    interval: 1m
    input_series:
      - {series: 'skycube_shipper_missing_lines_timestamp_seconds{instance="edge-1"}', values: _x120 7200x4 0x80}
      - {series: 'skycube_shipper_missing_lines_timestamp_seconds{instance="edge-2"}', values: 0x200}
    alert_rule_test:
      - alertname: SkycubeLinesMayBeLost
        eval_time: 150m
        exp_alerts:
          - exp_labels: {severity: warning, instance: edge-1}
            exp_annotations: {summary: The shipper edge-1 has found signs of lines that are in no file, runbook: lines-may-be-lost}
      - {alertname: SkycubeLinesMayBeLost, eval_time: 181m}
  - name: a seal that trails by the site's lateness is not behind
    interval: 1m
    input_series:
      - {series: 'skycube_site_seal_lag_seconds{instance="fra-1"}', values: 305x10 500x10}
      - {series: 'skycube_site_lateness_seconds{instance="fra-1"}', values: 300x21}
      - {series: 'skycube_site_leader{instance="fra-1"}', values: 1x21}
      - {series: 'skycube_site_silent_leases{instance="fra-1"}', values: 0x21}
    alert_rule_test:
      - {alertname: SkycubeSealBehind, eval_time: 10m}
      - alertname: SkycubeSealBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: fra-1}
            exp_annotations: {summary: The site of fra-1 is not sealing time, runbook: a-window-is-stuck}
  - name: windows that are owed for a moment after each end raise nothing
    interval: 1m
    input_series:
      - {series: 'skycube_site_windows_owed{instance="east", site="fra"}', values: 3x10 0 3x15}
      - {series: 'skycube_site_windows_owed{instance="east", site="gru"}', values: 1+1x27}
    alert_rule_test:
      - alertname: SkycubeWindowsNotFinal
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, site: gru}
            exp_annotations: {summary: Windows have been waiting for gru for 20 minutes, runbook: a-window-is-stuck}
  - name: a scrape that leaves out rows is reported at once
    interval: 1m
    input_series:
      - {series: 'skycube_answer_rows_omitted{instance="east", query="errors"}', values: 0 0 7}
    alert_rule_test:
      - {alertname: SkycubeAnswerCutShort, eval_time: 1m}
      - alertname: SkycubeAnswerCutShort
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, query: errors}
            exp_annotations: {summary: "Scrapes of errors leave out rows, which no rule can alert on", runbook: a-scrape-is-cut-short}
  - name: each job has the answer of its hub that misses the fewest sites
    interval: 1m
    input_series:
      - {series: 'per_hub:skycube_answer_window_end_timestamp_seconds{job="ended", instance="east", query="q"}', values: 60x2}
      - {series: 'per_hub:skycube_answer_sites{job="ended", instance="east", query="q", state="missing"}', values: 3x2}
      - {series: 'per_hub:skycube_answer_value{job="ended", instance="east", query="q"}', values: 0x2}
      - {series: 'per_hub:skycube_answer_window_end_timestamp_seconds{job="ended", instance="west", query="q"}', values: 60x2}
      - {series: 'per_hub:skycube_answer_sites{job="ended", instance="west", query="q", state="missing"}', values: 0x2}
      - {series: 'per_hub:skycube_answer_value{job="ended", instance="west", query="q"}', values: 7x2}
      - {series: 'per_hub:skycube_answer_window_end_timestamp_seconds{job="open", instance="east", query="q"}', values: 120x2}
      - {series: 'per_hub:skycube_answer_sites{job="open", instance="east", query="q", state="missing"}', values: 0x2}
      - {series: 'per_hub:skycube_answer_value{job="open", instance="east", query="q"}', values: 2x2}
    promql_expr_test:
      - expr: sum by (job) (skycube_answer_value)
        eval_time: 1m
        exp_samples: [{labels: '{job="ended"}', value: 7}, {labels: '{job="open"}', value: 2}]
