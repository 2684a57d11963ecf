package io.bullpen.runtime.window;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.AggregateTable.Scope;
import io.bullpen.runtime.window.aggregate.ColumnCodec;
import io.bullpen.runtime.window.aggregate.GroupCodec;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import io.bullpen.state.EntryLog;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes groups to {@link Segment}s, and merges segments into temporary panes.
 *
 * <pre>
 * segment: | for each batch: group count: varint | key IDs, as words of ColumnCodec | groups, as by GroupCodec |
 * </pre>
 */
final class SegmentLogs {
    private static final int MAX_KEPT_BUFFER_BYTES = 1 << 18;
    private static final int MAX_SPARE_INDEX_COUNT = 2;

    /** The cost of a segment beyond its bytes, in the unit of {@link #getProcessedBytes}. */
    private static final int SEGMENT_OVERHEAD_BYTES = 256;

    private final OperatorState state;
    private final AggregateTable aggregates;
    private final Map<Segment.Kind, EntryLog> logs;
    private long[] words = {};
    private ByteWriter buffer = new ByteWriter();
    private final List<GroupIndex> spareIndexes = new ArrayList<>();
    private long paneBytes;
    private int paneCount;
    private long processedBytes;

    /** Reads the groups of one batch of a segment. */
    @FunctionalInterface
    private interface BatchReader {
        void readBatch(int[] keyIds, ByteReader groups);
    }

    /** {@code aggregates} holds the groups of the temporary panes. */
    SegmentLogs(OperatorState state, AggregateTable aggregates) {
        this.state = state;
        this.aggregates = aggregates;
        logs = openLogs(state);
    }

    static Map<Segment.Kind, EntryLog> openLogs(OperatorState state) {
        Map<Segment.Kind, EntryLog> opened = new EnumMap<>(Segment.Kind.class);
        for (Segment.Kind kind : Segment.Kind.values()) {
            opened.put(kind, state.openLog(kind.name().toLowerCase(Locale.ROOT)));
        }
        return opened;
    }

    AggregateTable getAggregates() {
        return aggregates;
    }

    /** Returns a measure of the work so far. */
    long getProcessedBytes() {
        return processedBytes;
    }

    /** Stores {@code batches} of the table of {@code codec}, which are not empty. */
    Segment writeSegment(
            Segment.Kind kind,
            long startIndex,
            long endIndex,
            GroupCodec codec,
            List<GroupBatch> batches,
            @Nullable Position commonPosition) {
        buffer.setLength(0);
        int groupCount = 0;
        for (GroupBatch batch : batches) {
            buffer.writeVarint(batch.size());
            words = LongArrays.grow(words, batch.size(), 0);
            for (int i = 0; i < batch.size(); i++) {
                words[i] = batch.getKeyIds()[i];
            }
            ColumnCodec.writeWords(buffer, words, batch.size());
            codec.writeGroups(buffer, batch.getGroups(), batch.size(), commonPosition);
            groupCount += batch.size();
        }
        int byteCount = buffer.getLength();
        long position = getLog(kind).appendEntry(byteCount);
        Memory.writeBytes(buffer.getArray(), 0, getLog(kind).getAddress(position), byteCount);
        finishAccess(byteCount);
        return new Segment(startIndex, endIndex, kind, position, byteCount, groupCount, codec.getLayout());
    }

    /** Stores one {@code scope} of the union of {@code segments}, which are not empty. */
    Segment mergeSegments(
            KeyRange range, List<Segment> segments, Scope scope, Segment.Kind kind, long startIndex, long endIndex) {
        Pane merged = loadPane(range, segments, scope);
        Segment segment =
                writeSegment(kind, startIndex, endIndex, aggregates.getCodec(scope), merged.listBatches(), null);
        releasePane(merged);
        return segment;
    }

    /** Returns a temporary pane with one {@code scope} of {@code segments}, which are in the order of time. */
    Pane loadPane(KeyRange range, List<Segment> segments, Scope scope) {
        GroupIndex index = spareIndexes.isEmpty() ? new GroupIndex() : spareIndexes.removeLast();
        index.setFirstKeyId(range.firstKeyId);
        var pane = new Pane(0, aggregates, index, change -> paneBytes += change);
        pane.reserveKeys(
                range.keyIdLimit,
                segments.stream().mapToInt(Segment::groupCount).max().orElse(0));
        paneCount++;
        addSegments(range, segments, scope, pane, _ -> {});
        return pane;
    }

