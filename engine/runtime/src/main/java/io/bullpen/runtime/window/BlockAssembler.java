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
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Assembles HOP windows with a constant number of merges per key in every slide. The n panes of a window form <em>blocks</em> of
 * about the square root of n. The block that is leaving has suffix aggregates, and the other panes have one running aggregate.
 *
 * <pre>
 * panes      | 1 | 2 |   | 3 | 4 | 5 |   | 6 | 7 | 8 |   | 9 |      window = suffix + rest
 * suffixes   [1+2] [2]
 * rest                   [3+4+5           +6+7+8          +9]
 * totals                 [3+4+5]         [6+7+8]         [9]
 * next                     [4+5] [5]     [6+7+8]                    suffixes and rest, of which each slide prepares a part
 * </pre>
 *
 * So the derived state has about twice the square root of n groups per key. Suffixes of value sets would need quadratic memory, so sets
 * are added to and subtracted from the window directly. The panes themselves never change, and snapshots omit all state here.
 */
final class BlockAssembler extends HopAssembler {
    /** A window has hardly more blocks than a block has slides, so this rate finishes in time. */
    private static final int TOTALS_PER_SLIDE = 2;

    private final AggregateTable aggregates;
    private final long panesPerBlock;

    /** By the index of the block's first pane. */
    private final NavigableMap<Long, Pane> totals = new TreeMap<>();

    /** The keys that have a group in {@code windowGroups}. */
    private final IntArrayList activeKeys = new IntArrayList();

    private int[] windowGroups = {};
    private Split current = new Split();
    private Split next = new Split();
    private long admittedEndIndex = Long.MIN_VALUE;

    /** For each of {@code keyIds}, the suffix groups before and after the pane is evicted. */
    private record Suffix(long paneIndex, int[] keyIds, int[] groups, int[] laterGroups) {}

    BlockAssembler(Window window, PaneTable table) {
        super(window, table);
        aggregates = table.getAggregates();
        panesPerBlock = panesPerSlide * (long) Math.sqrt((double) panesPerWindow / panesPerSlide);
    }

    @Override
    void emitWindow(long startIndex, long endIndex, WindowConsumer consumer) {
        windowGroups = IntArrays.grow(windowGroups, table.getKeys().size());
        current.reserveKeys();
        next.reserveKeys();
        long splitIndex = Math.ceilDiv(startIndex, panesPerBlock) * panesPerBlock;
        if (splitIndex != current.splitIndex) {
            moveSplit(splitIndex);
        }
        current.popSuffixesBefore(startIndex);
        table.listPanes(admittedEndIndex, endIndex).forEach(this::admitPane);
        admittedEndIndex = endIndex;
        removeInactiveKeys();
        for (int first = 0; first < activeKeys.size(); first += GroupBatch.CAPACITY) {
            int last = Math.min(first + GroupBatch.CAPACITY, activeKeys.size());
            consumer.acceptGroups(
                    combineParts(Arrays.copyOfRange(activeKeys.elements(), first, last)), startIndex, endIndex);
        }
        next.pushSuffixesFrom(splitIndex + (splitIndex - startIndex));
        next.addTotals(endIndex - panesPerBlock, TOTALS_PER_SLIDE);
    }

    @Override
    void evictPanesBefore(long startIndex) {
        for (Pane pane : table.listPanes(Long.MIN_VALUE, startIndex)) {
            if (pane.getIndex() < admittedEndIndex && aggregates.hasValueSets()) {
                pane.listBatches().forEach(batch -> changeMultiplicities(batch, -1));
            }
            table.removePane(pane);
        }
        if (table.isEmpty()) {
            discardDerivedState();
        }
    }

    @Override
    public void discardDerivedState() {
        current.restartAt(Long.MIN_VALUE);
        next.restartAt(Long.MIN_VALUE);
        releaseTotals(totals);
        removeInactiveKeys();
        admittedEndIndex = Long.MIN_VALUE;
    }

    /** Completes {@code next}, which has little left to do unless the windows have skipped a block. */
    private void moveSplit(long splitIndex) {
        if (next.splitIndex != splitIndex) {
            next.restartAt(splitIndex);
        }
        next.pushSuffixesFrom(Long.MIN_VALUE);
        next.addTotals(Long.MAX_VALUE, Integer.MAX_VALUE);
        Split previous = current;
        current = next;
        next = previous;
        next.restartAt(splitIndex + panesPerBlock);
        releaseTotals(totals.headMap(next.splitIndex));
    }

    private void releaseTotals(Map<Long, Pane> released) {
        released.values().forEach(table::releaseDetachedPane);
        released.clear();
    }

    private void admitPane(Pane pane) {
        for (GroupBatch batch : pane.listBatches()) {
            for (int keyId : batch.getKeyIds()) {
                if (windowGroups[keyId] == EMPTY_GROUP) {
                    windowGroups[keyId] = aggregates.allocateGroup();
                    activeKeys.add(keyId);
                }
            }
            if (aggregates.hasValueSets()) {
                changeMultiplicities(batch, 1);
            }
            if (pane.getIndex() >= current.splitIndex) {
                current.addToRest(batch);
            }
            if (pane.getIndex() >= next.splitIndex) {
                long blockIndex = Math.floorDiv(pane.getIndex(), panesPerBlock) * panesPerBlock;
                table.mergeGroups(Scope.SCALARS, batch, totals.computeIfAbsent(blockIndex, table::createDetachedPane));
            }
        }
    }

