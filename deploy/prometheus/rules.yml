# docs/reference/monitoring.md says what to do about each alert.
groups:
  # One group, so that the alerts see the rates of the same evaluation.
  - name: twinfer
    rules:
      - record: instance:twinfer_demand:rate1m
        expr: >
          rate(twinfer_accepted_attempts_total[1m])
          + sum without (cause) (rate(twinfer_refused_attempts_total[1m]))
      - record: instance:twinfer_supply:rate1m
        expr: rate(twinfer_received_bundles_total[1m])
      # Present only while the pool falls, and a supply deficit explains at least half of that. A retirement does not.
      - record: instance:twinfer_pool_time_to_empty:seconds
        expr: >
          twinfer_pool_bundle_count / (-deriv(twinfer_pool_bundle_count[1m]) > 0)
          unless instance:twinfer_demand:rate1m - instance:twinfer_supply:rate1m
          < -deriv(twinfer_pool_bundle_count[1m]) / 2
      - record: instance:twinfer_attempt_seconds:p99_5m
        expr: histogram_quantile(0.99, rate(twinfer_attempt_seconds_bucket[5m]))
      - record: instance:twinfer_gateway_request_seconds:p99_5m
        expr: >
          histogram_quantile(0.99, sum without (priority) (rate(twinfer_gateway_request_seconds_bucket{priority!="backfill"}[5m])))
      - record: instance:twinfer_cpu_utilisation:rate1m
        expr: rate(process_cpu_seconds_total[1m]) / twinfer_available_cores

      - alert: TwinferNodeDown
        expr: up{job="twinfer"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: TwinferNodeRestarting
        expr: changes(process_start_time_seconds{job="twinfer"}[10m]) > 2
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has restarted {{ $value }} times in 10 minutes"}
      - alert: TwinferNodeNotReady
        expr: twinfer_ready == 0 unless twinfer_draining == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not ready; /readyz names the cause"}
      - alert: TwinferCapacityLost
        expr: >
          avg by (job) (twinfer_ready{job="twinfer"} unless twinfer_draining == 1 or up{job="twinfer"} == 0) < 0.5
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Fewer than half of the nodes are ready"}
      - alert: TwinferPoolEmptySoon
        expr: instance:twinfer_pool_time_to_empty:seconds < 120 and twinfer_ready == 1
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "The triple pool of {{ $labels.instance }} will be empty in {{ $value | humanizeDuration }}"}
      - alert: TwinferTripleSupplyShort
        expr: rate(twinfer_refused_attempts_total{cause="triple_supply"}[1m]) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses scans for lack of triples"}
      - alert: TwinferLinkLossy
        expr: twinfer_link_loss_fraction > 0.0005
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} retransmits {{ $value | humanizePercentage }} of the packets to its partner"}
      - alert: TwinferPartnerFailedCheck
        expr: twinfer_failed_check_count > 0
        labels: {severity: critical}
        annotations: {summary: "The partner of {{ $labels.instance }} failed {{ $value }} OT checks; 3 stop the pair"}
      - alert: TwinferRefusalsHigh
        expr: >
          sum without (cause) (rate(twinfer_refused_attempts_total{cause=~"overload|reserve|memory|scan_limit|queue_limit|leader"}[1m]))
          / instance:twinfer_demand:rate1m > 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of its attempts"}
      - alert: TwinferPairSlow
        expr: avg_over_time(twinfer_penalty_seconds[5m]) > 0.3
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The pair of {{ $labels.instance }} is slower than its idle latency and backlog explain"}
      - alert: TwinferLatencyHigh
        expr: instance:twinfer_attempt_seconds:p99_5m > 3
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 latency of {{ $labels.instance }} exceeds 3 s"}
      - alert: TwinferSessionsRestarting
        expr: increase(twinfer_sessions_total[10m]) > 5
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps losing its partner"}
      - alert: TwinferLedgerSlow
        expr: histogram_quantile(0.99, rate(twinfer_ledger_commit_seconds_bucket[5m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Ledger syncs of {{ $labels.instance }} exceed 250 ms"}
      - alert: TwinferCpuSaturated
        expr: instance:twinfer_cpu_utilisation:rate1m > 0.85
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses over 85% of its cores"}
      - alert: TwinferReloadRefused
        expr: twinfer_last_reload_refused == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refused its configuration, and would not restart"}
      - alert: TwinferClusterFilesDiffer
        expr: count by (job) (count by (job, cluster_file_digest) (twinfer_node_info)) > 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The nodes use different cluster files"}
      - alert: TwinferCertificateExpiresSoon
        expr: twinfer_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days"}
      - alert: TwinferAuthorityExpiresSoon
        expr: min by (organisation) (twinfer_authority_expiry_timestamp_seconds) - time() < 90 * 86400
        labels: {severity: warning}
        annotations: {summary: "The CA of {{ $labels.organisation }} expires within 90 days"}
      - alert: TwinferGatewayCertificateExpiresSoon
        expr: twinfer_gateway_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.key }} of {{ $labels.instance }} has expired, or expires within 30 days"}
      - alert: TwinferModelNotServed
        expr: twinfer_unserved_model_count > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not serve a model whose activation is revoked, rejected or retired"}
      - alert: TwinferModelLacksSupply
        expr: twinfer_model_servable == 0 and ignoring (model) twinfer_ready == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} lacks the share or the bundles for model {{ $labels.model }}"}
      - alert: TwinferGatewayLatencyHigh
        expr: instance:twinfer_gateway_request_seconds:p99_5m > 3
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 time from acceptance to result at {{ $labels.instance }} exceeds 3 s"}
      - alert: TwinferGatewayBacklog
        expr: max without (priority) (twinfer_gateway_oldest_pending_age_seconds{priority!="backfill"}) > 60
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A live scan has waited at {{ $labels.instance }} for {{ $value | humanizeDuration }}"}
      - alert: TwinferGatewayLacksModel
        # increase() misses the events before a restarted gateway's first scrape.
        expr: >
          sum without (interface) (increase(twinfer_gateway_submissions_total{outcome="unknown_model"}[15m])) > 0
          or sum without (interface) (twinfer_gateway_submissions_total{outcome="unknown_model"}) > 0
          and ignoring (outcome) time() - process_start_time_seconds < 15 * 60
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses scans for a model or version that is not served"}
      - alert: TwinferCanaryFailed
        expr: twinfer_gateway_canary_verdict == 1
        labels: {severity: critical}
        annotations:
          summary: "Pair {{ $labels.pair }} failed the canary of version {{ $labels.version }} at {{ $labels.instance }}"
      - alert: TwinferGatewayRefusesScans
        expr: sum without (interface) (rate(twinfer_gateway_submissions_total{outcome=~"spool_full|unavailable"}[5m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses scans: {{ $labels.outcome }}"}
      - alert: TwinferGatewayRequestsFail
        # increase() misses the requests that failed before a restarted gateway's first scrape.
        expr: >
          sum without (priority, status) (increase(twinfer_gateway_ended_requests_total{status="failed"}[15m])) > 0
          or sum without (priority, status) (twinfer_gateway_ended_requests_total{status="failed"}) > 0
          and time() - process_start_time_seconds < 15 * 60
        labels: {severity: warning}
        annotations: {summary: "Scans that {{ $labels.instance }} had accepted have failed"}
      - alert: TwinferSpoolFails
        expr: twinfer_gateway_spool_healthy == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot write to its spool"}
      - alert: TwinferSpoolDamaged
        expr: twinfer_gateway_spool_damaged == 1
        labels: {severity: critical}
        annotations: {summary: "The spool of {{ $labels.instance }} has a damaged page"}
      - alert: TwinferReportsHeld
        expr: twinfer_gateway_held_report_count > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} holds {{ $value }} reports that may name the wrong patient"}
      # A PACS may apply a rejection note late, and the gateway queries it again within 5 minutes.
      - alert: TwinferReportsMisfiled
        expr: twinfer_gateway_misfiled_report_count > 0
        for: 6m
        labels: {severity: critical}
        annotations: {summary: "The PACS may show {{ $value }} reports of {{ $labels.instance }} for a wrong patient, or hide them in error"}
      - alert: TwinferRechecksFail
        expr: twinfer_gateway_unchecked_report_count > 0 or twinfer_gateway_recheck_lag_seconds > 1800
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot recheck its reports in the PACS, or is late"}
      - alert: TwinferSpoolLacksStandby
        expr: twinfer_gateway_spool_lacks_standby == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The database of {{ $labels.instance }} has no synchronous standby"}
      - alert: TwinferReportsRefused
        expr: twinfer_gateway_refused_report_count > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The PACS keeps refusing {{ $value }} reports of {{ $labels.instance }}"}
      - alert: TwinferMessageRefused
        expr: increase(twinfer_gateway_hl7_late_refusals_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "The HL7 receiver has refused a message of {{ $labels.instance }} after its commit"}
      - alert: TwinferReportsOverdue
        expr: twinfer_gateway_overdue_report_count > 0
        labels: {severity: warning}
        annotations: {summary: "The PACS does not confirm the images of {{ $value }} reports of {{ $labels.instance }}"}
      - alert: TwinferReportsUndelivered
        expr: >
          twinfer_gateway_destination_report_count > 0
          unless on (instance, destination) rate(twinfer_gateway_destination_attempts_total{outcome="delivered"}[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The destination {{ $labels.destination }} takes no reports from {{ $labels.instance }}"}
