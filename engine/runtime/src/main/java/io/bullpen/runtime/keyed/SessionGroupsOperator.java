package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.SessionGroups;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.RowFormat;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.GroupLayout;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import io.bullpen.runtime.window.aggregate.StoredGroups;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs {@link SessionGroups}. Rows arrive in event order, so a key has at most one open session, and sessions never merge. */
final class SessionGroupsOperator extends WholeKeyOperator {
    private static final long MAX_CACHE_BYTES = 32 << 20;

    /** Keys with equal bits above this one form a <em>block</em>, which a step skips unless one of its sessions may end. */
    private static final int BLOCK_SHIFT = 6;

    private final long gapNanos;
    private final long resolutionNanos;
    private final ColumnReader timeColumn;
    private final AggregateTable aggregates;
    private final AggregateTable.Input arguments;
    private final RowFormat format;

    /** The groups to release once their results have been emitted. */
    private final IntArrayList closedGroups = new IntArrayList();

    private final IntArrayList endedKeys = new IntArrayList();
    private @Nullable SessionBounds bounds;
    private @Nullable StoredGroups groups;

    /** For each block, a lower bound of the ends of its sessions. Those of further blocks are unknown. */
    private final LongArrayList earliestEnds = new LongArrayList();

    private int nextBlock;

