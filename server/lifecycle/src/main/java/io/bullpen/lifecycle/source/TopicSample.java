package io.bullpen.lifecycle.source;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.source.TopicScanner;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Tests a table definition against the newest records of its topic. */
public final class TopicSample {
    private static final int SAMPLE_RECORDS = 1_000;

    private final StreamTable table;
    private final List<Rejection> rejections = new ArrayList<>();
    private int validCount;
    /** The rejected records that start like those of a schema registry's serializers. */
    private int framedCount;

    private SchemaHistory history = SchemaHistory.EMPTY;

    private record Rejection(int partition, long offset, RecordClassifier.Kind kind, String detail) {}

    private TopicSample(StreamTable table) {
        this.table = table;
    }

    /** Fails if {@code stream} would reject most sampled records, and sends a notice if it would reject some.
     * Returns {@code stream} with the writer schemas of those records. */
    public static CompletableFuture<StreamEntry> checkDefinition(
            LogService log, Executor executor, StreamEntry stream, Consumer<String> notices) {
        TopicSample sample = new TopicSample(stream.table());
        return log.listOffsets(stream.table().topic())
                .thenApply(offsets -> selectNewest(offsets, Math.ceilDiv(SAMPLE_RECORDS, offsets.size())))
                .thenComposeAsync(
                        ranges -> TopicScanner.scanRanges(log, executor, stream, ranges, sample::addRecord)
                                .thenRun(() -> sample.reportRejections(notices))
                                .thenCompose(_ -> ColumnSample.checkColumns(log, executor, stream, ranges, notices)),
                        executor)
                .thenApply(_ -> stream.withSchemaHistory(sample.history.withoutOffsets()));
    }

    /** Returns the last {@code recordCount} offsets of each partition. */
    public static List<OffsetRange> selectNewest(List<OffsetRange> offsets, int recordCount) {
        return offsets.stream()
                .map(range -> new OffsetRange(Math.max(range.start(), range.end() - recordCount), range.end()))
                .toList();
    }

    private void addRecord(
            int partition, RecordCursor record, RecordClassifier.Kind kind, RecordClassifier classifier) {
        history = classifier.getHistory();
        if (kind == RecordClassifier.Kind.ROW) {
            validCount++;
        } else if (kind != RecordClassifier.Kind.HEARTBEAT) {
            framedCount += RecordClassifier.readSchemaId(record) >= 0 ? 1 : 0;
            rejections.add(new Rejection(partition, record.getOffset(), kind, classifier.getDetail()));
        }
    }

    private void reportRejections(Consumer<String> notices) {
        if (rejections.isEmpty()) {
            return;
        }
        Rejection example = findTypicalRejection();
        String summary =
                "table \"%s\" rejects %d of %d records sampled from topic \"%s\", such as partition %d, offset %d (%s)"
                        .formatted(
                                table.name(),
                                rejections.size(),
                                rejections.size() + validCount,
                                table.topic(),
                                example.partition(),
                                example.offset(),
                                example.detail());
        if (rejections.size() > validCount) {
            throw new QueryException(
                    SqlState.INVALID_TABLE_DEFINITION, summary + "; " + suggestCorrection(example.kind()));
        }
        notices.accept(summary);
    }

    private Rejection findTypicalRejection() {
        Map<RecordClassifier.Kind, List<Rejection>> rejectionsByKind =
                rejections.stream().collect(Collectors.groupingBy(Rejection::kind, TreeMap::new, Collectors.toList()));
        return Collections.max(rejectionsByKind.values(), Comparator.comparingInt(List::size))
                .getFirst();
    }

    private String suggestCorrection(RecordClassifier.Kind kind) {
        if (kind == RecordClassifier.Kind.INVALID_RECORD
                && !table.format().usesRegistry()
                && framedCount == rejections.size()) {
            return "the values seem to start with a schema ID, so try the format 'avro-confluent' or 'protobuf-confluent'";
        }
        return switch (kind) {
            case WRONG_PARTITION ->
                "remove 'partitioned-by', or set 'partitioner' to the producer's ('murmur2' or 'crc32')";
            case FUTURE_TIMESTAMP -> "check the unit of the event time, or raise 'max-future-skew' or set it to 'off'";
            default -> "check 'format' and the names, order and types of the columns";
        };
    }
}
