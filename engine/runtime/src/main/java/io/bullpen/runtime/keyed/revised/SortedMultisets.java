package io.bullpen.runtime.keyed.revised;

import io.bullpen.runtime.state.OperatorState;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.LongConsumer;

/**
 * A sorted multiset of word sequences per key ID, each as a B+ tree whose nodes are records. So a change reads and rewrites only the
 * nodes on its path, and a checkpoint has only those. No value may be a prefix of another. A node is removed when it is empty, and never merged.
 *
 * <pre>
 * node:  | bytes in use: int32 | entry count: int16 | level: int16 | value count | distinct count | entries |    only a root has the two counts
 * entry: | count of the value or subtree: 40 bits | words in the value: 24 bits | child ID, above level 0 | value |
 * </pre>
 *
 * The value of an inner entry is a lower bound of its subtree, except in the first entry of a node.
 */
final class SortedMultisets {
    private static final int MAX_ENTRY_COUNT = 32;

    /** A node of long strings is split at this size, once it has {@link #MIN_SPLIT_COUNT} entries. */
    private static final int MAX_NODE_BYTES = 4096;

    private static final int MIN_SPLIT_COUNT = 4;
    private static final int LENGTH_BITS = 24;
    private static final int ENTRY_COUNT_OFFSET = 4;
    private static final int LEVEL_OFFSET = 6;
    private static final int SIZE_OFFSET = 8;
    private static final int DISTINCT_OFFSET = 16;
    private static final int HEADER_BYTES = 24;
    private static final int NO_NODE = -1;

    private final RecordTable roots;
    private final RecordTable nodes;
    private long[] rootAddresses = {};

    // The arguments of the current change.
    private long[] words = {};
    private int wordCount;
    private long countChange;

    // The results of the last change of a node.
    private int distinctChange;
    private int newSibling;
    private long changedAddress;

    SortedMultisets(OperatorState state, String name) {
        roots = state.openTable(name);
        nodes = state.openTable(name + "_nodes");
    }

    /** Reads the roots of {@code count} keys as one batch, from the disk or into the CPU's cache. */
    void prefetchRoots(int[] keyIds, int count) {
        rootAddresses = LongArrays.grow(rootAddresses, count, 0);
        roots.readRecordsForUpdate(keyIds, count, rootAddresses);
        Memory.prefetch(rootAddresses, count, 0);
    }

    /** Returns the number of values, with repetitions. */
    long countValues(int keyId) {
        return Memory.getLong(roots.readRecord(keyId) + SIZE_OFFSET);
    }

    long countDistinctValues(int keyId) {
        return Memory.getLong(roots.readRecord(keyId) + DISTINCT_OFFSET);
    }

    /** Adds {@code value} this many times. A negative {@code count} removes occurrences that exist. */
    void addValue(int keyId, LongArrayList value, long count) {
        words = value.elements();
        wordCount = value.size();
        countChange = count;
        changeNode(roots, keyId, /* isLast= */ true);
        long root = changedAddress;
        Memory.addLong(root + SIZE_OFFSET, count);
        Memory.addLong(root + DISTINCT_OFFSET, distinctChange);
        if (newSibling != NO_NODE) {
            raiseRoot(keyId, root);
        } else if (getEntryCount(root) == 0) {
            roots.removeRecord(keyId);
        }
    }

    /** Returns the address of the value that has {@code rank} values before it. */
    long findValue(int keyId, long rank) {
        long node = roots.readRecord(keyId);
        long remaining = rank;
        while (true) {
            int prefixBytes = getPrefixBytes(node);
            long entry = node + HEADER_BYTES;
            for (; remaining >= getCount(entry); entry += getEntryBytes(entry, prefixBytes)) {
                remaining -= getCount(entry);
            }
            if (getLevel(node) == 0) {
                return entry + prefixBytes;
            }
            node = nodes.readRecord(getChild(entry));
        }
    }

    /** Passes the address of each distinct value to {@code visitor}. */
    void visitValues(int keyId, LongConsumer visitor) {
        visitSubtree(roots.readRecord(keyId), visitor);
    }

    void removeValues(int keyId) {
        removeSubtree(roots, keyId);
    }

    /** Gives the key {@code keyId}, which has no values, those of {@code sourceId} in {@code source}. */
    void copyValues(SortedMultisets source, int sourceId, int keyId) {
        long root = source.roots.readRecord(sourceId);
        if (getEntryCount(root) > 0) {
            copySubtree(source, root, roots.resizeRecord(keyId, getUsedBytes(root)));
        }
    }

    private void visitSubtree(long node, LongConsumer visitor) {
        int prefixBytes = getPrefixBytes(node);
        for (long entry = node + HEADER_BYTES;
                entry < node + getUsedBytes(node);
                entry += getEntryBytes(entry, prefixBytes)) {
            if (getLevel(node) == 0) {
                visitor.accept(entry + prefixBytes);
            } else {
                visitSubtree(nodes.readRecord(getChild(entry)), visitor);
            }
        }
    }

