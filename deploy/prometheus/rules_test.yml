# Run with: promtool test rules rules_test.yml
rule_files: [rules.yml]
evaluation_interval: 10s
tests:
  - name: a falling pool alerts before it is empty, and a fluctuating or idle empty one does not
    interval: 10s
    input_series:
      - {series: 'twinfer_pool_bundle_count{instance="a"}', values: '24-1x24'}
      - {series: 'twinfer_pool_bundle_count{instance="b"}', values: '16 14 16 12 15 16 13 16 16 14 11 16 15 16 12 16 14 16 15 13 16'}
      - {series: 'twinfer_pool_bundle_count{instance="c"}', values: '0x24'}
      - {series: 'twinfer_ready{instance="a"}', values: '1x24'}
      - {series: 'twinfer_ready{instance="b"}', values: '1x24'}
      - {series: 'twinfer_ready{instance="c"}', values: '1x24'}
    alert_rule_test:
      - {alertname: TwinferPoolEmptySoon, eval_time: 2m}
      - alertname: TwinferPoolEmptySoon
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The triple pool of a will be empty in 1m 0s"}

  - name: a model without supply alerts only on a ready server
    interval: 10s
    input_series:
      - {series: 'twinfer_model_servable{instance="a", model="chest"}', values: '1x5 0x20'}
      - {series: 'twinfer_model_servable{instance="a", model="knee"}', values: '0x5 1x20'}
      - {series: 'twinfer_model_servable{instance="b", model="chest"}', values: '0x25'}
      - {series: 'twinfer_ready{instance="a"}', values: '1x25'}
      - {series: 'twinfer_ready{instance="b"}', values: '0x25'}
    alert_rule_test:
      - {alertname: TwinferModelLacksSupply, eval_time: 150s}
      - alertname: TwinferModelLacksSupply
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, model: chest, severity: critical}
            exp_annotations: {summary: "a lacks the share or the bundles for model chest"}

  - name: slow and waiting live scans alert, and a backfill does not
    interval: 1m
    input_series:
      - {series: 'twinfer_gateway_request_seconds_bucket{instance="g", priority="live", le="3"}', values: '0+95x10'}
      - {series: 'twinfer_gateway_request_seconds_bucket{instance="g", priority="live", le="5"}', values: '0+100x10'}
      - {series: 'twinfer_gateway_request_seconds_bucket{instance="g", priority="live", le="+Inf"}', values: '0+100x10'}
      - {series: 'twinfer_gateway_request_seconds_bucket{instance="h", priority="backfill", le="5"}', values: '0x10'}
      - {series: 'twinfer_gateway_request_seconds_bucket{instance="h", priority="backfill", le="+Inf"}', values: '0+100x10'}
      - {series: 'twinfer_gateway_oldest_pending_age_seconds{instance="g", priority="live"}', values: '0+60x10'}
      - {series: 'twinfer_gateway_oldest_pending_age_seconds{instance="h", priority="live"}', values: '2x10'}
      - {series: 'twinfer_gateway_oldest_pending_age_seconds{instance="h", priority="backfill"}', values: '0+60x10'}
    alert_rule_test:
      - {alertname: TwinferGatewayLatencyHigh, eval_time: 4m}
      - alertname: TwinferGatewayLatencyHigh
        eval_time: 8m
        exp_alerts:
          - exp_labels: {instance: g, severity: warning}
            exp_annotations: {summary: "The p99 time from acceptance to result at g exceeds 3 s"}
      - {alertname: TwinferGatewayBacklog, eval_time: 2m}
      - alertname: TwinferGatewayBacklog
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: g, severity: critical}
            exp_annotations: {summary: "A live scan has waited at g for 4m 0s"}

  - name: a revoked activation and a failed canary alert at once
    interval: 10s
    input_series:
      - {series: 'twinfer_unserved_model_count{instance="a"}', values: '0x5 1x5'}
      - {series: 'twinfer_gateway_submissions_total{instance="g", interface="dicom", outcome="unknown_model"}', values: '0x5 1x5'}
      - {series: 'twinfer_gateway_canary_verdict{instance="g", pair="2", version="3f", verdict="dropped"}', values: '_x6 1x5'}
    alert_rule_test:
      - {alertname: TwinferModelNotServed, eval_time: 50s}
      - {alertname: TwinferGatewayLacksModel, eval_time: 50s}
      - {alertname: TwinferCanaryFailed, eval_time: 50s}
      - alertname: TwinferModelNotServed
        eval_time: 70s
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a does not serve a model whose activation is revoked, rejected or retired"}
      - alertname: TwinferGatewayLacksModel
        eval_time: 70s
        exp_alerts:
          - exp_labels: {instance: g, outcome: unknown_model, severity: critical}
            exp_annotations: {summary: "g refuses scans for a model or version that is not served"}
      - alertname: TwinferCanaryFailed
        eval_time: 70s
        exp_alerts:
          - exp_labels: {instance: g, pair: "2", version: 3f, verdict: dropped, severity: critical}
            exp_annotations: {summary: "Pair 2 failed the canary of version 3f at g"}

  - name: a lossy link alerts, and the designed loss does not
    interval: 1m
    input_series:
      - {series: 'twinfer_link_loss_fraction{instance="a"}', values: '0.001x10'}
      - {series: 'twinfer_link_loss_fraction{instance="b"}', values: '0.0001x10'}
    alert_rule_test:
      - alertname: TwinferLinkLossy
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a retransmits 0.1% of the packets to its partner"}

  - name: one failed OT check alerts at once
    interval: 10s
    input_series:
      - {series: 'twinfer_failed_check_count{instance="a"}', values: '0 0 1'}
    alert_rule_test:
      - {alertname: TwinferPartnerFailedCheck, eval_time: 10s}
      - alertname: TwinferPartnerFailedCheck
        eval_time: 20s
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "The partner of a failed 1 OT checks; 3 stop the pair"}

  - name: refusals alert by cause
    interval: 10s
    input_series:
      - {series: 'twinfer_refused_attempts_total{instance="a", cause="triple_supply"}', values: '0+10x40'}
      - {series: 'twinfer_accepted_attempts_total{instance="a"}', values: '0+30x40'}
      - {series: 'twinfer_refused_attempts_total{instance="b", cause="overload"}', values: '0+10x40'}
      - {series: 'twinfer_refused_attempts_total{instance="b", cause="triple_supply"}', values: '0x40'}
      - {series: 'twinfer_accepted_attempts_total{instance="b"}', values: '0+30x40'}
    alert_rule_test:
      - alertname: TwinferTripleSupplyShort
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, cause: triple_supply, severity: critical}
            exp_annotations: {summary: "a refuses scans for lack of triples"}
      - {alertname: TwinferRefusalsHigh, eval_time: 4m}
      - alertname: TwinferRefusalsHigh
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: b, severity: warning}
            exp_annotations: {summary: "b refuses 25% of its attempts"}

  - name: only a lasting penalty alerts
    interval: 10s
    input_series:
      - {series: 'twinfer_penalty_seconds{instance="a"}', values: '1x60'}
      - {series: 'twinfer_penalty_seconds{instance="b"}', values: '0x10 2x2 0x48'}
    alert_rule_test:
      - alertname: TwinferPairSlow
        eval_time: 7m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The pair of a is slower than its idle latency and backlog explain"}

  - name: a draining node is not an outage
    interval: 10s
    input_series:
      - {series: 'up{job="twinfer", instance="a"}', values: '1x12 0x12'}
      - {series: 'up{job="twinfer", instance="b"}', values: '1x24'}
      - {series: 'twinfer_ready{job="twinfer", instance="a"}', values: '1x12 stale'}
      - {series: 'twinfer_ready{job="twinfer", instance="b"}', values: '0x24'}
      - {series: 'twinfer_draining{job="twinfer", instance="b"}', values: '1x24'}
    alert_rule_test:
      - {alertname: TwinferNodeNotReady, eval_time: 2m}
      - {alertname: TwinferCapacityLost, eval_time: 2m}
      - {alertname: TwinferNodeDown, eval_time: 2m}
      - alertname: TwinferNodeDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: twinfer, instance: a, severity: warning}
            exp_annotations: {summary: "a does not answer"}
      - alertname: TwinferCapacityLost
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: twinfer, severity: critical}
            exp_annotations: {summary: "Fewer than half of the nodes are ready"}

  - name: an unready node
    interval: 10s
    input_series:
      - {series: 'twinfer_ready{instance="a"}', values: '1 0x12'}
      - {series: 'twinfer_draining{instance="a"}', values: '0x12'}
    alert_rule_test:
      - {alertname: TwinferNodeNotReady, eval_time: 1m}
      - alertname: TwinferNodeNotReady
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a is not ready; /readyz names the cause"}

  - name: slow attempts and syncs
    interval: 10s
    input_series:
      - {series: 'twinfer_attempt_seconds_bucket{instance="a", le="3"}', values: '0+90x60'}
      - {series: 'twinfer_attempt_seconds_bucket{instance="a", le="5"}', values: '0+100x60'}
      - {series: 'twinfer_attempt_seconds_bucket{instance="a", le="+Inf"}', values: '0+100x60'}
      - {series: 'twinfer_ledger_commit_seconds_bucket{instance="a", le="0.25"}', values: '0+90x60'}
      - {series: 'twinfer_ledger_commit_seconds_bucket{instance="a", le="0.5"}', values: '0+100x60'}
      - {series: 'twinfer_ledger_commit_seconds_bucket{instance="a", le="+Inf"}', values: '0+100x60'}
    alert_rule_test:
      - {alertname: TwinferLatencyHigh, eval_time: 4m}
      - alertname: TwinferLatencyHigh
        eval_time: 7m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The p99 latency of a exceeds 3 s"}
      - alertname: TwinferLedgerSlow
        eval_time: 7m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Ledger syncs of a exceed 250 ms"}

  - name: repeated restarts alert, and a single one does not
    interval: 10s
    input_series:
      - {series: 'process_start_time_seconds{instance="a", job="twinfer"}', values: '0x5 60x5 120x5 180x5'}
      - {series: 'process_start_time_seconds{instance="b", job="twinfer"}', values: '0x5 60x17'}
    alert_rule_test:
      - alertname: TwinferNodeRestarting
        eval_time: 200s
        exp_alerts:
          - exp_labels: {instance: a, job: twinfer, severity: warning}
            exp_annotations: {summary: "a has restarted 3 times in 10 minutes"}

  - name: requests that fail before a gateway's first scrape alert for 15 minutes
    interval: 10s
    input_series:
      - {series: 'process_start_time_seconds{instance="a"}', values: '0x100'}
      - {series: 'twinfer_gateway_ended_requests_total{instance="a", priority="live", status="failed"}', values: '5x100'}
    alert_rule_test:
      - alertname: TwinferGatewayRequestsFail
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Scans that a had accepted have failed"}
      - {alertname: TwinferGatewayRequestsFail, eval_time: 16m}

  - name: scans that are refused before a gateway's first scrape alert for 15 minutes
    interval: 10s
    input_series:
      - {series: 'process_start_time_seconds{instance="a"}', values: '0x100'}
      - {series: 'twinfer_gateway_submissions_total{instance="a", interface="http", outcome="unknown_model"}', values: '5x100'}
    alert_rule_test:
      - alertname: TwinferGatewayLacksModel
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, outcome: unknown_model, severity: critical}
            exp_annotations: {summary: "a refuses scans for a model or version that is not served"}
      - {alertname: TwinferGatewayLacksModel, eval_time: 16m}

  - name: sessions and CPU
    interval: 10s
    input_series:
      - {series: 'twinfer_sessions_total{instance="a"}', values: '1+1x70'}
      - {series: 'twinfer_sessions_total{instance="b"}', values: '1x30 2x40'}
      - {series: 'process_cpu_seconds_total{instance="a"}', values: '0+38x70'}
      - {series: 'process_cpu_seconds_total{instance="b"}', values: '0+20x70'}
      - {series: 'twinfer_available_cores{instance="a"}', values: '4x70'}
      - {series: 'twinfer_available_cores{instance="b"}', values: '4x70'}
    alert_rule_test:
      - alertname: TwinferSessionsRestarting
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a keeps losing its partner"}
      - alertname: TwinferCpuSaturated
        eval_time: 690s
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a uses over 85% of its cores"}

  - name: configuration and certificates
    interval: 10s
    input_series:
      - {series: 'twinfer_last_reload_refused{instance="a"}', values: '0x6 1x6'}
      - {series: 'twinfer_node_info{job="twinfer", instance="a", cluster_file_digest="1"}', values: '1x100'}
      - {series: 'twinfer_node_info{job="twinfer", instance="b", cluster_file_digest="2"}', values: '1x100'}
      - {series: 'twinfer_certificate_expiry_timestamp_seconds{instance="a"}', values: '2592090x20'}
      - {series: 'twinfer_authority_expiry_timestamp_seconds{instance="a", organisation="vendor"}', values: '7776090x20'}
    alert_rule_test:
      - {alertname: TwinferReloadRefused, eval_time: 1m}
      - alertname: TwinferReloadRefused
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a refused its configuration, and would not restart"}
      - {alertname: TwinferClusterFilesDiffer, eval_time: 10m}
      - alertname: TwinferClusterFilesDiffer
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: twinfer, severity: warning}
            exp_annotations: {summary: "The nodes use different cluster files"}
      - {alertname: TwinferCertificateExpiresSoon, eval_time: 1m}
      - alertname: TwinferCertificateExpiresSoon
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The certificate of a expires within 30 days"}
      - {alertname: TwinferAuthorityExpiresSoon, eval_time: 1m}
      - alertname: TwinferAuthorityExpiresSoon
        eval_time: 2m
        exp_alerts:
          - exp_labels: {organisation: vendor, severity: warning}
            exp_annotations: {summary: "The CA of vendor expires within 90 days"}

  - name: the certificates of a gateway's interfaces
    interval: 1m
    input_series:
      - {series: 'twinfer_gateway_certificate_expiry_timestamp_seconds{instance="a", key="http.certificate"}', values: '2592090x5'}
    alert_rule_test:
      - {alertname: TwinferGatewayCertificateExpiresSoon, eval_time: 1m}
      - alertname: TwinferGatewayCertificateExpiresSoon
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, key: http.certificate, severity: warning}
            exp_annotations: {summary: "http.certificate of a has expired, or expires within 30 days"}

  - name: a gateway's spool
    interval: 10s
    input_series:
      - {series: 'twinfer_gateway_ended_requests_total{instance="a", priority="live", status="failed"}', values: '0x10 1x50'}
      - {series: 'twinfer_gateway_ended_requests_total{instance="b", priority="live", status="succeeded"}', values: '0+1x60'}
      - {series: 'twinfer_gateway_spool_healthy{instance="a"}', values: '0x60'}
      - {series: 'twinfer_gateway_spool_healthy{instance="b"}', values: '1x60'}
      - {series: 'twinfer_gateway_spool_damaged{instance="a"}', values: '1x60'}
      - {series: 'twinfer_gateway_spool_damaged{instance="b"}', values: '0x60'}
      - {series: 'twinfer_gateway_held_report_count{instance="a"}', values: '3x60'}
      - {series: 'twinfer_gateway_held_report_count{instance="b"}', values: '0x60'}
      - {series: 'twinfer_gateway_misfiled_report_count{instance="a"}', values: '2x60'}
      - {series: 'twinfer_gateway_misfiled_report_count{instance="b"}', values: '0x60'}
      - {series: 'twinfer_gateway_unchecked_report_count{instance="a"}', values: '1x200'}
      - {series: 'twinfer_gateway_unchecked_report_count{instance="b"}', values: '0x200'}
      - {series: 'twinfer_gateway_recheck_lag_seconds{instance="b"}', values: '2000x200'}
      - {series: 'twinfer_gateway_recheck_lag_seconds{instance="c"}', values: '60x200'}
      - {series: 'twinfer_gateway_spool_lacks_standby{instance="a"}', values: '1x60'}
      - {series: 'twinfer_gateway_overdue_report_count{instance="a"}', values: '4x60'}
      - {series: 'twinfer_gateway_overdue_report_count{instance="b"}', values: '0x60'}
      - {series: 'twinfer_gateway_refused_report_count{instance="a"}', values: '2x60'}
      - {series: 'twinfer_gateway_refused_report_count{instance="b"}', values: '0x60'}
    alert_rule_test:
      - {alertname: TwinferGatewayRequestsFail, eval_time: 1m}
      - alertname: TwinferGatewayRequestsFail
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Scans that a had accepted have failed"}
      - alertname: TwinferSpoolFails
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a cannot write to its spool"}
      - alertname: TwinferSpoolDamaged
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "The spool of a has a damaged page"}
      - alertname: TwinferReportsHeld
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a holds 3 reports that may name the wrong patient"}
      - {alertname: TwinferReportsMisfiled, eval_time: 5m}
      - alertname: TwinferReportsMisfiled
        eval_time: 7m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "The PACS may show 2 reports of a for a wrong patient, or hide them in error"}
      - alertname: TwinferRechecksFail
        eval_time: 31m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a cannot recheck its reports in the PACS, or is late"}
          - exp_labels: {instance: b, severity: warning}
            exp_annotations: {summary: "b cannot recheck its reports in the PACS, or is late"}
      - alertname: TwinferSpoolLacksStandby
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The database of a has no synchronous standby"}
      - alertname: TwinferReportsOverdue
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The PACS does not confirm the images of 4 reports of a"}
      - alertname: TwinferReportsRefused
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The PACS keeps refusing 2 reports of a"}

  - name: late refusals
    interval: 10s
    input_series:
      - {series: 'twinfer_gateway_hl7_late_refusals_total{instance="a"}', values: '0x5 1x60'}
      - {series: 'twinfer_gateway_hl7_late_refusals_total{instance="b"}', values: '1x65'}
    alert_rule_test:
      - alertname: TwinferMessageRefused
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "The HL7 receiver has refused a message of a after its commit"}

  - name: gateways
    interval: 10s
    input_series:
      - {series: 'twinfer_gateway_submissions_total{instance="a", interface="dicom", outcome="spool_full"}', values: '0+1x60'}
      - {series: 'twinfer_gateway_submissions_total{instance="b", interface="dicom", outcome="invalid"}', values: '0+1x60'}
      - {series: 'twinfer_gateway_destination_report_count{instance="a", destination="hl7"}', values: '3x60'}
      - {series: 'twinfer_gateway_destination_report_count{instance="a", destination="pacs"}', values: '3x60'}
      - {series: 'twinfer_gateway_destination_attempts_total{instance="a", destination="pacs", outcome="delivered"}', values: '0+5x60'}
    alert_rule_test:
      - alertname: TwinferGatewayRefusesScans
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, outcome: spool_full, severity: critical}
            exp_annotations: {summary: "a refuses scans: spool_full"}
      - alertname: TwinferReportsUndelivered
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, destination: hl7, severity: warning}
            exp_annotations: {summary: "The destination hl7 takes no reports from a"}

  - name: a retirement halves a pool whose supply meets its demand
    interval: 5s
    input_series:
      - {series: 'twinfer_ready{instance="a"}', values: '1x60'}
      - {series: 'twinfer_pool_bundle_count{instance="a"}', values: '32x23 16x36'}
      - {series: 'twinfer_accepted_attempts_total{instance="a"}', values: '0+20x60'}
      - {series: 'twinfer_refused_attempts_total{instance="a", cause="overload"}', values: '0x60'}
      - {series: 'twinfer_received_bundles_total{instance="a"}', values: '0+20x60'}
    alert_rule_test:
      - {alertname: TwinferPoolEmptySoon, eval_time: 160s}
