package io.bullpen.lifecycle.feed;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.FeedDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the change in a record's value, which is a row or a Debezium event. The decoders of streams read it, as {@link #getStream}. */
final class ValueLayout {
    /** Debezium's substitute for a large value that an update has not changed. */
    private static final String UNAVAILABLE_VALUE = "__debezium_unavailable_value";

    private final ReferenceTable table;
    private final StreamTable source;
    private final List<Column> columns = new ArrayList<>();
    private final List<ColumnSource> sources = new ArrayList<>();
    private final List<Envelope> envelopes = new ArrayList<>();

    /** The indexes of the columns that read one place at which a Debezium event can be. */
    private record Envelope(int operationIndex, List<Integer> beforeKeyIndexes, List<Integer> afterIndexes) {}

    /** Removes the row with {@code deletedKey}, and then stores {@code row}. */
    record RowChange(
            @Nullable List<Object> deletedKey, @Nullable List<@Nullable Object> row) {}

    ValueLayout(ReferenceTable table, StreamTable source) {
        this.table = table;
        this.source = source;
        if (FeedDefinition.hasEnvelope(source)) {
            addEnvelope(List.of());
            // Kafka Connect's JsonConverter wraps an event unless schemas.enable is false.
            if (source.format() == DataFormat.JSON) {
                addEnvelope(List.of("payload"));
            }
        } else {
            columns.addAll(table.columns());
            sources.addAll(source.sources());
        }
        columns.add(new Column("$time", SqlType.ofTimestamp(3), true));
        sources.add(new ColumnSource.Computed(Literal.of(0L, SqlType.ofTimestamp(3))));
    }

    static ColumnSource.Field createField(List<String> prefix, List<PathStep> path) {
        return new ColumnSource.Field(Stream.concat(
                        prefix.stream().map(name -> new PathStep.Member(name, true)), path.stream())
                .toList());
    }

    /** Returns row 0 of the {@code vectors} at {@code indexes}. */
    static List<@Nullable Object> readValues(Vector[] vectors, List<Integer> indexes) {
        List<@Nullable Object> values = new ArrayList<>(indexes.size());
        indexes.forEach(index -> values.add(vectors[index].getObject(0)));
        return values;
    }

    /** Returns {@code values} unless one is NULL. */
    static @Nullable List<Object> toKey(List<@Nullable Object> values) {
        return values.contains(null) ? null : List.copyOf(values);
    }

    StreamTable getStream() {
        return new StreamTable(
                source.name(),
                columns,
                columns.size() - 1,
                0,
                source.topic(),
                source.format(),
                null,
                source.timestampUnitNanos(),
                null,
                source.options(),
                sources);
    }

    /** Returns the change in row 0 of {@code vectors}. */
    RowChange readChange(Vector[] vectors) throws InvalidChangeException {
        if (envelopes.isEmpty()) {
            return new RowChange(null, readValues(vectors, listColumnIndexes()));
        }
        Envelope envelope = envelopes.stream()
                .filter(candidate -> vectors[candidate.operationIndex()].getObject(0) != null)
                .findFirst()
                .orElseThrow(
                        () -> new InvalidChangeException("the value has no field \"op\", so it is no Debezium event"));
        String operation = String.valueOf(vectors[envelope.operationIndex()].getObject(0));
        List<Object> oldKey = toKey(readValues(vectors, envelope.beforeKeyIndexes()));
        if (operation.equals("d") && oldKey == null) {
            throw new InvalidChangeException("the field \"before\" of the deletion lacks the primary key");
        }
        return switch (operation) {
            case "c", "r", "u" -> new RowChange(oldKey, checkRow(readValues(vectors, envelope.afterIndexes())));
            case "d" -> new RowChange(oldKey, null);
            default -> throw new InvalidChangeException("\"op\" is \"%s\", and not c, r, u or d".formatted(operation));
        };
    }

    private List<@Nullable Object> checkRow(List<@Nullable Object> row) throws InvalidChangeException {
        for (int index = 0; index < row.size(); index++) {
            Column column = table.columns().get(index);
            if (row.get(index) == null && !column.nullable()) {
                throw new InvalidChangeException("the field \"after\" lacks column \"%s\"".formatted(column.name()));
            }
            if (UNAVAILABLE_VALUE.equals(row.get(index))) {
                throw new InvalidChangeException(
                        "the event omits the value of column \"%s\"; set REPLICA IDENTITY FULL on the source table"
                                .formatted(column.name()));
            }
        }
        return row;
    }

    private void addEnvelope(List<String> prefix) {
        int operationIndex = addColumn("op", SqlType.VARCHAR, createField(append(prefix, "op"), List.of()));
        envelopes.add(new Envelope(
                operationIndex,
                addColumns(append(prefix, "before"), table.primaryKeyIndexes()),
                addColumns(append(prefix, "after"), listColumnIndexes())));
    }

    private List<Integer> addColumns(List<String> prefix, List<Integer> indexes) {
        List<Integer> added = new ArrayList<>();
        for (int index : indexes) {
            Column column = table.columns().get(index);
            ColumnSource declared = source.sources().get(index);
            added.add(addColumn(
                    String.join(".", append(prefix, column.name())),
                    column.type(),
                    declared instanceof ColumnSource.Field field ? createField(prefix, field.path()) : declared));
        }
        return Collections.unmodifiableList(added);
    }

    private int addColumn(String name, SqlType type, ColumnSource columnSource) {
        columns.add(new Column(name, type, true));
        sources.add(columnSource);
        return columns.size() - 1;
    }

    private List<Integer> listColumnIndexes() {
        return IntStream.range(0, table.columns().size()).boxed().toList();
    }

    private static List<String> append(List<String> names, String name) {
        return Stream.concat(names.stream(), Stream.of(name)).toList();
    }
}
