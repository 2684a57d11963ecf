package io.bullpen.reference.execution;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.TextHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Discards source rows that cannot affect a selected result key, before they are sorted into event order. Most rows
 * cost one lookup of the source columns that determine their keys. Only the others are evaluated.
 */
public final class InputSelection implements SourceSelector {
    private static final int MAX_CACHE_SLOT_COUNT = 1 << 21;
    private static final int MAX_GROUP_SIZE = 16;
    private static final long QUERY_BITS = (1L << MAX_GROUP_SIZE) - 1;

    private final List<QueryGroup> groups = new ArrayList<>();

    /** The times at which a reference table changes, and with it the key of a row that is joined to it. */
    private final long[] changeTimes;

    private record SampledQuery(
            InputKeys possibleKeys, InputKeys actualKeys, Predicate<List<@Nullable Object>> keyFilter) {
        boolean mayNeedRow(EventRow row) {
            List<EventRow> keys = possibleKeys.computeKeys(List.of(row));
            return !keys.isEmpty()
                    && BoxedValues.findError(keys.getFirst().values()) == null
                    && keyFilter.test(Arrays.asList(keys.getFirst().values()));
        }
    }

    /**
     * Queries whose keys depend on the same source columns.
     *
     * @param cache a direct-mapped table, because a map of boxed values costs several cache misses per row. An entry has
     *     the high bits of the hash of those columns, and one bit for each query that may need such rows. A collision of
     *     the 64-bit hashes could only hide rows from the reference, which fails the comparison.
     */
    private record QueryGroup(List<Integer> columnIndexes, List<SampledQuery> queries, AtomicLongArray cache) {}

    private InputSelection(List<SampledQuery> queries, Map<String, ReferenceEntry> references) {
        int slotCount = Integer.highestOneBit(MAX_CACHE_SLOT_COUNT / (1 + queries.size() / MAX_GROUP_SIZE));
        queries.stream()
                .collect(Collectors.groupingBy(query -> query.possibleKeys().getSourceColumnIndexes()))
                .forEach((indexes, group) -> group.stream()
                        .gather(Gatherers.windowFixed(MAX_GROUP_SIZE))
                        .forEach(part -> groups.add(new QueryGroup(indexes, part, new AtomicLongArray(slotCount)))));
        changeTimes = references.values().stream()
                .flatMap(ReferenceEntry::streamAllChanges)
                .mapToLong(ReferenceEntry.Change::timeNanos)
                .sorted()
                .toArray();
    }

    /** Returns the selector of the rows of {@code table} that {@code queries} need. */
    public static SourceSelector createSelector(
            String table, List<ReferenceQuery> queries, Map<String, ReferenceEntry> references) {
        RowOperators factory = new RowOperators(references, Parallelism.CALLING_THREAD);
        List<SampledQuery> sampled = new ArrayList<>();
        for (ReferenceQuery query : queries) {
            List<SourceBranch> branches = SourceBranch.listBranches(query.plan());
            if (query.keyFilter() == null || branches.isEmpty()) {
                return ALL_ROWS;
            }
            for (SourceBranch branch : branches) {
                if (branch.input().findStream().name().equals(table)) {
                    sampled.add(new SampledQuery(
                            new InputKeys(branch, true, factory),
                            new InputKeys(branch, false, factory),
                            query.keyFilter()));
                }
            }
        }
        return new InputSelection(sampled, references);
    }

    /**
     * Returns the function from a plan to its result keys in {@code rowsByTable}, each with the number of rows that a selector
     * would evaluate for it. There are none unless the plan has {@linkplain SourceBranch source branches}.
     */
    public static Function<LogicalPlan, Map<List<@Nullable Object>, Integer>> createKeyCounter(
            Map<String, List<EventRow>> rowsByTable, Map<String, ReferenceEntry> references) {
        RowOperators factory = new RowOperators(references, Parallelism.CALLING_THREAD);
        return plan -> {
            Map<List<@Nullable Object>, Integer> rowCounts = new HashMap<>();
            for (SourceBranch branch : SourceBranch.listBranches(plan)) {
                List<EventRow> rows =
                        rowsByTable.getOrDefault(branch.input().findStream().name(), List.of());
                for (EventRow key : new InputKeys(branch, false, factory).computeKeys(rows)) {
                    if (BoxedValues.findError(key.values()) == null) {
                        rowCounts.put(Arrays.asList(key.values()), 0);
                    }
                }
                for (EventRow key : new InputKeys(branch, true, factory).computeKeys(rows)) {
                    rowCounts.computeIfPresent(Arrays.asList(key.values()), (_, count) -> count + 1);
                }
            }
            return rowCounts;
        };
    }

    @Override
    public boolean mayNeedRow(long timeNanos, long[] columnHashes, Supplier<EventRow> decoder) {
        for (QueryGroup group : groups) {
            if ((findEntry(group, timeNanos, columnHashes, decoder) & QUERY_BITS) != 0) {
                return true;
            }
        }
        return false;
    }

    @Override
    public List<EventRow> selectRows(List<EventRow> rows) {
        Set<Long> selectedOffsets = new HashSet<>();
        for (QueryGroup group : groups) {
            long[] entries = new long[rows.size()];
            Arrays.setAll(entries, index -> findEntry(group, rows.get(index)));
            for (int bit = 0; bit < group.queries().size(); bit++) {
                List<EventRow> candidates = new ArrayList<>();
                for (int index = 0; index < entries.length; index++) {
                    if ((entries[index] & (1L << bit)) != 0) {
                        candidates.add(rows.get(index));
                    }
                }
                group.queries()
                        .get(bit)
                        .actualKeys()
                        .computeKeys(candidates)
                        .forEach(key -> selectedOffsets.add(key.offset()));
            }
        }
        return rows.stream()
                .filter(row -> selectedOffsets.contains(row.offset()))
                .toList();
    }

    private long findEntry(QueryGroup group, EventRow row) {
        long[] columnHashes = new long[row.values().length];
        group.columnIndexes().forEach(index -> columnHashes[index] = TextHash.hashValue(row.values()[index]));
        return findEntry(group, row.timeNanos(), columnHashes, () -> row);
    }

    private long findEntry(QueryGroup group, long timeNanos, long[] columnHashes, Supplier<EventRow> decoder) {
        long hash = TextHash.appendWord(~TextHash.EMPTY, Arrays.binarySearch(changeTimes, timeNanos));
        for (int index : group.columnIndexes()) {
            hash = TextHash.appendWord(hash, columnHashes[index]);
        }
        int slot = (int) hash & (group.cache().length() - 1);
        long entry = group.cache().getOpaque(slot);
        if ((entry & ~QUERY_BITS) != (hash & ~QUERY_BITS)) {
            EventRow row = decoder.get();
            entry = hash & ~QUERY_BITS;
            for (int bit = 0; bit < group.queries().size(); bit++) {
                entry |= group.queries().get(bit).mayNeedRow(row) ? 1L << bit : 0;
            }
            group.cache().setOpaque(slot, entry);
        }
        return entry;
    }
}
