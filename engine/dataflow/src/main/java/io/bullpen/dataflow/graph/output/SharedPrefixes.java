package io.bullpen.dataflow.graph.output;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.TypeKind;
import io.bullpen.formats.RecordPrefixes;
import io.bullpen.formats.RowEncoder;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.expression.ExpressionScope;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the queries whose records start with the same key and columns of one batch, whatever filters, joins and OVER
 * calls follow it. While they emit enough rows, each row of the batch is encoded once and the queries copy its bytes.
 */
public final class SharedPrefixes {
    /** Completing a prefix costs about a third as much as encoding a record, so fewer uses would not pay for it. */
    private static final double MIN_USES_PER_ROW = 1.5;

    /** The weight of earlier batches in the two counts. */
    private static final double DECAY = 0.875;

    private static final int MAX_STRING_BYTES = 256;

    private final ExpressionScope scope;
    private final List<Expression> expressions;
    private final BoundColumns fields;
    private final RowEncoder.PrefixEncoder encoder;
    private final Supplier<RecordPrefixes> prefixes;
    private final Supplier<Boolean> encoded;
    private double batchRowCount;
    private double emittedRowCount;

    /** Creates the prefixes with the first {@code columnCount} columns of {@code plan}, for the rows of {@code scope}. */
    SharedPrefixes(PhysicalOperator.Output plan, int columnCount, ExpressionScope scope, RowEncoder recordEncoder) {
        this.scope = scope;
        expressions = Stream.concat(
                        plan.keys().stream(), plan.columns().stream().limit(columnCount))
                .toList();
        fields = new BoundColumns(expressions, scope);
        encoder = recordEncoder.createPrefixEncoder(columnCount);
        prefixes = scope.getBorrower().bindBuffer(RecordPrefixes.class, RecordPrefixes::new);
        encoded = scope.cachePerBatch(this::tryEncodeBatch);
    }

    private boolean tryEncodeBatch() {
        int rowCount = scope.getRowCount();
        boolean profitable = emittedRowCount > MIN_USES_PER_ROW * batchRowCount;
        emittedRowCount *= DECAY;
        batchRowCount = batchRowCount * DECAY + rowCount;
        if (!profitable || fields.hasErrors(rowCount) || hasLongStrings()) {
            return false;
        }
        encoder.encodePrefixes(fields.readVectors(), rowCount, prefixes.get());
        return true;
    }

    /** Returns true if rows that no query emits could make the prefixes of one batch very large. */
    private boolean hasLongStrings() {
        return Arrays.stream(fields.readVectors())
                .anyMatch(field -> field.getType().kind() == TypeKind.VARCHAR
                        && field.getDictionary().getMaxLength() > MAX_STRING_BYTES);
    }

    /** One query's access to the prefixes. */
    public final class View {
        private final BoundColumns suffix;
        private final ResultSizeLimit sizeLimit;
        private final RowEncoder.SuffixEncoder suffixEncoder;
        private final Supplier<int[]> prefixRows;

        /** {@code prefixRows} supplies the index in the shared batch of each row of {@code queryScope}. */
        View(
                PhysicalOperator.Output plan,
                ExpressionScope queryScope,
                RowEncoder recordEncoder,
                Supplier<int[]> prefixRows) {
            this.prefixRows = prefixRows;
            int columnCount = expressions.size() - plan.keys().size();
            suffix = new BoundColumns(
                    plan.columns().subList(columnCount, plan.columns().size()), queryScope);
            sizeLimit = new ResultSizeLimit(
                    plan, column -> (expressions.contains(column) ? scope : queryScope).bind(column));
            suffixEncoder = recordEncoder.createSuffixEncoder(columnCount);
        }

        /** Counts a batch of the query, and returns false if the query has to encode it without the prefixes. */
        boolean tryBeginBatch(int rowCount) {
            boolean available = encoded.get();
            emittedRowCount += rowCount;
            return available
                    && !suffix.hasErrors(rowCount)
                    && !sizeLimit.canBeExceeded()
                    && !sizeLimit.mayNeedSlices(rowCount);
        }

        /** Appends row i of the query's batch to {@code targets[partitions[i]]}, or to the only target. */
        void appendRecords(int rowCount, int @Nullable [] partitions, ByteWriter[] targets) {
            suffixEncoder.completePrefixes(
                    prefixes.get(), prefixRows.get(), suffix.readVectors(), rowCount, partitions, targets);
        }
    }
}
