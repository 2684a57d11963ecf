# Run with: promtool test rules dist/monitoring/alerts-test.yml
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - { series: 'bullpen_watermark_age_seconds{table="trades",role="primary"}', values: 0+60x15 }
      - { series: 'bullpen_watermark_age_seconds{table="healthy",role="primary"}', values: 1+0x15 }
      - { series: 'bullpen_watermark_age_seconds{table="healthy",role="catch-up"}', values: 900+0x15 }
    alert_rule_test:
      - alertname: BullpenWatermarkOld
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical, table: trades }
            exp_annotations:
              summary: The watermark of trades is more than 10 seconds old.

  - interval: 1m
    input_series:
      - { series: 'bullpen_task_late_records_total{table="trades",role="primary"}', values: 0+20x15 }
      - { series: 'bullpen_task_accepted_records_total{table="trades",role="primary"}', values: 0+1000x15 }
      - { series: 'bullpen_task_late_records_total{table="healthy",role="primary"}', values: 0+5x15 }
      - { series: 'bullpen_task_accepted_records_total{table="healthy",role="primary"}', values: 0+1000x15 }
    alert_rule_test:
      - alertname: BullpenLateShareHigh
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, table: trades }
            exp_annotations:
              summary: More than 1% of the records of trades are late.

  - interval: 1m
    input_series:
      - { series: 'bullpen_task_last_commit_seconds{table="trades"}', values: 2+0x15 }
      - { series: 'bullpen_task_last_commit_seconds{table="healthy"}', values: 0.1+0x15 }
    alert_rule_test:
      - alertname: BullpenCommitSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, table: trades }
            exp_annotations:
              summary: Commits for trades take more than a second.

  - interval: 1m
    input_series:
      - { series: 'bullpen_checkpoint_age_seconds{table="trades",dataflow="1"}', values: 0+60x15 }
      - { series: 'bullpen_dataflow_running{table="trades",dataflow="2"}', values: 1+0x15 }
      - { series: 'bullpen_checkpoint_age_seconds{table="healthy"}', values: 5+0x15 }
      - { series: 'bullpen_dataflow_running{table="healthy"}', values: 1+0x15 }
    alert_rule_test:
      - alertname: BullpenCheckpointOld
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, table: trades, dataflow: 1 }
            exp_annotations:
              summary: Dataflow 1 of trades completes no checkpoint.
          - exp_labels: { severity: warning, table: trades, dataflow: 2 }
            exp_annotations:
              summary: Dataflow 2 of trades completes no checkpoint.

  - interval: 1m
    input_series:
      - { series: 'bullpen_side_output_offsets{topic="bullpen.errors"}', values: 20000000+0x15 }
      - { series: 'bullpen_side_output_offsets{topic="bullpen.late.trades"}', values: 0+1000x15 }
    alert_rule_test:
      - alertname: BullpenSideOutputLarge
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, topic: bullpen.errors }
            exp_annotations:
              summary: Topic bullpen.errors retains more than ten million offsets.

  - interval: 1m
    input_series:
      - { series: 'bullpen_source_start_offset{table="trades"}', values: 0+10x15 }
      - { series: 'bullpen_source_needed_offset{table="trades"}', values: 200+0x15 }
      - { series: 'bullpen_source_end_offset{table="trades"}', values: 1000+10x15 }
      - { series: 'bullpen_source_start_offset{table="healthy"}', values: 0+10x15 }
      - { series: 'bullpen_source_needed_offset{table="healthy"}', values: 990+10x15 }
      - { series: 'bullpen_source_end_offset{table="healthy"}', values: 1000+10x15 }
      - { series: 'bullpen_source_start_offset{table="quiet"}', values: 1000+0x15 }
      - { series: 'bullpen_source_needed_offset{table="quiet"}', values: 990+0x15 }
      - { series: 'bullpen_source_end_offset{table="quiet"}', values: 1000+0x15 }
    alert_rule_test:
      - alertname: BullpenOffsetsNearRetention
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical, table: trades }
            exp_annotations:
              summary: A recovery would need the oldest quarter of the retained records of trades.

  - interval: 1m
    input_series:
      - { series: 'bullpen_dataflow_running{table="trades",dataflow="1"}', values: 0+0x15 }
      - { series: 'bullpen_dataflow_running{table="healthy"}', values: 1+0x15 }
    alert_rule_test:
      - alertname: BullpenDataflowDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical, table: trades, dataflow: 1 }
            exp_annotations:
              summary: Dataflow 1 of trades is not running.

  - interval: 1m
    input_series:
      - { series: 'bullpen_leader{job="staging"}', values: 0+0x15 }
      - { series: 'bullpen_leader{job="healthy",instance="a"}', values: 0+0x15 }
      - { series: 'bullpen_leader{job="healthy",instance="b"}', values: 1+0x15 }
    alert_rule_test:
      - alertname: BullpenNoLeader
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical, job: staging }
            exp_annotations:
              summary: No coordinator leads.

  - interval: 1m
    input_series:
      - { series: 'bullpen_kafka_silence_seconds', values: 0+60x15 }
      - { series: 'bullpen_kafka_silence_seconds{job="healthy"}', values: 1+0x15 }
      - { series: 'bullpen_leader', values: 0+0x15 }
      - { series: 'bullpen_watermark_age_seconds{table="trades",role="primary"}', values: 0+60x15 }
      - { series: 'bullpen_task_fetch_wait_seconds{table="trades"}', values: 0+60x15 }
    alert_rule_test:
      - alertname: BullpenKafkaUnreachable
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No coordinator gets an answer from Kafka.
      - alertname: BullpenSourceUnreachable
        eval_time: 15m
        exp_alerts: []
      - alertname: BullpenWatermarkOld
        eval_time: 15m
        exp_alerts: []
      - alertname: BullpenNoLeader
        eval_time: 15m
        exp_alerts: []

  - interval: 1m
    input_series:
      - { series: 'up{job="paused",instance="a"}', values: 1 0+0x14 }
      - { series: 'up{job="other",instance="b"}', values: 0+0x15 }
      - { series: 'bullpen_leader{job="paused",instance="a"}', values: 1 stale }
      - { series: 'bullpen_leader{job="healthy"}', values: 1+0x15 }
    alert_rule_test:
      - alertname: BullpenCoordinatorUnreachable
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, job: paused, instance: a }
            exp_annotations:
              summary: Coordinator a does not answer.
      - alertname: BullpenNoLeader
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical, job: paused }
            exp_annotations:
              summary: No coordinator leads.

  - interval: 1m
    input_series:
      - { series: 'bullpen_watermark_age_seconds{table="trades",role="primary"}', values: 0+60x15 }
      - { series: 'bullpen_task_fetch_wait_seconds{table="trades"}', values: 0+60x15 }
      - { series: 'bullpen_task_commit_wait_seconds{table="trades"}', values: 0+60x15 }
    alert_rule_test:
      - alertname: BullpenSourceUnreachable
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical, table: trades }
            exp_annotations:
              summary: Kafka does not answer the fetches for trades.
      - alertname: BullpenCommitSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, table: trades }
            exp_annotations:
              summary: Commits for trades take more than a second.
      - alertname: BullpenWatermarkOld
        eval_time: 15m
        exp_alerts: []

  - interval: 1m
    input_series:
      - { series: 'bullpen_watermark_age_seconds{table="trades",role="primary"}', values: 0+60x15 }
      - { series: 'bullpen_task_rejected_records_total{table="trades",role="primary"}', values: 0+100x15 }
      - { series: 'bullpen_task_accepted_records_total{table="trades",role="primary"}', values: 0+0x15 }
    alert_rule_test:
      - alertname: BullpenRejectedShareHigh
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical, table: trades }
            exp_annotations:
              summary: More than 1% of the records of trades are rejected.
      - alertname: BullpenWatermarkOld
        eval_time: 15m
        exp_alerts: []

  - interval: 1m
    input_series:
      - { series: 'bullpen_query_error_rows_total{query="ratios"}', values: 0+1x15 }
      - { series: 'bullpen_query_error_rows_total{query="healthy"}', values: 7+0x15 }
      - { series: 'bullpen_query_state{table="trades",query="bars",state="failing"}', values: 1+0x15 }
      - { series: 'bullpen_query_state{table="trades",query="healthy",state="running"}', values: 1+0x15 }
    alert_rule_test:
      - alertname: BullpenQueryLosesRows
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, query: ratios }
            exp_annotations:
              summary: Evaluation errors remove rows from query ratios.
      - alertname: BullpenQueriesStopped
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical, table: trades, state: failing }
            exp_annotations:
              summary: Queries on trades are failing (1 in all).

  - interval: 1m
    input_series:
      - { series: 'bullpen_side_output_offsets{topic="bullpen.late.trades"}', values: 0+9000x15 }
      - { series: 'bullpen_side_output_offsets{topic="bullpen.errors"}', values: 20000000+60x15 }
    alert_rule_test:
      - alertname: BullpenSideOutputGrowing
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, topic: bullpen.late.trades }
            exp_annotations:
              summary: Topic bullpen.late.trades grows by more than 100 offsets a second.
