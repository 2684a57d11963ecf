# Prometheus alerting rules. docs/alerts.md says what to do about each alert. Scrape one cluster per job.
groups:
  - name: bullpen
    rules:
      - alert: BullpenWatermarkOld
        expr: max by (job, table) (bullpen_watermark_age_seconds{role="primary"}) > 10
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

      - alert: BullpenCommitSlow
        expr: max by (job, table) (bullpen_task_last_commit_seconds) > 1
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
              / (bullpen_source_end_offset - bullpen_source_start_offset))
            < 0.25
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: A recovery would need the oldest quarter of the retained records of {{ $labels.table }}.

      - alert: BullpenDataflowDown
        expr: bullpen_dataflow_running == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: Dataflow {{ $labels.dataflow }} of {{ $labels.table }} is not running.

      - alert: BullpenNoLeader
        expr: max by (job) (bullpen_leader) == 0 or absent(bullpen_leader)
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: No coordinator leads.
