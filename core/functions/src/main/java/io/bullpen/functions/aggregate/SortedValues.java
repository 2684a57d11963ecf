package io.bullpen.functions.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Hashing;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * A multiset that finds a value by its rank. It is a treap with a node per distinct value, so every operation takes
 * logarithmic time, and repeated values, such as prices, take no memory.
 *
 * <p>A pane adds many values before it reads any. So they are buffered until then, and are sorted and merged in bulk. An
 * <em>entry</em> of such a merge is the first three words of a node.
 *
 * <pre>
 * stored: | for each distinct value: occurrence count: varint | value | 0: varint |
 * </pre>
 */
final class SortedValues extends RankedValues {
    // A node is the index of its first word, and these are the offsets of its fields.
    private static final int HIGH = 0;
    private static final int LOW = 1;
    private static final int COUNT = 2;
    /** The sum of the counts in the left subtree. */
    private static final int LEFT_COUNT = 3;

    private static final int LEFT = 4;
    private static final int RIGHT = 5;
    private static final int NODE_WORDS = 6;
    private static final int NO_NODE = -1;

    private static final int ENTRY_WORDS = 3;

    /** A merge rebuilds the tree, so it needs at least one entry per this many nodes, and this many entries. */
    private static final int MAX_NODES_PER_MERGED_ENTRY = 8;

    private static final int MIN_BUFFER_LIMIT = 256;

    private final ArgumentDomain domain;
    private long[] words = LongArrays.EMPTY_ARRAY;
    private int usedWordCount;
    private int root = NO_NODE;

    /** The first of the removed nodes, which are linked by their {@code LEFT}. */
    private int freeNode = NO_NODE;

    private long treeValueCount;

    /** Values of one word that are not in the tree yet, as words that have their order. */
    private long[] buffer = LongArrays.EMPTY_ARRAY;

    private int bufferedCount;

    /** Becomes false at the first read, because a frame reads after every row. */
    private boolean buffering;

    SortedValues(StateContext context) {
        domain = context.domains().getFirst();
        buffering = domain.getType().kind() != TypeKind.VARCHAR;
    }

    @Override
    public void addRow(ArgumentRow row) {
        if (!buffering || row.high != row.low >> 63 || treeValueCount < MAX_NODES_PER_MERGED_ENTRY) {
            changeCount(row.high, row.low, 1);
            return;
        }
        buffer = LongArrays.grow(buffer, bufferedCount + 1);
        buffer[bufferedCount++] = convertOrder(row.low);
        // The buffer takes at most about as much memory as the tree.
        if (bufferedCount >= Math.max(MIN_BUFFER_LIMIT, usedWordCount)) {
            flushBuffer();
        }
    }

    @Override
    public void removeRow(ArgumentRow row) {
        endBuffering();
        changeCount(row.high, row.low, -1);
    }

    @Override
    public void addState(AggregateState other) {
        addValuesOf((SortedValues) other, 1);
    }

    @Override
    public void subtractState(AggregateState other) {
        flushBuffer();
        addValuesOf((SortedValues) other, -1);
    }

    @Override
    public void writeTo(ByteWriter target) {
        flushBuffer();
        LongArrayList entries = listEntries(1);
        for (int entry = 0; entry < entries.size(); entry += ENTRY_WORDS) {
            target.writeVarint(entries.getLong(entry + COUNT));
            domain.writeValue(target, entries.getLong(entry + HIGH), entries.getLong(entry + LOW));
        }
        target.writeVarint(0);
    }

    @Override
    public void addFrom(ByteReader source) {
        var entries = new LongArrayList();
        for (long count = source.readVarint(); count > 0; count = source.readVarint()) {
            Vector value = domain.readValue(source);
            appendEntry(entries, value.getHighWord(0), value.getWords()[0], count);
        }
        addEntries(entries);
    }

    @Override
    public long getRetainedBytes() {
        return OBJECT_BYTES + ((long) words.length + buffer.length) * Long.BYTES;
    }

    @Override
    protected SqlType getType() {
        return domain.getType();
    }

    @Override
    protected long size() {
        return treeValueCount + bufferedCount;
    }

