package io.bullpen.faults.history;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.reference.store.CommittedRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The records that a consumer received from one partition, and when. All but the newest are in a file. */
public final class PartitionHistory {
    private static final int PAGE_BYTES = 32 << 10;

    private final Path file;
    private final NavigableMap<Long, PageLocation> pagesByEndOffset = new TreeMap<>();
    private final ByteWriter lastPage = new ByteWriter();
    private long fileLength;
    private long endOffset;

    /** A record with the time at which the consumer received it. */
    public record Observation(CommittedRecord record, long arrivalMillis) {}

    private record PageLocation(long position, int length) {}

    PartitionHistory(Path file) {
        this.file = file;
    }

    synchronized void appendRecord(CommittedRecord record, long arrivalMillis) {
        if (record.offset() < endOffset) {
            throw new AssertionError("%s delivered offset %d after offset %d"
                    .formatted(file.getFileName(), record.offset(), endOffset - 1));
        }
        endOffset = record.offset() + 1;
        lastPage.writeVarint(record.offset());
        lastPage.writeVarint(record.timestampMillis());
        writeField(record.key());
        writeField(record.value());
        lastPage.writeVarint(arrivalMillis);
        if (lastPage.getLength() >= PAGE_BYTES) {
            flushPage();
        }
    }

    /** Includes trailing transaction markers, because a statement advances the watermark after them. */
    synchronized void advanceEndOffset(long consumerPosition) {
        endOffset = Math.max(endOffset, consumerPosition);
    }

    synchronized long getEndOffset() {
        return endOffset;
    }

    /** Returns the next records from {@code offset}, or none at the end. */
    synchronized List<Observation> readPage(long offset) {
        Map.Entry<Long, PageLocation> stored = pagesByEndOffset.higherEntry(offset);
        ByteReader page = new ByteReader(stored == null ? lastPage.toSlice() : readBytes(stored.getValue()));
        List<Observation> observations = new ArrayList<>();
        while (page.getRemaining() > 0) {
            CommittedRecord record = new CommittedRecord(
                    page.readVarint(), page.readVarint(), readField(page), readField(page), Map.of());
            observations.add(new Observation(record, page.readVarint()));
        }
        observations.removeIf(observation -> observation.record().offset() < offset);
        return observations;
    }

    public void visitRecords(Consumer<Observation> visitor) {
        for (List<Observation> page = readPage(0);
                !page.isEmpty();
                page = readPage(page.getLast().record().offset() + 1)) {
            page.forEach(visitor);
        }
    }

    private void flushPage() {
        try {
            Files.write(file, lastPage.toSlice().copyBytes(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        pagesByEndOffset.put(endOffset, new PageLocation(fileLength, lastPage.getLength()));
        fileLength += lastPage.getLength();
        lastPage.setLength(0);
    }

    private ByteSlice readBytes(PageLocation location) {
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            byte[] bytes = new byte[location.length()];
            input.seek(location.position());
            input.readFully(bytes);
            return ByteSlice.of(bytes);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void writeField(byte @Nullable [] field) {
        if (field == null) {
            lastPage.writeVarint(-1);
        } else {
            lastPage.writeSlice(ByteSlice.of(field));
        }
    }

    private static byte @Nullable [] readField(ByteReader page) {
        int length = page.readVarintAsInt();
        return length < 0 ? null : page.readBytes(length).copyBytes();
    }
}
