package io.bullpen.runtime.over.function;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.frame.Frames;
import io.bullpen.runtime.over.history.ArgumentValues;
import java.util.function.Supplier;

/** {@code COUNT(*)} of a bounded frame. */
final class FrameSize extends FrameFunction {
    private final Supplier<Vector> resultBuffer;

    FrameSize(ArgumentValues argument) {
        resultBuffer = argument.bindVector(SqlType.BIGINT);
    }

    @Override
    ColumnReader computeResults(Frames frames) {
        int rowCount = frames.getRuns().getRowCount();
        int[] sizes = frames.computeSizes();
        Vector results = resultBuffer.get();
        results.reset(rowCount);
        long[] words = results.getWords();
        for (int row = 0; row < rowCount; row++) {
            words[row] = sizes[row];
        }
        return () -> results;
    }
}
