package io.bullpen.reference.source;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.ClockLead;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.encoding.SourceDecoder;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.expression.TimeValues;
import io.bullpen.reference.source.RecordOutcome.Reason;
import io.bullpen.reference.store.CommittedRecord;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.zip.CRC32;
import org.apache.commons.codec.digest.MurmurHash2;
import org.jspecify.annotations.Nullable;

/** Classifies the records of one source partition, in offset order, and maintains its watermark. */
public final class PartitionClassifier {
    public static final int MAX_VALUE_BYTES = 1 << 20;
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final int KAFKA_MURMUR2_SEED = 0x9747b28c;

    private final StreamTable table;
    private final SchemaHistory history;
    private final SourceDecoder decoder;
    private final int partition;
    private final Queue<SourcePoint> advances = new PriorityQueue<>(Comparator.comparingLong(SourcePoint::offset));
    private final NavigableMap<Long, ArrivalBound> boundsByFirstOffset = new TreeMap<>();
    private final NavigableMap<Long, ClockLead> leadsByFirstOffset = new TreeMap<>();
    private long watermarkNanos = Long.MIN_VALUE;
    private long newestRowNanos = Long.MIN_VALUE;

    /** {@code advances}, {@code bounds} and {@code leads} may include those of other partitions. */
    public PartitionClassifier(
            StreamTable table,
            SchemaHistory history,
            int partition,
            List<SourcePoint> advances,
            List<ArrivalBound> bounds,
            List<ClockLead> leads) {
        this.table = table;
        this.history = history;
        decoder = new SourceDecoder(table, history);
        this.partition = partition;
        advances.stream().filter(point -> point.partition() == partition).forEach(this.advances::add);
        bounds.stream()
                .filter(bound -> bound.partition() == partition)
                .forEach(bound -> boundsByFirstOffset.put(bound.offsets().start(), bound));
        leads.stream()
                .filter(lead -> lead.partition() == partition)
                .forEach(lead -> leadsByFirstOffset.put(lead.offsets().start(), lead));
    }

    /** Returns a classifier of the further records, with the decisions of {@code source}. */
    PartitionClassifier continueWith(SourceSnapshot source) {
        var next = new PartitionClassifier(
                table,
                source.schemaHistory(),
                partition,
                source.advances(),
                source.arrivalBounds(),
                source.clockLeads());
        next.watermarkNanos = watermarkNanos;
        next.newestRowNanos = newestRowNanos;
        return next;
    }

    public long getWatermarkNanos() {
        return watermarkNanos;
    }

    /** Applies the recorded advances that precede the record at {@code offset}. */
    public void applyAdvances(long offset) {
        while (!advances.isEmpty() && advances.element().offset() <= offset) {
            watermarkNanos = Math.max(watermarkNanos, advances.remove().watermarkNanos());
        }
    }

    public RecordOutcome classifyRecord(CommittedRecord record) {
        applyAdvances(record.offset());
        if (record.value() == null) {
            return classifyHeartbeat(record);
        }
        if (record.value().length > MAX_VALUE_BYTES) {
            return excludeRecord(record, Reason.INVALID_RECORD);
        }
        try {
            return classifyRows(record, decoder.decodeRows(partition, record));
        } catch (IOException _) {
            return excludeRecord(record, Reason.INVALID_RECORD);
        }
    }

    /** Applies a valid row to the watermark and returns true, unless its time makes it late or rejected. */
    boolean tryAcceptTime(long offset, long timestampMillis, long timeNanos) {
        applyAdvances(offset);
        if (isInFuture(timeNanos, offset, timestampMillis) || timeNanos < watermarkNanos) {
            return false;
        }
        newestRowNanos = Math.max(newestRowNanos, timeNanos);
        raiseWatermark(
                Math.max(timeNanos, Long.MIN_VALUE + table.latenessNanos()) - table.latenessNanos(),
                offset,
                timestampMillis);
        return true;
    }

    private RecordOutcome classifyHeartbeat(CommittedRecord record) {
        byte[] header = record.headers().get(CommittedRecord.HEARTBEAT_HEADER);
        Long timeNanos = header == null ? null : TimeValues.parseTimestamp(new String(header, StandardCharsets.UTF_8));
        if (timeNanos == null) {
            return excludeRecord(record, Reason.INVALID_RECORD);
        }
        if (isInFuture(timeNanos, record.offset(), record.timestampMillis())) {
            return excludeRecord(record, Reason.FUTURE_TIMESTAMP);
        }
        raiseWatermark(timeNanos, record.offset(), record.timestampMillis());
        return new RecordOutcome.Heartbeat();
    }

