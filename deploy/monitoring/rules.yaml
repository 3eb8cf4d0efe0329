# Alerts for one cluster, whose gateways are scraped as the job `tidewater`. docs/operations.md says what to do about each.
#
# Every gateway reports the whole cluster's figures, so these take the greatest and never the sum.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterHalted
        expr: max(tidewater_state{state="halted"}) == 1
        labels: { severity: critical }
        annotations:
          summary: The cluster has stopped rather than give a wrong answer. A gateway's /readyz says why.

      - alert: TidewaterNoGateway
        expr: absent(up{job="tidewater"} == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No gateway answers.

      - alert: TidewaterGatewayDown
        expr: up{job="tidewater"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: TidewaterGatewayCutOff
        expr: tidewater_state{state="cut_off"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach the workers or a log. Its /readyz says which."

      # A loop of failures moves from state to state, so this asks only that no gateway sees the cluster run.
      - alert: TidewaterNotRunning
        expr: max(tidewater_state{state="running"}) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The cluster has been recovering, degraded, stale or unstable for five minutes. A gateway's /readyz says why.

      - alert: TidewaterNoResults
        expr: up{job="tidewater"} == 1 unless on (instance) tidewater_superstep
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has seen no completed superstep since it started."

      # The histogram hears of a write only once it shows, so it is blind to a cluster that has stalled.
      - alert: TidewaterStalled
        expr: max(tidewater_behind_seconds unless on (instance) tidewater_state{state="cut_off"} == 1) > 30
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Acknowledged updates are not reaching the scores, whichever gateway took them.

      - alert: TidewaterStale
        expr: histogram_quantile(0.99, sum by (le) (rate(tidewater_gateway_freshness_seconds_bucket[5m]))) > 5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Over one write in a hundred takes more than five seconds to show.

      - alert: TidewaterWritesFailing
        expr: |
          sum(rate(tidewater_gateway_request_seconds_count{route="/v1/updates", status="503"}[5m]))
            / sum(rate(tidewater_gateway_request_seconds_count{route="/v1/updates"}[5m])) > 0.1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The log is not taking writes. The refusals say why.

      - alert: TidewaterMemoryFull
        expr: max(tidewater_memory_full) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A worker's memory is full, so inserts are being refused.

      - alert: TidewaterClockWrong
        expr: max(tidewater_wrong_clocks) > 0 or min(tidewater_clocks_agree) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A node's clock differs from the others'.

      - alert: TidewaterRecoveringOften
        expr: max(delta(tidewater_epoch[15m])) > 5
        labels: { severity: warning }
        annotations:
          summary: There have been over five recoveries in fifteen minutes.

      - alert: TidewaterOneReplicaInStep
        expr: sum(max by (replica) (tidewater_replica_in_step)) < 2 and count(max by (replica) (tidewater_replica_in_step)) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: At most one of several replicas is in step, so the next failure will pause results.

      - alert: TidewaterWorkerSick
        expr: max(tidewater_workers_sick) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A worker is slow or partly cut off. The status says which, and whether it has been left out.

      - alert: TidewaterCheckpointsFailing
        expr: max(tidewater_checkpoints_failing) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The store is refusing checkpoints. It may be full.

      - alert: TidewaterCheckpointsOld
        expr: max(tidewater_checkpoint_age_seconds) > 600
        labels: { severity: warning }
        annotations:
          summary: No checkpoint has been saved for ten minutes, so a recovery would be slow.

      - alert: TidewaterTokensFaulty
        expr: tidewater_gateway_tokens_faulty == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has a bad line in its file of tokens, or cannot read it. Its /readyz says which."

      - alert: TidewaterAuditFailing
        expr: tidewater_gateway_audit_failing == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit file, so it refuses flags, exports and investigations."

      - alert: TidewaterImbalanced
        expr: max(tidewater_imbalance_ratio) > 1.5 and max(tidewater_edges) > 1e6
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: One worker has half as much load again as the mean, and every superstep waits for it.

      # Placement by hash cuts 1 - 1/workers of the edges.
      - alert: TidewaterCutHigh
        expr: max(tidewater_cut_ratio) > 0.8 * (1 - 1 / max(tidewater_workers)) and max(tidewater_edges) > 1e6
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Nearly as many edges cross between workers as if they were placed by hash.