    /** Adds one {@code scope} of {@code segments} to {@code target}, and passes the key IDs of each batch to {@code keyListener}. */
    void addSegments(KeyRange range, List<Segment> segments, Scope scope, Pane target, Consumer<int[]> keyListener) {
        for (Segment segment : segments) {
            GroupCodec.Decoder decoder = aggregates.getCodec(scope).getDecoder(segment.layout());
            readSegment(segment, (keyIds, source) -> {
                int[] groups = target.getOrCreateGroups(keyIds, range.keyIdLimit);
                keyListener.accept(keyIds);
                decoder.readGroups(
                        source, groups.length, GroupedRows.ofAllRows(groups, groups.length), Position.BEGINNING);
            });
        }
    }

    /** Adds the value sets of {@code segments} to {@code target} if {@code change} is 1, and removes them if it is -1. */
    void addMultiplicities(KeyRange range, List<Segment> segments, Pane target, int change) {
        for (Segment segment : segments) {
            GroupCodec.Decoder decoder = aggregates.getCodec(Scope.VALUE_SETS).getDecoder(segment.layout());
            readSegment(segment, (keyIds, source) -> {
                int[] groups = target.getOrCreateGroups(keyIds, range.keyIdLimit);
                decoder.readMultiplicities(source, GroupedRows.ofAllRows(groups, groups.length), change);
            });
        }
    }

    void releasePane(Pane pane) {
        GroupIndex index = pane.releaseGroups();
        if (spareIndexes.size() < MAX_SPARE_INDEX_COUNT) {
            spareIndexes.add(index);
        }
        paneCount--;
    }

    /** Frees the arrays of the temporary panes, unless one exists. */
    void releaseMemory() {
        if (paneCount == 0) {
            aggregates.releaseMemory();
            spareIndexes.clear();
        }
    }

    void markKeys(Segment segment, BitSet liveKeyIds) {
        readSegment(segment, (keyIds, source) -> {
            Arrays.stream(keyIds).forEach(liveKeyIds::set);
            segment.layout().readStates(source);
        });
    }

    /** Starts to load the evicted pages of {@code segments}. */
    void prefetchSegments(List<Segment> segments) {
        for (Segment segment : segments) {
            getLog(segment.kind()).prefetchEntries(segment.position(), segment.position() + segment.byteCount());
        }
    }

    /** Frees the bytes of {@code segments}, and clears that list. */
    void discardSegments(List<Segment> segments) {
        for (Segment segment : segments) {
            getLog(segment.kind()).discardEntry(segment.position(), segment.byteCount());
        }
        segments.clear();
    }

    /** Returns the memory on the heap. */
    long getRetainedBytes() {
        long byteCount = aggregates.getRetainedBytes() + paneBytes + buffer.getArray().length;
        for (int i = 0; i < spareIndexes.size(); i++) {
            byteCount += spareIndexes.get(i).getRetainedBytes();
        }
        return byteCount;
    }

    private void readSegment(Segment segment, BatchReader reader) {
        buffer.setLength(0);
        byte[] bytes = buffer.reserve(segment.byteCount() + Long.BYTES);
        Memory.readBytes(getLog(segment.kind()).getAddress(segment.position()), bytes, 0, segment.byteCount());
        finishAccess(segment.byteCount());
        var source = new ByteReader(new ByteSlice(bytes, 0, segment.byteCount()));
        while (source.getRemaining() > 0) {
            int[] keyIds = new int[source.readVarintAsInt()];
            words = LongArrays.grow(words, keyIds.length, 0);
            ColumnCodec.readWords(source, words, keyIds.length);
            for (int i = 0; i < keyIds.length; i++) {
                keyIds[i] = (int) words[i];
            }
            reader.readBatch(keyIds, source);
        }
    }

    private void finishAccess(int byteCount) {
        state.releaseAddresses();
        processedBytes += SEGMENT_OVERHEAD_BYTES + byteCount;
        if (byteCount > MAX_KEPT_BUFFER_BYTES) {
            buffer = new ByteWriter();
        }
    }

    private EntryLog getLog(Segment.Kind kind) {
        return Objects.requireNonNull(logs.get(kind));
    }
}