    SessionGroupsOperator(SessionGroups plan, InputBinder input, BatchConsumer downstream) {
        super(plan.keys(), input, downstream);
        gapNanos = plan.gapNanos();
        resolutionNanos = Math.powExact(10L, 9 - plan.windowEnd().type().precision());
        timeColumn = input.bind(PhysicalOperator.TIME);
        aggregates = new AggregateTable(plan.calls(), /* ordered= */ true);
        arguments = aggregates.bindValues(input);
        format = aggregates.createPartialFormat();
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

    @Override
    RowFormat getFormat() {
        return format;
    }

    @Override
    void openStructures(OperatorState opened) {
        bounds = new SessionBounds(opened);
        groups = new StoredGroups(opened, aggregates);
    }

    /** Replaces each of {@code keyIds} by the row's group. */
    @Override
    void addRows(int[] keyIds, int rowCount) {
        long[] times = timeColumn.read().getWords();
        StoredGroups stored = getGroups();
        stored.loadGroups(keyIds, rowCount);
        long[] addresses = getBounds().writeRecords(keyIds, rowCount);
        for (int row = 0; row < rowCount; row++) {
            int keyId = keyIds[row];
            long timeNanos = times[row] - Math.floorMod(times[row], resolutionNanos);
            long startNanos = SessionBounds.getStartNanos(addresses[row]);
            long endNanos = SessionBounds.getEndNanos(addresses[row]);
            if (timeNanos >= endNanos) {
                if (endNanos != Long.MIN_VALUE) {
                    closeSession(keyId, addresses[row], stored.replaceGroup(keyId));
                }
                startNanos = timeNanos;
                lowerEarliestEnd(keyId, timeNanos + gapNanos);
            }
            SessionBounds.setBounds(addresses[row], startNanos, timeNanos + gapNanos);
            keyIds[row] = stored.getGroup(keyId);
        }
        arguments.addRows(GroupedRows.ofAllRows(keyIds, rowCount));
        emitResults();
        limitCache();
    }

    @Override
    boolean tryEmitWindows(Step step) {
        long limitNanos = step.end().timeNanos();
        int blockCount = Math.ceilDiv(getBounds().getKeyLimit(), 1 << BLOCK_SHIFT);
        endedKeys.clear();
        for (int scanned = 0; nextBlock < blockCount && scanned < KEYS_PER_BATCH; nextBlock++) {
            if (nextBlock == earliestEnds.size()) {
                earliestEnds.add(Long.MIN_VALUE);
            }
            if (earliestEnds.getLong(nextBlock) <= limitNanos) {
                earliestEnds.set(nextBlock, listEndedKeys(nextBlock, limitNanos));
                scanned += 1 << BLOCK_SHIFT;
            }
        }
        getGroups().loadGroups(endedKeys.elements(), endedKeys.size());
        long[] addresses = getBounds().writeRecords(endedKeys.elements(), endedKeys.size());
        for (int i = 0; i < endedKeys.size(); i++) {
            closeSession(endedKeys.getInt(i), addresses[i], getGroups().takeGroup(endedKeys.getInt(i)));
            SessionBounds.setBounds(addresses[i], 0, Long.MIN_VALUE);
        }
        boolean finished =
                nextBlock >= blockCount && (!step.cut() || getGroups().tryFlushGroups());
        if (closedGroups.size() >= KEYS_PER_BATCH) {
            emitResults();
        }
        nextBlock = finished ? 0 : nextBlock;
        return finished;
    }

    @Override
    void emitResults() {
        output.emitBatch();
        aggregates.releaseGroups(closedGroups.elements(), closedGroups.size());
        closedGroups.clear();
    }

    @Override
    public void writeHeader(ByteWriter target) {
        getGroups().flushGroups();
        super.writeHeader(target);
    }

    @Override
    void copyRecords(OperatorState source, RowFormat sourceFormat, int[] sourceIds, int[] targetIds) {
        var sourceBounds = new SessionBounds(source);
        int[] open = IntStream.range(0, sourceIds.length)
                .filter(i -> SessionBounds.getEndNanos(sourceBounds.readRecord(sourceIds[i])) != Long.MIN_VALUE)
                .toArray();
        int[] openSourceIds = Arrays.stream(open).map(i -> sourceIds[i]).toArray();
        int[] openTargetIds = Arrays.stream(open).map(i -> targetIds[i]).toArray();
        getBounds().copyBounds(sourceBounds, openSourceIds, openTargetIds);
        getGroups().copyGroups(source, sourceFormat, openSourceIds, openTargetIds);
        earliestEnds.clear();
        limitCache();
    }

    @Override
    public void markLiveKeys(BitSet keyIds) {
        getBounds().markKeys(Long.MIN_VALUE, keyIds);
    }

    @Override
    void importBlock(LegacyBlock block) {
        getBounds().importBlock(block);
        getGroups().loadGroups(block.keyIds(), block.keyIds().length);
        int[] imported =
                Arrays.stream(block.keyIds()).map(getGroups()::getGroup).toArray();
        ByteReader section = block.sections().findSection(List.of("$groups")).orElseThrow();
        aggregates
                .getCodec(AggregateTable.Scope.ALL)
                .createLegacyDecoder(GroupLayout.readFrom(section))
                .readGroups(
                        section,
                        block.writtenCount(),
                        new GroupedRows(block.rows(), imported, imported.length),
                        Position.BEGINNING);
        earliestEnds.clear();
        limitCache();
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + getCacheBytes() + (long) earliestEnds.elements().length * Long.BYTES;
    }

    @Override
    public long getLargestKeyBytes() {
        return aggregates.estimateLargestSetBytes();
    }

    @Override
    public long getCacheBytes() {
        return groups == null ? 0 : groups.getRetainedBytes();
    }

    @Override
    public void clearCaches() {
        getGroups().clearCache();
    }

    /** Large value sets stay, because the next batch would load them again. */
    private void limitCache() {
        if ((long) aggregates.getPeakGroupCount() * aggregates.getGroupBytes() > MAX_CACHE_BYTES) {
            clearCaches();
        }
    }

    /** Adds the keys of a block whose sessions end by {@code limitNanos} to {@code endedKeys}, and returns the earliest end of the others. */
    private long listEndedKeys(int block, long limitNanos) {
        long earliestNanos = Long.MAX_VALUE;
        for (int keyId = block << BLOCK_SHIFT; keyId < (block + 1) << BLOCK_SHIFT; keyId++) {
            long endNanos = SessionBounds.getEndNanos(getBounds().readRecord(keyId));
            if (endNanos > limitNanos) {
                earliestNanos = Math.min(earliestNanos, endNanos);
            } else if (endNanos != Long.MIN_VALUE) {
                endedKeys.add(keyId);
            }
        }
        return earliestNanos;
    }

    private void lowerEarliestEnd(int keyId, long endNanos) {
        int block = keyId >> BLOCK_SHIFT;
        if (block < earliestEnds.size()) {
            earliestEnds.set(block, Math.min(earliestEnds.getLong(block), endNanos));
        }
    }

    /** An imported session may have been emitted already. */
    private void closeSession(int keyId, long address, int group) {
        if (SessionBounds.getEndNanos(address) > emittedNanos) {
            output.addResult(keyId, SessionBounds.getStartNanos(address), SessionBounds.getEndNanos(address), 0);
            closedGroups.add(group);
        } else {
            aggregates.releaseGroups(new int[] {group}, 1);
        }
    }

    private SessionBounds getBounds() {
        return Objects.requireNonNull(bounds);
    }

    private StoredGroups getGroups() {
        return Objects.requireNonNull(groups);
    }
}
