package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.logical.InputRequirements.Order;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import java.util.List;

/**
 * The meaning of a query, as a tree of operators whose leaves are streams.
 *
 * <p>Every row has an implicit event time. That of a window result is its window's end minus 1 ns, and window results
 * with equal times are ordered by their group keys, ascending with NULL first.
 *
 * <p>Errors are values, and pass through projections and aggregate results. A row is removed, with one error record,
 * at the first node that finds an error in a predicate, a key, a sort key or an aggregate argument, or else if a
 * result column holds one.
 */
public sealed interface LogicalNode {
    List<LogicalNode> getInputs();

    /** Returns this node over other inputs, which are as many as its own. */
    LogicalNode withInputs(List<LogicalNode> inputs);

    /** Returns an element per input, or none if the node treats each row by itself. */
    default List<InputRequirements> getInputRequirements() {
        return List.of();
    }

    default TimeRequirements getTimeRequirements() {
        return TimeRequirements.NONE;
    }

    /** Returns the leftmost stream. */
    default StreamTable findStream() {
        return this instanceof Scan scan ? scan.table() : getInputs().getFirst().findStream();
    }

    /** Returns the most by which joins have moved the event time of a row that this node produces. */
    default long getDelayNanos() {
        return getInputs().stream().mapToLong(LogicalNode::getDelayNanos).max().orElse(0);
    }

    /** Produces the accepted rows of {@code table}, under the table's column names. */
    @Stored("Scan")
    record Scan(@Stored("table") StreamTable table) implements LogicalNode {
        @Override
        public List<LogicalNode> getInputs() {
            return List.of();
        }

        @Override
        public LogicalNode withInputs(List<LogicalNode> inputs) {
            return this;
        }
    }

    /** Keeps the rows for which {@code predicate} is TRUE. */
    @Stored("Filter")
    record Filter(
            @Stored("input") LogicalNode input,
            @Stored("predicate") Expression predicate) implements LogicalNode {
        @Override
        public List<LogicalNode> getInputs() {
            return List.of(input);
        }

        @Override
        public LogicalNode withInputs(List<LogicalNode> inputs) {
            return new Filter(inputs.getFirst(), predicate);
        }
    }

    /** Produces exactly {@code columns}. */
    @Stored("Project")
    record Project(
            @Stored("input") LogicalNode input,
            @Stored("columns") List<NamedExpression> columns) implements LogicalNode {
        @Override
        public List<LogicalNode> getInputs() {
            return List.of(input);
        }

        @Override
        public LogicalNode withInputs(List<LogicalNode> inputs) {
            return new Project(inputs.getFirst(), columns);
        }
    }

    /**
     * Appends the columns of the reference row whose primary key equals {@code keys}, as {@code columnNames}. The keys
     * have the types of the primary key. Without a match, it appends NULLs if {@code outer}, and else drops the row.
     */
    @Stored("LookupJoin")
    record LookupJoin(
            @Stored("input") LogicalNode input,
            @Stored("table") ReferenceTable table,
            @Stored("keys") List<Expression> keys,
            @Stored("columnNames") List<String> columnNames,
            @Stored("outer") boolean outer)
            implements LogicalNode {
        @Override
        public List<LogicalNode> getInputs() {
            return List.of(input);
        }

        @Override
        public LogicalNode withInputs(List<LogicalNode> inputs) {
            return new LookupJoin(inputs.getFirst(), table, keys, columnNames, outer);
        }
    }

    /**
     * Appends one column per call.
     *
     * @param sessionGapNanos unless 0, no frame extends across a gap of at least this length between the rows of a key
     */
    @Stored("Over")
    record Over(
            @Stored("input") LogicalNode input,
            @Stored("keys") List<Expression> keys,
            @Stored("calls") List<OverCall> calls,

            @Stored(value = "sessionGapNanos", defaultJson = "0")
            long sessionGapNanos)
            implements LogicalNode {
        @Override
        public List<LogicalNode> getInputs() {
            return List.of(input);
        }

        @Override
        public LogicalNode withInputs(List<LogicalNode> inputs) {
            return new Over(inputs.getFirst(), keys, calls, sessionGapNanos);
        }

        @Override
        public List<InputRequirements> getInputRequirements() {
            return List.of(new InputRequirements(keys, Order.SEQUENTIAL, List.of()));
        }

        @Override
        public TimeRequirements getTimeRequirements() {
            return new TimeRequirements(
                    List.of(), calls.stream().map(OverCall::frame).toList());
        }
    }

