# Run with `promtool test rules rules.test.yaml`.
rule_files: [rules.yaml]
tests:
  - name: a healthy cluster raises nothing, even after one recovery
    interval: 1m
    input_series:
      - { series: 'up{job="tidewater", instance="a"}', values: 1x60 }
      - { series: 'up{job="tidewater", instance="b"}', values: 1x60 }
      - { series: 'tidewater_superstep{instance="a"}', values: 1+60x60 }
      - { series: 'tidewater_superstep{instance="b"}', values: 1+60x60 }
      - { series: 'tidewater_state{state="halted"}', values: 0x60 }
      - { series: 'tidewater_state{state="running"}', values: 1x57 0 0 1 }
      - { series: 'tidewater_behind_seconds', values: 0.1x60 }
      - { series: 'tidewater_gateway_freshness_seconds_bucket{le="1"}', values: 0+100x60 }
      - { series: 'tidewater_gateway_freshness_seconds_bucket{le="16"}', values: 0+100x60 }
      - { series: 'tidewater_gateway_freshness_seconds_bucket{le="+Inf"}', values: 0+100x60 }
      - { series: 'tidewater_gateway_request_seconds_count{route="/v1/updates", status="200"}', values: 0+100x60 }
      - { series: 'tidewater_gateway_request_seconds_count{route="/v1/updates", status="503"}', values: 0+1x60 }
      - { series: 'tidewater_memory_full', values: 0x60 }
      - { series: 'tidewater_wrong_clocks', values: 0x60 }
      - { series: 'tidewater_clocks_agree', values: 1x60 }
      - { series: 'tidewater_replica_in_step{replica="0"}', values: 1x60 }
      - { series: 'tidewater_epoch', values: 1x50 2x10 }
      - { series: 'tidewater_checkpoints_failing', values: 0x60 }
      - { series: 'tidewater_coordinator_collection_failing', values: 0x60 }
      - { series: 'tidewater_coordinator_disk_bytes', values: 50e9x60 }
      - { series: 'tidewater_coordinator_disk_free_bytes', values: 45e9x60 }
      - { series: 'tidewater_checkpoint_age_seconds', values: 3x60 }
      - { series: 'tidewater_edges', values: 3e9x60 }
      - { series: 'tidewater_workers', values: 600x60 }
      - { series: 'tidewater_imbalance_ratio', values: 1.05x60 }
      - { series: 'tidewater_cut_ratio', values: 0.3x60 }
      - { series: 'tidewater_program_off{program="fraud", cause="panic"}', values: 0x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples: []

  - name: each trouble raises its alert
    interval: 1m
    input_series:
      - { series: 'up{job="tidewater", instance="a"}', values: 1x60 }
      - { series: 'up{job="tidewater", instance="b"}', values: 0x60 }
      - { series: 'tidewater_state{state="halted"}', values: 1x60 }
      - { series: 'tidewater_state{state="running"}', values: 0x60 }
      - { series: 'tidewater_state{state="cut_off", instance="c"}', values: 1x60 }
      - { series: 'tidewater_behind_seconds', values: 0+60x60 }
      - { series: 'tidewater_gateway_freshness_seconds_bucket{le="1"}', values: 0+90x60 }
      - { series: 'tidewater_gateway_freshness_seconds_bucket{le="16"}', values: 0+100x60 }
      - { series: 'tidewater_gateway_freshness_seconds_bucket{le="+Inf"}', values: 0+100x60 }
      - { series: 'tidewater_gateway_request_seconds_count{route="/v1/updates", status="200"}', values: 0+100x60 }
      - { series: 'tidewater_gateway_request_seconds_count{route="/v1/updates", status="503"}', values: 0+100x60 }
      - { series: 'tidewater_memory_full', values: 1x60 }
      - { series: 'tidewater_wrong_clocks', values: 1x60 }
      - { series: 'tidewater_epoch', values: 1+1x60 }
      - { series: 'tidewater_checkpoints_failing', values: 1x60 }
      - { series: 'tidewater_coordinator_collection_failing', values: 1x60 }
      - { series: 'tidewater_coordinator_disk_bytes', values: 50e9x60 }
      - { series: 'tidewater_coordinator_disk_free_bytes', values: 5e9x60 }
      - { series: 'tidewater_gateway_tokens_faulty', values: 1x60 }
      - { series: 'tidewater_gateway_audit_failing', values: 1x60 }
      - { series: 'tidewater_checkpoint_age_seconds', values: 0+60x60 }
      - { series: 'tidewater_waiting_calls', values: 1x60 }
      - { series: 'tidewater_edges', values: 3e9x60 }
      - { series: 'tidewater_workers', values: 600x60 }
      - { series: 'tidewater_replica_in_step{replica="0"}', values: 1x60 }
      - { series: 'tidewater_replica_in_step{replica="1"}', values: 0x60 }
      - { series: 'tidewater_replica_shadow{replica="0"}', values: 0x60 }
      - { series: 'tidewater_replica_shadow{replica="1"}', values: 0x60 }
      - { series: 'tidewater_replica_disputed{replica="1"}', values: 1x60 }
      - { series: 'tidewater_workers_sick', values: 1x60 }
      - { series: 'tidewater_imbalance_ratio', values: 3x60 }
      - { series: 'tidewater_cut_ratio', values: 0.99x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="TidewaterHalted"}', value: 1 }
          - { labels: '{alertname="TidewaterGatewayDown"}', value: 1 }
          - { labels: '{alertname="TidewaterGatewayCutOff"}', value: 1 }
          - { labels: '{alertname="TidewaterNotRunning"}', value: 1 }
          - { labels: '{alertname="TidewaterNoResults"}', value: 1 }
          - { labels: '{alertname="TidewaterStalled"}', value: 1 }
          - { labels: '{alertname="TidewaterStale"}', value: 1 }
          - { labels: '{alertname="TidewaterWritesFailing"}', value: 1 }
          - { labels: '{alertname="TidewaterMemoryFull"}', value: 1 }
          - { labels: '{alertname="TidewaterClockWrong"}', value: 1 }
          - { labels: '{alertname="TidewaterCallsWaiting"}', value: 1 }
          - { labels: '{alertname="TidewaterRecoveringOften"}', value: 1 }
          - { labels: '{alertname="TidewaterOneReplicaInStep"}', value: 1 }
          - { labels: '{alertname="TidewaterReplicaOutOfStep"}', value: 1 }
          - { labels: '{alertname="TidewaterReplicasDiffer"}', value: 1 }
          - { labels: '{alertname="TidewaterWorkerSick"}', value: 1 }
          - { labels: '{alertname="TidewaterCheckpointsFailing"}', value: 1 }
          - { labels: '{alertname="TidewaterCheckpointsOld"}', value: 1 }
          - { labels: '{alertname="TidewaterCollectionFailing"}', value: 1 }
          - { labels: '{alertname="TidewaterWitnessDiskFilling"}', value: 1 }
          - { labels: '{alertname="TidewaterTokensFaulty"}', value: 1 }
          - { labels: '{alertname="TidewaterAuditFailing"}', value: 1 }
          - { labels: '{alertname="TidewaterImbalanced"}', value: 1 }
          - { labels: '{alertname="TidewaterCutHigh"}', value: 1 }

  - name: two replicas raise nothing, though one was out of step for a minute and results differed long ago
    interval: 1m
    input_series:
      - { series: 'up{job="tidewater"}', values: 1x60 }
      - { series: 'tidewater_superstep', values: 1x60 }
      - { series: 'tidewater_replica_in_step{replica="0"}', values: 1x60 }
      - { series: 'tidewater_replica_in_step{replica="1"}', values: 1x58 0 0 }
      - { series: 'tidewater_replica_shadow{replica="0"}', values: 0x60 }
      - { series: 'tidewater_replica_shadow{replica="1"}', values: 0x60 }
      - { series: 'tidewater_replica_disputed{replica="1"}', values: 0x60 }
      - { series: 'tidewater_result_differences', values: 2x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples: []

  - name: a shadow does not count as a second replica, and a difference that no scrape saw is raised all the same
    interval: 1m
    input_series:
      - { series: 'up{job="tidewater"}', values: 1x1500 }
      - { series: 'tidewater_superstep', values: 1x1500 }
      - { series: 'tidewater_replica_in_step{replica="0"}', values: 1x1500 }
      - { series: 'tidewater_replica_in_step{replica="1"}', values: 1x1500 }
      - { series: 'tidewater_replica_shadow{replica="0"}', values: 0x1500 }
      - { series: 'tidewater_replica_shadow{replica="1"}', values: 1x1500 }
      - { series: 'tidewater_replica_disputed{replica="0"}', values: 0x1500 }
      - { series: 'tidewater_result_differences', values: 0x1470 2x29 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples:
          - { labels: '{alertname="TidewaterOneReplicaInStep"}', value: 1 }
          - { labels: '{alertname="TidewaterShadowForgotten"}', value: 1 }
          - { labels: '{alertname="TidewaterReplicasDiffer"}', value: 1 }

  - name: silence is trouble too
    interval: 1m
    input_series:
      - { series: 'up{job="other"}', values: 1x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="TidewaterNoGateway"}', value: 1 }

  - name: feeds that keep up, a few bad records, a short restart and a nightly backup raise nothing
    interval: 1m
    input_series:
      - { series: 'up{job="tidewater", instance="a"}', values: 1x1800 }
      - { series: 'tidewater_superstep{instance="a"}', values: 1+60x1800 }
      - { series: 'tidewater_stream_time_seconds', values: 0+60x1800 }
      - { series: 'tidewater_last_backup_timestamp_seconds', values: 21600x1800 }
      - { series: 'up{job="tidewater-nodes", instance="w"}', values: 1x1800 }
      - { series: 'tidewater_ready{job="tidewater-nodes", instance="w"}', values: 1x1800 }
      - { series: 'up{job="tidewater-feeds", instance="replaced"}', values: 1x1000 stale }
      - { series: 'up{job="tidewater-feeds", instance="f"}', values: 1x1798 0 1 }
      - { series: 'tidewater_ready{job="tidewater-feeds", instance="f"}', values: 1x1799 0 }
      - { series: 'tidewater_feed_newest_call_age_seconds{instance="f"}', values: 2x1800 }
      - { series: 'tidewater_feed_records_total{instance="f"}', values: 0+600000x1800 }
      - { series: 'tidewater_feed_dead_letters_total{instance="f"}', values: 0+600x1800 }
      - { series: 'tidewater_feed_lag_records{instance="f", partition="0"}', values: 50000x1800 }
      - { series: 'tidewater_feed_open_letters{instance="f", partition="0"}', values: 50000x1800 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30h
        exp_samples: []

  - name: a cluster that looks well while nothing reaches it
    interval: 1m
    input_series:
      - { series: 'up{job="tidewater", instance="a"}', values: 1x1800 }
      - { series: 'tidewater_superstep{instance="a"}', values: 1x1800 }
      - { series: 'tidewater_stream_time_seconds', values: 0+60x1770 106200x30 }
      - { series: 'tidewater_last_backup_timestamp_seconds', values: 0x1800 }
      - { series: 'up{job="tidewater-nodes", instance="w"}', values: 0x1800 }
      - { series: 'tidewater_ready{job="tidewater-nodes", instance="c"}', values: 0x1800 }
      - { series: 'up{job="tidewater-feeds", instance="dead"}', values: 0x1800 }
      - { series: 'tidewater_ready{job="tidewater-feeds", instance="waiting"}', values: 0x1800 }
      - { series: 'tidewater_feed_newest_call_age_seconds{instance="f"}', values: 0+60x1800 }
      - { series: 'tidewater_feed_records_total{instance="f"}', values: 0+600x1800 }
      - { series: 'tidewater_feed_dead_letters_total{instance="f"}', values: 0+300x1800 }
      - { series: 'tidewater_feed_lag_records{instance="f", partition="0"}', values: 50000x1800 }
      - { series: 'tidewater_feed_open_letters{instance="f", partition="0"}', values: 70000x1800 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30h
        exp_samples:
          - { labels: '{alertname="TidewaterNoNewCalls"}', value: 1 }
          - { labels: '{alertname="TidewaterBackupOld"}', value: 1 }
          - { labels: '{alertname="TidewaterNodeDown"}', value: 2 }
          - { labels: '{alertname="TidewaterFeedDown"}', value: 2 }
          - { labels: '{alertname="TidewaterFeedSilent"}', value: 1 }
          - { labels: '{alertname="TidewaterFeedBehind"}', value: 1 }
          - { labels: '{alertname="TidewaterFeedDeadLetters"}', value: 1 }
          - { labels: '{alertname="TidewaterFeedLettersPilingUp"}', value: 1 }

  - name: the only feed is no longer listed
    interval: 1m
    input_series:
      - { series: 'up{job="tidewater-feeds", instance="f"}', values: 1x30 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"TidewaterFeed.*"})
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="TidewaterFeedGone"}', value: 1 }

  - name: a program that has failed is named once, until it is on again
    interval: 1m
    input_series:
      - { series: 'tidewater_program_off{instance="a", program="hops", cause="panic"}', values: 1x10 stale }
      - { series: 'tidewater_program_off{instance="b", program="hops", cause="panic"}', values: 1x10 stale }
      - { series: 'tidewater_program_off{instance="a", program="kcore", cause="order"}', values: 1x30 }
    alert_rule_test:
      - alertname: TidewaterProgramOff
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, program: hops, cause: panic }
            exp_annotations:
              summary: The program hops is switched off after a panic. `tidewater status` has the reason.
      - { alertname: TidewaterProgramOff, eval_time: 12m, exp_alerts: [] }

  - name: a voter is missed once no gateway sees it at work
    interval: 1m
    input_series:
      - { series: 'tidewater_log_voters{instance="a"}', values: 5x30 }
      - { series: 'tidewater_log_voters{instance="b"}', values: 5x30 }
      - { series: 'tidewater_log_voters_at_work{instance="a"}', values: 4x30 }
      - { series: 'tidewater_log_voters_at_work{instance="b"}', values: 5x10 4x20 }
    alert_rule_test:
      - { alertname: TidewaterLogVoterDown, eval_time: 10m, exp_alerts: [] }
      - alertname: TidewaterLogVoterDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: A coordinator's copy of the log takes no records. `tidewater status` says which.
