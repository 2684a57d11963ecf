package io.bullpen.runtime.over;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest values of one argument for each key. A ring of n rows has n + 1 prefix sums, so the sum of any frame is a
 * difference of two entries. So is a single value of any type, because the sums wrap around. The NULL count and the
 * high word have lanes of their own at the same addresses, which exist from the first row that needs them.
 * Sums of doubles use two more lanes, for their {@link DoubleDigits}, and large sums of integers one for {@link LeadingDigits}.
 *
 * <p>A block is staged, then read, then appended. So a ring needs no room for the block, and results can be lazy.
 *
 * <p>Rings are rarely in the cache. Readers therefore list addresses first, and then load all entries in one loop.
 */
final class RowHistory {
    /** The retention of a history whose frames have no limit in rows. */
    static final int UNLIMITED = Integer.MAX_VALUE - 1;

    /** The frame length for which digits are chosen if there is no limit in rows. */
    private static final int DEFAULT_FRAME_ROWS = 1 << 13;

    private final KeyRuns runs;
    private final KeyRings rings;
    private final PrefixLane words;
    private final PrefixLane nulls;
    private final PrefixLane highWords;
    private final PrefixLane upperDigits;
    private final PrefixLane lowerDigits;
    private final int maxSize;
    private final RingPool pool;
    private final IntArrayList growingRuns = new IntArrayList();
    private final Supplier<BlockAddresses> blockAddresses;
    private final Supplier<RingSegments> segments;
    private final Supplier<Vector> laneBuffer;
    private final Supplier<Vector> digitBuffer;
    private final Supplier<RingSegments> requestBuffer;

    private int requestedCount;
    private boolean hasBlockAddresses;

    private PrefixLane[] activeLanes = {};

    private long maxMagnitude;

    /** Null unless doubles are summed, and every value so far has had digits. */
    private @Nullable DoubleDigits doubleDigits;

    /** Likewise for integers, whose digits use {@code upperDigits} once a sum can exceed a word. */
    private @Nullable LeadingDigits leadingDigits;

    /** The frames of the block's rows. They are valid until others are described. */
    @FunctionalInterface
    interface Frames {
        void sumLane(PrefixLane lane, long[] target);
    }

    RowHistory(KeyRuns runs, int maxSize) {
        this.runs = runs;
        this.maxSize = maxSize;
        rings = new KeyRings(runs.records);
        words = new PrefixLane(runs);
        nulls = new PrefixLane(runs);
        highWords = new PrefixLane(runs);
        upperDigits = new PrefixLane(runs);
        lowerDigits = new PrefixLane(runs);
        Stream.of(highWords, upperDigits, lowerDigits).forEach(lane -> lane.widenEntries(rings));
        pool = new RingPool(maxSize + 1);
        blockAddresses = runs.borrower.bindBuffer(BlockAddresses.class, BlockAddresses::new);
        segments = runs.borrower.bindBuffer(RingSegments.class, RingSegments::new);
        digitBuffer = runs.borrower.bindVector(SqlType.BIGINT);
        requestBuffer = runs.borrower.bindBuffer(RingSegments.class, RingSegments::new);
        laneBuffer = runs.borrower.bindVector(SqlType.BIGINT);
    }

    /** Prepares {@link #sumDoubles} or {@link #sumHighWords}, before the first row. */
    void enableSums(TypeKind kind) {
        int maxFrameRows = maxSize == UNLIMITED ? DEFAULT_FRAME_ROWS : maxSize;
        if (kind == TypeKind.DOUBLE) {
            doubleDigits = new DoubleDigits(maxFrameRows);
        } else {
            leadingDigits = new LeadingDigits(maxFrameRows);
        }
    }

