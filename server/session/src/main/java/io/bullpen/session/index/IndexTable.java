package io.bullpen.session.index;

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
 * The rows of an index, and the offsets of the result topic that they reflect. One thread changes it, in {@link #runUpdate updates}, and
 * any thread may read it. A row is overwritten in place unless a view shares it, so a steady stream of results leaves no garbage in
 * the old generation.
 *
 * <p>A view waits for the end of an update. A lookup takes only the monitor of its key's segment, which the changing thread holds while
 * it copies one row. With one lock for both, lookups and updates took turns at the pace of the operating system's scheduler.
 */
final class IndexTable {
    /** A hash table that doubles holds its monitor for a time that grows with its size. */
    private static final int SEGMENT_BITS = 8;

    /** An array's header, and its slots in a hash table that has just doubled. */
    private static final int ROW_OVERHEAD_BYTES = 16 + 12;

    private final ReadWriteLock updateLock = new ReentrantReadWriteLock(true);
    private final AtomicInteger viewCount = new AtomicInteger();

    /** A change holds both {@code updateLock} and the monitor of its segment, so either suffices for reading. */
    @SuppressWarnings("UndefinedEquals") // The strategy compares the arrays.
    private final List<ObjectOpenCustomHashSet<byte[]>> segments = Stream.generate(
                    () -> new ObjectOpenCustomHashSet<>(0, RowLayout.KEY_STRATEGY))
            .limit(1 << SEGMENT_BITS)
            .toList();

    // Guarded by updateLock.
    private final long[] offsets;
    private long rowCount;
    private long byteCount;
    private long changeCount;

    private volatile RowLayout layout;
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
        updateLock.writeLock().lock();
        try {
            update.run();
        } finally {
            size = new Size(
                    rowCount, byteCount, changeCount, Arrays.stream(offsets).sum());
            updateLock.writeLock().unlock();
        }
    }

    /** Returns the array itself, which only the changing thread may read, and change within an update. */
    long[] getOffsets() {
        return offsets;
    }

    /** Returns a layout that decodes every row which was read before the call. */
    RowLayout getLayout() {
        return layout;
    }

    void setLayout(RowLayout extended) {
        layout = extended;
    }

    /** Stores a copy of the first {@code length} bytes of {@code row}. */
    void putRow(byte[] row, int length) {
        ObjectOpenCustomHashSet<byte[]> segment = findSegment(row);
        byte[] stored = segment.get(row);
        // The padding of an array costs nothing, and lets a slightly longer row take its place.
        int capacity = (length + Long.BYTES - 1) & -Long.BYTES;
        if (stored == null || length > stored.length || 2 * capacity < stored.length || viewCount.get() > 0) {
            byte[] added = new byte[capacity];
            System.arraycopy(row, 0, added, 0, length);
            replaceRow(segment, stored, added);
        } else {
            synchronized (segment) {
                System.arraycopy(row, 0, stored, 0, length);
                Arrays.fill(stored, length, stored.length, (byte) 0);
            }
        }
        changeCount++;
    }

    void removeRow(byte[] row) {
        ObjectOpenCustomHashSet<byte[]> segment = findSegment(row);
        replaceRow(segment, segment.get(row), null);
        changeCount++;
    }

    /** Returns a copy of the row that has {@code key}, which comes from {@link RowLayout#encodeKey}, or null. */
    byte @Nullable [] copyRow(byte[] key) {
        ObjectOpenCustomHashSet<byte[]> segment = findSegment(key);
        synchronized (segment) {
            byte[] row = segment.get(key);
            return row == null ? null : row.clone();
        }
    }

    /** Returns the rows that have {@code keys}, or all rows if that is null. The view retains its bytes only as rows are replaced. */
    View shareRows(@Nullable List<byte[]> keys) {
        updateLock.readLock().lock();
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
            viewCount.incrementAndGet();
            return new View(layout, rows, offsets.clone(), sharedBytes, viewCount::decrementAndGet);
        } finally {
            updateLock.readLock().unlock();
        }
    }

    private void replaceRow(Set<byte[]> segment, byte @Nullable [] removed, byte @Nullable [] added) {
        synchronized (segment) {
            if (removed != null) {
                segment.remove(removed);
                rowCount--;
                byteCount -= ROW_OVERHEAD_BYTES + removed.length;
            }
            if (added != null) {
                segment.add(added);
                rowCount++;
                byteCount += ROW_OVERHEAD_BYTES + added.length;
            }
        }
    }

    private ObjectOpenCustomHashSet<byte[]> findSegment(byte[] row) {
        return segments.get(RowLayout.getHash(row) >>> (Integer.SIZE - SEGMENT_BITS));
    }
}
