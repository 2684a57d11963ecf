package io.bullpen.plan.physical;

import io.bullpen.data.Stored;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a user or role, which only an administrator can change.
 *
 * @param values by option name; {@link #UNLIMITED} overrides an inherited value
 */
public record Ceilings(@Stored("values") SortedMap<String, Long> values) {
    public static final Ceilings NONE = new Ceilings(new TreeMap<>());
    public static final long UNLIMITED = Long.MAX_VALUE;

    /** Bounds {@link QueryLimits#maxStateBytes} of each query. */
    public static final String STATE = "max-state";

    /** Bounds {@link QueryLimits#maxOutputRate} of each query. */
    public static final String OUTPUT_RATE = "max-output-rate";

    /** Bounds the queries that one user owns. */
    public static final String QUERIES = "max-queries";

    /** Bounds the sessions of one user on one coordinator. */
    public static final String CONNECTIONS = "max-connections";

    public static final List<String> NAMES = List.of(STATE, OUTPUT_RATE, QUERIES, CONNECTIONS);

    public Ceilings {
        values = Collections.unmodifiableSortedMap(values);
    }

    public long getValue(String name) {
        return values.getOrDefault(name, UNLIMITED);
    }

    /** Returns the values of both, and for a common name what {@code merger} computes from this value and that of {@code other}. */
    public Ceilings merge(Ceilings other, BinaryOperator<Long> merger) {
        SortedMap<String, Long> merged = new TreeMap<>(values);
        other.values.forEach((name, value) -> merged.merge(name, value, merger));
        return new Ceilings(merged);
    }

    public Ceilings removeValues(Collection<String> names) {
        SortedMap<String, Long> remaining = new TreeMap<>(values);
        remaining.keySet().removeAll(names);
        return new Ceilings(remaining);
    }

    /** Returns {@code limits} within these ceilings, which also replace the defaults. */
    public QueryLimits restrictLimits(QueryLimits limits) {
        return new QueryLimits(
                restrictLimit(limits.maxStateBytes(), STATE), restrictLimit(limits.maxOutputRate(), OUTPUT_RATE));
    }

    private @Nullable Long restrictLimit(@Nullable Long limit, String name) {
        long ceiling = getValue(name);
        return ceiling == UNLIMITED
                ? limit
                : Long.valueOf(Math.min(ceiling, Objects.requireNonNullElse(limit, ceiling)));
    }
}