    /** Produces the keys, the window bounds and the calls, once for each window and key that has a row. */
    @Stored("WindowAggregate")
    record WindowAggregate(
            @Stored("input") LogicalNode input,
            @Stored("window") Window window,
            @Stored("keys") List<NamedExpression> keys,
            @Stored("windowStart") ColumnReference windowStart,
            @Stored("windowEnd") ColumnReference windowEnd,
            @Stored("calls") List<AggregateCall> calls)
            implements LogicalNode {
        @Override
        public List<LogicalNode> getInputs() {
            return List.of(input);
        }

        @Override
        public LogicalNode withInputs(List<LogicalNode> inputs) {
            return new WindowAggregate(inputs.getFirst(), window, keys, windowStart, windowEnd, calls);
        }

        @Override
        public List<InputRequirements> getInputRequirements() {
            return List.of(new InputRequirements(
                    keys.stream().map(NamedExpression::expression).toList(),
                    calls.stream().anyMatch(AggregateCall::dependsOnOrder) ? Order.COMPARED : Order.IGNORED,
                    List.of()));
        }

        @Override
        public TimeRequirements getTimeRequirements() {
            return new TimeRequirements(List.of(window), List.of());
        }
    }

    /**
     * Follows each result of the aggregation {@code input} with a row for each of the next {@code windowCount} windows, until its key
     * has another result. Such a row has the key and its own bounds, and its other input columns are NULL.
     *
     * @param carried columns that are appended to each result, and repeated in the rows that follow it
     */
    @Stored("GapFill")
    record GapFill(
            @Stored("input") LogicalNode input,
            @Stored("windowCount") int windowCount,
            @Stored("carried") List<NamedExpression> carried)
            implements LogicalNode {
        public WindowAggregate getAggregate() {
            return (WindowAggregate) input;
        }

        @Override
        public List<LogicalNode> getInputs() {
            return List.of(input);
        }

        @Override
        public LogicalNode withInputs(List<LogicalNode> inputs) {
            return new GapFill(inputs.getFirst(), windowCount, carried);
        }

        @Override
        public List<InputRequirements> getInputRequirements() {
            // The aggregation already emits the windows of a key in order.
            return List.of(new InputRequirements(
                    getAggregate().keys().stream()
                            .<Expression>map(NamedExpression::toReference)
                            .toList(),
                    Order.IGNORED,
                    List.of()));
        }

        @Override
        public TimeRequirements getTimeRequirements() {
            return TimeRequirements.ofIdleTime(
                    new WindowGrid(getAggregate().window()).getPanes().computeMaxSpanNanos(windowCount));
        }
    }

    /**
     * Is {@link WindowAggregate} for sessions. The session of a key starts at a row, and ends {@code gapNanos} after its last row. Times
     * are first rounded down to the precision of the bounds.
     */
    @Stored("SessionAggregate")
    record SessionAggregate(
            @Stored("input") LogicalNode input,
            @Stored("gapNanos") long gapNanos,
            @Stored("keys") List<NamedExpression> keys,
            @Stored("windowStart") ColumnReference windowStart,
            @Stored("windowEnd") ColumnReference windowEnd,
            @Stored("calls") List<AggregateCall> calls)
            implements LogicalNode {
        @Override
        public List<LogicalNode> getInputs() {
            return List.of(input);
        }

        @Override
        public LogicalNode withInputs(List<LogicalNode> inputs) {
            return new SessionAggregate(inputs.getFirst(), gapNanos, keys, windowStart, windowEnd, calls);
        }

        @Override
        public List<InputRequirements> getInputRequirements() {
            return List.of(new InputRequirements(
                    keys.stream().map(NamedExpression::expression).toList(), Order.SEQUENTIAL, List.of()));
        }

        @Override
        public TimeRequirements getTimeRequirements() {
            return TimeRequirements.ofIdleTime(gapNanos);
        }
    }

    /** Keeps the rows of each window and key whose rank is at most a limit. */
    sealed interface TopN permits WindowTopN, RowTopN {
        List<Expression> keys();

        List<SortKey> order();

        int limit();

        ColumnReference rank();

        RankFunction function();

        LogicalNode withLimit(int newLimit);
    }