    private void removeSubtree(RecordTable table, int id) {
        long node = table.readRecord(id);
        int level = getLevel(node);
        for (long entry = node + HEADER_BYTES;
                level > 0 && entry < node + getUsedBytes(node);
                entry += getEntryBytes(entry, getPrefixBytes(node))) {
            if (level == 1) {
                nodes.removeRecord(getChild(entry));
            } else {
                removeSubtree(nodes, getChild(entry));
            }
        }
        table.removeRecord(id);
    }

    private void copySubtree(SortedMultisets source, long sourceNode, long node) {
        Memory.copyBytes(sourceNode, node, getUsedBytes(sourceNode));
        for (long entry = node + HEADER_BYTES;
                getLevel(node) > 0 && entry < node + getUsedBytes(node);
                entry += getEntryBytes(entry, getPrefixBytes(node))) {
            long sourceChild = source.nodes.readRecord(getChild(entry));
            int child = nodes.addRecord(getUsedBytes(sourceChild));
            Memory.putLong(entry + Long.BYTES, child);
            copySubtree(source, sourceChild, nodes.writeRecord(child, 0));
        }
    }

    /** Applies the current change to a subtree, which {@code isLast} if it has the greatest values. */
    private void changeNode(RecordTable table, int id, boolean isLast) {
        long node = table.writeRecord(id, HEADER_BYTES + (1 + wordCount) * Long.BYTES);
        if (getUsedBytes(node) == 0) {
            Memory.putInt(node, HEADER_BYTES);
        }
        if (getLevel(node) == 0) {
            changeLeaf(table, id, node, isLast);
        } else {
            changeInnerNode(table, id, node, isLast);
        }
    }

    private void changeLeaf(RecordTable table, int id, long node, boolean isLast) {
        long end = node + getUsedBytes(node);
        long entry = node + HEADER_BYTES;
        int order = 1;
        for (;
                entry < end && (order = compareValue(entry + Long.BYTES)) > 0;
                entry += getEntryBytes(entry, Long.BYTES)) {
            // The loop stops at the first value that is not less.
        }
        newSibling = NO_NODE;
        changedAddress = node;
        distinctChange = 0;
        if ((order == 0 ? getCount(entry) : 0) + countChange < 0) {
            throw new IllegalStateException("cannot remove a value that multiset node %d does not hold".formatted(id));
        }
        if (order != 0) {
            distinctChange = 1;
            long inserted = insertEntry(table, id, node, (int) (entry - node), (1 + wordCount) * Long.BYTES);
            Memory.putLong(inserted, countChange << LENGTH_BITS | wordCount);
            for (int index = 0; index < wordCount; index++) {
                Memory.putLong(inserted + (index + 1L) * Long.BYTES, words[index]);
            }
            splitIfFull(table, id, isLast && entry == end);
        } else if (getCount(entry) + countChange == 0) {
            distinctChange = -1;
            removeEntry(table, id, node, entry);
        } else {
            Memory.addLong(entry, countChange << LENGTH_BITS);
        }
    }

    private void changeInnerNode(RecordTable table, int id, long node, boolean isLast) {
        int prefixBytes = getPrefixBytes(node);
        long end = node + getUsedBytes(node);
        long entry = node + HEADER_BYTES;
        long next = entry + getEntryBytes(entry, prefixBytes);
        for (; next < end && compareValue(next + prefixBytes) >= 0; next += getEntryBytes(next, prefixBytes)) {
            entry = next;
        }
        changeNode(nodes, getChild(entry), isLast && next == end);
        Memory.addLong(entry, countChange << LENGTH_BITS);
        changedAddress = node;
        if (newSibling != NO_NODE) {
            Memory.addLong(entry, -sumCounts(nodes.readRecord(newSibling)) << LENGTH_BITS);
            insertChild(table, id, node, (int) (next - node), newSibling);
            splitIfFull(table, id, isLast && next == end);
        } else if (getCount(entry) == 0) {
            nodes.removeRecord(getChild(entry));
            removeEntry(table, id, node, entry);
        }
    }

    /** Compares the value of the current change with that at {@code address}. */
    private int compareValue(long address) {
        for (int index = 0; index < wordCount; index++) {
            long word = Memory.getLong(address + (long) index * Long.BYTES);
            if (words[index] != word) {
                return words[index] < word ? -1 : 1;
            }
        }
        return 0;
    }

    /** Returns the address of {@code byteCount} new bytes at {@code offset} of a node, which may move. */
    private long insertEntry(RecordTable table, int id, long node, int offset, int byteCount) {
        int usedBytes = getUsedBytes(node);
        long moved = usedBytes + byteCount <= table.getRecordBytes(id)
                ? node
                : table.resizeRecord(id, usedBytes + byteCount + Math.min(usedBytes, MAX_NODE_BYTES) / 2);
        Memory.copyBytes(moved + offset, moved + offset + byteCount, usedBytes - offset);
        setUsage(moved, usedBytes + byteCount, getEntryCount(moved) + 1);
        changedAddress = moved;
        return moved + offset;
    }

