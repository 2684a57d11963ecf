package io.bullpen.runtime.expression;

import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The expressions over one operator's output. It passes each batch to its consumers, and evaluates an expression when
 * the first of them reads it.
 */
public final class ExpressionScope implements InputBinder, BatchConsumer {
    private final InputBinder source;
    private final Collection<Expression> precomputed;
    private final boolean cachesStrings;
    private final BufferPool pool;
    private final BufferPool.Borrower borrower;

    private final Map<Expression, ScopeColumn> columns = new HashMap<>();

    private final Map<Expression, DistinctStrings> distinctStrings = new HashMap<>();
    private final Map<Expression, PredicateGroup> openGroups = new HashMap<>();
    private BatchConsumer[] consumers = {};
    private long batchNumber;
    private int rowCount;

    /** Creates a scope in which {@code source} resolves the columns and the calls in {@code precomputed}. */
    public ExpressionScope(InputBinder source, Collection<Expression> precomputed) {
        this(source, precomputed, true, new BufferPool());
    }

    ExpressionScope(InputBinder source, Collection<Expression> precomputed, boolean cachesStrings, BufferPool pool) {
        this.source = source;
        this.precomputed = precomputed;
        this.cachesStrings = cachesStrings;
        this.pool = pool;
        borrower = pool.createBorrower();
    }

    /** Returns the scope of another operator of the same task, which shares the {@link BufferPool}. */
    public ExpressionScope deriveScope(InputBinder otherSource, Collection<Expression> otherPrecomputed) {
        return new ExpressionScope(otherSource, otherPrecomputed, cachesStrings, pool);
    }

    @Override
    public BufferPool getPool() {
        return pool;
    }

    /** Returns the borrower whose buffers are returned after each batch. */
    public BufferPool.Borrower getBorrower() {
        return borrower;
    }

    public void addConsumer(BatchConsumer consumer) {
        consumers = Arrays.copyOf(consumers, consumers.length + 1);
        consumers[consumers.length - 1] = consumer;
    }

    @Override
    public void acceptBatch(int rowCount) {
        this.rowCount = rowCount;
        batchNumber++;
        for (BatchConsumer consumer : consumers) {
            consumer.acceptBatch(rowCount);
        }
        borrower.returnBuffers();
    }

    @Override
    public ColumnReader bind(Expression expression) {
        return bindColumn(expression);
    }

    ScopeColumn bindColumn(Expression expression) {
        // Creating a reader binds its arguments, which computeIfAbsent does not allow.
        ScopeColumn column = columns.get(expression);
        if (column == null) {
            column = new ScopeColumn(this, createReader(expression, borrower));
            columns.put(expression, column);
        }
        return column;
    }

    /** Returns the distinct values of a VARCHAR expression. */
    DistinctStrings bindDistinctStrings(Expression expression) {
        ColumnReader reader = bind(expression);
        return distinctStrings.computeIfAbsent(
                expression, _ -> new DistinctStrings(this, reader, borrower.bindIndexArray()));
    }

    /** Returns a selector of the rows for which {@code predicate} is TRUE. */
    public RowSelector bindPredicate(Expression predicate, RowErrorListener errorListener) {
        BufferPool.Borrower conditionBorrower = pool.createBorrower();
        RowSelector selector = new PredicateSelector(
                createReader(predicate, conditionBorrower), conditionBorrower, pool, errorListener);
        ColumnReference column = findOnlyStringColumn(predicate);
        if (column == null) {
            return selector;
        }
        PredicateGroup group = openGroups.get(column);
        if (group == null || group.isFull()) {
            group = new PredicateGroup(this, bindDistinctStrings(column));
            openGroups.put(column, group);
        }
        return group.addPredicate(predicate, selector);
    }

    long getBatchNumber() {
        return batchNumber;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns a supplier that runs {@code computation} at most once per batch. */
    public <T> Supplier<T> cachePerBatch(Supplier<T> computation) {
        return new Supplier<>() {
            private long cachedBatchNumber;
            private @Nullable T value;

            @Override
            public T get() {
                if (value == null || cachedBatchNumber != batchNumber) {
                    value = computation.get();
                    cachedBatchNumber = batchNumber;
                }
                return value;
            }
        };
    }

    private ColumnReader createReader(Expression expression, BufferPool.Borrower resultBorrower) {
        return switch (expression) {
            case ColumnReference column -> source.bind(column);
            case Literal literal -> new LiteralReader(this, literal);
            case Call call -> precomputed.contains(call) ? source.bind(call) : createCallReader(call, resultBorrower);
        };
    }

    private ColumnReader createCallReader(Call call, BufferPool.Borrower resultBorrower) {
        ColumnReference column = findOnlyStringColumn(call);
        if (column != null) {
            return new CachedStringExpression(this, bindDistinctStrings(column), call);
        }
        ColumnReader general = new KernelReader(this, call);
        return Fusion.isFusible(call)
                ? new FusedExpression(this, call, general, resultBorrower.bindVector(call.type()))
                : general;
    }

    private @Nullable ColumnReference findOnlyStringColumn(Expression expression) {
        List<ColumnReference> columns = List.copyOf(Expressions.collectColumns(expression));
        return cachesStrings && columns.size() == 1 && columns.getFirst().type().kind() == TypeKind.VARCHAR
                ? columns.getFirst()
                : null;
    }
}
