package io.bullpen.reference.encoding;

import io.bullpen.data.Column;
import io.bullpen.data.EvaluationError;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.expression.Evaluator;
import io.bullpen.reference.expression.Interpreter;
import io.bullpen.reference.store.CommittedRecord;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decodes the source records of one table, by parsing each record whole and then following the path of each column. */
public final class SourceDecoder {
    private final StreamTable table;
    private final SchemaHistory history;
    private final SortedMap<Integer, Evaluator> computedColumns = new TreeMap<>();
    private final ReferenceFormat.Parser parser;
    private final ReferenceFormat.Parser lenientParser;

    public SourceDecoder(StreamTable table, SchemaHistory history) {
        this.history = history;
        this.table = table;
        parser = ReferenceFormat.of(table.format()).createParser(table, history);
        lenientParser = ReferenceFormat.of(table.format()).createParser(table, history.withLenientEnd(null));
        Interpreter interpreter =
                new Interpreter(table.columns().stream().map(Column::name).toList());
        for (int index = 0; index < table.columns().size(); index++) {
            if (table.sources().get(index) instanceof ColumnSource.Computed(Expression expression)) {
                computedColumns.put(index, interpreter.bindExpression(expression));
            }
        }
    }

    /**
     * Returns the rows of a record: one, or one for each element of its longest ARRAY column.
     *
     * @throws IOException if the value is malformed, or violates a column's type or {@code NOT NULL}
     */
    public List<@Nullable Object[]> decodeRows(int partition, CommittedRecord record) throws IOException {
        try {
            return decodeColumns(partition, record, table.columns().size());
        } catch (IOException failure) {
            for (SchemaHistory.ColumnAddition addition : history.additions().reversed()) {
                try {
                    if (addition.followsRecord(partition, record.offset())) {
                        return decodeColumns(partition, record, addition.firstIndex());
                    }
                } catch (IOException earlierFailure) {
                    failure.addSuppressed(earlierFailure);
                }
            }
            throw failure;
        }
    }

    /** The columns after the first {@code columnCount} are NULL. */
    private List<@Nullable Object[]> decodeColumns(int partition, CommittedRecord record, int columnCount)
            throws IOException {
        byte[] bytes = Objects.requireNonNull(record.value());
        if (history.isMissing(ConfluentRows.readSchemaId(bytes), partition, record.offset())) {
            throw new IOException("the registry did not have the record's schema");
        }
        List<@Nullable FieldValue> legacyFields = history.isLegacyRecord(partition, record.offset())
                ? LegacyFields.parseFields(bytes, table, history)
                : List.of();
        ReferenceFormat.Parser recordParser =
                history.isLenientRecord(partition, record.offset()) ? lenientParser : parser;
        // An Avro table of release 0.1.0 reads its fields by position, and so cannot have gained one.
        FieldValue root =
                !legacyFields.isEmpty() && table.format() == DataFormat.AVRO ? null : recordParser.parseValue(bytes);
        List<@Nullable Object[]> rows = new ArrayList<>(1);
        for (long rowCount = 1; rows.size() < rowCount; ) {
            @Nullable Object[] row = new Object[table.columns().size()];
            for (int index = 0; index < columnCount; index++) {
                ColumnSource source = table.sources().get(index);
                FieldValue value = switch (source) {
                    case ColumnSource.Field(List<PathStep> path) ->
                        index < legacyFields.size() ? legacyFields.get(index) : followPath(root, path, rows.size());
                    case ColumnSource.ArrayLength(List<PathStep> path) -> countElements(followPath(root, path, 0));
                    case ColumnSource.RowNumber _ -> new FieldValue.Integral(BigDecimal.valueOf(rows.size() + 1L));
                    case ColumnSource.Metadata(String key) -> findMetadata(key, partition, record);
                    case ColumnSource.Computed _ -> null;
                };
                row[index] = ColumnValues.convertValue(value, table.columns().get(index), table.timestampUnitNanos());
                if (source instanceof ColumnSource.ArrayLength && row[index] instanceof Long length) {
                    rowCount = Math.max(rowCount, length);
                }
            }
            computeColumns(row, columnCount);
            rows.add(row);
        }
        return rows;
    }

