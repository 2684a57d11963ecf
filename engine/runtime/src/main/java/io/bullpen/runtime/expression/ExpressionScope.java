package io.bullpen.runtime.expression;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Lambda;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Origin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The expressions over one operator's output. It passes each batch to its consumers, and evaluates an expression when
 * the first of them reads it. The scope after a filter or a join evaluates nothing, and selects rows of its origin.
 */
public final class ExpressionScope implements BatchScope, BatchConsumer {
    private final InputBinder source;
    private final Set<Shortcut> shortcuts;
    private final BufferPool pool;
    private final BufferPool.Borrower borrower;
    private final List<BufferPool.Borrower> activeBorrowers = new ArrayList<>();
    private final List<Runnable> finishActions = new ArrayList<>(0);
    private final Map<Expression, ScopeColumn> columns = new HashMap<>();
    private final Map<Object, Object> sharedObjects = new HashMap<>();
    private final Map<Object, PredicateGroup> openGroups = new HashMap<>();
    private FilteredRows origin;
    private BatchConsumer[] consumers = {};
    private long batchNumber;
    private int rowCount;
    private int bufferedColumnCount;

    /** The ways to avoid an evaluation per row. Each evaluates the remaining rows in a scope that lacks it. */
    enum Shortcut {
        DISTINCT_STRINGS,
        ESTIMATES
    }

    /** Creates a scope in which {@code source} resolves the columns. */
    public ExpressionScope(InputBinder source) {
        this(source, new BufferPool());
    }

    public ExpressionScope(InputBinder source, BufferPool pool) {
        this(source, EnumSet.allOf(Shortcut.class), pool);
    }

    ExpressionScope(InputBinder source, Set<Shortcut> shortcuts, BufferPool pool) {
        this.source = source;
        this.shortcuts = shortcuts;
        this.pool = pool;
        borrower = pool.createBorrower();
        origin = new FilteredRows(this, null, List.of());
    }

    /** Returns the scope of another operator of the same task, which shares the {@link BufferPool}. */
    public ExpressionScope deriveScope(InputBinder otherSource) {
        return new ExpressionScope(otherSource, shortcuts, pool);
    }

    ExpressionScope deriveExactScope(InputBinder otherSource) {
        return new ExpressionScope(otherSource, Set.of(Shortcut.DISTINCT_STRINGS), pool);
    }

    /**
     * Makes this new scope the rows of {@code input} that pass {@code filters}, which are bound in the input's
     * {@link #getOriginScope}. Returns the consumer of the input's batches.
     */
    public BatchConsumer selectRowsOf(ExpressionScope input, List<RowFilter> filters) {
        origin = new FilteredRows(input.getOriginScope(), input.origin, filters);
        return _ -> {
            if (origin.readRowCount() > 0) {
                acceptBatch(origin.readRowCount());
                origin.releaseRows();
            }
        };
    }

    @Override
    public Origin getOrigin() {
        return origin;
    }

    public ExpressionScope getOriginScope() {
        return origin.getScope();
    }

    @Override
    public BufferPool getPool() {
        return pool;
    }

