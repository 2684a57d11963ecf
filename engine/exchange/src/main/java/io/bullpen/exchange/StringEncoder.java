package io.bullpen.exchange;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.runtime.StageLink;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;

/**
 * Sends each task the strings of a column that it needs, once for all channels. Rows keep the codes of the sender's dictionary.
 *
 * <pre>
 * frame: | column index: varint | epoch: varint | for each new string: code: varint, length: varint, bytes |
 * </pre>
 *
 * <p>An <em>epoch</em> starts with no known strings when the input dictionary is replaced, or when a task exceeds its share of
 * {@link #MAX_KNOWN_BYTES}. That bounds the memory on both sides, and costs only sending strings again.
 */
final class StringEncoder {
    /** The code of a marked row. */
    static final int NO_STRING = -1;

    /** The memory that is attributed to a known string in addition to its bytes. */
    static final int ENTRY_OVERHEAD_BYTES = 32;

    private static final int MAX_KNOWN_BYTES = 64 << 20;

    /** Pairs with a larger number, which only large clusters have, are in a hash set. */
    private static final long MAX_BITMAP_PAIRS = 1L << 26;

    private final int columnIndex;
    private final int taskCount;
    private final int[] knownCounts;
    private final long[] knownBytes;
    private final Int2ObjectMap<IntArrayList> newCodesByTask = new Int2ObjectLinkedOpenHashMap<>();
    private final Vector markedCodes = new Vector(SqlType.VARCHAR);
    private StringDictionary dictionary = new StringDictionary();
    private long[] codes = {};

    /** Has the bit {@code (code + 1) * taskCount + task} if the task knows the string. Frequent strings have low codes. */
    private long[] knownPairs = {};

    private LongOpenHashSet highKnownPairs = new LongOpenHashSet();
    private int epoch;
    private boolean epochFull;

    StringEncoder(int columnIndex, int taskCount) {
        this.columnIndex = columnIndex;
        this.taskCount = taskCount;
        knownCounts = new int[taskCount];
        knownBytes = new long[taskCount];
    }

    /** Begins a batch, and returns its rows with {@link #NO_STRING} in the marked ones. */
    Vector prepareRows(Vector rows, int rowCount) {
        if (epochFull || !rows.getDictionary().equals(dictionary)) {
            beginEpoch(rows.getDictionary());
        }
        long pairCount = Math.min((dictionary.size() + 1L) * taskCount, MAX_BITMAP_PAIRS);
        knownPairs = LongArrays.grow(knownPairs, (int) Math.ceilDiv(pairCount, Long.SIZE));
        if (!rows.hasMarks()) {
            codes = rows.getWords();
            return rows;
        }
        markedCodes.copyFrom(rows, rowCount);
        codes = markedCodes.getWords();
        byte[] marks = markedCodes.useMarks();
        for (int row = 0; row < rowCount; row++) {
            codes[row] |= -marks[row] >> 31;
        }
        return markedCodes;
    }

    /** Notes that {@code task} receives the rows of the batch that {@code [start, end)} of {@code rows} lists. */
    void requireStrings(int task, int[] rows, int start, int end) {
        if (knownCounts[task] == dictionary.size()) {
            return;
        }
        long[] bitmap = knownPairs;
        for (int i = start; i < end; i++) {
            long pair = (codes[rows[i]] + 1) * taskCount + task;
            if (pair >= MAX_BITMAP_PAIRS ? highKnownPairs.add(pair) : !isSet(bitmap, pair)) {
                addString(task, (int) codes[rows[i]], pair);
            }
        }
    }

    /** Sends the strings that have been required since the last call. */
    void sendNewStrings(StageLink.Outbox outbox) {
        newCodesByTask.forEach((task, newCodes) -> outbox.sendFrame(task, frame -> writeFrame(newCodes, frame)));
        newCodesByTask.clear();
    }

    /** Returns the epoch in the high half, and in the low half the number of its strings that {@code task} has been sent. */
    long getState(int task) {
        return ((long) epoch << Integer.SIZE) + knownCounts[task];
    }

    private static boolean isSet(long[] bitmap, long index) {
        return ((bitmap[(int) (index >>> 6)] >>> index) & 1) != 0;
    }

    private void addString(int task, int code, long pair) {
        if (pair < MAX_BITMAP_PAIRS) {
            knownPairs[(int) (pair >>> 6)] |= 1L << pair;
        }
        if (code != NO_STRING) {
            newCodesByTask.computeIfAbsent(task, _ -> new IntArrayList()).add(code);
            knownCounts[task]++;
            knownBytes[task] += dictionary.getLength(code) + ENTRY_OVERHEAD_BYTES;
            long totalBytes = knownBytes[task] * taskCount;
            epochFull |= totalBytes > MAX_KNOWN_BYTES
                    || StringDictionary.hasEnoughLongStrings(knownCounts[task] * taskCount, totalBytes);
        }
    }

    private void writeFrame(IntArrayList newCodes, ByteWriter frame) {
        frame.writeVarint(columnIndex);
        frame.writeVarint(epoch);
        for (int i = 0; i < newCodes.size(); i++) {
            int code = newCodes.getInt(i);
            frame.writeVarint(code);
            frame.writeVarint(dictionary.getLength(code));
            frame.writeBytes(dictionary.getBytes(), dictionary.getOffset(code), dictionary.getLength(code));
        }
    }

    private void beginEpoch(StringDictionary newDictionary) {
        dictionary = newDictionary;
        epoch++;
        epochFull = false;
        knownPairs = LongArrays.EMPTY_ARRAY;
        highKnownPairs = new LongOpenHashSet();
        Arrays.fill(knownCounts, 0);
        Arrays.fill(knownBytes, 0);
    }
}
