package io.bullpen.runtime.over.function;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Frame;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.frame.ExtremeFrame;
import io.bullpen.runtime.over.frame.Frames;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.history.ExtremeHistory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Supplier;

/**
 * MIN or MAX from an {@link ExtremeHistory}. A run is divided into <em>pieces</em>, each of which ends before its first row
 * leaves the frame. A result is the better of the piece's extreme so far and the first surviving row before the piece. So
 * no deque changes per row, and the branches are predictable.
 */
final class DequeExtreme extends FrameFunction {
    private final ArgumentValues argument;
    private final ExtremeFrame frame;
    private final ExtremeHistory history;
    private final boolean isRange;
    private final long preceding;
    private final Supplier<Vector> resultBuffer;

    /** The rows of the previous piece that beat all later ones in it, from the last. */
    private final IntArrayList survivors = new IntArrayList();

    DequeExtreme(ArgumentValues argument, ExtremeFrame frame) {
        this.argument = argument;
        this.frame = frame;
        history = frame.history();
        isRange = frame.frame().unit() == Frame.Unit.RANGE;
        preceding = frame.frame().preceding();
        resultBuffer = argument.bindVector(argument.getType());
    }

    @Override
    ColumnReader computeResults(Frames frames) {
        KeyRuns runs = frames.getRuns();
        KeyRuns blockRuns = argument.getKeys().getRuns();
        long[] times = frame.times().get();
        Vector results = resultBuffer.get();
        results.reset(runs.getRowCount());
        for (int run = 0; run < runs.getCount(); run++) {
            int start = blockRuns.getStart(frames.getBlockRun(run));
            int end = start + runs.getLength(run);
            int resultOffset = runs.getStart(run) - start;
            int next = computeFirstPiece(runs.getKeyId(run), start, end, times, results, resultOffset);
            while (next < end) {
                history.listSurvivors(argument.getBlock(), start, next, survivors);
                start = next;
                next = computeLaterPiece(start, end, times, results, resultOffset);
            }
        }
        return () -> results;
    }

    /** Returns the row after the piece. */
    private int computeFirstPiece(int keyId, int start, int end, long[] times, Vector results, int resultOffset) {
        ValueArray values = argument.getBlock();
        long[] deque = history.getDeque(keyId);
        int dequeEnd = ExtremeHistory.getEnd(deque);
        int entry = ExtremeHistory.getFront(deque);
        long rowNumberOffset = argument.getKeys().getRowCount(keyId) - start - preceding;
        long hiddenCount = frame.start().countHiddenRows(keyId);
        int best = -1;
        int row = start;
        for (; row < end && isInFrame(start, row, times); row++) {
            long firstNumber = isRange ? hiddenCount : Math.max(hiddenCount, rowNumberOffset + row);
            long firstNanos = isRange ? ExtremeHistory.subtractRange(times[row], preceding) : Long.MIN_VALUE;
            if (entry < dequeEnd && ExtremeHistory.precedesFrame(deque, entry, firstNumber, firstNanos)) {
                entry = history.findEntry(deque, entry, firstNumber, firstNanos);
            }
            best = chooseBetterRow(values, best, row);
            if (entry < dequeEnd) {
                long high = history.getHighWord(deque, entry);
                long low = ExtremeHistory.getLowWord(deque, entry);
                if (best < 0 || history.beatsValue(high, low, values.getHighWord(best), values.getWords()[best])) {
                    results.setWide(row + resultOffset, high, low);
                    continue;
                }
                entry = dequeEnd;
            }
            writeResult(values, best, results, row + resultOffset);
        }
        return row;
    }

    /** Returns the row after the piece. */
    private int computeLaterPiece(int start, int end, long[] times, Vector results, int resultOffset) {
        ValueArray values = argument.getBlock();
        int best = -1;
        int row = start;
        for (; row < end && isInFrame(start, row, times); row++) {
            while (!survivors.isEmpty() && !isInFrame(survivors.topInt(), row, times)) {
                survivors.popInt();
            }
            best = chooseBetterRow(values, best, row);
            int extreme = survivors.isEmpty() ? best : chooseBetterRow(values, best, survivors.topInt());
            writeResult(values, extreme, results, row + resultOffset);
        }
        return row;
    }

    private boolean isInFrame(int earlierRow, int row, long[] times) {
        return isRange
                ? Long.compareUnsigned(times[row] - times[earlierRow], preceding) <= 0
                : row - earlierRow <= preceding;
    }

    /** {@code best} is a row that is not NULL, or -1. So is the result. */
    private int chooseBetterRow(ValueArray values, int best, int row) {
        if (values.isNull(row)) {
            return best;
        }
        long[] words = values.getWords();
        return best < 0
                        || history.beatsValue(
                                values.getHighWord(row), words[row], values.getHighWord(best), words[best])
                ? row
                : best;
    }

    private static void writeResult(ValueArray values, int row, Vector results, int resultRow) {
        if (row < 0) {
            results.setWide(resultRow, 0, 0);
            results.setMark(resultRow, Vector.NULL);
        } else {
            results.setWide(resultRow, values.getHighWord(row), values.getWords()[row]);
        }
    }
}
