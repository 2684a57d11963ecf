package io.bullpen.plan.physical;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link PhysicalNode} does. There is no projection: expressions are inlined, and a column is computed or
 * exchanged only if a later operator binds it. The name of a computed column is derived from its meaning, so it also
 * identifies that column's state from one plan to the next.
 *
 * <p>A row removed for an error is reported to every query whose output is downstream of the node that removes it.
 */
public sealed interface PhysicalOperator {
    /** The event time of a row, which every operator provides. */
    ColumnReference TIME = new ColumnReference("$time", SqlType.ofTimestamp(9));

    /** The {@code Position} sequence of a row, which every operator provides. It is negative for a window result. */
    ColumnReference SEQUENCE = new ColumnReference("$sequence", SqlType.BIGINT);

    /** Produces the accepted rows of the task's source partitions, in no particular order. */
    record Scan(StreamTable table) implements PhysicalOperator {}

    /** Keeps or removes each row as it arrives, so it requires no grouping or order, and preserves both. */
    sealed interface RowWise extends PhysicalOperator {}

    /** Keeps state for each value of its keys, which checkpoints store under an ID. */
    sealed interface Stateful extends PhysicalOperator {
        default String getStateId(String nodeId) {
            return nodeId;
        }

        /** Returns where the state of a key lives. Its expressions are among the operator's keys. */
        Routing placement();

        /** Returns what the state holds. An operator with the same node ID needs no further state if it lists nothing else. */
        List<?> listStateParts();
    }

    /** Keeps the rows for which {@code predicate} is TRUE, and reports those for which it is an error. */
    record Filter(Expression predicate) implements RowWise {}

    /** Removes and reports rows with an error in {@code expressions}, so that keys and arguments hold none. */
    record ErrorFilter(List<Expression> expressions) implements RowWise {}

    /**
     * May remove any row that {@code limit} others with the same epoch-aligned pane and {@code keys} precede by {@code sortKey}, which is
     * no string. Any subset of the rows, in any order, can prove that, so it runs before a Top-N's rows are exchanged and sorted.
     */
    record RankFilter(List<Expression> keys, SortKey sortKey, int limit, long paneNanos) implements RowWise {}

    /**
     * Makes the rows of each batch with equal {@code keys} adjacent, and keeps their order. Unlike the other operators of its kind
     * it changes the order between keys, so only panes and their filters follow it.
     */
    record TileSort(SortColumns keys) implements RowWise {}

    /**
     * Columns by which rows are brought together for speed alone, so that no result depends on it.
     *
     * @param joins supply the joined ones among {@code columns}, and remove no row
     */
    record SortColumns(List<Expression> columns, List<LookupJoin> joins) {}

    /** Has the meaning of the logical lookup join. */
    record LookupJoin(ReferenceTable table, List<Expression> keys, List<String> columnNames, boolean outer)
            implements RowWise {}

    /**
     * Moves rows between tasks, merges them into order, or both. It ends a stage.
     *
     * @param routing null if every row stays in its task
     * @param order null if no order is required
     * @param slicing the source rows that are routed by time instead of by {@code routing}, if any. An {@link Over} in
     *     the next stage exchanges the boundaries of their slices, which delays it by two stages.
     */
    record Exchange(
            @Nullable Routing routing,
            @Nullable MergeOrder order,
            @Nullable Slicing slicing) implements PhysicalOperator {
        public Exchange(@Nullable Routing routing, @Nullable MergeOrder order) {
            this(routing, order, null);
        }

        public boolean splitsJoin() {
            return slicing != null && slicing.joinSide() != Slicing.JoinSide.NONE;
        }

        /**
         * Returns equal values for the exchanges of {@code input} that send each row once for all. Each then only groups the rows
         * by its own keys. Those with tie breakers assign sequences, and those that split a join have slices of their own, so they share nothing.
         */
        public Object createChannelKey(Object input) {
            return (order == null || order.tieBreakers().isEmpty()) && !splitsJoin()
                    ? Arrays.asList(input, routing, Slicing.ALL_ROWS.equals(slicing))
                    : List.of(input, this);
        }
    }

    /**
     * Rows with equal {@code keys} are adjacent within a step, and ordered by time and sequence. For window results,
     * {@code tieBreakers} replace the sequence, and the merge assigns increasing negative sequences.
     *
     * @param clusters if not null, columns that {@code keys} determine, and by which the keys follow one another
     */
    record MergeOrder(
            List<Expression> keys,
            List<SortKey> tieBreakers,
            @Nullable SortColumns clusters) {
        public MergeOrder(List<Expression> keys, List<SortKey> tieBreakers) {
            this(keys, tieBreakers, null);
        }

        /** Returns the columns that are constant within the rows of a key. */
        public List<Expression> listRunColumns() {
            return clusters == null ? keys : WholeKey.uniteLists(keys, clusters.columns());
        }

        public MergeOrder withClusters(SortColumns newClusters) {
            return new MergeOrder(keys, tieBreakers, newClusters);
        }
    }

