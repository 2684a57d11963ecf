package io.bullpen.session.index;

import io.bullpen.data.Column;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an index, and the offsets of the result topic that they reflect. One thread changes it, in short {@link #runUpdate
 * updates}, and any thread may read it. A row is overwritten in place unless a view shares it, so a steady stream of results
 * leaves no garbage in the old generation.
 */
final class IndexTable {
    /** A hash table that doubles holds the lock for a time that grows with its size. */
    private static final int SEGMENT_BITS = 8;

    /** An array's header, and its slots in a hash table that has just doubled. */
    private static final int ROW_OVERHEAD_BYTES = 16 + 12;

    private final ReadWriteLock lock = new ReentrantReadWriteLock(true);
    private final AtomicInteger sharingViewCount = new AtomicInteger();

    // Guarded by lock.
    @SuppressWarnings("UndefinedEquals") // The strategy compares the arrays.
    private final List<ObjectOpenCustomHashSet<byte[]>> segments = Stream.generate(
                    () -> new ObjectOpenCustomHashSet<>(0, RowLayout.KEY_STRATEGY))
            .limit(1 << SEGMENT_BITS)
            .toList();

    private final long[] offsets;
    private RowLayout layout;
    private long rowCount;
    private long byteCount;
    private long changeCount;

    private volatile Size size = new Size(0, 0, 0, 0);

    /** {@code changeCount} counts the applied rows, and {@code offsetSum} grows with every offset. */
    record Size(long rowCount, long byteCount, long changeCount, long offsetSum) {}

    /** Rows as they were at {@code offsets}. It must be closed once. */
    record View(RowLayout layout, List<byte[]> rows, long[] offsets, long byteCount, Runnable closeAction)
            implements AutoCloseable {
        @Override
        public void close() {
            closeAction.run();
        }
    }

    IndexTable(RowLayout layout, long[] offsets) {
        this.layout = layout;
        this.offsets = offsets.clone();
    }

    Size getSize() {
        return size;
    }

    /** Runs {@code update}, which may call the methods that change the table. */
    void runUpdate(Runnable update) {
        lock.writeLock().lock();
        try {
            update.run();
        } finally {
            size = new Size(
                    rowCount, byteCount, changeCount, Arrays.stream(offsets).sum());
            lock.writeLock().unlock();
        }
    }

    /** Returns the array itself, which only the changing thread may read, and change within an update. */
    long[] getOffsets() {
        return offsets;
    }

    /** Only the changing thread may call it. */
    RowLayout getLayout() {
        return layout;
    }

    void addColumns(List<Column> resultColumns) {
        layout = layout.addColumns(resultColumns);
    }

    /** Stores a copy of the first {@code length} bytes of {@code row}. */
    void putRow(byte[] row, int length) {
        ObjectOpenCustomHashSet<byte[]> segment = findSegment(row);
        byte[] stored = segment.get(row);
        // The padding of an array costs nothing, and lets a slightly longer row take its place.
        int capacity = (length + Long.BYTES - 1) & -Long.BYTES;
        if (stored == null || length > stored.length || 2 * capacity < stored.length || sharingViewCount.get() > 0) {
            removeStored(segment, stored);
            stored = new byte[capacity];
            System.arraycopy(row, 0, stored, 0, length);
            segment.add(stored);
            rowCount++;
            byteCount += ROW_OVERHEAD_BYTES + capacity;
        } else {
            System.arraycopy(row, 0, stored, 0, length);
            Arrays.fill(stored, length, stored.length, (byte) 0);
        }
        changeCount++;
    }

    void removeRow(byte[] row) {
        ObjectOpenCustomHashSet<byte[]> segment = findSegment(row);
        removeStored(segment, segment.get(row));
        changeCount++;
    }

    /** Returns copies of the rows that have {@code keys}, which come from {@link RowLayout#encodeKey}, or null if they exceed {@code maxBytes}. */
    @Nullable
    View copyRows(List<byte[]> keys, long maxBytes) {
        List<byte[]> rows = new ArrayList<>(keys.size());
        long copiedBytes = 0;
        lock.readLock().lock();
        try {
            for (byte[] key : keys) {
                byte[] row = findSegment(key).get(key);
                if (row != null) {
                    copiedBytes += ROW_OVERHEAD_BYTES + row.length;
                    if (copiedBytes > maxBytes) {
                        return null;
                    }
                    rows.add(row.clone());
                }
            }
            return new View(layout, rows, offsets.clone(), copiedBytes, () -> {});
        } finally {
            lock.readLock().unlock();
        }
    }

    /** Returns the rows that have {@code keys}, or all rows if that is null. The view retains its bytes only as rows are replaced. */
    View shareRows(@Nullable List<byte[]> keys) {
        lock.readLock().lock();
        try {
            List<byte[]> rows = new ArrayList<>(keys == null ? Math.toIntExact(rowCount) : keys.size());
            if (keys == null) {
                segments.forEach(segment -> segment.forEach(rows::add));
            } else {
                keys.stream()
                        .map(key -> findSegment(key).get(key))
                        .filter(Objects::nonNull)
                        .forEach(rows::add);
            }
            long sharedBytes = keys == null
                    ? byteCount
                    : rows.stream()
                            .mapToLong(row -> ROW_OVERHEAD_BYTES + row.length)
                            .sum();
            sharingViewCount.incrementAndGet();
            return new View(layout, rows, offsets.clone(), sharedBytes, sharingViewCount::decrementAndGet);
        } finally {
            lock.readLock().unlock();
        }
    }

    private void removeStored(Set<byte[]> segment, byte @Nullable [] stored) {
        if (stored != null) {
            segment.remove(stored);
            rowCount--;
            byteCount -= ROW_OVERHEAD_BYTES + stored.length;
        }
    }

    private ObjectOpenCustomHashSet<byte[]> findSegment(byte[] row) {
        return segments.get(RowLayout.getHash(row) >>> (Integer.SIZE - SEGMENT_BITS));
    }
}
