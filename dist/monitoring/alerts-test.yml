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
      - { series: 'bullpen_source_start_offset{table="trades"}', values: 0+10x15 }
      - { series: 'bullpen_source_needed_offset{table="trades"}', values: 200+0x15 }
      - { series: 'bullpen_source_end_offset{table="trades"}', values: 1000+10x15 }
      - { series: 'bullpen_source_start_offset{table="healthy"}', values: 0+10x15 }
      - { series: 'bullpen_source_needed_offset{table="healthy"}', values: 990+10x15 }
      - { series: 'bullpen_source_end_offset{table="healthy"}', values: 1000+10x15 }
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
