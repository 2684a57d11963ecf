package io.bullpen.runtime.over.function;

import io.bullpen.runtime.over.history.SlotTable;
import io.bullpen.runtime.over.sum.FrameSum;
import io.bullpen.runtime.over.sum.SumDigits;
import io.bullpen.runtime.over.sum.SumFormat;
import io.bullpen.state.Memory;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The slots with the sum of each key's last frame. They usually hold its digits, which are computed again when the format changes.
 * That would take too long for a long frame, so its integers are held as a {@link FrameSum}, which suits every format.
 */
final class SumSlots {
    private static final int FRAME_SUM_WORDS = 3;

    private final SlotTable table;
    private final SumFormat format;
    private final boolean holdsDigits;
    private final List<String> names;
    private final int[] offsets;

    private SumSlots(SlotTable table, SumFormat format, boolean holdsDigits, List<String> names, int[] offsets) {
        this.table = table;
        this.format = format;
        this.holdsDigits = holdsDigits;
        this.names = names;
        this.offsets = offsets;
    }

    /** Unless {@code holdsDigits}, {@code format} and its successors must be for integers. */
    static SumSlots open(SlotTable table, String name, SumFormat format, boolean holdsDigits) {
        List<String> names = IntStream.range(0, holdsDigits ? format.getDigitCount() : FRAME_SUM_WORDS)
                .mapToObj(index -> name + " " + (holdsDigits ? format : "") + " " + index)
                .toList();
        return new SumSlots(
                table,
                format,
                holdsDigits,
                names,
                names.stream().mapToInt(table::openSlot).toArray());
    }

    SumFormat getFormat() {
        return format;
    }

    /** Returns the slots that replace these ones for {@code next}. */
    SumSlots changeFormat(String name, SumFormat next) {
        if (!holdsDigits) {
            return new SumSlots(table, next, /* holdsDigits= */ false, names, offsets);
        }
        close();
        return open(table, name, next, /* holdsDigits= */ true);
    }

    void close() {
        names.forEach(table::closeSlot);
    }

    /** Reads the first {@code count} of {@code records}. Returns true if a sum is unknown, which its digit 0 then says. */
    boolean loadSums(long[] records, int count, SumDigits sums) {
        long[] lower = sums.reserveLane(0, count);
        long[] upper = sums.reserveLane(format.getDigitCount() - 1, count);
        long unknownBits = 0;
        int offset = offsets[0];
        for (int i = 0; i < count; i++) {
            long word = Memory.getLong(records[i] + offset);
            lower[i] = word;
            unknownBits |= word & -word;
        }
        for (int i = 0; holdsDigits && offsets.length > 1 && i < count; i++) {
            upper[i] = Memory.getLong(records[i] + offsets[1]);
        }
        if (!holdsDigits) {
            extractDigits(records, count, lower, upper);
        }
        return unknownBits < 0;
    }

    /** Replaces the count of each known sum in {@code lower} by its digit 0. */
    private void extractDigits(long[] records, int count, long[] lower, long[] upper) {
        Memory.prefetch(records, count, offsets[FRAME_SUM_WORDS - 1]);
        int lastDigit = format.getDigitCount() - 1;
        for (int i = 0; i < count; i++) {
            if (lower[i] != SlotTable.UNKNOWN) {
                var sum = new FrameSum(
                        (int) lower[i],
                        Memory.getLong(records[i] + offsets[1]),
                        Memory.getLong(records[i] + offsets[2]));
                upper[i] = format.extractDigit(sum, lastDigit);
                lower[i] = format.extractDigit(sum, 0);
            }
        }
    }

    void storeSums(long[] records, int count, SumDigits sums) {
        for (int digit = 0; holdsDigits && digit < offsets.length; digit++) {
            long[] lane = sums.getLane(digit);
            int offset = offsets[digit];
            for (int i = 0; i < count; i++) {
                Memory.putLong(records[i] + offset, lane[i]);
            }
        }
        for (int i = 0; !holdsDigits && i < count; i++) {
            FrameSum sum = format.joinDigits(sums.getLane(0)[i], sums.getLane(format.getDigitCount() - 1)[i]);
            Memory.putLong(records[i] + offsets[0], sum.count());
            Memory.putLong(records[i] + offsets[1], sum.high());
            Memory.putLong(records[i] + offsets[2], sum.low());
        }
    }
}