    private void computeColumns(@Nullable Object[] row, int columnCount) throws IOException {
        for (Map.Entry<Integer, Evaluator> column :
                computedColumns.headMap(columnCount).entrySet()) {
            row[column.getKey()] = column.getValue().evaluateRow(row);
            if (row[column.getKey()] instanceof EvaluationError error) {
                throw new IOException("a computed column has the error " + error);
            }
        }
    }

    private static @Nullable FieldValue findMetadata(String key, int partition, CommittedRecord record) {
        return switch (key) {
            case "partition" -> new FieldValue.Integral(BigDecimal.valueOf(partition));
            case "offset" -> new FieldValue.Integral(BigDecimal.valueOf(record.offset()));
            case "timestamp" ->
                record.timestampMillis() < 0
                        ? null
                        : new FieldValue.Time(
                                BigDecimal.valueOf(record.timestampMillis()).movePointRight(6));
            default -> {
                byte[] bytes =
                        key.equals("key") ? record.key() : record.headers().get(key.replaceFirst("headers.", ""));
                yield bytes == null ? null : FieldValue.ofUtf8(bytes);
            }
        };
    }

    private static @Nullable FieldValue countElements(@Nullable FieldValue array) throws IOException {
        if (array == null) {
            return null;
        }
        int length = listElements(array).size();
        if (length > StreamTable.MAX_ARRAY_LENGTH) {
            throw new IOException("an array has " + length + " elements");
        }
        return new FieldValue.Integral(BigDecimal.valueOf(length));
    }

    private static @Nullable FieldValue followPath(@Nullable FieldValue root, List<PathStep> path, int rowIndex)
            throws IOException {
        FieldValue value = root;
        for (PathStep step : path) {
            if (value != null) {
                value = switch (step) {
                    case PathStep.Member member -> findMember(value, member);
                    case PathStep.Element(int index) -> findElement(value, index);
                    case PathStep.EachElement _ -> findElement(value, rowIndex);
                };
            }
        }
        return value;
    }

    private static @Nullable FieldValue findElement(FieldValue array, int index) throws IOException {
        List<@Nullable FieldValue> elements = listElements(array);
        return index < elements.size() ? elements.get(index) : null;
    }

    private static List<@Nullable FieldValue> listElements(FieldValue value) throws IOException {
        if (!(value instanceof FieldValue.Sequence sequence)) {
            throw new IOException(value + " is not an array");
        }
        return sequence.elements();
    }

    static @Nullable FieldValue findMember(FieldValue value, PathStep.Member step) throws IOException {
        if (!(value instanceof FieldValue.Struct struct)) {
            throw new IOException(value + " is not an object");
        }
        for (FieldValue.Member member : struct.members().reversed()) {
            if (member.name().equals(step.name())) {
                return member.value();
            }
        }
        List<FieldValue.Member> matches = struct.members().stream()
                .filter(member -> member.aliases().contains(step.name()))
                .toList();
        if (matches.isEmpty() && !step.exact() && !struct.map()) {

            matches = struct.members().stream()
                    .filter(member -> equalsIgnoringAsciiCase(member.name(), step.name()))
                    .toList();
        }
        if (matches.stream().map(FieldValue.Member::name).distinct().count() > 1) {
            throw new IOException("several fields match " + step.name());
        }
        return matches.isEmpty() ? null : matches.getLast().value();
    }

    /** The pattern, unlike equalsIgnoreCase, ignores only the case of ASCII letters. */
    static boolean equalsIgnoringAsciiCase(String left, String right) {
        return left.equalsIgnoreCase(right) && left.matches("(?i)" + Pattern.quote(right));
    }
}