    /** Makes {@code values} the rows of the current block. It is null if rows are only counted. */
    void stageBlock(@Nullable Vector values) {
        if (maxSize == 0) {
            return;
        }
        growRings();
        hasBlockAddresses = false;
        if (values != null) {
            stageWords(values);
            if (values.hasMarks() || nulls.isActive()) {
                stageNulls(values);
            }
            if (values.isWide() || highWords.isActive()) {
                stageHighWords(values);
            }
            if (leadingDigits != null && !canSumInWord(leadingDigits.getMaxFrameRows())) {
                stageLeadingDigits(leadingDigits, values);
            }
        }
    }

    /** Returns the number of rows before {@code run} that are retained. */
    int getRunSize(int run) {
        return rings.getSize(runs.runKeyIds[run]);
    }

    int getKeySize(int keyId) {
        return rings.getSize(keyId);
    }

    /** Returns, for each row of the block, the position of the oldest row that its key retains. */
    int[] getFirstRetained() {
        return getBlockAddresses().getFirstRetained();
    }

    /** Returns false if only rows have been counted, as for {@code COUNT(*)}. */
    boolean hasValues() {
        return words.isActive();
    }

    boolean hasNulls() {
        return nulls.isActive();
    }

    /** Returns true if the sum of any {@code rowCount} of the values so far fits a word. */
    boolean canSumInWord(long rowCount) {
        return !highWords.isActive() && maxMagnitude < Long.MAX_VALUE / rowCount;
    }

    /** Returns true if {@link #sumHighWords} is exact for frames of {@code rowCount} rows. */
    boolean canSumHighWords(long rowCount) {
        return leadingDigits != null && upperDigits.isActive() && rowCount <= leadingDigits.getMaxFrameRows();
    }

    /** Returns true if {@link #sumDoubles} is exact for frames of {@code rowCount} rows. */
    boolean canSumDoubles(long rowCount) {
        return doubleDigits != null && rowCount <= doubleDigits.getMaxFrameRows();
    }

    /** Describes each row's positions {@code [starts[row], ends[row])}. If {@code ends} is null, the row is the last. */
    Frames describeFrames(int[] starts, int @Nullable [] ends) {
        int[] addresses = getBlockAddresses().translatePositions(starts, pool.reserveBlock(runs.rowCount));
        return (lane, target) -> {
            lane.sumFrames(addresses, target);
            if (ends != null) {
                lane.addFollowingRows(ends, target);
            }
        };
    }

    /** Describes frames that all consist of their own row and {@code precedingCount} earlier ones. */
    Frames describeFullFrames(int precedingCount) {
        segments.get().describeFrames(runs, rings, precedingCount, pool.reserveBlock(runs.rowCount));
        return (lane, target) -> lane.sumFrames(segments.get(), target);
    }

    void sumWords(Frames frames, long[] target) {
        frames.sumLane(words, target);
    }

    /** Writes the high word of each sum, given the results of {@link #sumWords}. Requires {@link #canSumHighWords}. */
    void sumHighWords(Frames frames, long[] lowWords, long[] target) {
        LeadingDigits digits = Objects.requireNonNull(leadingDigits);
        frames.sumLane(upperDigits, target);
        for (int row = 0; row < runs.rowCount; row++) {
            target[row] = digits.computeHighWord(target[row], lowWords[row]);
        }
    }

    /** Is {@link #sumWords} for doubles. Requires {@link #canSumDoubles}. */
    void sumDoubles(Frames frames, long[] target) {
        long[] lowerSums = borrowWords(runs.rowCount);
        frames.sumLane(upperDigits, target);
        frames.sumLane(lowerDigits, lowerSums);
        Objects.requireNonNull(doubleDigits).combineSums(target, lowerSums, runs.rowCount);
    }

    /** Is {@link #sumWords} for the number of NULLs. Requires {@link #hasNulls}. */
    void countNulls(Frames frames, long[] target) {
        frames.sumLane(nulls, target);
    }

    /** Returns the word of a retained value. The key's newest has the {@code distance} 1. */
    long loadWord(int keyId, int distance) {
        return words.loadWord(rings.getAddress(keyId, distance), rings.getAddress(keyId, distance - 1));
    }

