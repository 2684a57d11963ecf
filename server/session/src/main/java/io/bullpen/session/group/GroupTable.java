package io.bullpen.session.group;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.VectorEvaluator;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of an aggregation without a window. Its states are exact, so the results do not depend on how the rows were divided among tables.
 *
 * <pre>
 * partial: | batch* |      batch: | group count | keys | for each call: the state of each group |
 * </pre>
 */
public final class GroupTable {
    /** Strings that no state refers to any more are discarded once there are this many bytes. */
    private static final long MIN_COMPACTED_BYTES = 16 << 20;

    private final WindowAggregateNode node;
    private final int[] groupIds = new int[Vector.BATCH_CAPACITY];
    private final KeyTable keys;
    private List<CallStates> calls;
    private int groupCount;
    private long compactionBytes = MIN_COMPACTED_BYTES;

    public GroupTable(WindowAggregateNode node) {
        this.node = node;
        keys = new KeyTable(
                node.keys().stream().map(key -> key.expression().type()).toList());
        calls = node.calls().stream().map(CallStates::new).toList();
        // An aggregation without GROUP BY has a result even without rows.
        setGroupCount(node.keys().isEmpty() ? 1 : 0);
    }

    /** Returns the values that {@link #addRows} takes: the keys, and then the arguments. */
    public static List<Expression> listInputs(WindowAggregateNode node) {
        return Stream.concat(
                        node.keys().stream().map(NamedExpression::expression),
                        node.calls().stream().flatMap(call -> call.listInputs().stream()))
                .toList();
    }

    /** Adds rows without errors. {@code times} and then {@code sequences} order them, and are read only for a call that depends on that. */
    public void addRows(Vector[] inputs, int rowCount, long[] times, long[] sequences) {
        int index = node.keys().size();
        internKeys(Arrays.copyOf(inputs, index), rowCount);
        for (CallStates call : calls) {
            Vector[] arguments = Arrays.copyOfRange(inputs, index, index + call.getArgumentCount());
            call.addRows(groupIds, arguments, rowCount, times, sequences);
            index += arguments.length;
        }
        compactStrings();
    }

    public void writePartial(ByteWriter target) {
        for (int first = 0; first < groupCount; first += Vector.BATCH_CAPACITY) {
            int count = selectGroups(first, Vector.BATCH_CAPACITY);
            target.writeVarint(count);
            if (!node.keys().isEmpty()) {
                keys.writeKeys(target, groupIds, count);
            }
            calls.forEach(call -> call.writeStates(groupIds, count, target));
        }
    }

    public void addPartial(ByteReader source) {
        while (source.getRemaining() > 0) {
            int count = source.readVarintAsInt();
            internKeys(node.keys().isEmpty() ? new Vector[0] : keys.readKeys(source, count), count);
            calls.forEach(call -> call.addStates(groupIds, count, source));
        }
        compactStrings();
    }

    public int getGroupCount() {
        return groupCount;
    }

    /** Returns the keys and the results of at most one batch of groups from {@code first}. */
    public List<List<@Nullable Object>> readRows(int first) {
        int count = selectGroups(first, ResultCursor.BATCH_SIZE);
        Stream<Vector> keyVectors =
                node.keys().isEmpty() ? Stream.empty() : Arrays.stream(keys.gatherKeys(groupIds, count));
        Vector[] columns = Stream.concat(keyVectors, calls.stream().map(call -> call.computeResults(groupIds, count)))
                .toArray(Vector[]::new);
        return IntStream.range(0, count)
                .mapToObj(row -> VectorEvaluator.readRow(columns, row))
                .toList();
    }

    public long getRetainedBytes() {
        return keys.getRetainedBytes()
                + calls.stream()
                        .mapToLong(call -> call.getStateBytes() + call.getStringBytes())
                        .sum();
    }

    private int selectGroups(int first, int maxCount) {
        int count = Math.clamp((long) groupCount - first, 0, maxCount);
        for (int index = 0; index < count; index++) {
            groupIds[index] = first + index;
        }
        return count;
    }

    private void internKeys(Vector[] values, int rowCount) {
        if (values.length > 0) {
            keys.internKeys(values, rowCount, groupIds);
            setGroupCount(keys.size());
        }
    }

    private void setGroupCount(int count) {
        groupCount = count;
        calls.forEach(call -> call.addGroups(count));
    }

    private void compactStrings() {
        if (countStringBytes() > compactionBytes) {
            calls = calls.stream().map(CallStates::copyStates).toList();
            compactionBytes = Math.max(MIN_COMPACTED_BYTES, 2 * countStringBytes());
        }
    }

    private long countStringBytes() {
        return calls.stream().mapToLong(CallStates::getStringBytes).sum();
    }
}