    @Override
    protected int findNode(long rank) {
        endBuffering();
        int node = root;
        long remaining = rank;
        while (true) {
            if (remaining < words[node + LEFT_COUNT]) {
                node = getChild(node, LEFT);
            } else {
                remaining -= words[node + LEFT_COUNT] + words[node + COUNT];
                if (remaining < 0) {
                    return node;
                }
                node = getChild(node, RIGHT);
            }
        }
    }

    @Override
    protected long getHighWord(int node) {
        return words[node + HIGH];
    }

    @Override
    protected long getLowWord(int node) {
        return words[node + LOW];
    }

    private void changeCount(long high, long low, long change) {
        root = changeCount(root, high, low, change);
        treeValueCount += change;
    }

    /** Returns the new root of the subtree {@code node}. */
    private int changeCount(int node, long high, long low, long change) {
        if (node == NO_NODE) {
            return createNode(high, low, change);
        }
        int order = domain.compareValues(high, low, getHighWord(node), getLowWord(node));
        if (order == 0) {
            words[node + COUNT] += change;
            return words[node + COUNT] == 0 ? removeNode(node) : node;
        }
        int side = order < 0 ? LEFT : RIGHT;
        words[node + LEFT_COUNT] += order < 0 ? change : 0;
        int child = changeCount(getChild(node, side), high, low, change);
        if (child == getChild(node, side)) {
            return node;
        }
        words[node + side] = child;
        return hasPriority(child, node) ? raiseChild(node, side) : node;
    }

    /** Rotates a node whose count is 0 down to a leaf, and frees it. Returns the new root of its subtree. */
    private int removeNode(int node) {
        int side = hasPriority(getChild(node, LEFT), getChild(node, RIGHT)) ? LEFT : RIGHT;
        if (getChild(node, side) == NO_NODE) {
            words[node + LEFT] = freeNode;
            freeNode = node;
            return NO_NODE;
        }
        int parent = raiseChild(node, side);
        words[parent + LEFT + RIGHT - side] = removeNode(node);
        return parent;
    }

    /** Rotates the child on one {@code side} above {@code node}, and returns it. */
    private int raiseChild(int node, int side) {
        int child = getChild(node, side);
        int otherSide = LEFT + RIGHT - side;
        words[node + side] = words[child + otherSide];
        words[child + otherSide] = node;
        if (side == LEFT) {
            words[node + LEFT_COUNT] -= words[child + LEFT_COUNT] + words[child + COUNT];
        } else {
            words[child + LEFT_COUNT] += words[node + LEFT_COUNT] + words[node + COUNT];
        }
        return child;
    }

    private int createNode(long high, long low, long count) {
        int node = freeNode;
        if (node == NO_NODE) {
            node = usedWordCount;
            usedWordCount = Math.addExact(usedWordCount, NODE_WORDS);
            words = LongArrays.grow(words, usedWordCount);
        } else {
            freeNode = getChild(node, LEFT);
        }
        words[node + HIGH] = high;
        words[node + LOW] = low;
        words[node + COUNT] = count;
        words[node + LEFT_COUNT] = 0;
        words[node + LEFT] = NO_NODE;
        words[node + RIGHT] = NO_NODE;
        return node;
    }

    private void endBuffering() {
        if (buffering) {
            buffering = false;
            flushBuffer();
        }
    }

    private void flushBuffer() {
        if (bufferedCount > 0) {
            addEntries(sortBuffer(1));
            buffer = LongArrays.EMPTY_ARRAY;
            bufferedCount = 0;
        }
    }

    /** Sorts the buffer, and returns its entries with counts times {@code sign}. */
    private LongArrayList sortBuffer(int sign) {
        long[] values = buffer;
        Arrays.sort(values, 0, bufferedCount);
        var entries = new LongArrayList();
        for (int start = 0, end = 1; end <= bufferedCount; end++) {
            if (end == bufferedCount || values[end] != values[start]) {
                appendEntry(entries, values[start] >> 63, convertOrder(values[start]), (long) sign * (end - start));
                start = end;
            }
        }
        return entries;
    }