    @Override
    public BufferPool.Borrower getBorrower() {
        return borrower;
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    public void addConsumer(BatchConsumer consumer) {
        consumers = Arrays.copyOf(consumers, consumers.length + 1);
        consumers[consumers.length - 1] = consumer;
    }

    @Override
    public void acceptBatch(int batchRowCount) {
        beginBatch(batchRowCount);
        for (BatchConsumer consumer : consumers) {
            consumer.acceptBatch(batchRowCount);
        }
        finishBatch();
    }

    @Override
    public int getMaxRowCount() {
        return pool.getBatchLimit().getMaxRowCount();
    }

    @Override
    public ColumnReader bind(Expression expression) {
        return bindColumn(expression);
    }

    /** Adds a column that the source lacks. */
    public void defineColumn(ColumnReference column, ColumnReader reader) {
        columns.putIfAbsent(column, new ScopeColumn(this, column, reader, pool.createBorrower()));
    }

    /** Returns a filter that keeps the rows for which {@code predicate} is TRUE, and reports its errors. */
    public RowFilter bindPredicate(Expression predicate, RowErrorListener errorListener) {
        RowFilter filter = new ColumnFilter(this, predicate, /* predicate= */ true, errorListener);
        Optional<SharedPredicate> shared = share(
                List.of(SharedPredicate.class, predicate),
                () -> Optional.ofNullable(bindMaskPredicate(predicate)).map(test -> new SharedPredicate(this, test)));
        if (shared.isPresent()) {
            return shared.get().bindFilter(filter);
        }
        List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
        return conjuncts.size() > 1 ? new ConjunctionFilter(this, conjuncts, filter) : filter;
    }

    /** Returns a filter that removes and reports the rows in which {@code expression} is an error. */
    public RowFilter bindErrorCheck(Expression expression, RowErrorListener errorListener) {
        return new ColumnFilter(this, expression, /* predicate= */ false, errorListener);
    }

    @Override
    @SuppressWarnings("unchecked") // The key determines the class.
    public <T> T share(Object key, Supplier<T> factory) {
        // A factory may share other objects, which computeIfAbsent does not allow.
        T shared = (T) sharedObjects.get(key);
        if (shared == null) {
            shared = factory.get();
            sharedObjects.put(key, shared);
        }
        return shared;
    }

    @Override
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

    @Override
    public void runAfterConsumers(Runnable action) {
        finishActions.add(action);
    }

    void beginBatch(int batchRowCount) {
        rowCount = batchRowCount;
        batchNumber++;
    }

    void finishBatch() {
        while (!finishActions.isEmpty()) {
            finishActions.removeLast().run();
        }
        borrower.returnBuffers();
        while (!activeBorrowers.isEmpty()) {
            activeBorrowers.removeLast().returnBuffers();
        }
    }

    void returnAfterBatch(BufferPool.Borrower columnBorrower) {
        activeBorrowers.add(columnBorrower);
    }

    long getBatchNumber() {
        return batchNumber;
    }

    ScopeColumn bindColumn(Expression expression) {
        // Creating a reader binds its arguments, which computeIfAbsent does not allow.
        ScopeColumn column = columns.get(expression);
        if (column == null) {
            BufferPool.Borrower columnBorrower = pool.createBorrower();
            ColumnReader reader = createReader(expression, columnBorrower.bindVector(expression.type()));
            column = new ScopeColumn(this, expression, reader, columnBorrower);
            columns.put(expression, column);
            // Most literals become parameters of loops, and most conditions become masks.
            if (!(expression instanceof Literal) && expression.type().kind() != TypeKind.BOOLEAN) {
                pool.getBatchLimit().addColumn(++bufferedColumnCount);
            }
        }
        return column;
    }

    private @Nullable MaskPredicate bindMaskPredicate(Expression predicate) {
        ColumnReference column = findOnlyStringColumn(predicate);
        if (column != null) {
            return bindStringPredicate(column, predicate);
        }
        if (predicate instanceof Call call && MembershipPredicates.supportsPredicate(call)) {
            Expression operand = call.arguments().getFirst();
            return findOpenGroup(operand, () -> new MembershipPredicates(this, operand))
                    .bindPredicate(predicate);
        }
        return bindColumn(predicate).isEstimatedComparison() ? null : ThresholdPredicate.bindPredicate(this, predicate);
    }

    private MaskPredicate bindStringPredicate(ColumnReference column, Expression predicate) {
        MaskPredicate general = findOpenGroup(
                        column, () -> new StringPredicates(this, column, bindDistinctStrings(column)))
                .bindPredicate(predicate);
        if (!StringMemberships.supportsPredicate(predicate, column)) {
            return general;
        }
        MaskPredicate membership = findOpenGroup(
                        List.of(StringMemberships.class, column), () -> new StringMemberships(this, column))
                .bindPredicate(predicate);
        return mask -> membership.tryKeepRows(mask) || general.tryKeepRows(mask);
    }

    private PredicateGroup findOpenGroup(Object key, Supplier<PredicateGroup> factory) {
        return openGroups.compute(key, (_, group) -> group == null || group.isClosed() ? factory.get() : group);
    }

    private DistinctStrings bindDistinctStrings(ColumnReference column) {
        return share(
                List.of(DistinctStrings.class, column),
                () -> new DistinctStrings(this, bind(column), borrower.bindIndexArray()));
    }

    private ColumnReader createReader(Expression expression, Supplier<Vector> resultBuffer) {
        return switch (expression) {
            case Literal literal -> new LiteralReader(this, literal);
            case Lambda _ -> throw new IllegalArgumentException("a lambda has no value outside APPLY");
            case Expression _ when !equals(origin.getScope()) -> new SelectedColumn(origin, expression, resultBuffer);
            case ColumnReference column -> source.bind(column);
            case Call call -> createCallReader(call, resultBuffer);
        };
    }

    private ColumnReader createCallReader(Call call, Supplier<Vector> resultBuffer) {
        ColumnReference column = findOnlyStringColumn(call);
        if (column != null) {
            return new CachedStringExpression(this, bindDistinctStrings(column), call);
        }
        if (call.function() == ScalarFunction.APPLY) {
            return new ApplicationReader(this, call, resultBuffer);
        }
        if (BranchReader.supportsCall(call)) {
            return new BranchReader(this, call, resultBuffer);
        }
        ColumnReader general;
        if (shortcuts.contains(Shortcut.ESTIMATES) && EstimatedComparison.canDecide(call)) {
            EstimatedComparison estimated = new EstimatedComparison(this, call, resultBuffer);
            if (estimated.avoidsSlowEvaluation()) {
                return estimated;
            }
            general = estimated;
        } else {
            general = new KernelReader(this, call, resultBuffer);
        }
        return Fusion.isFusible(call) ? new FusedExpression(this, call, general, resultBuffer) : general;
    }

    private @Nullable ColumnReference findOnlyStringColumn(Expression expression) {
        List<ColumnReference> read = List.copyOf(Expressions.collectColumns(expression));
        return shortcuts.contains(Shortcut.DISTINCT_STRINGS)
                        && read.size() == 1
                        && read.getFirst().type().kind() == TypeKind.VARCHAR
                ? read.getFirst()
                : null;
    }
}
