package io.bullpen.dataflow.memory;

import io.bullpen.data.ByteSlice;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** A temporary file of byte sequences. A new one takes the smallest gap that fits, and adjacent gaps are merged. */
final class PageFile implements AutoCloseable {
    /** The JDK copies each transfer through a native buffer of its size, which the thread then keeps. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    private final FileChannel channel;
    private final NavigableMap<Long, Gap> gapsByOffset = new TreeMap<>();
    private final NavigableSet<Gap> gapsByLength =
            new TreeSet<>(Comparator.comparingLong(Gap::length).thenComparingLong(Gap::offset));
    private long endOffset;

    private record Gap(long offset, long length) {}

    PageFile(Path directory) throws IOException {
        Path path = Files.createTempFile(Files.createDirectories(directory), "pages", ".spill");
        channel = FileChannel.open(
                path, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Stores {@code bytes}, which must not be empty, and returns their offset. */
    long writeBytes(ByteSlice bytes) throws IOException {
        Gap gap = gapsByLength.ceiling(new Gap(0, bytes.length()));
        long offset = gap == null ? endOffset : gap.offset();
        for (int done = 0; done < bytes.length(); ) {
            done += channel.write(wrapRemainder(bytes, done), offset + done);
        }
        if (gap == null) {
            endOffset += bytes.length();
        } else {
            removeGap(gap);
            addGap(new Gap(offset + bytes.length(), gap.length() - bytes.length()));
        }
        return offset;
    }

    ByteSlice readBytes(long offset, int length) throws IOException {
        ByteSlice bytes = ByteSlice.of(new byte[length]);
        for (int done = 0; done < length; ) {
            int count = channel.read(wrapRemainder(bytes, done), offset + done);
            if (count < 0) {
                throw new EOFException("the page file ends before offset " + (offset + length));
            }
            done += count;
        }
        return bytes;
    }

    void freeBytes(long offset, int length) throws IOException {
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
        if (end == endOffset) {
            endOffset = start;
            channel.truncate(start);
        } else {
            addGap(new Gap(start, end - start));
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static ByteBuffer wrapRemainder(ByteSlice bytes, int start) {
        return ByteBuffer.wrap(
                bytes.array(), bytes.offset() + start, Math.min(MAX_TRANSFER_BYTES, bytes.length() - start));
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
