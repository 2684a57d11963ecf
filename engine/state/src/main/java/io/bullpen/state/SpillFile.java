package io.bullpen.state;

import io.bullpen.data.ByteSlice;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;

/**
 * A temporary file of byte sequences, which is created at the first write. A new sequence takes the smallest gap that fits,
 * and adjacent gaps are merged. Any thread may call it, and no transfer delays another thread.
 */
public final class SpillFile {
    /** The JDK copies each transfer through a native buffer of its size, which the thread then keeps. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    /** A channel registers each read under a lock, so the threads of one batch use different ones. */
    private static final int CHANNEL_COUNT = 7;

    private final DiskAccount disk;
    private final LongAdder readCount = new LongAdder();
    private final NavigableMap<Long, Gap> gapsByOffset = new TreeMap<>();
    private final NavigableSet<Gap> gapsByLength =
            new TreeSet<>(Comparator.comparingLong(Gap::length).thenComparingLong(Gap::offset));
    private volatile List<FileChannel> channels = List.of();
    private long endOffset;
    private long usedBytes;
    private boolean closed;

    private record Gap(long offset, long length) {}

    SpillFile(DiskAccount disk) {
        this.disk = disk;
    }

    public DiskAccount getDisk() {
        return disk;
    }

    public long countReads() {
        return readCount.sum();
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** Stores {@code bytes}, which must not be empty, and returns their offset. */
    public long writeBytes(ByteSlice bytes) throws IOException {
        return writeBytes(ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length()));
    }

    long writeBytes(ByteBuffer bytes) throws IOException {
        FileChannel target = openChannel();
        long offset = allocateBytes(bytes.remaining());
        try {
            for (int done = 0; done < bytes.remaining(); ) {
                done += target.write(wrapRemainder(bytes, done), offset + done);
            }
        } catch (IOException failure) {
            recordFailure(failure);
            freeBytes(offset, bytes.remaining());
            throw failure;
        }
        disk.recordSuccess();
        return offset;
    }

    /** Fills {@code target} with the bytes from {@code offset} on. */
    public void readBytes(long offset, ByteSlice target) throws IOException {
        readBytes(offset, ByteBuffer.wrap(target.array(), target.offset(), target.length()));
    }

    void readBytes(long offset, ByteBuffer target) throws IOException {
        readCount.increment();
        List<FileChannel> opened = channels;
        FileChannel source =
                opened.isEmpty() ? openChannel() : opened.get(Math.floorMod(HashCommon.mix(offset), CHANNEL_COUNT));
        for (int done = 0; done < target.remaining(); ) {
            int count = source.read(wrapRemainder(target, done), offset + done);
            if (count < 0) {
                throw new EOFException("the spill file ends before offset " + (offset + target.remaining()));
            }
            done += count;
        }
    }

    public synchronized void freeBytes(long offset, int length) {
        if (closed) {
            return;
        }
        addUsedBytes(-length);
        long start = offset;
        long end = offset + length;
        Map.Entry<Long, Gap> previous = gapsByOffset.lowerEntry(offset);
        if (previous != null && previous.getKey() + previous.getValue().length() == offset) {
            start = previous.getKey();
            removeGap(previous.getValue());
        }
        Gap next = gapsByOffset.get(end);
        if (next != null) {
            end += next.length();
            removeGap(next);
        }
        if (end < endOffset) {
            addGap(new Gap(start, end - start));
            return;
        }
        endOffset = start;
        try {
            openChannel().truncate(start);
        } catch (IOException failure) {
            recordFailure(failure);
        }
    }

    /** Writes and frees one byte, so that the {@link DiskAccount} learns whether the disk works. */
    void probeDisk() {
        try {
            freeBytes(writeBytes(ByteBuffer.allocate(1)), 1);
        } catch (IOException _) {
            // The write has recorded its failure.
        }
    }

    synchronized void close() {
        addUsedBytes(-usedBytes);
        closeChannels(channels);
        closed = true;
    }

    private void closeChannels(List<FileChannel> opened) {
        for (FileChannel channel : opened) {
            try {
                channel.close();
            } catch (IOException failure) {
                recordFailure(failure);
            }
        }
    }

    private synchronized FileChannel openChannel() throws IOException {
        if (closed) {
            throw new ClosedChannelException();
        }
        if (channels.isEmpty()) {
            List<FileChannel> opened = new ArrayList<>();
            try {
                Path path = Files.createTempFile(Files.createDirectories(disk.getDirectory()), "pages", ".spill");
                try {
                    while (opened.size() < CHANNEL_COUNT) {
                        opened.add(FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE));
                    }
                } finally {
                    Files.delete(path);
                }
            } catch (IOException failure) {
                closeChannels(opened);
                recordFailure(failure);
                throw failure;
            }
            channels = List.copyOf(opened);
        }
        return channels.getFirst();
    }

    private synchronized long allocateBytes(int length) {
        addUsedBytes(length);
        Gap gap = gapsByLength.ceiling(new Gap(0, length));
        if (gap == null) {
            endOffset += length;
            return endOffset - length;
        }
        removeGap(gap);
        addGap(new Gap(gap.offset() + length, gap.length() - length));
        return gap.offset();
    }

    /** A transfer that outlasts the file is no failure of the disk. */
    private synchronized void recordFailure(IOException failure) {
        if (!closed) {
            disk.recordFailure(failure);
        }
    }

    private void addUsedBytes(long byteCount) {
        if (!closed) {
            usedBytes += byteCount;
            disk.addBytes(byteCount);
        }
    }

    private static ByteBuffer wrapRemainder(ByteBuffer bytes, int start) {
        return bytes.slice(bytes.position() + start, Math.min(MAX_TRANSFER_BYTES, bytes.remaining() - start));
    }

    private void addGap(Gap gap) {
        if (gap.length() > 0) {
            gapsByOffset.put(gap.offset(), gap);
            gapsByLength.add(gap);
        }
    }

    private void removeGap(Gap gap) {
        gapsByOffset.remove(gap.offset());
        gapsByLength.remove(gap);
    }
}
