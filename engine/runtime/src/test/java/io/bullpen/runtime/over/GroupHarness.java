package io.bullpen.runtime.over;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.OperatorHarness;
import io.bullpen.runtime.StateTransfers;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.over.block.ForwardingColumn;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.stateless.FilterOperator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs a group on boxed rows. An output row has the key, the index of its operator, and a result per call of any operator, which is
 * NULL for those of the others.
 */
final class GroupHarness {
    static final int FIRST_RESULT_INDEX = 2;

    private static final ColumnReference OPERATOR_INDEX = new ColumnReference("operator", SqlType.INT);

    private final List<Member> members;
    private final OperatorHarness<Operators> harness;
    private OperatorState state;

    /** The operator gets the rows for which all {@code filters} are TRUE. */
    record Member(PhysicalOperator.Over plan, List<Expression> filters) {}

    /** Opens {@code state}, or a new one if it is null. */
    GroupHarness(Random random, List<Member> members, OperatorState state) {
        this.members = members;
        List<ColumnReference> outputs = Stream.concat(
                        Stream.of(OverPlans.KEY, OPERATOR_INDEX),
                        members.stream()
                                .flatMap(member -> member.plan().calls().stream())
                                .map(started -> started.call().aggregate().toReference()))
                .toList();
        harness = new OperatorHarness<>(random, Operators::new, outputs);
        this.state = state != null ? state : OperatorState.createForTest(listKeyTypes());
        StateTransfers.tryOpenState(getGroup(), this.state);
        this.state.getStoredKeys().addMarker(getGroup()::markLiveKeys);
    }

    /** Returns a harness of one operator without filters. */
    static GroupHarness of(PhysicalOperator.Over plan) {
        return new GroupHarness(new Random(1), List.of(new Member(plan, List.of())), null);
    }

    FrameGroup getGroup() {
        return harness.getOperator().group;
    }

    OverOperator getOperator(int index) {
        return harness.getOperator().operators.get(index);
    }

    OperatorState getState() {
        return state;
    }

    OperatorHarness<?> getHarness() {
        return harness;
    }

    List<List<Object>> runStep(Step step, List<Map<String, Object>> rows) {
        state.getStoredKeys().maintainTable();
        getGroup().beginStep(step);
        harness.feedRows(rows);
        return harness.finishStep(step);
    }

    /** Returns the state for another harness in the same process. */
    OperatorState takeState() {
        StateTransfers.flushState(getGroup(), state);
        return state;
    }

    /** Returns what a checkpoint would restore. */
    OperatorState copyState() {
        ByteSlice bytes = StateTransfers.serializeState(getGroup(), state);
        return StateTransfers.deserializeState(bytes, listKeyTypes());
    }

    GroupHarness restoreCopy() {
        return new GroupHarness(new Random(2), members, copyState());
    }

    void copyKeys(GroupHarness source, KeyFilter filter) {
        StateTransfers.copyKeys(source.copyState(), getGroup(), state, filter);
    }

    private List<SqlType> listKeyTypes() {
        return members.getFirst().plan().keys().stream().map(Expression::type).toList();
    }

    private final class Operators implements Operator {
        private final FrameGroup group;
        private final List<OverOperator> operators = new ArrayList<>();
        private int emittingIndex;

        Operators(InputBinder input, BatchConsumer consumer) {
            ExpressionScope origin = (ExpressionScope) input.getOrigin().getScope();
            group = new FrameGroup(members.stream().map(Member::plan).toList(), origin, UnaryOperator.identity());
            for (Member member : members) {
                int index = operators.size();
                ExpressionScope filtered = origin.deriveScope(origin);
                origin.addConsumer(FilterOperator.ofPredicates(member.filters(), origin, filtered, (_, _) -> {}));
                BatchConsumer output = rowCount -> {
                    emittingIndex = index;
                    consumer.acceptBatch(rowCount);
                };
                operators.add(group.addOperator(filtered, output, UnaryOperator.identity()));
                filtered.addConsumer(operators.getLast());
            }
        }

        @Override
        public ColumnReader bindOutput(ColumnReference column) {
            List<ColumnReader> readers = IntStream.range(0, members.size())
                    .mapToObj(index -> bindMemberOutput(index, column))
                    .toList();
            return new ForwardingColumn() {
                @Override
                protected ColumnReader getDelegate() {
                    return readers.get(emittingIndex);
                }
            };
        }

        @Override
        public void acceptBatch(int rowCount) {
            group.acceptBatch(rowCount);
            state.releaseAddresses();
        }

        @Override
        public void finishStep(Step step) {
            operators.forEach(operator -> operator.finishStep(step));
            group.finishStep(step);
            state.releaseAddresses();
        }

        private ColumnReader bindMemberOutput(int index, ColumnReference column) {
            if (column.equals(OverPlans.KEY)
                    || members.get(index).plan().calls().stream()
                            .anyMatch(
                                    started -> started.call().aggregate().name().equals(column.name()))) {
                return operators.get(index).bindOutput(column);
            }
            Object value = column.equals(OPERATOR_INDEX) ? (Object) (long) index : null;
            Vector constant = new Vector(column.type());
            return () -> {
                if (constant.getWords().length == 0) {
                    constant.gather(Vector.of(column.type(), Collections.singletonList(value)), ZEROS, ZEROS.length);
                }
                return constant;
            };
        }
    }

    private static final int[] ZEROS = new int[Vector.BATCH_CAPACITY];
}
