package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.output.OutputChunk;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.dataflow.source.RowChunk;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.SequenceLayout;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.Step;
import io.bullpen.session.rows.DataFile;
import io.bullpen.session.value.ResultTable;
import io.bullpen.sql.ValueText;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A file as the only partition of a stream. Its records are decoded and classified like those of a JSON topic. */
public final class FileStream {
    private final StreamTable table;
    private final RecordClassifier classifier;
    private final PartitionWatermark watermark;
    private final RowChunk stagedChunk;
    private final List<FileRecord> acceptedRecords = new ArrayList<>();
    private final List<Column> emptyColumns;
    private int rejectedCount;

    /** Reads {@code file}, and sends a notice for each late or rejected record. */
    public FileStream(StreamTable declared, DataFile file, Consumer<String> notices) {
        if (declared.hasArrays() && !file.isJson()) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "table \"%s\" has an ARRAY column, which CSV cannot hold; use a *.jsonl file"
                            .formatted(declared.name()));
        }
        table = adaptTable(declared, file);
        StreamEntry entry = new StreamEntry(table, "", 1, List.of(), Map.of());
        classifier = new RecordClassifier(entry);
        watermark = new PartitionWatermark(table, 0, Long.MIN_VALUE);
        watermark.setCatalog(Catalog.EMPTY.apply(List.of(entry)));
        watermark.setClock(0);
        stagedChunk = new RowChunk(table);
        emptyColumns = new ArrayList<>(table.listFieldColumns());
        ObjLongConsumer<String> problems =
                (problem, lineNumber) -> notices.accept("%s: line %d: %s".formatted(file.name(), lineNumber, problem));
        file.readRecords(
                table.listFieldColumns(),
                (json, lineNumber) -> addRecord(
                        new FileRecord(lineNumber, json.getBytes(StandardCharsets.UTF_8)),
                        problem -> problems.accept(problem, lineNumber)),
                (cause, lineNumber) -> rejectRecord(cause, problem -> problems.accept(problem, lineNumber)));
        if (acceptedRecords.isEmpty()) {
            notices.accept(file.name() + " has no valid record");
        } else {
            emptyColumns.forEach(column ->
                    notices.accept("%s: column \"%s\" is NULL in every record".formatted(file.name(), column.name())));
        }
    }

    public int getRejectedCount() {
        return rejectedCount;
    }

    /** Runs {@code plan} until all of its windows have ended. {@code errors} receives each error record as JSON. */
    public static ResultTable runQuery(
            LogicalPlan plan,
            List<FileStream> streams,
            Map<String, ReferenceRows> referenceRows,
            Consumer<String> errors) {
        List<PendingRows> inputs = streams.stream().map(FileStream::decodeRows).toList();
        LocalDataflow dataflow = new LocalDataflow(plan, Long.MIN_VALUE, referenceRows);
        PreviewSteps steps = new PreviewSteps(plan, Long.MIN_VALUE, Long.MAX_VALUE);
        ResultDecoder decoder = new ResultDecoder(plan.columns(), LocalDataflow.OUTPUT_FORMAT);
        List<List<@Nullable Object>> rows = new ArrayList<>();
        while (true) {
            Optional<Step> step = steps.takeStep(
                    inputs.stream()
                            .mapToLong(PendingRows::getMinTimeNanos)
                            .min()
                            .orElseThrow(),
                    Long.MAX_VALUE);
            if (step.isEmpty()) {
                return new ResultTable(plan.columns(), rows);
            }

            for (OutputChunk chunk : dataflow.runPendingRows(step.get(), inputs)) {
                for (ByteReader records = new ByteReader(chunk.records()); records.getRemaining() > 0; ) {
                    ByteSlice value = LocalOutput.readValue(records);
                    if (chunk.output() == StandingQuery.ERROR_OUTPUT) {
                        errors.accept(value.decodeUtf8());
                    } else {
                        rows.add(decoder.decodeRow(value));
                    }
                }
            }
        }
    }

    private void addRecord(FileRecord record, Consumer<String> problems) {
        Vector[] columns = stagedChunk.beginStaging(stagedChunk);
        switch (watermark.applyRecord(classifier.classifyRecord(0, record, columns, 0), record, classifier)) {
            case ROW -> {
                acceptedRecords.add(record);
                emptyColumns.removeIf(column -> columns[table.columns().indexOf(column)].getMark(0) == Vector.PRESENT);
            }
            case LATE ->
                problems.accept("late, because earlier lines have raised the watermark to "
                        + ValueText.formatTimestamp(watermark.getNanos()));
            default -> rejectRecord(classifier.getDetail(), problems);
        }
    }

    private void rejectRecord(String cause, Consumer<String> problems) {
        rejectedCount++;
        problems.accept("rejected: " + cause);
    }

    private PendingRows decodeRows() {
        PendingRows rows = new PendingRows(table);
        SequenceLayout sequences = SequenceLayout.of(table);
        for (FileRecord record : acceptedRecords) {
            classifier.classifyRecord(0, record, stagedChunk.beginStaging(rows.openChunk()), 0);
            rows.addRecord(
                    stagedChunk,
                    classifier.getRowCount(),
                    sequences.toSequence(0, record.getOffset()),
                    record.getValueLength(),
                    TimeRange.ALL);
        }
        return rows;
    }

    /** A file has no arrival times, keys or headers, and CSV has no nesting. Such values are in the field with their column's name. */
    private static StreamTable adaptTable(StreamTable table, DataFile file) {
        boolean hasNamedFields = !file.isJson()
                || table.sources().stream()
                        .anyMatch(source -> source instanceof ColumnSource.Field(List<PathStep> path)
                                && !path.isEmpty()
                                && path.getFirst() instanceof PathStep.Member);
        List<ColumnSource> namedFields = ColumnSource.listFields(table.columns());
        List<ColumnSource> sources = new ArrayList<>();
        for (ColumnSource source : table.sources()) {
            boolean readsNamedField = switch (source) {
                case ColumnSource.Field _ -> !file.isJson();
                case ColumnSource.Metadata(String key) ->
                    hasNamedFields
                            && !key.equals(ColumnSource.Metadata.PARTITION)
                            && !key.equals(ColumnSource.Metadata.OFFSET);
                default -> false;
            };
            sources.add(readsNamedField ? namedFields.get(sources.size()) : source);
        }
        return new StreamTable(
                table.name(),
                table.columns(),
                table.timeColumnIndex(),
                table.latenessNanos(),
                table.topic(),
                DataFormat.JSON,
                null,
                table.timestampUnitNanos(),
                null,
                table.options(),
                sources);
    }
}
