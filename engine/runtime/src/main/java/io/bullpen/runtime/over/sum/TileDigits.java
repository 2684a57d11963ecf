package io.bullpen.runtime.over.sum;

import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.over.block.ValueArray;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The digits of all rows of a tile, for the sums of one argument. Each format splits them once, whatever the filters. */
public final class TileDigits {
    private final BatchScope scope;
    private final List<Supplier<SumDigits>> buffers = new ArrayList<>();

    /** The format of each buffer that the current tile has used. */
    private final Supplier<List<SumFormat>> usedFormats;

    public TileDigits(BatchScope scope) {
        this.scope = scope;
        List<SumFormat> formats = new ArrayList<>();
        usedFormats = scope.cachePerBatch(() -> {
            formats.clear();
            return formats;
        });
    }

    /** {@code values} has all rows of the tile. Those that {@code format} cannot hold get arbitrary digits. */
    public SumDigits splitValues(ValueArray values, SumFormat format) {
        List<SumFormat> formats = usedFormats.get();
        int index = formats.indexOf(format);
        if (index < 0) {
            index = formats.size();
            formats.add(format);
            if (index == buffers.size()) {
                buffers.add(scope.getBorrower().bindBuffer(SumDigits.class, SumDigits::new));
            }
            format.splitValues(values, scope.getRowCount(), buffers.get(index).get());
        }
        return buffers.get(index).get();
    }
}
