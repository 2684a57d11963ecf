package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.physical.RunningGroups;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.RowFormat;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import io.bullpen.runtime.window.aggregate.StoredGroups;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs {@link RunningGroups} on the partial aggregates of panes, with the accumulators of windows. */
final class GrowingGroupsOperator extends RunningGroupsOperator {
    private static final long MAX_CACHE_BYTES = 32 << 20;

    private final AggregateTable aggregates;
    private final AggregateTable.Input partials;
    private final RowFormat format;
    private int[] resultGroups = {};
    private @Nullable StoredGroups groups;

    GrowingGroupsOperator(RunningGroups plan, InputBinder input, BatchConsumer downstream) {
        super(plan, input, downstream);
        aggregates = new AggregateTable(plan.calls(), /* ordered= */ false, AggregateTable.SetUse.INCREMENTAL);
        partials = aggregates.bindPartials(input);
        format = aggregates.createPartialFormat();
    }

    @Override
    RowFormat getFormat() {
        return format;
    }

    @Override
    void openStructures(OperatorState opened) {
        super.openStructures(opened);
        groups = new StoredGroups(opened, aggregates);
    }

    @Override
    long @Nullable [] readWeights() {
        return null;
    }

    @Override
    void addGroupRows(GroupedRows batch) {
        loadGroups(batch.groups(), batch.size(), batch.groups());
        partials.addRows(batch);
    }

    @Override
    void prepareResults(int[] keyIds, int count) {
        resultGroups = IntArrays.grow(resultGroups, count, 0);
        loadGroups(keyIds, count, resultGroups);
    }

    @Override
    void computeResults(int callIndex, int[] keyIds, int count, Vector target) {
        aggregates.computeResults(callIndex, resultGroups, count, target);
    }

    @Override
    void removeAggregates(int keyId) {
        getGroups().removeGroup(keyId);
    }

    @Override
    void copyAggregates(OperatorState source, RowFormat sourceFormat, int[] sourceIds, int[] targetIds) {
        limitCache();
        getGroups().copyGroups(source, sourceFormat, sourceIds, targetIds);
    }

    @Override
    public void writeHeader(ByteWriter target) {
        getGroups().flushGroups();
        super.writeHeader(target);
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + getCacheBytes();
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

    private void loadGroups(int[] keyIds, int count, int[] loaded) {
        limitCache();
        getGroups().loadGroups(keyIds, count);
        for (int index = 0; index < count; index++) {
            loaded[index] = getGroups().getGroup(keyIds[index]);
        }
    }

    private void limitCache() {
        if ((long) aggregates.getPeakGroupCount() * aggregates.getGroupBytes() > MAX_CACHE_BYTES) {
            clearCaches();
        }
    }

    private StoredGroups getGroups() {
        return Objects.requireNonNull(groups);
    }
}