    /** Converts the bits of a value to a word that has its order, or back. */
    private long convertOrder(long word) {
        return domain.getType().kind() == TypeKind.DOUBLE ? VectorRows.toOrderedWord(word) : word;
    }

    private void addValuesOf(SortedValues source, int sign) {
        addEntries(source.listEntries(sign));
        if (source.bufferedCount > 0) {
            addEntries(source.sortBuffer(sign));
        }
    }

    /** Returns the ascending entries of the tree, with counts times {@code sign}. */
    private LongArrayList listEntries(int sign) {
        var entries = new LongArrayList(usedWordCount / NODE_WORDS * ENTRY_WORDS);
        appendSubtree(entries, root, sign);
        return entries;
    }

    private void appendSubtree(LongArrayList entries, int node, int sign) {
        if (node != NO_NODE) {
            appendSubtree(entries, getChild(node, LEFT), sign);
            appendEntry(entries, getHighWord(node), getLowWord(node), sign * words[node + COUNT]);
            appendSubtree(entries, getChild(node, RIGHT), sign);
        }
    }

    private static void appendEntry(LongArrayList entries, long high, long low, long count) {
        entries.add(high);
        entries.add(low);
        entries.add(count);
    }

    /** Adds ascending entries of distinct values, whose counts may be negative. */
    private void addEntries(LongArrayList entries) {
        long[] added = entries.elements();
        int entryCount = entries.size() / ENTRY_WORDS;
        if (entryCount
                >= Math.max(MAX_NODES_PER_MERGED_ENTRY, usedWordCount / NODE_WORDS / MAX_NODES_PER_MERGED_ENTRY)) {
            mergeEntries(listEntries(1), entries);
            return;
        }
        for (int entry = 0; entry < entries.size(); entry += ENTRY_WORDS) {
            changeCount(added[entry + HIGH], added[entry + LOW], added[entry + COUNT]);
        }
    }

    /** Replaces the tree by one of both lists. */
    private void mergeEntries(LongArrayList leftEntries, LongArrayList rightEntries) {
        long[] left = leftEntries.elements();
        long[] right = rightEntries.elements();
        usedWordCount = 0;
        freeNode = NO_NODE;
        for (int i = 0, j = 0; i < leftEntries.size() || j < rightEntries.size(); ) {
            int order = i == leftEntries.size() || j == rightEntries.size()
                    ? (i == leftEntries.size() ? 1 : -1)
                    : domain.compareValues(left[i + HIGH], left[i + LOW], right[j + HIGH], right[j + LOW]);
            long count = (order <= 0 ? left[i + COUNT] : 0) + (order >= 0 ? right[j + COUNT] : 0);
            if (count != 0) {
                createNode(
                        order <= 0 ? left[i + HIGH] : right[j + HIGH],
                        order <= 0 ? left[i + LOW] : right[j + LOW],
                        count);
            }
            i += order <= 0 ? ENTRY_WORDS : 0;
            j += order >= 0 ? ENTRY_WORDS : 0;
        }
        linkNodes();
    }

    /** Links all nodes, which ascend, in linear time. The stack holds the path from the root to the last node. */
    private void linkNodes() {
        var path = new IntArrayList();
        treeValueCount = 0;
        for (int node = 0; node < usedWordCount; node += NODE_WORDS) {
            while (!path.isEmpty() && hasPriority(node, path.topInt())) {
                int lower = path.popInt();
                words[node + LEFT] = lower;
                words[node + LEFT_COUNT] += words[lower + LEFT_COUNT] + words[lower + COUNT];
            }
            if (!path.isEmpty()) {
                words[path.topInt() + RIGHT] = node;
            }
            path.push(node);
            treeValueCount += words[node + COUNT];
        }
        root = path.isEmpty() ? NO_NODE : path.getInt(0);
    }

    private int getChild(int node, int side) {
        return (int) words[node + side];
    }

    /** Returns true if {@code node} belongs above {@code other}. A priority is a hash of the node's index. */
    private static boolean hasPriority(int node, int other) {
        return node != NO_NODE && (other == NO_NODE || Hashing.mixWord(node) > Hashing.mixWord(other));
    }
}
