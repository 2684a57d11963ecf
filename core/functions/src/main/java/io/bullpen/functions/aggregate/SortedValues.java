package io.bullpen.functions.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Hashing;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * A multiset that finds a value by its rank. It is a treap with a node per distinct value, so every operation takes
 * logarithmic time, and repeated values, such as prices, take no memory.
 *
 * <pre>
 * stored: | for each distinct value: occurrence count: varint | value | 0: varint |
 * </pre>
 */
final class SortedValues extends AggregateState {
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

    private final ArgumentDomain domain;
    private long[] words = LongArrays.EMPTY_ARRAY;
    private int usedWordCount;
    private int root = NO_NODE;

    /** The first of the removed nodes, which are linked by their {@code LEFT}. */
    private int freeNode = NO_NODE;

    private long size;

    SortedValues(StateContext context) {
        domain = context.domains().getFirst();
    }

    @Override
    public void addRow(ArgumentRow row) {
        changeCount(row.high, row.low, 1);
    }

    @Override
    public void removeRow(ArgumentRow row) {
        changeCount(row.high, row.low, -1);
    }

    @Override
    public void addState(AggregateState other) {
        SortedValues source = (SortedValues) other;
        addSubtree(source.words, source.root, 1);
    }

    @Override
    public void subtractState(AggregateState other) {
        SortedValues source = (SortedValues) other;
        addSubtree(source.words, source.root, -1);
    }

    @Override
    public void writeTo(ByteWriter target) {
        writeSubtree(root, target);
        target.writeVarint(0);
    }

    @Override
    public void addFrom(ByteReader source) {
        for (long count = source.readVarint(); count > 0; count = source.readVarint()) {
            Vector value = domain.readValue(source);
            changeCount(value.getHighWord(0), value.getWords()[0], count);
        }
    }

    @Override
    public long getRetainedBytes() {
        return OBJECT_BYTES + (long) words.length * Long.BYTES;
    }

    SqlType getType() {
        return domain.getType();
    }

    long size() {
        return size;
    }

    /** Returns the node of the value that has {@code rank} values before it. */
    int findNode(long rank) {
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

    long getHighWord(int node) {
        return words[node + HIGH];
    }

    long getLowWord(int node) {
        return words[node + LOW];
    }

    private void changeCount(long high, long low, long change) {
        root = changeCount(root, high, low, change);
        size += change;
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

    private void addSubtree(long[] source, int node, int sign) {
        if (node != NO_NODE) {
            addSubtree(source, (int) source[node + LEFT], sign);
            changeCount(source[node + HIGH], source[node + LOW], sign * source[node + COUNT]);
            addSubtree(source, (int) source[node + RIGHT], sign);
        }
    }

    private void writeSubtree(int node, ByteWriter target) {
        if (node != NO_NODE) {
            writeSubtree(getChild(node, LEFT), target);
            target.writeVarint(words[node + COUNT]);
            domain.writeValue(target, getHighWord(node), getLowWord(node));
            writeSubtree(getChild(node, RIGHT), target);
        }
    }

    private int getChild(int node, int side) {
        return (int) words[node + side];
    }

    /** Returns true if {@code node} belongs above {@code other}. A priority is a hash of the node's index. */
    private static boolean hasPriority(int node, int other) {
        return node != NO_NODE && (other == NO_NODE || Hashing.mixWord(node) > Hashing.mixWord(other));
    }
}