    /**
     * Lists {@code count} values of a key for {@link #loadRequested}, from the one at {@code distance} toward the
     * newest. Returns the row that the first of them will have.
     */
    int requestValues(int keyId, int distance, int count) {
        int firstRow = requestedCount;
        getRequests().addRingRange(rings, keyId, firstRow, rings.getAddress(keyId, distance), count);
        requestedCount += count;
        return firstRow;
    }

    /** Replaces the rows of {@code target} by the values that were requested since the previous call. */
    void loadRequested(Vector target) {
        RingSegments requests = getRequests();
        int count = requestedCount;
        requestedCount = 0;
        target.reset(count);
        long[] values = target.getWords();
        if (words.isActive()) {
            words.loadWords(requests, values);
        }
        if (nulls.isActive()) {
            long[] laneWords = loadLaneWords(nulls, requests, count);
            byte[] marks = target.useMarks();
            for (int row = 0; row < count; row++) {
                marks[row] = (byte) laneWords[row];
            }
        }
        if (highWords.isActive()) {
            long[] laneWords = loadLaneWords(highWords, requests, count);
            for (int row = 0; row < count; row++) {
                target.setWide(row, laneWords[row] ^ (values[row] >> 63), values[row]);
            }
        }
    }

    /** Loads the requested values into the cache only. */
    void prefetchRequested() {
        for (PrefixLane lane : activeLanes) {
            lane.prefetchSegments(getRequests());
        }
        requestedCount = 0;
    }

    /** Appends the staged block to the rings. */
    void appendBlock() {
        if (maxSize == 0) {
            return;
        }
        storeEndEntries();
        for (int run = 0; run < runs.runCount; run++) {
            int keyId = runs.runKeyIds[run];
            int headIndex = (rings.getHeadIndex(keyId) + runs.getRunLength(run)) % rings.getCapacity(keyId);
            rings.setCursor(keyId, headIndex, computeNextSize(run));
        }
    }

    /** Discards all but the last {@code retainedCount} rows of a key. */
    void trimKey(int keyId, int retainedCount) {
        rings.setCursor(keyId, rings.getHeadIndex(keyId), Math.min(rings.getSize(keyId), retainedCount));
    }

    /** Frees this history's part of the key records, after which it must not be used. */
    void releaseFields() {
        rings.releaseFields();
        Arrays.stream(activeLanes).forEach(PrefixLane::releaseStorage);
    }

    long getRetainedBytes() {
        long byteCount = 0;
        for (PrefixLane lane : activeLanes) {
            byteCount += lane.getRetainedBytes();
        }
        return byteCount;
    }

    private RingSegments getRequests() {
        RingSegments requests = requestBuffer.get();
        if (requestedCount == 0) {
            requests.clear();
        }
        return requests;
    }

    private BlockAddresses getBlockAddresses() {
        if (!hasBlockAddresses) {
            hasBlockAddresses = true;
            blockAddresses.get().describeBlock(runs, rings);
        }
        return blockAddresses.get();
    }

    private void storeEndEntries() {
        if (runs.hasLongRuns) {
            segments.get().describeAppends(runs, rings);
            for (PrefixLane lane : activeLanes) {
                lane.storeEndEntries(segments.get());
            }
        } else {
            int[] addresses = getBlockAddresses().computeAppendAddresses();
            for (PrefixLane lane : activeLanes) {
                lane.storeEndEntries(addresses);
            }
        }
    }

    private int computeNextSize(int run) {
        return Math.min(getRunSize(run) + runs.getRunLength(run), maxSize);
    }

    private void stageWords(Vector values) {
        long[] presentWords = values.getWords();
        if (values.hasMarks()) {
            presentWords = borrowWords(runs.rowCount);
            for (int row = 0; row < runs.rowCount; row++) {
                presentWords[row] = values.getWords()[row] & ((values.getMark(row) - 1L) >> 63);
            }
        }
        maxMagnitude = Math.max(maxMagnitude, findMaxMagnitude(presentWords, runs.rowCount));
        if (!words.isWide() && maxMagnitude >= Integer.MAX_VALUE / maxSize) {
            words.widenEntries(rings);
        }
        stageLane(words, presentWords);
        if (doubleDigits != null) {
            stageDigits(doubleDigits, presentWords);
        }
    }

