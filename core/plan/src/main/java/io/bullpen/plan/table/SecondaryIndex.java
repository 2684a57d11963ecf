package io.bullpen.plan.table;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.ReferenceVersion.Bounds;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of one {@link ReferenceVersion} by any columns, and by a range of one more. It is immutable, and consists of
 * {@link IndexRun}s of falling sizes. The index of a later version shares the large ones, so a change costs about its own rows.
 */
public final class SecondaryIndex {
    /** Each run has at least this many times the rows of the next. */
    private static final int RUN_SIZE_RATIO = 8;

    private final ReferenceVersion version;
    private final IndexRun[] runs;

    /** The indexes of table columns. {@code rangeColumn} is {@link #NO_RANGE} or has a type that {@link #supportsRange}. */
    public record Columns(List<Integer> keyColumns, int rangeColumn) {
        public static final int NO_RANGE = -1;
    }

    /** The newest indexes of one storage with equal {@link Columns} that some reader still uses. */
    static final class Cache {
        private static final int MAX_INDEX_COUNT = 32;

        private final List<WeakReference<SecondaryIndex>> indexes = new ArrayList<>();

        /** The first thread builds the index, and the others wait for it. */
        synchronized SecondaryIndex getIndex(
                ReferenceVersion version, Columns columns, @Nullable SecondaryIndex previous) {
            indexes.removeIf(reference -> reference.refersTo(null));
            SecondaryIndex base = chooseBase(version, null, previous);
            for (WeakReference<SecondaryIndex> reference : indexes) {
                base = chooseBase(version, base, reference.get());
            }
            if (base != null && !isLater(version, base.version)) {
                return base;
            }
            SecondaryIndex index = new SecondaryIndex(version, columns, base);
            if (indexes.size() == MAX_INDEX_COUNT) {
                indexes.removeFirst();
            }
            indexes.add(new WeakReference<>(index));
            return index;
        }

        /** Returns {@code other} if it can be extended to {@code version} and is later than {@code base}, and otherwise that. */
        private static @Nullable SecondaryIndex chooseBase(
                ReferenceVersion version, @Nullable SecondaryIndex base, @Nullable SecondaryIndex other) {
            return other != null
                            && other.version.getStorageId().equals(version.getStorageId())
                            && !isLater(other.version, version)
                            && (base == null || isLater(other.version, base.version))
                    ? other
                    : base;
        }

        private static boolean isLater(ReferenceVersion version, ReferenceVersion other) {
            return version.getBounds().endRow() > other.getBounds().endRow()
                    || version.getBounds().firstRow() > other.getBounds().firstRow();
        }
    }

    private SecondaryIndex(ReferenceVersion version, Columns columns, @Nullable SecondaryIndex base) {
        this.version = version;
        Bounds bounds = version.getBounds();
        List<IndexRun> kept = new ArrayList<>();
        int firstNewRow = bounds.firstRow();
        if (base != null && base.version.getBounds().firstRow() == bounds.firstRow()) {
            kept.addAll(List.of(base.runs));
            firstNewRow = base.version.getBounds().endRow();
        }
        IntArrayList rows = new IntArrayList();
        for (int row = firstNewRow; row < bounds.endRow(); row++) {
            if (version.containsRow(row)) {
                rows.add(row);
            }
        }
        boolean isMostlyObsolete =
                kept.stream().mapToLong(IndexRun::getRowCount).sum() > 2L * bounds.rowCount();
        while (!kept.isEmpty()
                && (isMostlyObsolete || kept.getLast().getRowCount() < (long) RUN_SIZE_RATIO * rows.size())) {
            kept.removeLast().collectRows(version, rows);
        }
        if (!rows.isEmpty()) {
            kept.add(new IndexRun(version, columns, rows));
        }
        runs = kept.toArray(IndexRun[]::new);
    }

    public static boolean supportsRange(SqlType type) {
        return type.kind() != TypeKind.VARCHAR && type.kind() != TypeKind.BOOLEAN;
    }

    /** Returns a value of a type that {@link #supportsRange}, with a relative error of a few units in the last place. */
    public static double estimateValue(SqlType type, long highWord, long word) {
        return switch (type.kind()) {
            case DOUBLE -> Double.longBitsToDouble(word);
            case DECIMAL -> Decimals.estimateUnscaled(highWord, word) / Decimals.toDoublePowerOfTen(type.scale());
            default -> (double) word;
        };
    }

    /** Returns true if this is the index of a version with the rows and the row numbers of {@code other}. */
    public boolean servesVersion(ReferenceVersion other) {
        return version.getStorageId().equals(other.getStorageId())
                && version.getBounds().equals(other.getBounds());
    }

    /**
     * Adds rows to {@code matches}, in any order and until it has {@code maxCount}: those with the key in {@code probeRow} of
     * {@code keys} whose range column has an {@linkplain #estimateValue estimate} in [low, high], or is NULL if {@code withNulls}.
     */
    public void findRows(
            Vector[] keys,
            int probeRow,
            double low,
            double high,
            boolean withNulls,
            int maxCount,
            IntArrayList matches) {
        for (Vector key : keys) {
            if (key.getMark(probeRow) != Vector.PRESENT) {
                return;
            }
        }
        int hash = IndexRun.hashKey(keys, probeRow);
        for (IndexRun run : runs) {
            int group = run.findGroup(version.getArrays(), keys, probeRow, hash);
            if (group >= 0) {
                if (withNulls) {
                    run.collectNulls(version, group, maxCount, matches);
                }
                run.collectRange(version, group, low, high, maxCount, matches);
            }
        }
    }

    int getRunCount() {
        return runs.length;
    }
}
