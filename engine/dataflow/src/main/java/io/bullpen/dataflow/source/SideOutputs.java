package io.bullpen.dataflow.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Json;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.dataflow.protocol.TaskCounters;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.sink.ReaderSink;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.RecordCursor;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes late and rejected records to the sink, unless an earlier generation or another dataflow commits them. */
final class SideOutputs {
    private static final Json JSON = new Json();

    private final ShardAssignment task;
    private final Namespace namespace;
    private final TaskCounters counters;
    private final DataflowInput input;
    private final StreamEntry stream;
    private final ReaderSink sink;
    private DataflowEntry dataflow;

    SideOutputs(
            ShardAssignment task,
            Namespace namespace,
            TaskCounters counters,
            DataflowInput input,
            StreamEntry stream,
            ReaderSink sink) {
        this.task = task;
        this.namespace = namespace;
        this.counters = counters;
        this.input = input;
        this.stream = stream;
        this.sink = sink;
        dataflow = task.dataflow();
    }

    /** Offsets change their owner only while the readers are held, and only if no reader of either owner has passed them. */
    void onCatalog(Catalog catalog) {
        dataflow = catalog.dataflows().getOrDefault(dataflow.id(), dataflow);
    }

    void addLate(SourcePartition partition, RecordCursor record, long timeNanos) {
        counters.addAmount(TaskMetric.LATE_RECORDS, 1);
        LogPartition target = namespace.getLatePartition(input.table());
        addRecord(target, partition, record, "late", SideRecord.formatLateDetail(formatTime(timeNanos)));
    }

    void addRejected(SourcePartition partition, RecordCursor record, RecordClassifier.Kind kind, String detail) {
        counters.addAmount(TaskMetric.REJECTED_RECORDS, 1);
        LogPartition target = namespace.getRejectedPartition(input.table());
        addRecord(target, partition, record, kind.toReason(), detail);
    }

    private void addRecord(
            LogPartition target, SourcePartition partition, RecordCursor record, String reason, String detail) {
        if (!isOwned(partition.getIndex(), record.getOffset())) {
            return;
        }
        long watermarkNanos = partition.getWatermarkNanos();
        SideRecord value = new SideRecord(
                partition.getIndex(),
                record.getOffset(),
                reason,
                detail,
                watermarkNanos == Long.MIN_VALUE ? null : formatTime(watermarkNanos),
                copyBytes(record.getKey()),
                copyBytes(record.getValue()));
        ByteWriter encoded = new ByteWriter();
        EncodedRecords.appendRecord(encoded, null, JSON.encodeValue(value));
        sink.addSideOutput(
                new SourcePoint(input.toPartitionId(partition.getIndex()), record.getOffset(), watermarkNanos),
                new RecordChunk(target, encoded.toSlice()));
    }

    private boolean isOwned(int partition, long offset) {
        return dataflow.getOwnedOffsets(input.table(), partition).contains(offset)
                && stream.committedSideOutputs().getOrDefault(partition, List.of()).stream()
                        .noneMatch(committed -> committed.contains(offset))
                && offset
                        >= task.getGeneration()
                                .recovery()
                                .sideOutputOffsets()
                                .getOrDefault(input.toPartitionId(partition), 0L);
    }

    private static String formatTime(long timeNanos) {
        return Instant.EPOCH.plusNanos(timeNanos).toString();
    }

    /** Truncates an oversized key or value, because a side record that its topic refuses would stop the dataflow. */
    private static byte @Nullable [] copyBytes(@Nullable ByteSlice slice) {
        return slice == null
                ? null
                : new ByteSlice(
                                slice.array(),
                                slice.offset(),
                                Math.min(slice.length(), RecordClassifier.MAX_VALUE_BYTES))
                        .copyBytes();
    }
}
