package io.bullpen.lifecycle.source;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.source.TopicScanner;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.formats.RecordFormat;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.StreamTable;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Finds the columns whose declaration does not suit the accepted records of a sample. */
final class ColumnSample {
    private static final int EXTRA_SCALE = 9;

    private final StreamTable table;
    private final BitSet filledColumns = new BitSet();
    /** By column index, a sampled value that has more fractional digits than the column. */
    private final SortedMap<Integer, BigDecimal> roundedValues = new TreeMap<>();

    private int rowCount;

    private ColumnSample(StreamTable table) {
        this.table = table;
    }

    /** Sends a notice for each column that is always NULL in {@code ranges}, or that rounds a value there. */
    static CompletableFuture<Void> checkColumns(
            LogService log, Executor executor, StreamEntry stream, List<OffsetRange> ranges, Consumer<String> notices) {
        StreamTable table = stream.table();
        ColumnSample sample = new ColumnSample(table);
        // In a schema that is derived from the columns, another scale would change the meaning of the bytes.
        StreamEntry widened = hasDerivedSchema(table)
                ? stream
                : stream.withTable(table.withColumns(widenColumns(table), table.sources()));
        Vector[] row = TopicScanner.createColumns(widened);
        TopicScanner.Visitor visitor = (_, _, kind, _) -> {
            if (kind == RecordClassifier.Kind.ROW) {
                sample.addRow(row);
            }
        };
        return TopicScanner.scanRanges(log, executor, widened, ranges, row, visitor)
                .thenRun(() -> sample.reportColumns(notices));
    }

    private static boolean hasDerivedSchema(StreamTable table) {
        return RecordFormat.of(table.format()).formatSourceSchema(table) != null;
    }

    /** An expression is compiled for the declared types, so its columns keep them. */
    private static List<Column> widenColumns(StreamTable table) {
        Set<String> fixedNames = new HashSet<>();
        for (int index = 0; index < table.columns().size(); index++) {
            if (table.sources().get(index) instanceof ColumnSource.Computed(Expression expression)) {
                fixedNames.add(table.columns().get(index).name());
                Expressions.collectColumns(expression).forEach(column -> fixedNames.add(column.name()));
            }
        }
        return table.columns().stream()
                .map(column -> fixedNames.contains(column.name()) ? column : widenScale(column))
                .toList();
    }

    private static Column widenScale(Column column) {
        int scale = Math.min(column.type().scale() + EXTRA_SCALE, SqlType.MAX_DECIMAL_PRECISION);
        return column.type().kind() == TypeKind.DECIMAL
                ? new Column(column.name(), SqlType.ofDecimal(SqlType.MAX_DECIMAL_PRECISION, scale), column.nullable())
                : column;
    }

    private void addRow(Vector[] row) {
        rowCount++;
        for (int index = 0; index < row.length; index++) {
            Object value = row[index].getObject(0);
            if (value != null) {
                filledColumns.set(index);
            }
            if (value instanceof BigDecimal decimal
                    && decimal.stripTrailingZeros().scale()
                            > table.columns().get(index).type().scale()) {
                roundedValues.putIfAbsent(index, decimal.stripTrailingZeros());
            }
        }
    }

    private void reportColumns(Consumer<String> notices) {
        for (int index = 0; index < table.columns().size() && rowCount > 0; index++) {
            if (!filledColumns.get(index)) {
                notices.accept(
                        "column \"%s\" is NULL in all %d records sampled from topic \"%s\"; check its name against the records' fields"
                                .formatted(table.columns().get(index).name(), rowCount, table.topic()));
            }
        }
        if (rowCount > 0 && hasDerivedSchema(table)) {
            notices.accept(
                    "table \"%s\" reads fields by position; unless the producer uses the schema that DESCRIBE shows, give its schema in 'avro-schema'"
                            .formatted(table.name()));
        }
        roundedValues.forEach((index, value) -> {
            Column column = table.columns().get(index);
            notices.accept("column \"%s\" is %s, which rounds the sampled value %s; raise its scale to keep every digit"
                    .formatted(column.name(), column.type(), value.toPlainString()));
        });
    }
}