    private void removeEntry(RecordTable table, int id, long node, long entry) {
        int byteCount = getEntryBytes(entry, getPrefixBytes(node));
        int usedBytes = getUsedBytes(node) - byteCount;
        Memory.copyBytes(entry + byteCount, entry, node + usedBytes - entry);
        setUsage(node, usedBytes, getEntryCount(node) - 1);
        if (getEntryCount(node) > 0 && usedBytes < table.getRecordBytes(id) / 4) {
            changedAddress = table.resizeRecord(id, 2 * usedBytes);
        }
    }

    private void insertChild(RecordTable table, int id, long node, int offset, int childId) {
        long child = nodes.readRecord(childId);
        int length = getLength(child + HEADER_BYTES);
        long entry = insertEntry(table, id, node, offset, (2 + length) * Long.BYTES);
        Memory.putLong(entry, sumCounts(child) << LENGTH_BITS | length);
        Memory.putLong(entry + Long.BYTES, childId);
        Memory.copyBytes(
                child + HEADER_BYTES + getPrefixBytes(child), entry + 2 * Long.BYTES, (long) length * Long.BYTES);
    }

    /** Sets {@link #newSibling}. After values have been {@code appended}, the node stays full, because it will get no more. */
    private void splitIfFull(RecordTable table, int id, boolean appended) {
        long node = changedAddress;
        int entryCount = getEntryCount(node);
        newSibling = NO_NODE;
        if (entryCount <= MAX_ENTRY_COUNT && (entryCount < MIN_SPLIT_COUNT || getUsedBytes(node) <= MAX_NODE_BYTES)) {
            return;
        }
        int keptCount = appended ? entryCount - 1 : entryCount / 2;
        int keptBytes = HEADER_BYTES;
        for (int index = 0; index < keptCount; index++) {
            keptBytes += getEntryBytes(node + keptBytes, getPrefixBytes(node));
        }
        int movedBytes = getUsedBytes(node) - keptBytes;
        newSibling = nodes.addRecord(
                appended ? Math.min(getUsedBytes(node), MAX_NODE_BYTES + movedBytes) : HEADER_BYTES + movedBytes);
        long sibling = nodes.writeRecord(newSibling, 0);
        setUsage(sibling, HEADER_BYTES + movedBytes, entryCount - keptCount);
        Memory.putShort(sibling + LEVEL_OFFSET, (short) getLevel(node));
        Memory.copyBytes(node + keptBytes, sibling + HEADER_BYTES, movedBytes);
        setUsage(node, keptBytes, keptCount);
        if (table.getRecordBytes(id) > keptBytes + keptBytes / 8) {
            changedAddress = table.resizeRecord(id, keptBytes);
        }
    }

    /** Moves the entries of a root that has been split to a child. */
    private void raiseRoot(int keyId, long root) {
        int first = nodes.addRecord(getUsedBytes(root));
        Memory.copyBytes(root, nodes.writeRecord(first, 0), getUsedBytes(root));
        setUsage(root, HEADER_BYTES, 0);
        Memory.putShort(root + LEVEL_OFFSET, (short) (getLevel(root) + 1));
        insertChild(roots, keyId, root, HEADER_BYTES, first);
        insertChild(roots, keyId, changedAddress, getUsedBytes(changedAddress), newSibling);
    }

    private static long sumCounts(long node) {
        long count = 0;
        for (long entry = node + HEADER_BYTES;
                entry < node + getUsedBytes(node);
                entry += getEntryBytes(entry, getPrefixBytes(node))) {
            count += getCount(entry);
        }
        return count;
    }

    private static void setUsage(long node, int usedBytes, int entryCount) {
        Memory.putInt(node, usedBytes);
        Memory.putShort(node + ENTRY_COUNT_OFFSET, (short) entryCount);
    }

    private static int getUsedBytes(long node) {
        return Memory.getInt(node);
    }

    private static int getEntryCount(long node) {
        return Memory.getShort(node + ENTRY_COUNT_OFFSET);
    }

    private static int getLevel(long node) {
        return Memory.getShort(node + LEVEL_OFFSET);
    }

    /** Returns the bytes before the value in each entry of {@code node}. */
    private static int getPrefixBytes(long node) {
        return getLevel(node) == 0 ? Long.BYTES : 2 * Long.BYTES;
    }

    private static int getEntryBytes(long entry, int prefixBytes) {
        return prefixBytes + getLength(entry) * Long.BYTES;
    }

    private static int getLength(long entry) {
        return Memory.getInt(entry) & ((1 << LENGTH_BITS) - 1);
    }

    private static long getCount(long entry) {
        return Memory.getLong(entry) >>> LENGTH_BITS;
    }

    private static int getChild(long entry) {
        return Memory.getInt(entry + Long.BYTES);
    }
}
