package io.bullpen.runtime.window;

import static io.bullpen.runtime.window.aggregate.AggregateTable.EMPTY_GROUP;

import io.bullpen.plan.expression.Window;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.AggregateTable.Scope;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Assembles HOP windows with the two-stack algorithm, so the amortized cost of a result is independent of the number
 * of panes in a window.
 *
 * <pre>
 * panes   | 3 | 4 | 5 | 6 | 7 |        window = front + back
 * front   [3+4+5] [4+5] [5]            suffix aggregates; evicting pane 3 exposes [4+5]
 * back                [6+7]            a running aggregate; when pane 6 is evicted, the rest becomes the front
 * </pre>
 *
 * Suffixes of value sets would need quadratic memory, so sets are added to and subtracted from the window directly.
 * The panes themselves never change, and all state here is derived from them, so snapshots omit it.
 */
final class TwoStackAssembler extends HopAssembler {
    private final AggregateTable aggregates;

    /** The oldest suffix is first. */
    private final Deque<Suffix> suffixes = new ArrayDeque<>();

    /** The keys that have a group in {@code windowGroups}. */
    private final IntArrayList activeKeys = new IntArrayList();

    // Indexed by key ID.
    private int[] frontGroups = {};
    private int[] backGroups = {};
    private int[] windowGroups = {};

    private long backStartIndex = Long.MIN_VALUE;
    private long backEndIndex = Long.MIN_VALUE;

    TwoStackAssembler(Window window, PaneTable table) {
        super(window, table);
        aggregates = table.getAggregates();
    }

    @Override
    void emitWindow(long startIndex, long endIndex, WindowConsumer consumer) {
        table.listPanes(backEndIndex, endIndex).forEach(this::admitPane);
        backEndIndex = endIndex;
        for (int first = 0; first < activeKeys.size(); first += GroupBatch.CAPACITY) {
            int last = Math.min(first + GroupBatch.CAPACITY, activeKeys.size());
            consumer.acceptGroups(
                    combineStacks(Arrays.copyOfRange(activeKeys.elements(), first, last)), startIndex, endIndex);
        }
    }

    @Override
    public void discardDerivedState() {
        suffixes.forEach(suffix -> aggregates.releaseGroups(suffix.groups(), suffix.groups().length));
        suffixes.clear();
        Arrays.fill(frontGroups, EMPTY_GROUP);
        releaseGroups(backGroups, _ -> true);
        removeInactiveKeys();
        backStartIndex = Long.MIN_VALUE;
        backEndIndex = Long.MIN_VALUE;
    }

    private void admitPane(Pane pane) {
        windowGroups = IntArrays.grow(windowGroups, table.getKeys().size());
        frontGroups = IntArrays.grow(frontGroups, table.getKeys().size());
        backGroups = IntArrays.grow(backGroups, table.getKeys().size());
        for (GroupBatch batch : pane.listBatches()) {
            for (int i = 0; i < batch.size(); i++) {
                activateKey(batch.getKeyIds()[i]);
            }
            aggregates.mergeGroups(Scope.SCALARS, batch.getGroups(), gatherGroups(backGroups, batch), batch.size());
            aggregates.addMultiplicities(batch.getGroups(), gatherGroups(windowGroups, batch), batch.size(), 1);
        }
    }

    private void activateKey(int keyId) {
        if (windowGroups[keyId] == EMPTY_GROUP) {
            windowGroups[keyId] = aggregates.allocateGroup();
            activeKeys.add(keyId);
        }
        if (backGroups[keyId] == EMPTY_GROUP) {
            backGroups[keyId] = aggregates.allocateGroup();
        }
    }

    private GroupBatch combineStacks(int[] keyIds) {
        GroupBatch batch = new GroupBatch(keyIds, new int[keyIds.length]);
        Arrays.setAll(batch.getGroups(), i -> windowGroups[keyIds[i]]);
        aggregates.resetScalars(batch.getGroups(), batch.size());
        aggregates.mergeGroups(Scope.SCALARS, gatherGroups(frontGroups, batch), batch.getGroups(), batch.size());
        aggregates.mergeGroups(Scope.SCALARS, gatherGroups(backGroups, batch), batch.getGroups(), batch.size());
        return batch;
    }

    @Override
    void evictPanesBefore(long startIndex) {
        List<Pane> evicted = table.listPanes(Long.MIN_VALUE, startIndex);
        if (evicted.isEmpty()) {
            return;
        }
        for (Pane pane : evicted) {
            if (pane.getIndex() < backEndIndex) {
                pane.listBatches()
                        .forEach(batch -> aggregates.addMultiplicities(
                                batch.getGroups(), gatherGroups(windowGroups, batch), batch.size(), -1));
            }
            table.removePane(pane);
        }
        popSuffixesBefore(startIndex);
        if (evicted.getLast().getIndex() >= backStartIndex) {
            releaseGroups(backGroups, _ -> true);
            table.listPanes(Long.MIN_VALUE, backEndIndex).reversed().forEach(this::pushSuffixes);
            backStartIndex = backEndIndex;
        }
        removeInactiveKeys();
    }

    private void pushSuffixes(Pane pane) {
        for (GroupBatch batch : pane.listBatches()) {
            int[] laterGroups = gatherGroups(frontGroups, batch);
            int[] groups = new int[batch.size()];
            for (int i = 0; i < groups.length; i++) {
                groups[i] = aggregates.allocateGroup();
                frontGroups[batch.getKeyIds()[i]] = groups[i];
            }
            aggregates.mergeGroups(Scope.SCALARS, batch.getGroups(), groups, groups.length);
            aggregates.mergeGroups(Scope.SCALARS, laterGroups, groups, groups.length);
            suffixes.addFirst(new Suffix(pane.getIndex(), batch, groups, laterGroups));
        }
    }

    private void popSuffixesBefore(long startIndex) {
        while (!suffixes.isEmpty() && suffixes.getFirst().paneIndex() < startIndex) {
            Suffix suffix = suffixes.removeFirst();
            GroupBatch batch = suffix.paneBatch();
            aggregates.releaseGroups(suffix.groups(), batch.size());
            for (int i = 0; i < batch.size(); i++) {
                frontGroups[batch.getKeyIds()[i]] = suffix.laterGroups()[i];
            }
        }
    }

    private void removeInactiveKeys() {
        releaseGroups(windowGroups, keyId -> frontGroups[keyId] == EMPTY_GROUP && backGroups[keyId] == EMPTY_GROUP);
        activeKeys.removeIf((int keyId) -> windowGroups[keyId] == EMPTY_GROUP);
    }

    private void releaseGroups(int[] groupsByKey, IntPredicate keyFilter) {
        int[] released = new int[activeKeys.size()];
        int releasedCount = 0;
        for (int i = 0; i < activeKeys.size(); i++) {
            int keyId = activeKeys.getInt(i);
            if (groupsByKey[keyId] != EMPTY_GROUP && keyFilter.test(keyId)) {
                released[releasedCount++] = groupsByKey[keyId];
                groupsByKey[keyId] = EMPTY_GROUP;
            }
        }
        aggregates.releaseGroups(released, releasedCount);
    }

    private static int[] gatherGroups(int[] groupsByKey, GroupBatch batch) {
        int[] groups = new int[batch.size()];
        for (int i = 0; i < groups.length; i++) {
            groups[i] = groupsByKey[batch.getKeyIds()[i]];
        }
        return groups;
    }

    /** For each key of {@code paneBatch}, the front groups before and after the pane is evicted. */
    private record Suffix(long paneIndex, GroupBatch paneBatch, int[] groups, int[] laterGroups) {}
}
