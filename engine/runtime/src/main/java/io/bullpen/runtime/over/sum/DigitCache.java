package io.bullpen.runtime.over.sum;

import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BufferPool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Digits that several sums of one argument need in a tile. They are computed once per format. */
public final class DigitCache {
    private final BufferPool.Borrower borrower;
    private final List<Supplier<SumDigits>> buffers = new ArrayList<>();

    /** The format of each buffer that the current batch of the scope has used. */
    private final Supplier<List<SumFormat>> usedFormats;

    /** {@code borrower} must keep its buffers until the last use in each batch of {@code scope}. */
    public DigitCache(BatchScope scope, BufferPool.Borrower borrower) {
        this.borrower = borrower;
        List<SumFormat> formats = new ArrayList<>();
        usedFormats = scope.cachePerBatch(() -> {
            formats.clear();
            return formats;
        });
    }

    /** Returns the read-only digits that {@code writer} writes at the first call with the digits of {@code format} in a batch. */
    public SumDigits computeIfAbsent(SumFormat format, Consumer<SumDigits> writer) {
        List<SumFormat> formats = usedFormats.get();
        int index = formats.indexOf(format);
        if (index < 0) {
            index = formats.size();
            formats.add(format);
            if (index == buffers.size()) {
                buffers.add(borrower.bindBuffer(SumDigits.class, SumDigits::new));
            }
            writer.accept(buffers.get(index).get());
        }
        return buffers.get(index).get();
    }
}