    /**
     * Ranks the input rows of each window as {@link WindowTopN} ranks window results, and appends the window's bounds and the rank.
     * These rows are window results, which the rank orders within a key.
     *
     * @param columns the input columns that later nodes may read
     */
    @Stored("RowTopN")
    record RowTopN(
            @Stored("input") LogicalNode input,
            @Stored("window") Window window,
            @Stored("keys") List<Expression> keys,
            @Stored("order") List<SortKey> order,
            @Stored("limit") int limit,
            @Stored("columns") List<ColumnReference> columns,
            @Stored("windowStart") ColumnReference windowStart,
            @Stored("windowEnd") ColumnReference windowEnd,
            @Stored("rank") ColumnReference rank,
            @Stored("function") RankFunction function)
            implements LogicalNode, TopN {
        @Override
        public List<LogicalNode> getInputs() {
            return List.of(input);
        }

        @Override
        public LogicalNode withInputs(List<LogicalNode> inputs) {
            return new RowTopN(
                    inputs.getFirst(), window, keys, order, limit, columns, windowStart, windowEnd, rank, function);
        }

        @Override
        public LogicalNode withLimit(int newLimit) {
            return new RowTopN(input, window, keys, order, newLimit, columns, windowStart, windowEnd, rank, function);
        }

        @Override
        public List<InputRequirements> getInputRequirements() {
            return List.of(new InputRequirements(keys, Order.COMPARED, List.of()));
        }

        @Override
        public TimeRequirements getTimeRequirements() {
            return new TimeRequirements(List.of(window), List.of());
        }
    }

    /**
     * Appends the BIGINT {@code rank} of each result among those of its window and {@code keys}, and keeps the rows
     * whose rank is at most {@code limit}. Rows of one key leave in sorted order, in which ties follow event order.
     */
    @Stored("WindowTopN")
    record WindowTopN(
            @Stored("input") LogicalNode input,
            @Stored("keys") List<Expression> keys,
            @Stored("order") List<SortKey> order,
            @Stored("limit") int limit,
            @Stored("rank") ColumnReference rank,

            @Stored(value = "function", defaultJson = "\"ROW_NUMBER\"")
            RankFunction function)
            implements LogicalNode, TopN {
        @Override
        public List<LogicalNode> getInputs() {
            return List.of(input);
        }

        @Override
        public LogicalNode withInputs(List<LogicalNode> inputs) {
            return new WindowTopN(inputs.getFirst(), keys, order, limit, rank, function);
        }

        @Override
        public LogicalNode withLimit(int newLimit) {
            return new WindowTopN(input, keys, order, newLimit, rank, function);
        }

        @Override
        public List<InputRequirements> getInputRequirements() {
            return List.of(new InputRequirements(keys, Order.SEQUENTIAL, order));
        }
    }

    /** Produces the rows of all {@code inputs}, which have equal columns. Rows with equal times are in the order of the inputs. */
    @Stored("Union")
    record Union(@Stored("inputs") List<LogicalNode> inputs) implements LogicalNode {
        @Override
        public List<LogicalNode> getInputs() {
            return inputs;
        }

        @Override
        public LogicalNode withInputs(List<LogicalNode> newInputs) {
            return new Union(newInputs);
        }

        @Override
        public TimeRequirements getTimeRequirements() {
            return TimeRequirements.MERGED_INPUTS;
        }
    }

    /**
     * Produces the columns of both inputs for each pair of rows that has equal keys without a NULL, lies in {@code range} and
     * satisfies {@code condition}. If {@code outer}, a left row without such a pair gets NULLs. A pair for which
     * {@code condition} is an error is removed, and counts as a match.
     *
     * <p>A result of an inner interval join has the later time of its two rows. Any other has that of its left row plus the
     * delay of {@code range}. Results with equal times are in the order of their left rows, and then of their right rows.
     *
     * @param condition TRUE unless this is an outer interval join
     */
    @Stored("StreamJoin")
    record StreamJoin(
            @Stored("left") LogicalNode left,
            @Stored("right") LogicalNode right,
            @Stored("leftKeys") List<Expression> leftKeys,
            @Stored("rightKeys") List<Expression> rightKeys,
            @Stored("range") JoinRange range,
            @Stored("condition") Expression condition,
            @Stored("outer") boolean outer)
            implements LogicalNode {
        @Override
        public List<LogicalNode> getInputs() {
            return List.of(left, right);
        }

        @Override
        public LogicalNode withInputs(List<LogicalNode> inputs) {
            return new StreamJoin(inputs.getFirst(), inputs.getLast(), leftKeys, rightKeys, range, condition, outer);
        }

        @Override
        public List<InputRequirements> getInputRequirements() {
            return List.of(
                    new InputRequirements(leftKeys, Order.SEQUENTIAL, List.of()),
                    new InputRequirements(rightKeys, Order.SEQUENTIAL, List.of()));
        }

        @Override
        public TimeRequirements getTimeRequirements() {
            return TimeRequirements.MERGED_INPUTS;
        }

        @Override
        public long getDelayNanos() {
            return LogicalNode.super.getDelayNanos() + (outer || range.asOf() ? range.getDelayNanos() : 0);
        }
    }
}
