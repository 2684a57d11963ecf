package io.bullpen.runtime.over.history;

import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * A ROWS frame with one argument, whose leaving values are in a ring buffer per key. A ring is only a cache of the history, from which
 * it is filled when the first row leaves, and again after a restore or a new row format. The slot has no position, so merging chunks
 * does not reset it.
 *
 * <pre>
 * slot: | size of the key's last frame: 32 bits | 1 + row format of the ring, or 0: 16 bits | index of its oldest value: 16 bits |
 * ring: | differences from the format's base: 32 bits each |   or   | low words | high words, if the column is wide |
 * </pre>
 */
public final class RingCursor extends RowsCursor {
    private static final int INDEX_BITS = 16;
    private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
    private static final int NULL_DIFFERENCE = Integer.MIN_VALUE;

    private final int limit;
    private final int column;
    private final RecordTable rings;
    private final Supplier<ValueArray> values;
    private final Supplier<ValueArray> leavingBuffer;
    private final Supplier<ValueArray> pieceBuffer;

    /** The layout of the rings in the current row format. {@code base} applies only to differences. */
    private record Layout(int tag, boolean holdsDifferences, long base, boolean isWide) {
        int getElementBytes() {
            return holdsDifferences ? Integer.BYTES : Long.BYTES;
        }

        int getWordCount() {
            return isWide ? 2 : 1;
        }
    }

    /** The name of {@code source} must determine {@code argument}, whose {@code column} is the only one that can be read. */
    public RingCursor(Source source, int limit, Expression argument, int column) {
        super(source, limit, /* findsFirstRows= */ false, /* storesPositions= */ false);
        this.limit = limit;
        this.column = column;
        rings = history.openRings(source.name());
        values = getRows().bindValues(argument);
        leavingBuffer = getRows().getBorrower().bindBuffer(ValueArray.class, ValueArray::new);
        pieceBuffer = scratchBorrower.bindBuffer(ValueArray.class, ValueArray::new);
    }

    @Override
    public ValueArray readLeavingValues(int readColumn, ValueArray entering, ValueArray buffer) {
        advanceFrames();
        return leavingBuffer.get();
    }

    @Override
    long locatePreviousFrame(Frames frames, int run) {
        return findPreviousFrame(getRows().readSelection().getTileRuns()[run]);
    }

    @Override
    void slideFrames(RowSelection selection, Frames frames, Walk walk) {
        for (int index = 0; index < frames.resetRuns.size(); index++) {
            int run = frames.resetRuns.getInt(index);
            frames.previousSlots[run] = toSlot(getSize(frames.previousSlots[run]), 0);
        }
        RowFormats formats = history.getFormats();
        boolean isWide = formats.getBounds(column).isWide();
        Layout layout = new Layout(
                formats.getCurrentFormat() + 1,
                !isWide && formats.getLowWidth(column) <= Integer.BYTES,
                formats.getLowBase(column),
                isWide);
        int count = listSlidingRuns(selection, frames, walk);
        loadRings(layout, frames, walk, count);

        ValueArray entering = values.get();
        if (isWide && !entering.isWide()) {
            pieceBuffer.get().reset(selection.getRowCount(), /* hasHighWords= */ true);
            pieceBuffer.get().copyValues(entering, 0, 0, selection.getRowCount());
            entering = pieceBuffer.get();
        }
        ValueArray leaving = leavingBuffer.get();
        leaving.reset(selection.getRowCount(), isWide);
        for (int word = 0; word < layout.getWordCount(); word++) {
            Arrays.fill(leaving.getLane(word), 0, selection.getRowCount(), ValueArray.NULL_WORD);
            exchangeRuns(layout, selection.getStarts(), frames, walk, count, word, entering, leaving);
        }
    }

    /** Lists the runs from whose frames a row leaves, with their keys and ring states, and stores the slots as if none did. */
    private int listSlidingRuns(RowSelection selection, Frames frames, Walk walk) {
        int[] starts = selection.getStarts();
        int[] keyIds = selection.getKeyIds();
        int count = 0;
        for (int run = 0, runCount = selection.getRunCount(); run < runCount; run++) {
            long slot = frames.previousSlots[run];
            int size = getSize(slot) + starts[run + 1] - starts[run];
            Memory.putLong(frames.slotRecords[run] + slotOffset, toSlot(Math.min(size, limit), 0));
            walk.runs[count] = run;
            walk.keyIds[count] = keyIds[run];
            // The slot of an empty frame has a position instead.
            walk.ringStates[count] = getStart(slot) & -getSize(slot) >> 31;
            count += (limit - size) >>> 31;
        }
        return count;
    }

