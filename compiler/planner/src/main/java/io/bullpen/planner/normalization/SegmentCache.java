package io.bullpen.planner.normalization;

import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the segments of recent queries. Every alternative of a new query and every plan change plans the running
 * queries again, and normalizing them was almost half of that. Any thread may call it.
 *
 * <p>The cache is direct-mapped by ID and strategy, because hashing a query traverses its whole plan, whereas comparing
 * two queries stops at their identical plans. A collision replaces the entry.
 */
public final class SegmentCache {
    private static final int QUERY_CAPACITY = 4096;
    private static final Map<Strategy, AtomicReferenceArray<@Nullable SoftReference<Entry>>> SLOTS_BY_STRATEGY =
            Arrays.stream(Strategy.values())
                    .collect(Collectors.toMap(Function.identity(), _ -> new AtomicReferenceArray<>(QUERY_CAPACITY)));

    private record Entry(StandingQuery query, List<Segment> segments) {}

    private SegmentCache() {}

    /** Returns the result of {@link QueryNormalizer#normalizeQuery}. */
    public static List<Segment> getSegments(StandingQuery query) {
        var slots = Objects.requireNonNull(SLOTS_BY_STRATEGY.get(query.strategy()));
        int slotIndex = Math.floorMod(query.id(), QUERY_CAPACITY);
        SoftReference<Entry> reference = slots.get(slotIndex);
        Entry entry = reference == null ? null : reference.get();
        if (entry == null || !entry.query().equals(query)) {
            entry = new Entry(query, QueryNormalizer.normalizeQuery(query));
            slots.set(slotIndex, new SoftReference<>(entry));
        }
        return entry.segments();
    }
}
