package io.bullpen.simulation;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.RecordValues;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.environment.log.StoredBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One partition with Kafka's visibility rules: readers stop at the first record of a transaction without a marker. */
final class SimulatedPartition {
    private static final long NO_PRODUCER_ID = -1;
    private static final int BATCH_HEADER_BYTES = 61;

    /** The entry at each offset; null for a transaction marker or an aborted record. */
    private List<@Nullable Entry> entries = new ArrayList<>();

    /** The header of each offset's batch; null after compaction has removed it. */
    private final List<@Nullable StoredBatch> batches = new ArrayList<>();

    /** The first offset of each leader epoch, by epoch. */
    private final List<Long> epochStartOffsets = new ArrayList<>(List.of(0L));

    private final Map<Long, List<Integer>> offsetsByOpenTransaction = new LinkedHashMap<>();
    private int startOffset;
    private boolean online = true;

    record Entry(
            long timestampMillis,
            boolean logAppendTime,
            @Nullable ByteSlice key,
            @Nullable ByteSlice value,
            Map<String, ByteSlice> headers) {}

    static SimulatedPartition withOffsets(OffsetRange offsets) {
        SimulatedPartition partition = new SimulatedPartition();
        while (partition.entries.size() < offsets.end()) {
            long offset = partition.entries.size();
            partition.entries.add(null);
            partition.batches.add(new StoredBatch(
                    new OffsetRange(offset, offset + 1),
                    1,
                    BATCH_HEADER_BYTES,
                    StoredBatch.Kind.NON_TRANSACTIONAL,
                    NO_PRODUCER_ID,
                    ReadPosition.UNKNOWN_FINGERPRINT));
        }
        partition.deleteRecords(offsets.start());
        return partition;
    }

    void setEntry(long offset, Entry entry) {
        entries.set((int) offset, entry);
    }

    boolean isOnline() {
        return online;
    }

    void setOnline(boolean online) {
        this.online = online;
    }

    SimulatedPartition requireOnline() {
        if (!online) {
            throw new LogException(LogException.Reason.UNAVAILABLE, "the partition has no leader", null);
        }
        return this;
    }

    OffsetRange getOffsets() {
        return new OffsetRange(startOffset, entries.size());
    }

    void appendEntry(Entry entry) {
        appendBatch(entry, StoredBatch.Kind.NON_TRANSACTIONAL, NO_PRODUCER_ID);
    }

    void appendRecords(long transactionId, long timestampMillis, ByteSlice records) {
        ByteReader source = new ByteReader(records);
        while (source.getRemaining() > 0) {
            ByteReader body = new ByteReader(source.readBytes(source.readInt()));
            offsetsByOpenTransaction
                    .computeIfAbsent(transactionId, _ -> new ArrayList<>())
                    .add(entries.size());
            appendBatch(
                    new Entry(timestampMillis, /* logAppendTime= */ true, readField(body), readField(body), Map.of()),
                    StoredBatch.Kind.TRANSACTIONAL,
                    transactionId);
        }
    }

    void appendMarker(long transactionId, boolean committed) {
        List<Integer> offsets = offsetsByOpenTransaction.remove(transactionId);
        if (offsets != null && !committed) {
            offsets.forEach(offset -> entries.set(offset, null));
        }
        appendBatch(null, committed ? StoredBatch.Kind.COMMIT_MARKER : StoredBatch.Kind.ABORT_MARKER, transactionId);
    }

    void compactRecord(int offset) {
        entries.set(offset, null);
        batches.set(offset, null);
    }

    /** Removes the records whose successors have at least {@code retentionBytes}. */
    void limitSize(long retentionBytes) {
        int offset = entries.size();
        for (long byteCount = 0; offset > startOffset && byteCount < retentionBytes; ) {
            StoredBatch batch = batches.get(--offset);
            byteCount += batch == null ? 0 : batch.byteCount();
        }
        deleteRecords(offset);
    }

    void deleteRecords(long offset) {
        startOffset = Math.clamp(offset, startOffset, entries.size());
    }

    void truncateRecords(long offset) {
        // Responses that are in flight keep the old list.
        entries = new ArrayList<>(entries.subList(0, (int) offset));
        batches.subList((int) offset, batches.size()).clear();
    }

    void startEpoch() {
        epochStartOffsets.add((long) entries.size());
    }

    /** Returns the epoch in which the entry before {@code offset} was appended. */
    int findLastLeaderEpoch(long offset) {
        int epoch = epochStartOffsets.size() - 1;
        while (epoch >= 0 && epochStartOffsets.get(epoch) >= offset) {
            epoch--;
        }
        return epoch;
    }

    /** Returns the number of offsets from {@code offset} to the start of the next leader epoch. */
    int countEpochOffsets(long offset) {
        return epochStartOffsets.stream()
                .filter(start -> start > offset)
                .mapToInt(start -> (int) (start - offset))
                .reduce(Integer.MAX_VALUE, Math::min);
    }

