package io.bullpen.lifecycle.source;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.source.TopicScanner;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.RemoteTopic;
import io.bullpen.formats.FieldType;
import io.bullpen.formats.RecordFormat;
import io.bullpen.formats.confluent.ConfluentFormat;
import io.bullpen.formats.confluent.RegistryClient;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.SqlScript;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Derives the columns of a table that lists none from the schema of its records. */
public final class DerivedColumns {
    private static final int SCANNED_RECORD_COUNT = 16;
    private static final Pattern PLAIN_NAME = Pattern.compile("[A-Za-z_]\\w*");

    private final List<String> omittedFields = new ArrayList<>();

    private DerivedColumns() {}

    /** Returns the SQL of each column. A registry's schema is that of the newest record, or else the subject's latest. */
    public static CompletableFuture<List<String>> deriveColumns(
            LogService log, Executor executor, StreamEntry stream, Consumer<String> notices) {
        StreamTable table = stream.table();
        RecordFormat format = RecordFormat.of(table.format());
        if (!table.format().usesRegistry()) {
            return CompletableFuture.completedFuture(formatColumns(
                    table, format.describeSchema(table, stream.schemaHistory(), ByteSlice.EMPTY), notices));
        }
        RegistryClient registry = new RegistryClient(log.getRegistryTransport(), table, table.format());
        return findNewestValue(log, executor, stream)
                .thenCompose(newest -> newest.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> registry.findLatestId(RemoteTopic.extractName(table.topic()))
                                .thenApply(format::createHeader)))
                .thenCompose(value -> registry.resolveSchemas(
                                List.of(ConfluentFormat.readSchemaId(value, 0, value.length)), 0, 0)
                        .thenApply(history -> formatColumns(
                                table, format.describeSchema(table, history, ByteSlice.of(value)), notices)));
    }

    /** Returns the newest value that names a schema. The scan uses a stand-in table, which needs no schema. */
    private static CompletableFuture<Optional<byte[]>> findNewestValue(
            LogService log, Executor executor, StreamEntry stream) {
        StreamTable table = stream.table();
        StreamEntry standIn = stream.withTable(new StreamTable(
                table.name(),
                List.of(new Column("t", SqlType.ofTimestamp(0), false)),
                0,
                0,
                table.topic(),
                DataFormat.JSON,
                null,
                null,
                null,
                table.options()));
        NavigableMap<Long, byte[]> valuesByTimestamp = new TreeMap<>();
        TopicScanner.Visitor visitor = (_, record, _, _) -> {
            if (RecordClassifier.readSchemaId(record) >= 0) {
                valuesByTimestamp.put(
                        record.getTimestampMillis(),
                        Objects.requireNonNull(record.getValue()).copyBytes());
                valuesByTimestamp.headMap(valuesByTimestamp.lastKey()).clear();
            }
        };
        return log.listOffsets(table.topic())
                .thenCompose(offsets -> TopicScanner.scanRanges(
                        log, executor, standIn, TopicSample.selectNewest(offsets, SCANNED_RECORD_COUNT), visitor))
                .thenApply(
                        _ -> Optional.ofNullable(valuesByTimestamp.lastEntry()).map(Map.Entry::getValue));
    }

    private static List<String> formatColumns(StreamTable table, @Nullable FieldType type, Consumer<String> notices) {
        DerivedColumns derivation = new DerivedColumns();
        List<String> columns = type instanceof FieldType.Row row ? derivation.formatFields(row, "", false) : List.of();
        if (columns.isEmpty()) {
            throw new QueryException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "table \"%s\" lists no field of its records, and has no schema from which to derive one; list its columns"
                            .formatted(table.name()));
        }
        if (!derivation.omittedFields.isEmpty()) {
            notices.accept("table \"%s\" omits the fields that have no SQL type: %s"
                    .formatted(table.name(), String.join(", ", derivation.omittedFields)));
        }
        return columns;
    }

    /** A name is quoted only if it must be, so that queries can write it in any case. */
    private List<String> formatFields(FieldType.Row row, String prefix, boolean inArray) {
        List<String> fields = new ArrayList<>();
        row.fields().forEach((name, type) -> {
            String typeText = formatType(type, prefix + name, inArray);
            boolean plain = PLAIN_NAME.matcher(name).matches()
                    && row.fields().keySet().stream()
                                    .filter(name::equalsIgnoreCase)
                                    .count()
                            == 1;
            if (typeText == null) {
                omittedFields.add(prefix + name);
            } else {
                fields.add((plain ? name : SqlScript.quoteIdentifier(name)) + " " + typeText);
            }
        });
        return fields;
    }

    private @Nullable String formatType(FieldType type, String path, boolean inArray) {
        return switch (type) {
            case FieldType.Scalar scalar -> scalar.type().toString();
            case FieldType.Row row -> {
                List<String> fields = formatFields(row, path + ".", inArray);
                yield fields.isEmpty() ? null : "ROW(" + String.join(", ", fields) + ")";
            }
            case FieldType.Array array -> {
                String element = inArray ? null : formatType(array.element(), path, true);
                yield element == null ? null : "ARRAY<" + element + ">";
            }
            case FieldType.Unsupported _ -> null;
        };
    }
}
