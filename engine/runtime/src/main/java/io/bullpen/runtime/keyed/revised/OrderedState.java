package io.bullpen.runtime.keyed.revised;

import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.AggregateState;
import io.bullpen.functions.aggregate.ArgumentRow;
import io.bullpen.functions.aggregate.RankedValues;
import io.bullpen.functions.aggregate.StateContext;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The values of each group, in the order of {@link Layout}. A result is the value at a rank, or follows from the distinct values. */
final class OrderedState implements RevisedState {
    private static final int MAX_DICTIONARY_BYTES = 1 << 20;

    private final Layout layout;
    private final BoundColumns sortColumns;
    private final BoundColumns inputs;
    private final SortKey[] sortKeys;
    private final boolean[] nullableKeys;
    private final LongArrayList words = new LongArrayList();
    private @Nullable SortedMultisets multisets;

    /** An entry has the values of {@code order}, and then the first of {@code inputs}. A row in which an input is NULL has none. */
    record Layout(List<SortKey> order, List<Expression> inputs) {
        /** Returns null if {@code call} needs no ordered values. */
        static @Nullable Layout of(AggregateCall call, List<SortKey> eventOrder) {
            List<Expression> inputs = call.listInputs();
            return switch (call.function()) {
                case MIN, MAX, COUNT_DISTINCT, APPROX_COUNT_DISTINCT, PERCENTILE_CONT, PERCENTILE_DISC ->
                    new Layout(List.of(), inputs);
                // Among equal keys, both select the least value.
                case ARG_MIN, ARG_MAX ->
                    new Layout(
                            List.of(new SortKey(inputs.getLast(), call.function() == AggregateFunction.ARG_MAX, true)),
                            inputs);
                case FIRST_VALUE, LAST_VALUE -> new Layout(eventOrder, inputs);
                case COUNT, SUM, AVG, AVG_OF_SUMS, VAR_POP, VAR_SAMP, COVAR_POP, COVAR_SAMP, CORR, REGR_SLOPE -> null;
                case LAG,
                        LAG_NON_NULL,
                        EMA,
                        VARIABLE_EMA,
                        JAVA_AGGREGATE,
                        FIRST_NON_NULL,
                        LAST_NON_NULL,
                        RANK,
                        DENSE_RANK -> throw new IllegalArgumentException(call.function() + " applies only to frames");
            };
        }
    }

    /** The values of one group. A node is a row of {@code found}. */
    private final class GroupValues extends RankedValues {
        private final Vector found;
        private int group;
        private int nodeCount;

        GroupValues(StringDictionary dictionary) {
            found = new Vector(layout.inputs().getFirst().type());
            found.setDictionary(dictionary);
        }

        GroupValues selectGroup(int newGroup) {
            group = newGroup;
            nodeCount = 0;
            found.reset(2);
            return this;
        }

        @Override
        public void addRow(ArgumentRow row) {
            throw new UnsupportedOperationException("the values of group %d are read-only".formatted(group));
        }

        @Override
        protected SqlType getType() {
            return found.getType();
        }

        @Override
        protected long size() {
            return getMultisets().countValues(group);
        }

        @Override
        protected int findNode(long rank) {
            readValue(group, rank, found, nodeCount);
            return nodeCount++;
        }

        @Override
        protected long getHighWord(int node) {
            return found.getHighWord(node);
        }

        @Override
        protected long getLowWord(int node) {
            return found.getWords()[node];
        }
    }

    OrderedState(Layout layout, InputBinder input) {
        this.layout = layout;
        sortKeys = layout.order().toArray(SortKey[]::new);
        sortColumns = new BoundColumns(
                layout.order().stream().map(SortKey::expression).toList(), input);
        inputs = new BoundColumns(layout.inputs(), input);
        nullableKeys = new boolean[sortKeys.length];
        for (int index = 0; index < sortKeys.length; index++) {
            Expression key = sortKeys[index].expression();
            nullableKeys[index] = !layout.inputs().contains(key)
                    && !key.equals(LatestRows.EVENT_TIME)
                    && !key.equals(PhysicalOperator.SEQUENCE);
        }
    }