    long findOffset(long timestampMillis) {
        for (int offset = startOffset; offset < entries.size(); offset++) {
            Entry entry = entries.get(offset);
            if (entry != null && entry.timestampMillis() >= timestampMillis) {
                return offset;
            }
        }
        return Long.MAX_VALUE;
    }

    int getLastStableOffset() {
        return offsetsByOpenTransaction.values().stream()
                .mapToInt(List::getFirst)
                .min()
                .orElse(entries.size());
    }

    int getReadableEnd(boolean includesUncommitted) {
        return includesUncommitted ? entries.size() : getLastStableOffset();
    }

    FetchedRecords readRecords(long offset, int maxRecords, boolean includesUncommitted) {
        int nextOffset = (int) Math.max(offset, Math.min(offset + maxRecords, getReadableEnd(includesUncommitted)));
        return new FetchedRecords(
                new Cursor(entries, (int) offset, nextOffset),
                nextOffset,
                entries.size(),
                findLastLeaderEpoch(nextOffset),
                IntStream.range((int) offset, nextOffset)
                        .mapToObj(batches::get)
                        .filter(Objects::nonNull)
                        .toList());
    }

    private void appendBatch(@Nullable Entry entry, StoredBatch.Kind kind, long producerId) {
        ByteSlice value = entry == null ? null : entry.value();
        int byteCount = BATCH_HEADER_BYTES + (value == null ? 0 : value.length());
        CRC32C checksum = new CRC32C();
        if (value != null) {
            checksum.update(value.array(), value.offset(), value.length());
        }
        batches.add(new StoredBatch(
                new OffsetRange(entries.size(), entries.size() + 1L),
                1,
                byteCount,
                kind,
                producerId,
                StoredBatch.computeFingerprint(byteCount, (int) checksum.getValue())));
        entries.add(entry);
    }

    private static @Nullable ByteSlice readField(ByteReader body) {
        int length = body.readVarintAsInt();
        return length < 0 ? null : ByteSlice.of(body.readBytes(length).copyBytes());
    }

    private static final class Cursor implements RecordCursor {
        private static final int BATCH_RECORDS = 50;

        private final List<@Nullable Entry> entries;
        private final int endOffset;
        private int offset;

        Cursor(List<@Nullable Entry> entries, int firstOffset, int endOffset) {
            this.entries = entries;
            this.offset = firstOffset - 1;
            this.endOffset = endOffset;
        }

        @Override
        public boolean advance() {
            do {
                offset++;
            } while (offset < endOffset && entries.get(offset) == null);
            return offset < endOffset;
        }

        @Override
        public List<Batch> listBatches() {
            return IntStream.iterate(offset + 1, start -> start < endOffset, start -> start + BATCH_RECORDS)
                    .mapToObj(start -> new Batch(
                            start, () -> new Cursor(entries, start, Math.min(start + BATCH_RECORDS, endOffset))))
                    .toList();
        }

        @Override
        public long getOffset() {
            return offset;
        }

        @Override
        public long getTimestampMillis() {
            return getEntry().timestampMillis();
        }

        @Override
        public boolean hasLogAppendTime() {
            return getEntry().logAppendTime();
        }

        @Override
        public byte[] getValueArray() {
            return Objects.requireNonNullElse(getEntry().value(), ByteSlice.EMPTY)
                    .array();
        }

        @Override
        public int getValueOffset() {
            return Objects.requireNonNullElse(getEntry().value(), ByteSlice.EMPTY)
                    .offset();
        }

        @Override
        public int getValueLength() {
            ByteSlice value = getEntry().value();
            return value == null ? -1 : value.length();
        }

        @Override
        public void peekValues(RecordValues values, int maxCount) {
            List<Entry> upcoming = entries.subList(offset, endOffset).stream()
                    .filter(Objects::nonNull)
                    .limit(Math.min(maxCount, RecordValues.CAPACITY))
                    .toList();
            ByteWriter bytes = new ByteWriter();
            int[] offsets = new int[upcoming.size()];
            int[] lengths = new int[upcoming.size()];
            for (int index = 0; index < upcoming.size(); index++) {
                ByteSlice value = upcoming.get(index).value();
                offsets[index] = bytes.getLength();
                lengths[index] = value == null ? -1 : value.length();
                if (value != null) {
                    bytes.writeBytes(value.array(), value.offset(), value.length());
                }
            }
            values.reset(bytes.getArray());
            values.addValues(offsets, lengths, 0, upcoming.size());
        }

        @Override
        public void rewind(int count) {
            for (int remaining = count; remaining > 0; ) {
                remaining -= entries.get(--offset) == null ? 0 : 1;
            }
        }

        @Override
        public @Nullable ByteSlice getKey() {
            return getEntry().key();
        }

        @Override
        public @Nullable ByteSlice findHeader(String name) {
            return getEntry().headers().get(name);
        }

        @Override
        public SortedMap<String, ByteSlice> listHeaders() {
            return new TreeMap<>(getEntry().headers());
        }

        private Entry getEntry() {
            return Objects.requireNonNull(entries.get(offset));
        }
    }
}
