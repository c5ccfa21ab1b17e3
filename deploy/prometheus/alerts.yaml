# Alerts on the cluster's own health. They expect every hub and site node under the job "skycube".
# Each runbook is a heading in docs/runbook.md.
groups:
  - name: skycube
    rules:
      - alert: SkycubeNodeDown
        expr: up{job="skycube"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer", runbook: a-node-is-down}
      - alert: SkycubeNodeNotServing
        expr: skycube_site_serving == 0 or skycube_hub_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} runs but does not serve; its /health says why", runbook: a-node-does-not-serve}
      - alert: SkycubeRollUpIncomplete
        expr: skycube_cube_rollup_checked == 0 or skycube_cube_rollup_lost_files > 0 or skycube_cube_retained_lost_files > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} lacks part of the long-term roll-up, or of the totals retained for a hub", runbook: a-disk-is-lost-or-damaged}
      - alert: SkycubeSiteMissing
        expr: max by (site) (skycube_site_reachable) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No hub hears {{ $labels.site }}, so answers lack it", runbook: a-site-is-missing}
      - alert: SkycubeProducerSilent
        expr: max by (site) (skycube_site_silent_producers and skycube_site_reachable == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Producers at {{ $labels.site }} have fallen silent, so answers lack their records", runbook: a-producer-is-silent}
      - alert: SkycubeAlertsUndelivered
        expr: skycube_alertmanager_failing == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot deliver alerts to {{ $labels.alertmanager }}", runbook: alerts-are-not-delivered}
      - alert: SkycubeHubsApart
        expr: skycube_hub_peer_reachable == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot reach the other hub", runbook: the-hubs-are-apart}
      - alert: SkycubeFinalsMayDiffer
        expr: time() - max by (site) (skycube_site_finals_may_differ_to_timestamp_seconds) < 3600
        labels: {severity: critical}
        annotations: {summary: "The hubs have counted different histories of the log of {{ $labels.site }}", runbook: finals-may-differ}
      - alert: SkycubeTopologyDiffers
        expr: skycube_topology_differs == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The cluster does not go by the topology file of {{ $labels.instance }}", runbook: the-topology-differs}
      - alert: SkycubeSiteDegraded
        expr: max by (site) (skycube_site_degraded{by="time"}) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The link of {{ $labels.site }} has no room for its queries", runbook: a-link-has-no-room}
      - alert: SkycubeWindowsNotFinal
        expr: min by (site) (skycube_site_windows_owed) > 0
        for: 20m
        labels: {severity: warning}
        annotations: {summary: "Windows have been waiting for {{ $labels.site }} for 20 minutes", runbook: a-window-is-stuck}
      - alert: SkycubeSealBehind
        expr: skycube_site_seal_lag_seconds - skycube_site_lateness_seconds > 120 and skycube_site_leader == 1 and skycube_site_silent_leases == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The site of {{ $labels.instance }} is not sealing time", runbook: a-window-is-stuck}
      - alert: SkycubeDiskFilling
        expr: skycube_disk_free_bytes / skycube_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is over 85% full", runbook: a-disk-is-full}
      - alert: SkycubeSegmentsDamaged
        expr: skycube_site_suspect_segments > 0
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has damage that its peers have not mended", runbook: a-disk-is-lost-or-damaged}
      - alert: SkycubeLinesRejected
        expr: rate(skycube_ingest_rejected_lines_total[10m]) > 0.01 * rate(skycube_ingest_records_total[10m])
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} rejects over 1% of its lines", runbook: lines-are-rejected}
      - alert: SkycubeRecordsLate
        expr: rate(skycube_ingest_late_records_total[10m]) > 0.05 * rate(skycube_ingest_records_total[10m])
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} books over 5% of its records into later windows", runbook: records-are-late}
      - alert: SkycubeLoopSaturated
        expr: rate(skycube_loop_busy_seconds_total[5m]) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The protocol's thread at {{ $labels.instance }} is nearly always busy", runbook: a-link-has-no-room}
      - alert: SkycubeCertificateExpiring
        expr: skycube_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} ends within 30 days", runbook: a-certificate-ends-soon}
      # This one needs a job that scrapes the shippers' --metrics.
      - alert: SkycubeLinesMayBeLost
        expr: time() - max_over_time(skycube_shipper_missing_lines_timestamp_seconds[1h]) < 3600
        labels: {severity: warning}
        annotations: {summary: "The shipper {{ $labels.instance }} has found signs of lines that are in no file", runbook: lines-may-be-lost}
      # These two are about the jobs that scrape answers, whose names must begin with "skycube-".
      - alert: SkycubeAnswerCutShort
        expr: max by (query) (skycube_answer_rows_omitted) > 0
        labels: {severity: warning}
        annotations: {summary: "Scrapes of {{ $labels.query }} leave out rows, which no rule can alert on", runbook: a-scrape-is-cut-short}
      - alert: SkycubeAnswerNotScraped
        expr: max by (job) (up{job=~"skycube-.+"}) == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "No hub answers the job {{ $labels.job }}", runbook: a-scrape-is-cut-short}
