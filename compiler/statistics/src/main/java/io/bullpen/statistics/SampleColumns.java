package io.bullpen.statistics;

import io.bullpen.data.Column;
import io.bullpen.data.Hashing;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.stateless.FilterOperator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Evaluates expressions and joins on all rows of a sample, with the operators of the workers. */
final class SampleColumns {
    private final int rowCount;

    /** Each has the columns of up to {@link Vector#BATCH_CAPACITY} rows, by name. */
    private final List<Map<String, Vector>> batches = new ArrayList<>();

    /** Keeps the columns of one batch, whose own vectors are valid only while its consumers run. */
    private static final class VectorCopier implements BatchConsumer {
        final List<ColumnReader> readers = new ArrayList<>();
        final List<Vector> copies = new ArrayList<>();

        @Override
        public void acceptBatch(int rowCount) {
            int[] rows = IntStream.range(0, rowCount).toArray();
            for (ColumnReader reader : readers) {
                Vector source = reader.read();
                copies.add(new Vector(source.getType()));
                copies.getLast().gather(source, rows, rowCount);
            }
        }
    }

    SampleColumns(StreamSample sample) {
        rowCount = sample.rows().size();
        List<Column> columns = sample.table().columns();
        for (int start = 0; start < rowCount; start += Vector.BATCH_CAPACITY) {
            List<SampledRow> rows = sample.rows().subList(start, start + getBatchSize(batches.size()));
            Map<String, Vector> batch = new HashMap<>();
            for (int index = 0; index < columns.size(); index++) {
                batch.put(columns.get(index).name(), SampledRow.extractColumn(rows, sample.table(), index));
            }
            batches.add(batch);
        }
    }

    boolean canEvaluate(List<Expression> expressions) {
        return Expressions.collectColumns(expressions).stream()
                .allMatch(column -> batches.getFirst().containsKey(column.name()));
    }

    /** Returns the rows for which {@code predicate} is TRUE. */
    BitSet selectRows(Expression predicate) {
        BitSet selected = new BitSet();
        for (int batch = 0; batch < batches.size(); batch++) {
            Vector results = evaluateBatch(batch, List.of(predicate))[0];
            for (int row = 0; row < getBatchSize(batch); row++) {
                selected.set(
                        batch * Vector.BATCH_CAPACITY + row,
                        results.getMark(row) == Vector.PRESENT && results.getWords()[row] != 0);
            }
        }
        return selected;
    }

    /** Adds the columns of {@code join}, whose names are unique to it, and returns the rows that it keeps. */
    BitSet joinRows(PhysicalOperator.LookupJoin join, ReferenceVersion version) {
        List<ColumnReference> joined = IntStream.range(0, join.columnNames().size())
                .mapToObj(index -> new ColumnReference(
                        join.columnNames().get(index),
                        join.table().columns().get(index).type()))
                .toList();
        var outerJoin = new PhysicalOperator.LookupJoin(join.table(), join.keys(), join.columnNames(), true);
        for (int batch = 0; batch < batches.size(); batch++) {
            ExpressionScope scope = createScope(batch);
            ExpressionScope output = scope.deriveScope(scope);
            scope.addConsumer(FilterOperator.ofJoin(outerJoin, () -> version, scope, output));
            VectorCopier copier = new VectorCopier();
            joined.forEach(column -> copier.readers.add(output.bind(column)));
            output.addConsumer(copier);
            scope.acceptBatch(getBatchSize(batch));
            for (int index = 0; index < joined.size(); index++) {
                batches.get(batch).put(joined.get(index).name(), copier.copies.get(index));
            }
        }
        ColumnReference key = joined.get(join.table().primaryKeyIndexes().getFirst());
        BitSet rows = join.outer()
                ? new BitSet()
                : selectRows(new Call(ScalarFunction.IS_NULL, List.of(key), SqlType.BOOLEAN));
        rows.flip(0, rowCount);
        return rows;
    }

    /** Returns the hash by which an exchange would route each row. */
    long[] hashRows(List<Expression> keys) {
        long[] hashes = new long[rowCount];
        long[] batchHashes = new long[Vector.BATCH_CAPACITY];
        for (int batch = 0; batch < batches.size(); batch++) {
            Hashing.hashRows(evaluateBatch(batch, keys), getBatchSize(batch), batchHashes);
            System.arraycopy(batchHashes, 0, hashes, batch * Vector.BATCH_CAPACITY, getBatchSize(batch));
        }
        return hashes;
    }

    private Vector[] evaluateBatch(int batch, List<Expression> expressions) {
        ExpressionScope scope = createScope(batch);
        VectorCopier copier = new VectorCopier();
        expressions.forEach(expression -> copier.readers.add(scope.bind(expression)));
        scope.addConsumer(copier);
        scope.acceptBatch(getBatchSize(batch));
        return copier.copies.toArray(Vector[]::new);
    }

    private ExpressionScope createScope(int batch) {
        return new ExpressionScope(
                column -> () -> Objects.requireNonNull(batches.get(batch).get(((ColumnReference) column).name())));
    }

    private int getBatchSize(int batch) {
        return Math.min(Vector.BATCH_CAPACITY, rowCount - batch * Vector.BATCH_CAPACITY);
    }
}
