package io.bullpen.dataflow.task;

import io.bullpen.dataflow.protocol.QueryDiagnostics;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One shard's part of a {@link TaskStatus}. The {@code gauges} of all shards are added, and only shard 0 has a {@code lastCheckpoint}. */
record ShardStatus(
        List<TaskStatus.PartitionStatus> partitions,
        Map<TaskMetric, Long> gauges,
        long stateLimitBytes,
        long fetchWaitMillis,
        TaskStatus.@Nullable CheckpointStatus lastCheckpoint,
        QueryDiagnostics diagnostics) {}