    /**
     * Appends one column per call. Requires the {@link MergeOrder} of {@code keys}, and preserves it.
     *
     * @param keyTimeoutNanos a key without a row for longer than this never has another; {@code Long.MAX_VALUE} if any may
     * @param groupId names the state. Operators with the same one share it, and differ only in their calls and preceding filters.
     * @param demands by the name of a call, a predicate on the keys outside of which its results may be NULL, if there is one
     */
    record Over(
            List<Expression> keys,
            List<StartedCall> calls,
            Routing placement,
            long keyTimeoutNanos,
            String groupId,
            Map<String, Expression> demands)
            implements Stateful {
        @Override
        public String getStateId(String nodeId) {
            return groupId;
        }

        @Override
        public List<?> listStateParts() {
            return calls;
        }

        /** Returns how long a row can stay in a frame, or {@code Long.MAX_VALUE} if time does not bound that. */
        public long getLongestFrameNanos() {
            return calls.stream()
                    .map(started -> started.call().frame())
                    .mapToLong(frame -> frame.unit() == Frame.Unit.RANGE ? frame.preceding() : Long.MAX_VALUE)
                    .reduce(0, Math::max);
        }

        /** Returns how long after its last row the state of a key can affect a result. */
        public long getRetentionNanos() {
            return Math.min(keyTimeoutNanos, getLongestFrameNanos());
        }
    }

    /** A call whose frames hold no row before {@code startNanos}, the time at which it enters the plan. */
    record StartedCall(OverCall call, long startNanos) {}

    /**
     * Produces the keys and a partial aggregate per call, for each key and epoch-aligned pane, with a time inside the
     * pane. It emits a pane when the pane ends, and every open pane at a cut, so it has no state to checkpoint.
     *
     * @param combining true if the input rows are themselves partial aggregates with the calls' names
     * @param ordered true if each key's input is in event order, and partial aggregates omit the positions of values
     * @param owner if not null, the input has split keys, and this routing of the output finds their owners. The
     *     operator then ends a stage, after which each group has one partial aggregate, in the task of its owner.
     */
    record PaneAggregate(
            long paneNanos,
            List<NamedExpression> keys,
            List<AggregateCall> calls,
            boolean combining,
            boolean ordered,
            @Nullable Routing owner)
            implements PhysicalOperator {
        public PaneAggregate(long paneNanos, List<NamedExpression> keys, List<AggregateCall> calls, boolean combining) {
            this(paneNanos, keys, calls, combining, false, null);
        }

        public PaneAggregate withOrderedInput() {
            return new PaneAggregate(paneNanos, keys, calls, combining, true, owner);
        }

        public PaneAggregate withOwner(Routing newOwner) {
            return new PaneAggregate(paneNanos, keys, calls, combining, ordered, newOwner);
        }
    }

    /**
     * Combines the partial aggregates with the calls' names, and emits final windows in the order of their ends.
     *
     * @param ordered true if the partial aggregates come from an ordered {@link PaneAggregate} of the same stage
     * @param pane if not null, the input is that of this operator, which the graph has moved into the merge
     */
    record WindowMerge(
            Window window,
            List<NamedExpression> keys,
            ColumnReference windowStart,
            ColumnReference windowEnd,
            List<AggregateCall> calls,
            Routing placement,
            boolean ordered,
            @Nullable PaneAggregate pane)
            implements Stateful {
        public WindowMerge(
                Window window,
                List<NamedExpression> keys,
                ColumnReference windowStart,
                ColumnReference windowEnd,
                List<AggregateCall> calls,
                Routing placement) {
            this(window, keys, windowStart, windowEnd, calls, placement, false, null);
        }

        @Override
        public List<?> listStateParts() {
            return calls;
        }

        public WindowMerge withOrderedInput() {
            return new WindowMerge(window, keys, windowStart, windowEnd, calls, placement, true, pane);
        }

        public WindowMerge withPane(PaneAggregate fusedPane) {
            return new WindowMerge(window, keys, windowStart, windowEnd, calls, placement, ordered, fusedPane);
        }
    }

    /** Keeps state that the time slices of a key cannot share, so it requires all rows of a key in the task of its owner. */
    sealed interface WholeKey extends Stateful
            permits TopRows, SessionStarts, SessionGroups, FilledWindows, LatestRows, RunningGroups, ResultChanges {
        List<Expression> keys();

        /** Returns the output columns that are part of the state only while a query needs them. */
        @Override
        List<ColumnReference> listStateParts();

        /** Returns the operator that serves the consumers of this one and of {@code other}, which has the same node ID. */
        WholeKey addColumnsOf(WholeKey other);

        static <T> List<T> uniteLists(List<T> first, List<T> second) {
            return Stream.concat(first.stream(), second.stream()).distinct().toList();
        }
    }

    /**
     * Appends the 1-based index of a row among adjacent rows with equal time and {@code keys}, and the column of each other
     * {@link RankFunction}. Peers have equal {@code sortValues}.
     */
    record RowNumber(List<Expression> keys, List<Expression> sortValues, ColumnReference rank)
            implements PhysicalOperator {}

