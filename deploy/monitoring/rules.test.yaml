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
      - { series: 'tidewater_checkpoint_age_seconds', values: 3x60 }
      - { series: 'tidewater_edges', values: 3e9x60 }
      - { series: 'tidewater_workers', values: 600x60 }
      - { series: 'tidewater_imbalance_ratio', values: 1.05x60 }
      - { series: 'tidewater_cut_ratio', values: 0.3x60 }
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
      - { series: 'tidewater_gateway_tokens_faulty', values: 1x60 }
      - { series: 'tidewater_gateway_audit_failing', values: 1x60 }
      - { series: 'tidewater_checkpoint_age_seconds', values: 0+60x60 }
      - { series: 'tidewater_edges', values: 3e9x60 }
      - { series: 'tidewater_workers', values: 600x60 }
      - { series: 'tidewater_replica_in_step{replica="0"}', values: 1x60 }
      - { series: 'tidewater_replica_in_step{replica="1"}', values: 0x60 }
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
          - { labels: '{alertname="TidewaterRecoveringOften"}', value: 1 }
          - { labels: '{alertname="TidewaterOneReplicaInStep"}', value: 1 }
          - { labels: '{alertname="TidewaterWorkerSick"}', value: 1 }
          - { labels: '{alertname="TidewaterCheckpointsFailing"}', value: 1 }
          - { labels: '{alertname="TidewaterCheckpointsOld"}', value: 1 }
          - { labels: '{alertname="TidewaterTokensFaulty"}', value: 1 }
          - { labels: '{alertname="TidewaterAuditFailing"}', value: 1 }
          - { labels: '{alertname="TidewaterImbalanced"}', value: 1 }
          - { labels: '{alertname="TidewaterCutHigh"}', value: 1 }

  - name: silence is trouble too
    interval: 1m
    input_series:
      - { series: 'up{job="other"}', values: 1x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="TidewaterNoGateway"}', value: 1 }