    @Override
    public void openStructures(OperatorState state, String name) {
        multisets = new SortedMultisets(state, name);
    }

    @Override
    public void addRows(GroupedRows batch, long[] weights) {
        Vector[] arguments = inputs.readVectors();
        Vector[] sortValues = sortColumns.readVectors();
        getMultisets().prefetchRoots(batch.groups(), batch.size());
        for (int index = 0; index < batch.size(); index++) {
            int row = batch.rows()[index];
            if (!RevisedState.hasNull(arguments, row)) {
                words.clear();
                writeSortKeys(sortValues, row);
                WordEncoder.writeValue(arguments[0], row, /* descending= */ false, words);
                getMultisets().addValue(batch.groups()[index], words, weights[row]);
            }
        }
    }

    @Override
    public void writeResults(AggregateCall call, int[] groups, int count, Vector target) {
        if (target.getType().kind() == TypeKind.VARCHAR
                && target.getDictionary().exceeds(MAX_DICTIONARY_BYTES)) {
            target.setDictionary(new StringDictionary());
        }
        var function = call.function().getDefinition().resultFactory().apply(call.getConstant());
        var values = new GroupValues(target.getDictionary());
        for (int row = 0; row < count; row++) {
            int group = groups[row];
            switch (call.function()) {
                case COUNT_DISTINCT -> target.getWords()[row] = getMultisets().countDistinctValues(group);
                case APPROX_COUNT_DISTINCT -> function.writeResult(buildSketch(call, group), target, row);
                case PERCENTILE_CONT, PERCENTILE_DISC -> function.writeResult(values.selectGroup(group), target, row);
                default ->
                    writeEnd(
                            group,
                            call.function() == AggregateFunction.MAX || call.function() == AggregateFunction.LAST_VALUE,
                            target,
                            row);
            }
        }
    }

    @Override
    public void removeGroup(int group) {
        getMultisets().removeValues(group);
    }

    @Override
    public void copyGroups(OperatorState source, String name, int[] sourceGroups, int[] targetGroups) {
        var sourceSets = new SortedMultisets(source, name);
        for (int index = 0; index < sourceGroups.length; index++) {
            getMultisets().copyValues(sourceSets, sourceGroups[index], targetGroups[index]);
        }
    }

    /** A key that can be NULL begins with a word that is 0 unless it is. */
    private void writeSortKeys(Vector[] sortValues, int row) {
        for (int index = 0; index < sortKeys.length; index++) {
            boolean present = sortValues[index].getMark(row) == Vector.PRESENT;
            if (nullableKeys[index]) {
                words.add(present ? 0 : sortKeys[index].nullsFirst() ? -1 : 1);
            }
            if (present) {
                WordEncoder.writeValue(sortValues[index], row, sortKeys[index].descending(), words);
            }
        }
    }

    private void writeEnd(int group, boolean isLast, Vector target, int row) {
        long count = getMultisets().countValues(group);
        if (count == 0) {
            target.setMark(row, Vector.NULL);
        } else {
            readValue(group, isLast ? count - 1 : 0, target, row);
        }
    }

    private void readValue(int group, long rank, Vector target, int row) {
        long address = getMultisets().findValue(group, rank);
        for (int index = 0; index < sortKeys.length; index++) {
            boolean present = !nullableKeys[index] || Memory.getLong(address) == 0;
            address += nullableKeys[index] ? Long.BYTES : 0;
            if (present) {
                address = WordEncoder.skipValue(
                        address, sortKeys[index].expression().type(), sortKeys[index].descending());
            }
        }
        WordEncoder.readValue(address, target, row);
    }

    /** The values are registers with their ranks, so their number is bounded. */
    private AggregateState buildSketch(AggregateCall call, int group) {
        AggregateState sketch = call.function()
                .getDefinition()
                .stateFactory()
                .apply(new StateContext(List.of(), 0, /* bounded= */ false));
        var row = new ArgumentRow();
        getMultisets().visitValues(group, address -> {
            row.setFirst(0, Memory.getLong(address));
            sketch.addRow(row);
        });
        return sketch;
    }

    private SortedMultisets getMultisets() {
        return Objects.requireNonNull(multisets);
    }
}