    private RecordOutcome classifyRows(CommittedRecord record, List<@Nullable Object[]> decodedRows) {
        List<EventRow> rows = new ArrayList<>(decodedRows.size());
        for (@Nullable Object[] values : decodedRows) {
            if (!(values[table.timeColumnIndex()] instanceof Long timeNanos)) {
                return excludeRecord(record, Reason.INVALID_RECORD);
            }
            rows.add(EventRow.ofSource(timeNanos, partition, record.offset(), values));
        }
        SourcePartitioning partitioning = table.partitioning();
        if (partitioning != null
                && !decodedRows.stream()
                        .allMatch(values -> belongsToPartition(values[partitioning.columnIndex()], partitioning))) {
            return excludeRecord(record, Reason.WRONG_PARTITION);
        }
        long newestNanos = Collections.max(rows, EventRow.EVENT_ORDER).timeNanos();
        if (Collections.min(rows, EventRow.EVENT_ORDER).timeNanos() < watermarkNanos
                || !tryAcceptTime(record.offset(), record.timestampMillis(), newestNanos)) {
            return excludeRecord(
                    record,
                    isInFuture(newestNanos, record.offset(), record.timestampMillis())
                            ? Reason.FUTURE_TIMESTAMP
                            : Reason.LATE);
        }
        return new RecordOutcome.Accepted(rows);
    }

    private boolean isInFuture(long timeNanos, long offset, long timestampMillis) {
        Long skewNanos = table.maxFutureSkewNanos();
        if (skewNanos == null) {
            return false;
        }
        Instant earliestArrival = TimeValues.toInstant(timeNanos).minusNanos(skewNanos);
        Map.Entry<Long, ArrivalBound> entry =
                boundsByFirstOffset.isEmpty() ? null : boundsByFirstOffset.floorEntry(offset);
        return (usesTimestamp(offset, timestampMillis)
                        && earliestArrival.isAfter(Instant.ofEpochMilli(timestampMillis)))
                || (entry != null
                        && entry.getValue().offsets().contains(offset)
                        && earliestArrival.isAfter(
                                TimeValues.toInstant(entry.getValue().timeNanos())));
    }

    private boolean usesTimestamp(long offset, long timestampMillis) {
        return table.maxFutureSkewNanos() != null
                && (timestampMillis > 0 || history.requiresTimestamp(partition, offset));
    }

    private void raiseWatermark(long proposedNanos, long offset, long timestampMillis) {
        Instant proposed = TimeValues.toInstant(proposedNanos);
        Instant cap = Instant.ofEpochMilli(timestampMillis).plusNanos(NANOS_PER_MILLI - table.latenessNanos());
        if (usesTimestamp(offset, timestampMillis) && cap.isBefore(proposed)) {
            proposed = cap;
        }
        Map.Entry<Long, ClockLead> entry = leadsByFirstOffset.isEmpty() ? null : leadsByFirstOffset.floorEntry(offset);
        if (entry != null && entry.getValue().offsets().contains(offset)) {
            long leadNanos = entry.getValue().leadNanos();
            proposed = leadNanos == ClockLead.UNKNOWN_NANOS ? Instant.MIN : proposed.minusNanos(leadNanos);
        }
        if (proposed.isAfter(TimeValues.toInstant(watermarkNanos))) {
            watermarkNanos = Instant.EPOCH.until(proposed).toNanos();
        }
    }

    boolean belongsToPartition(@Nullable Object value, SourcePartitioning partitioning) {
        if (value == null) {
            return false;
        }
        byte[] bytes = value.toString().getBytes(StandardCharsets.UTF_8);
        long hash = switch (partitioning.partitioner()) {
            case MURMUR2 -> MurmurHash2.hash32(bytes, bytes.length, KAFKA_MURMUR2_SEED) & Integer.MAX_VALUE;
            case CRC32 -> {
                CRC32 checksum = new CRC32();
                checksum.update(bytes);
                yield checksum.getValue();
            }
        };
        return hash % partitioning.partitionCount() == partition;
    }

    private RecordOutcome excludeRecord(CommittedRecord record, Reason reason) {
        return new RecordOutcome.Excluded(reason, partition, record, watermarkNanos, newestRowNanos);
    }
}