    /** Leaves the address of each run's ring in {@code walk.addresses}, and prefetches its oldest value. */
    private void loadRings(Layout layout, Frames frames, Walk walk, int count) {
        int ringBytes = limit * layout.getElementBytes() * layout.getWordCount();
        long[] addresses = walk.addresses;
        rings.writeRecords(walk.keyIds, count, ringBytes, addresses);
        for (int index = 0; index < count; index++) {
            if (walk.ringStates[index] >>> INDEX_BITS != layout.tag()) {
                addresses[index] = rings.resizeRecord(walk.keyIds[index], ringBytes);
                walk.ringStates[index] = 0;
                fillRing(layout, addresses[index], walk.runs[index], getSize(frames.previousSlots[walk.runs[index]]));
            }
            walk.chunkRows[index] =
                    addresses[index] + (long) (walk.ringStates[index] & INDEX_MASK) * layout.getElementBytes();
        }
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits += Memory.getByte(walk.chunkRows[index]);
        }
        Memory.consumeBits(bits);
    }

    /** Writes the {@code size} values of the previous frame of {@code run} to the end of {@code ring}, after NULLs. */
    private void fillRing(Layout layout, long ring, int run, int size) {
        ValueArray piece = pieceBuffer.get();
        piece.reset(limit - size, layout.isWide());
        for (int word = 0; word < layout.getWordCount(); word++) {
            Arrays.fill(piece.getLane(word), 0, limit - size, ValueArray.NULL_WORD);
        }
        int[] nextIndex = {writePiece(layout, ring, 0, piece, limit - size)};
        visitPreviousFrame(run, count -> {
            readPiece(column, count, piece);
            nextIndex[0] = writePiece(layout, ring, nextIndex[0], piece, count);
        });
    }

    /** Overwrites {@code piece}, and returns the index after its values. */
    private int writePiece(Layout layout, long ring, int ringIndex, ValueArray piece, int count) {
        for (int word = 0; word < layout.getWordCount(); word++) {
            long[] words = piece.getLane(word);
            exchangeValues(layout, ring + (long) word * limit * Long.BYTES, ringIndex, words, 0, words, 0, count);
        }
        return ringIndex + count;
    }

    private void exchangeRuns(
            Layout layout,
            int[] starts,
            Frames frames,
            Walk walk,
            int count,
            int word,
            ValueArray entering,
            ValueArray leaving) {
        long[] enteringWords = entering.getLane(word);
        long[] leavingWords = leaving.getLane(word);
        long wordOffset = (long) word * limit * Long.BYTES;
        for (int index = 0; index < count; index++) {
            int run = walk.runs[index];
            int start = starts[run];
            int rowCount = starts[run + 1] - start;
            int exchangedCount = Math.min(rowCount, limit);
            if (rowCount > limit) {
                System.arraycopy(enteringWords, start, leavingWords, start + limit, rowCount - limit);
            }
            int ringIndex = exchangeValues(
                    layout,
                    walk.addresses[index] + wordOffset,
                    walk.ringStates[index] & INDEX_MASK,
                    enteringWords,
                    start + rowCount - exchangedCount,
                    leavingWords,
                    start,
                    exchangedCount);
            Memory.putInt(frames.slotRecords[run] + slotOffset, layout.tag() << INDEX_BITS | ringIndex);
        }
    }

    /** Moves {@code count} values from {@code ring} to {@code target}, and as many from {@code source} to it. Returns the next index. */
    private int exchangeValues(
            Layout layout,
            long ring,
            int firstIndex,
            long[] source,
            int sourceStart,
            long[] target,
            int targetStart,
            int count) {
        int ringIndex = firstIndex;
        long base = layout.base();

        for (int i = 0; i < count; i++) {
            long word = source[sourceStart + i];
            if (layout.holdsDifferences()) {
                long address = ring + (long) ringIndex * Integer.BYTES;
                int difference = Memory.getInt(address);
                Memory.putInt(address, word == ValueArray.NULL_WORD ? NULL_DIFFERENCE : (int) (word - base));
                target[targetStart + i] = difference == NULL_DIFFERENCE ? ValueArray.NULL_WORD : base + difference;
            } else {
                long address = ring + (long) ringIndex * Long.BYTES;
                target[targetStart + i] = Memory.getLong(address);
                Memory.putLong(address, word);
            }
            ringIndex = (ringIndex + 1) & (ringIndex + 1 - limit) >> 31;
        }
        return ringIndex;
    }
}