    private void stageDigits(DoubleDigits digits, long[] presentWords) {
        // The upper digits may replace presentWords.
        long[] upper = borrowWords(runs.rowCount);
        Vector lower = digitBuffer.get();
        lower.reset(runs.rowCount);
        if (digits.trySplitValues(presentWords, runs.rowCount, upper, lower.getWords())) {
            stageLane(upperDigits, upper);
            stageLane(lowerDigits, lower.getWords());
        } else {
            doubleDigits = null;
            upperDigits.releaseStorage();
            lowerDigits.releaseStorage();
            updateActiveLanes();
        }
    }

    private void stageLeadingDigits(LeadingDigits digits, Vector values) {
        long[] rowDigits = borrowWords(runs.rowCount);
        if (!digits.tryComputeDigits(values, runs.rowCount, rowDigits)) {
            leadingDigits = null;
            upperDigits.releaseStorage();
            updateActiveLanes();
            return;
        }
        if (!upperDigits.isActive()) {
            // No retained value is wide, or this lane would be active.
            activateLane(upperDigits);
            upperDigits.deriveEntries(rings, words, digits::computeDigit);
        }
        stageLane(upperDigits, rowDigits);
    }

    private void stageNulls(Vector values) {
        long[] flags = borrowWords(runs.rowCount);
        for (int row = 0; row < runs.rowCount; row++) {
            flags[row] = Integer.signum(values.getMark(row));
        }
        stageLane(nulls, flags);
    }

    private void stageHighWords(Vector values) {
        long[] differences = borrowWords(runs.rowCount);
        for (int row = 0; row < runs.rowCount; row++) {
            differences[row] = values.getHighWord(row) ^ (values.getWords()[row] >> 63);
        }
        stageLane(highWords, differences);
    }

    private void stageLane(PrefixLane lane, long[] laneWords) {
        if (!lane.isActive()) {
            activateLane(lane);
        }
        int blockAddress = pool.reserveBlock(runs.rowCount);
        lane.ensureAddresses(pool.getAddressLimit());
        lane.stageWords(laneWords, blockAddress);
    }

    private void activateLane(PrefixLane lane) {
        lane.allocateField();
        lane.ensureAddresses(pool.getAddressLimit());
        updateActiveLanes();
    }

    private void updateActiveLanes() {
        activeLanes = Stream.of(words, nulls, highWords, upperDigits, lowerDigits)
                .filter(PrefixLane::isActive)
                .toArray(PrefixLane[]::new);
    }

    private long[] loadLaneWords(PrefixLane lane, RingSegments requests, int count) {
        long[] laneWords = borrowWords(count);
        lane.loadWords(requests, laneWords);
        return laneWords;
    }

    private long[] borrowWords(int count) {
        laneBuffer.get().reset(count);
        return laneBuffer.get().getWords();
    }

    private void growRings() {
        growingRuns.clear();
        for (int run = 0; run < runs.runCount; run++) {
            if (computeNextSize(run) >= rings.getCapacity(runs.runKeyIds[run])) {
                growingRuns.add(run);
                requestValues(runs.runKeyIds[run], getRunSize(run), Math.min(getRunSize(run), 1));
            }
        }
        prefetchRequested();
        for (int i = 0; i < growingRuns.size(); i++) {
            int run = growingRuns.getInt(i);
            rings.growRing(runs.runKeyIds[run], computeNextSize(run), pool, activeLanes);
        }
    }

    private static long findMaxMagnitude(long[] words, int count) {
        long magnitude = 0;
        for (int i = 0; i < count; i++) {
            magnitude = Math.max(magnitude, words[i] ^ (words[i] >> 63));
        }
        return magnitude;
    }
}
