# Alerts for one cluster, whose gateways are scraped as the job `tidewater`. docs/operating/alerts.md says what to do about each.
# Workers and coordinators are scraped as the job `tidewater-nodes`, and feeds as `tidewater-feeds`.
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

      # Whoever has switched a program off by hand knows that it is.
      - alert: TidewaterProgramOff
        expr: max by (program, cause) (tidewater_program_off{cause!="order"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "The program {{ $labels.program }} is switched off after a {{ $labels.cause }}. `tidewater status` has the reason."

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

      - alert: TidewaterCallsWaiting
        expr: max(tidewater_waiting_calls) > 0 or max(tidewater_stream_time_leapt) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Calls are far ahead of stream time. They wait, or have ended much of the graph.

      - alert: TidewaterRecoveringOften
        expr: max(delta(tidewater_epoch[15m])) > 5 or max(delta(tidewater_repairs_total[15m])) > 5
        labels: { severity: warning }
        annotations:
          summary: There have been over five recoveries, or five repairs, in fifteen minutes.

      # A dispute can be over between two scrapes, and somebody must still find out which machine was wrong.
      - alert: TidewaterReplicasDiffer
        expr: max(tidewater_replica_disputed) == 1 or max(delta(tidewater_result_differences[1h])) > 0
        labels: { severity: critical }
        annotations:
          summary: Replicas have computed different results from one log, so a machine or a release is at fault.

      # Nobody is answered from a shadow, so it does not count.
      - alert: TidewaterOneReplicaInStep
        expr: |
          sum(max by (replica) (tidewater_replica_in_step * (1 - tidewater_replica_shadow))) < 2
            and count(max by (replica) (tidewater_replica_in_step)) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: At most one of several replicas is in step and serving, so the next failure will pause results.

      - alert: TidewaterReplicaOutOfStep
        expr: max by (replica) (tidewater_replica_in_step) == 0 and on () count(max by (replica) (tidewater_replica_in_step)) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} has been out of step for ten minutes. The status says why."

      - alert: TidewaterShadowForgotten
        expr: max by (replica) (tidewater_replica_shadow) == 1
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} has been a shadow for a day. Promote it, or stop its trial."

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

      - alert: TidewaterCollectionFailing
        expr: max(tidewater_coordinator_collection_failing) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Old checkpoints are not being deleted, nor the log trimmed. The active coordinator's log says why.

      - alert: TidewaterWitnessDiskFilling
        expr: tidewater_coordinator_disk_free_bytes / tidewater_coordinator_disk_bytes < 0.3
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The disk of the coordinator {{ $labels.instance }} is filling. Writes stop when most such disks are full.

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

      # Every score is then stale, though the cluster keeps up with the nothing that it is sent.
      - alert: TidewaterNoNewCalls
        expr: time() - max(tidewater_stream_time_seconds > 0) > 900
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The newest call is over a quarter of an hour old. A source or a feed has stopped.

      # A cluster that has never been backed up reports the time 0.
      - alert: TidewaterBackupOld
        expr: time() - max(tidewater_last_backup_timestamp_seconds) > 26 * 3600
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: No backup has been finished for over a day.

      # Both are 0 unless the coordinators replicate the log.
      - alert: TidewaterLogVoterDown
        expr: max(tidewater_log_voters_at_work) < max(tidewater_log_voters)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A coordinator's copy of the log takes no records. `tidewater status` says which.

      - alert: TidewaterNodeDown
        expr: up{job="tidewater-nodes"} == 0 or tidewater_ready{job="tidewater-nodes"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }}, a worker or a coordinator, is down or not ready. If it is up, its /readyz says why."

      - alert: TidewaterFeedDown
        expr: up{job="tidewater-feeds"} == 0 or tidewater_ready{job="tidewater-feeds"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The feed at {{ $labels.instance }} has stopped, or cannot reach Kafka or the cluster. Its last lines say why."

      # Where targets are discovered, one that has died is no longer listed, and so is not down.
      - alert: TidewaterFeedGone
        expr: present_over_time(up{job="tidewater-feeds"}[1d]) unless on () up{job="tidewater-feeds"}
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No feed is left. There was one at {{ $labels.instance }}."

      - alert: TidewaterFeedSilent
        expr: tidewater_feed_newest_call_age_seconds > 900
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The newest call that the feed at {{ $labels.instance }} has applied is over a quarter of an hour old."

      - alert: TidewaterFeedBehind
        expr: |
          sum by (instance) (tidewater_feed_lag_records)
            > 60 * sum by (instance) (rate(tidewater_feed_records_total[5m])) + 1000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The feed at {{ $labels.instance }} has over a minute's records still to read."

      - alert: TidewaterFeedDeadLetters
        expr: rate(tidewater_feed_dead_letters_total[5m]) > 0.01 * rate(tidewater_feed_records_total[5m])
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The feed at {{ $labels.instance }} sets aside over one record in a hundred. Its log says why."

      - alert: TidewaterFeedLettersPilingUp
        expr: max by (instance) (tidewater_feed_open_letters) > 60000
        labels: { severity: warning }
        annotations:
          summary: "Dead letters will soon use up a budget of gaps, and the feed at {{ $labels.instance }} will then stop."