    /** Has several inputs, whose column names may collide, or repeats rows. It gives new names to all columns that it passes on. */
    sealed interface Combining extends PhysicalOperator {
        /** Is among the columns of each input. */
        ColumnReference INPUT_INDEX = new ColumnReference("$input_index", SqlType.INT);

        /** Returns, for each input, the columns that it supplies. */
        List<List<NamedExpression>> inputColumns();

        Combining withInputColumns(List<List<NamedExpression>> newInputColumns);
    }

    /** Passes on the rows of all inputs as they arrive. Each input supplies every column. An auxiliary last input has no error records. */
    record Union(List<List<NamedExpression>> inputColumns, boolean hasAuxiliaryInput) implements Combining {
        @Override
        public Combining withInputColumns(List<List<NamedExpression>> newInputColumns) {
            return new Union(newInputColumns, hasAuxiliaryInput);
        }
    }

    /**
     * Has the meaning of the logical table join, but keeps a pair whose condition is an error, with that error in {@code matched}.
     * It has one input, requires no grouping or order, and provides no order. It also passes on input columns under their own names.
     *
     * @param columns name the columns of the table
     * @param condition reads those and the input
     */
    record TableJoin(
            List<List<NamedExpression>> inputColumns,
            TableSearch search,
            List<ColumnReference> columns,
            Expression condition,
            TableJoinNode.Kind kind,
            ColumnReference matched)
            implements Combining {
        @Override
        public Combining withInputColumns(List<List<NamedExpression>> newInputColumns) {
            return new TableJoin(newInputColumns, search, columns, condition, kind, matched);
        }
    }

    /**
     * Has the meaning of the logical stream join, but keeps a pair for which {@code condition} is an error. Requires the
     * {@link MergeOrder} of {@code keys} in both inputs, and emits each key's results together and in order.
     *
     * @param keys the columns that both inputs supply
     * @param condition for an inner join, only equalities between the inputs that cannot fail
     * @param demands unless it is empty, a result may be omitted if each of these is FALSE or NULL for it
     * @param rangeCalls unless it is empty, the results of a left row become one row, with these aggregates in place of the right
     *     columns. Each is COUNT, SUM, MIN or MAX of the right rows for which its second argument is TRUE, and cannot overflow
     */
    record Join(
            List<List<NamedExpression>> inputColumns,
            List<Expression> keys,
            JoinRange range,
            Expression condition,
            boolean outer,
            Routing placement,
            List<Expression> demands,
            List<AggregateCall> rangeCalls)
            implements Combining, Stateful {
        public static final ColumnReference LEFT_TIME = new ColumnReference("$left_time", TIME.type());

        /** Is NULL exactly if the left row has no match. */
        public static final ColumnReference RIGHT_TIME = new ColumnReference("$right_time", TIME.type());

        /** The nanoseconds from {@link #RIGHT_TIME} to {@link #LEFT_TIME}. */
        public static final ColumnReference AGE = new ColumnReference("$age_nanos", SqlType.BIGINT);

        @Override
        public Combining withInputColumns(List<List<NamedExpression>> newInputColumns) {
            return new Join(newInputColumns, keys, range, condition, outer, placement, demands, rangeCalls);
        }

        public Join withDemands(List<Expression> newDemands) {
            return new Join(inputColumns, keys, range, condition, outer, placement, newDemands, rangeCalls);
        }

        public Join withRangeCalls(List<AggregateCall> newCalls) {
            return new Join(inputColumns, keys, range, condition, outer, placement, demands, newCalls);
        }

        /** Returns the first time of a right row that can match, or nothing if {@code condition} requires anything else. */
        public OptionalLong findFirstRightNanos() {
            long firstNanos = Long.MIN_VALUE;
            for (Expression conjunct : Expressions.splitConjuncts(condition)) {
                if (conjunct instanceof Call call
                        && call.function() == ScalarFunction.GREATER_OR_EQUAL
                        && call.arguments().getFirst().equals(RIGHT_TIME)
                        && call.arguments().getLast() instanceof Literal bound
                        && bound.toValue() instanceof Long timeNanos) {
                    firstNanos = Math.max(firstNanos, timeNanos);
                } else if (!conjunct.equals(Literal.of(true, SqlType.BOOLEAN))) {
                    return OptionalLong.empty();
                }
            }
            return OptionalLong.of(firstNanos);
        }

        @Override
        public List<?> listStateParts() {
            return Stream.concat(inputColumns.stream().flatMap(List::stream), Stream.of(range))
                    .toList();
        }

        /** Returns {@code keys} as expressions over the input at {@code inputIndex}. */
        public List<Expression> listInputKeys(int inputIndex) {
            return Expressions.substituteAll(
                    keys,
                    inputColumns.get(inputIndex).stream()
                            .collect(Collectors.toMap(NamedExpression::toReference, NamedExpression::expression)));
        }
    }

    /** Encodes result rows. Within a step, a result key's rows must be in result order by task index and arrival. */
    record Output(StandingQuery query, List<Expression> keys, List<Expression> columns) implements PhysicalOperator {}
}
