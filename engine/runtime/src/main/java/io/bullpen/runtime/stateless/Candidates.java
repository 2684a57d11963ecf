package io.bullpen.runtime.stateless;

import io.bullpen.data.Vector;
import io.bullpen.plan.physical.TableSearch;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.plan.table.SecondaryIndex;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.InputBinder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the reference rows with the key of an input row, less some for which the condition of the join cannot be TRUE or an error. */
final class Candidates {
    /** Exceeds the relative errors of the estimates of a bound and a column together. */
    private static final double MARGIN = 0x1p-48;

    private final TableSearch search;
    private final BoundColumns keyColumns;

    /** The guard, the lower bounds and the upper bounds. */
    private final BoundColumns limitColumns;

    private final IntArrayList rows = new IntArrayList();
    private Vector[] keys = {};
    private Vector[] limits = {};
    private @Nullable SecondaryIndex index;

    Candidates(TableSearch search, InputBinder input) {
        this.search = search;
        keyColumns = new BoundColumns(search.keys(), input);
        limitColumns = new BoundColumns(
                Stream.of(List.of(search.guard()), search.lowerBounds(), search.upperBounds())
                        .flatMap(List::stream)
                        .toList(),
                input);
    }

    void beginBatch(ReferenceVersion version) {
        if (index == null || !index.servesVersion(version)) {
            index = version.getIndex(search.index(), index);
        }
        keys = keyColumns.readVectors();
        limits = limitColumns.readVectors();
    }

    /** Returns the first {@code maxCount} candidates of the input {@code row}, in a list that the next call reuses. */
    IntArrayList findRows(int row, int maxCount) {
        rows.clear();
        double low = Double.NEGATIVE_INFINITY;
        double high = Double.POSITIVE_INFINITY;
        for (int i = 0; i < limits.length; i++) {
            Vector limit = limits[i];
            if (limit.getMark(row) != Vector.PRESENT) {
                if (!search.fallible()) {
                    return rows;
                }
            } else if (i == 0) {
                if (limit.getWords()[row] == 0) {
                    return rows;
                }
            } else {
                double bound =
                        SecondaryIndex.estimateValue(limit.getType(), limit.getHighWord(row), limit.getWords()[row]);
                if (i <= search.lowerBounds().size()) {
                    low = Math.max(low, bound - Math.abs(bound) * MARGIN);
                } else {
                    high = Math.min(high, bound + Math.abs(bound) * MARGIN);
                }
            }
        }
        Objects.requireNonNull(index).findRows(keys, row, low, high, search.fallible(), maxCount, rows);
        return rows;
    }
}
