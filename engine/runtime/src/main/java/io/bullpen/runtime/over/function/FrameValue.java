package io.bullpen.runtime.over.function;

import io.bullpen.data.Vector;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.frame.Frames;
import io.bullpen.runtime.over.history.ArgumentValues;
import java.util.function.Function;
import java.util.function.Supplier;

/** LAG, or FIRST_VALUE of a bounded frame, whose result is the value of one row. */
final class FrameValue extends FrameFunction {
    private final Function<Frames, ValueArray> loader;
    private final Supplier<Vector> resultBuffer;

    FrameValue(ArgumentValues argument, Function<Frames, ValueArray> loader) {
        this.loader = loader;
        resultBuffer = argument.bindVector(argument.getType());
    }

    @Override
    ColumnReader computeResults(Frames frames) {
        Vector results = resultBuffer.get();
        loader.apply(frames).decodeValues(frames.getRuns().getRowCount(), results);
        return () -> results;
    }
}
