package io.bullpen.catalog;

import io.bullpen.data.Stored;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Committed records by query ID: result rows, and the error records of rows that evaluation errors removed. */
public record RowCounts(
        @Stored("results") Map<Integer, Long> results,
        @Stored("errors") Map<Integer, Long> errors) {
    public static final RowCounts ZERO = new RowCounts(Map.of(), Map.of());

    static final String ZERO_JSON = "{\"results\":{},\"errors\":{}}";

    public long countResults(int queryId) {
        return results.getOrDefault(queryId, 0L);
    }

    public long countErrors(int queryId) {
        return errors.getOrDefault(queryId, 0L);
    }

    /** Returns the sums of {@code parts} for the queries that {@code queryFilter} accepts. */
    static RowCounts sumCounts(List<RowCounts> parts, IntPredicate queryFilter) {
        return new RowCounts(
                sumByQuery(parts.stream().map(RowCounts::results), queryFilter),
                sumByQuery(parts.stream().map(RowCounts::errors), queryFilter));
    }

    private static Map<Integer, Long> sumByQuery(Stream<Map<Integer, Long>> parts, IntPredicate queryFilter) {
        return parts.flatMap(part -> part.entrySet().stream())
                .filter(entry -> queryFilter.test(entry.getKey()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new));
    }
}
