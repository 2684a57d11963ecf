# Prometheus alerting rules. docs/monitoring.md says what to do about each alert. Scrape one cluster per job.
groups:
  - name: bullpen
    # Rules run in order. The first four name causes, and suppress the later alerts that would be their symptoms.
    rules:
      - alert: BullpenKafkaUnreachable
        expr: min by (job) (bullpen_kafka_silence_seconds) > 5
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: No coordinator gets an answer from Kafka.

      - alert: BullpenCoordinatorUnreachable
        expr: up == 0 and on (job, instance) last_over_time(bullpen_leader[1d])
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: Coordinator {{ $labels.instance }} does not answer.

      - alert: BullpenSourceUnreachable
        expr: |
          max by (job, table) (bullpen_task_fetch_wait_seconds) > 5
            unless on (job) ALERTS{alertname="BullpenKafkaUnreachable"}
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: Kafka does not answer the fetches for {{ $labels.table }}.

      - alert: BullpenRejectedShareHigh
        expr: |
          sum by (job, table) (rate(bullpen_task_rejected_records_total{role="primary"}[5m]))
            / sum by (job, table) (
                rate(bullpen_task_rejected_records_total{role="primary"}[5m])
                  + rate(bullpen_task_accepted_records_total{role="primary"}[5m]))
            > 0.01
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: More than 1% of the records of {{ $labels.table }} are rejected.

      - alert: BullpenWatermarkOld
        expr: |
          max by (job, table) (bullpen_watermark_age_seconds{role="primary"}) > 10
            unless on (job) ALERTS{alertname="BullpenKafkaUnreachable"}
            unless on (job, table) ALERTS{alertname=~"BullpenSourceUnreachable|BullpenRejectedShareHigh"}
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: The watermark of {{ $labels.table }} is more than 10 seconds old.

      - alert: BullpenLateShareHigh
        expr: |
          sum by (job, table) (rate(bullpen_task_late_records_total{role="primary"}[5m]))
            / sum by (job, table) (
                rate(bullpen_task_late_records_total{role="primary"}[5m])
                  + rate(bullpen_task_accepted_records_total{role="primary"}[5m]))
            > 0.01
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: More than 1% of the records of {{ $labels.table }} are late.

      - alert: BullpenQueryLosesRows
        expr: sum by (job, query) (increase(bullpen_query_error_rows_total[5m])) > 0
        labels:
          severity: warning
        annotations:
          summary: Evaluation errors remove rows from query {{ $labels.query }}.

      - alert: BullpenQueriesStopped
        expr: count by (job, table, state) (bullpen_query_state{state=~"failing|failed|suspended"})
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: Queries on {{ $labels.table }} are {{ $labels.state }} ({{ $value }} in all).

      - alert: BullpenCommitSlow
        expr: |
          max by (job, table) (bullpen_task_last_commit_seconds > 1 or bullpen_task_commit_wait_seconds > 1)
            unless on (job) ALERTS{alertname="BullpenKafkaUnreachable"}
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: Commits for {{ $labels.table }} take more than a second.

      - alert: BullpenCheckpointOld
        # A dataflow that keeps restarting reports no checkpoint.
        expr: bullpen_checkpoint_age_seconds > 120 or (bullpen_dataflow_running unless bullpen_checkpoint_age_seconds)
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: Dataflow {{ $labels.dataflow }} of {{ $labels.table }} completes no checkpoint.

      - alert: BullpenOffsetsNearRetention
        expr: |
          min by (job, table, dataflow) (
            (bullpen_source_needed_offset - bullpen_source_start_offset)
              / (bullpen_source_end_offset - bullpen_source_start_offset)
              unless changes(bullpen_source_end_offset[10m]) == 0)
            < 0.25
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: A recovery would need the oldest quarter of the retained records of {{ $labels.table }}.

      - alert: BullpenSideOutputGrowing
        expr: deriv(bullpen_side_output_offsets[5m]) > 100
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: Topic {{ $labels.topic }} grows by more than 100 offsets a second.

      - alert: BullpenSideOutputLarge
        expr: bullpen_side_output_offsets > 1e7
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: Topic {{ $labels.topic }} retains more than ten million offsets.

      - alert: BullpenDataflowDown
        expr: bullpen_dataflow_running == 0 unless on (job) ALERTS{alertname="BullpenKafkaUnreachable"}
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: Dataflow {{ $labels.dataflow }} of {{ $labels.table }} is not running.

      - alert: BullpenNoLeader
        expr: |
          (group by (job) (last_over_time(bullpen_leader[1d]))
            unless on (job) bullpen_leader == 1
            unless on (job) ALERTS{alertname="BullpenKafkaUnreachable"})
          or absent_over_time(bullpen_leader[1d])
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: No coordinator leads.
