package io.bullpen.functions.aggregate;

import static io.bullpen.functions.SketchFunctions.MAX_RANK;
import static io.bullpen.functions.SketchFunctions.RANK_BITS;
import static io.bullpen.functions.SketchFunctions.REGISTER_BITS;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * HyperLogLog over the results of {@code REGISTER_RANK}, with the estimator of Otmar Ertl, which needs no table of corrections.
 *
 * <pre>
 * stored: | for each used register, ascending: register and rank: varint | 0: varint |
 * </pre>
 */
final class DistinctSketch extends AggregateState {
    private static final int REGISTER_COUNT = 1 << REGISTER_BITS;
    private static final int RANK_MASK = (1 << RANK_BITS) - 1;
    private static final int MAX_SPARSE_COUNT = 128;
    private static final double LN_2 = StrictMath.log(2);

    /** In a bounded frame, the number of rows by register and rank. */
    private final @Nullable Int2IntOpenHashMap rowCounts;

    /** The used registers with their ranks in ascending order, until {@link #ranks} replaces them. */
    private final IntArrayList sparse = new IntArrayList(0);

    private byte[] ranks = {};
    private int usedCount;

    /** The sum of {@code 2^(MAX_RANK - rank)} over the used registers. */
    private long weight;

    DistinctSketch(StateContext context) {
        rowCounts = context.bounded() ? new Int2IntOpenHashMap(1) : null;
    }

    @Override
    public void addRow(ArgumentRow row) {
        if (rowCounts != null) {
            rowCounts.addTo((int) row.low, 1);
        }
        addEntry((int) row.low);
    }

    @Override
    public void removeRow(ArgumentRow row) {
        Int2IntOpenHashMap counts = Objects.requireNonNull(rowCounts);
        int entry = (int) row.low;
        if (counts.addTo(entry, -1) > 1) {
            return;
        }
        counts.remove(entry);
        if (getRank(entry >> RANK_BITS) == (entry & RANK_MASK)) {
            while ((entry & RANK_MASK) > 0 && !counts.containsKey(entry)) {
                entry--;
            }
            setRank(entry >> RANK_BITS, entry & RANK_MASK);
        }
    }

    @Override
    public void addState(AggregateState other) {
        DistinctSketch sketch = (DistinctSketch) other;
        if (sketch.ranks.length == 0) {
            sketch.visitEntries(this::addEntry);
            return;
        }
        makeDense();
        for (int register = 0; register < REGISTER_COUNT; register++) {
            ranks[register] = (byte) Math.max(ranks[register], sketch.ranks[register]);
        }
        usedCount = 0;
        weight = 0;
        for (byte rank : ranks) {
            usedCount += Integer.signum(rank);
            weight += computeWeight(rank);
        }
    }

    @Override
    public void writeTo(ByteWriter target) {
        visitEntries(target::writeVarint);
        target.writeVarint(0);
    }

    @Override
    public void addFrom(ByteReader source) {
        for (int entry = source.readVarintAsInt(); entry != 0; entry = source.readVarintAsInt()) {
            addEntry(entry);
        }
    }

    @Override
    public long getRetainedBytes() {
        return 2L * OBJECT_BYTES
                + ranks.length
                + (long) Integer.BYTES * sparse.elements().length
                + (rowCounts == null ? 0 : 4L * Integer.BYTES * rowCounts.size());
    }

    void writeEstimate(Vector target, int row) {
        double emptyShare = (double) (REGISTER_COUNT - usedCount) / REGISTER_COUNT;
        double sum = emptyShare;
        double power = emptyShare;
        for (double factor = 1; usedCount > 0 && power > 0; factor *= 2) {
            power *= power;
            sum += power * factor;
        }
        double denominator = REGISTER_COUNT * sum + Math.scalb((double) weight, -MAX_RANK);
        target.getWords()[row] =
                usedCount == 0 ? 0 : Math.round((double) REGISTER_COUNT * REGISTER_COUNT / (2 * LN_2) / denominator);
    }

    private void addEntry(int entry) {
        if ((entry & RANK_MASK) > getRank(entry >> RANK_BITS)) {
            setRank(entry >> RANK_BITS, entry & RANK_MASK);
        }
    }

    private void visitEntries(IntConsumer visitor) {
        sparse.forEach(visitor);
        for (int register = 0; register < ranks.length; register++) {
            if (ranks[register] > 0) {
                visitor.accept(register << RANK_BITS | ranks[register]);
            }
        }
    }

    private int getRank(int register) {
        if (ranks.length > 0) {
            return ranks[register];
        }
        int index = findSparseIndex(register);
        return index < sparse.size() && sparse.getInt(index) >> RANK_BITS == register
                ? sparse.getInt(index) & RANK_MASK
                : 0;
    }

    private void setRank(int register, int rank) {
        int previous = getRank(register);
        usedCount += Integer.signum(rank) - Integer.signum(previous);
        weight += computeWeight(rank) - computeWeight(previous);
        if (ranks.length > 0) {
            ranks[register] = (byte) rank;
            return;
        }
        int index = findSparseIndex(register);
        if (previous > 0) {
            sparse.removeInt(index);
        }
        if (rank > 0) {
            sparse.add(index, register << RANK_BITS | rank);
        }
        if (sparse.size() > MAX_SPARSE_COUNT) {
            makeDense();
        }
    }

    private void makeDense() {
        if (ranks.length == 0) {
            ranks = new byte[REGISTER_COUNT];
            sparse.forEach((int entry) -> ranks[entry >> RANK_BITS] = (byte) (entry & RANK_MASK));
            sparse.clear();
            sparse.trim();
        }
    }

    /** No entry has the rank 0, so the search always returns an insertion point. */
    private int findSparseIndex(int register) {
        return -Arrays.binarySearch(sparse.elements(), 0, sparse.size(), register << RANK_BITS) - 1;
    }

    private static long computeWeight(int rank) {
        return (1L << (MAX_RANK - rank)) & ((1L << MAX_RANK) - 1);
    }
}