    private void changeMultiplicities(GroupBatch batch, int change) {
        aggregates.addMultiplicities(
                batch.getGroups(), gatherGroups(windowGroups, batch.getKeyIds()), batch.size(), change);
    }

    private GroupBatch combineParts(int[] keyIds) {
        int[] groups = gatherGroups(windowGroups, keyIds);
        aggregates.resetScalars(groups, groups.length);
        aggregates.mergeGroups(Scope.SCALARS, gatherGroups(current.suffixGroups, keyIds), groups, groups.length);
        aggregates.mergeGroups(Scope.SCALARS, gatherGroups(current.restGroups, keyIds), groups, groups.length);
        return new GroupBatch(keyIds, groups);
    }

    private void removeInactiveKeys() {
        releaseGroups(
                windowGroups,
                keyId -> current.suffixGroups[keyId] == EMPTY_GROUP && current.restGroups[keyId] == EMPTY_GROUP);
        activeKeys.removeIf((int keyId) -> windowGroups[keyId] == EMPTY_GROUP);
    }

    private void releaseGroups(int[] groupsByKey, IntPredicate keyFilter) {
        var released = new IntArrayList();
        for (int i = 0; i < activeKeys.size(); i++) {
            int keyId = activeKeys.getInt(i);
            if (groupsByKey[keyId] != EMPTY_GROUP && keyFilter.test(keyId)) {
                released.add(groupsByKey[keyId]);
                groupsByKey[keyId] = EMPTY_GROUP;
            }
        }
        aggregates.releaseGroups(released.elements(), released.size());
    }

    private static int[] gatherGroups(int[] groupsByKey, int[] keyIds) {
        int[] groups = new int[keyIds.length];
        for (int i = 0; i < groups.length; i++) {
            groups[i] = groupsByKey[keyIds[i]];
        }
        return groups;
    }

    /** The suffixes of the block before {@code splitIndex}, and the aggregate of the panes from there. */
    private final class Split {
        /** The oldest is first. */
        private final Deque<Suffix> suffixes = new ArrayDeque<>();

        // Indexed by key ID.
        private int[] suffixGroups = {};
        private int[] restGroups = {};

        private long splitIndex = Long.MIN_VALUE;
        private long suffixStartIndex;
        private long nextTotalIndex;

        void reserveKeys() {
            suffixGroups = IntArrays.grow(suffixGroups, table.getKeys().size());
            restGroups = IntArrays.grow(restGroups, table.getKeys().size());
        }

        void restartAt(long newSplitIndex) {
            popSuffixesBefore(Long.MAX_VALUE);
            releaseGroups(restGroups, _ -> true);
            splitIndex = newSplitIndex;
            suffixStartIndex = newSplitIndex;
            nextTotalIndex = newSplitIndex;
        }

        void pushSuffixesFrom(long startIndex) {
            if (startIndex < suffixStartIndex) {
                table.listPanes(startIndex, suffixStartIndex).reversed().forEach(this::pushSuffixes);
                suffixStartIndex = startIndex;
            }
        }

        void popSuffixesBefore(long startIndex) {
            while (!suffixes.isEmpty() && suffixes.getFirst().paneIndex() < startIndex) {
                Suffix suffix = suffixes.removeFirst();
                aggregates.releaseGroups(suffix.groups(), suffix.groups().length);
                for (int i = 0; i < suffix.keyIds().length; i++) {
                    suffixGroups[suffix.keyIds()[i]] = suffix.laterGroups()[i];
                }
            }
        }

        /** Adds the totals of up to {@code maxCount} further blocks that start at or before {@code lastBlockIndex}. */
        void addTotals(long lastBlockIndex, int maxCount) {
            for (int count = 0; count < maxCount; count++) {
                Long blockIndex = totals.ceilingKey(nextTotalIndex);
                if (blockIndex == null || blockIndex > lastBlockIndex) {
                    return;
                }
                Objects.requireNonNull(totals.get(blockIndex)).listBatches().forEach(this::addToRest);
                nextTotalIndex = blockIndex + 1;
            }
        }

        void addToRest(GroupBatch batch) {
            for (int keyId : batch.getKeyIds()) {
                if (restGroups[keyId] == EMPTY_GROUP) {
                    restGroups[keyId] = aggregates.allocateGroup();
                }
            }
            aggregates.mergeGroups(
                    Scope.SCALARS, batch.getGroups(), gatherGroups(restGroups, batch.getKeyIds()), batch.size());
        }

        private void pushSuffixes(Pane pane) {
            for (GroupBatch batch : pane.listBatches()) {
                int[] laterGroups = gatherGroups(suffixGroups, batch.getKeyIds());
                int[] groups = new int[batch.size()];
                for (int i = 0; i < groups.length; i++) {
                    groups[i] = aggregates.allocateGroup();
                    suffixGroups[batch.getKeyIds()[i]] = groups[i];
                }
                aggregates.mergeGroups(Scope.SCALARS, batch.getGroups(), groups, groups.length);
                aggregates.mergeGroups(Scope.SCALARS, laterGroups, groups, groups.length);
                suffixes.addFirst(new Suffix(pane.getIndex(), batch.getKeyIds(), groups, laterGroups));
            }
        }
    }
}
