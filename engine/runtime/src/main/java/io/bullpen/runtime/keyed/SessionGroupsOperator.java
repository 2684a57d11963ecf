package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.SessionGroups;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.state.NamedSections;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.GroupCodec;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs {@link SessionGroups}. Rows arrive in event order, so a key has at most one open session, and sessions never merge. The
 * expiry time of a key's row is the end of that session.
 */
final class SessionGroupsOperator extends WholeKeyOperator {
    private static final int START = 1;
    private static final List<String> GROUP_SECTION = List.of("$groups");

    private final long gapNanos;
    private final long resolutionNanos;
    private final ColumnReader timeColumn;
    private final AggregateTable aggregates;
    private final AggregateTable.Input arguments;
    private final GroupCodec codec;

    /** The groups to release once their results have been emitted. */
    private final IntArrayList closedGroups = new IntArrayList();

    /** By key ID. A key without an open session has {@link AggregateTable#EMPTY_GROUP}. */
    private int[] groups = {};

    SessionGroupsOperator(SessionGroups plan, InputBinder input, BatchConsumer downstream) {
        super(plan.keys(), List.of(createWordColumn("$start")), input, downstream);
        gapNanos = plan.gapNanos();
        resolutionNanos = Math.powExact(10L, 9 - plan.windowEnd().type().precision());
        timeColumn = input.bind(PhysicalOperator.TIME);
        aggregates = new AggregateTable(plan.calls(), /* ordered= */ true);
        arguments = aggregates.bindValues(input);
        codec = aggregates.createCodec();
        output.defineBounds(plan.windowStart(), plan.windowEnd());
        defineKeyColumns(
                plan.groupKeys().stream().map(NamedExpression::toReference).toList());
        for (AggregateCall call : plan.calls()) {
            int callIndex = plan.calls().indexOf(call);
            output.defineColumn(
                    call.toReference(),
                    target ->
                            aggregates.computeResults(callIndex, closedGroups.elements(), closedGroups.size(), target));
        }
    }

    /** Replaces each of {@code keyIds} by the row's group. */
    @Override
    void addRows(int[] keyIds, int rowCount) {
        groups = IntArrays.grow(groups, table.size());
        long[] times = timeColumn.read().getWords();
        for (int row = 0; row < rowCount; row++) {
            int keyId = keyIds[row];
            long timeNanos = times[row] - Math.floorMod(times[row], resolutionNanos);
            if (timeNanos >= table.getWord(EXPIRY, keyId)) {
                closeSession(keyId);
                groups[keyId] = aggregates.allocateGroup();
                table.setWord(START, keyId, timeNanos);
            }
            table.setWord(EXPIRY, keyId, timeNanos + gapNanos);
            keyIds[row] = groups[keyId];
        }
        arguments.addRows(GroupedRows.ofAllRows(keyIds, rowCount));
        emitClosedSessions();
    }

    @Override
    void emitWindows(long limitNanos) {
        for (int keyId = 0; keyId < table.size(); keyId++) {
            if (table.getWord(EXPIRY, keyId) <= limitNanos) {
                closeSession(keyId);
                if (closedGroups.size() == Vector.BATCH_CAPACITY) {
                    emitClosedSessions();
                }
            }
        }
        emitClosedSessions();
    }

    @Override
    long findNextEndNanos(int row) {
        return table.getWord(EXPIRY, row);
    }

    @Override
    void retainRows(int[] rows) {
        IntStream.range(0, table.size()).filter(keyId -> !isLive(keyId)).forEach(this::closeSession);
        groups = listGroups(rows);
        super.retainRows(rows);
    }

    @Override
    void writeBlock(ByteWriter target, int[] rows) {
        super.writeBlock(target, rows);
        NamedSections.writeSection(target, GROUP_SECTION, () -> {
            codec.writeHeader(target);
            codec.writeGroups(target, listGroups(rows), rows.length, /* atCut= */ false);
        });
    }

    @Override
    void restoreBlock(ByteReader source, KeyFilter filter) {
        int firstKeyId = table.size();
        RowTable.RestoredBlock block = table.restoreBlock(source, filter, /* onlyNewKeys= */ true);
        int[] restored = new int[block.blockRows().length];
        Arrays.setAll(restored, _ -> aggregates.allocateGroup());
        codec.readHeader(block.sections().findSection(GROUP_SECTION).orElseThrow())
                .readGroups(block.writtenCount(), block.blockRows(), restored, Position.BEGINNING);
        groups = IntArrays.grow(groups, table.size());
        System.arraycopy(restored, 0, groups, firstKeyId, restored.length);
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + aggregates.getRetainedBytes() + (long) groups.length * Integer.BYTES;
    }

    @Override
    public long getExtraPeakBytes() {
        return 2 * aggregates.estimateDistinctBytes();
    }

    @Override
    public long getLargestKeyBytes() {
        return aggregates.estimateLargestSetBytes();
    }

    /** A delta records no removals, so a restored session may have been emitted already. */
    private void closeSession(int keyId) {
        if (groups[keyId] == AggregateTable.EMPTY_GROUP) {
            return;
        }
        if (isLive(keyId)) {
            output.addResult(keyId, table.getWord(START, keyId), table.getWord(EXPIRY, keyId), 0);
            closedGroups.add(groups[keyId]);
        } else {
            aggregates.releaseGroups(new int[] {groups[keyId]}, 1);
        }
        groups[keyId] = AggregateTable.EMPTY_GROUP;
    }

    private int[] listGroups(int[] keyIds) {
        return Arrays.stream(keyIds).map(keyId -> groups[keyId]).toArray();
    }

    private void emitClosedSessions() {
        output.emitBatch();
        aggregates.releaseGroups(closedGroups.elements(), closedGroups.size());
        closedGroups.clear();
    }
}
