package io.bullpen.planner;

import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.planner.normalization.Segment;
import io.bullpen.planner.normalization.SegmentCache;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reduces running queries to a few with the same shareable operators, so that costing stays fast beside thousands. */
final class RepresentativeQueries {
    /** Two differently filtered consumers show whether an exchange carries all rows. */
    private static final int QUERIES_PER_EXCHANGE = 2;

    /** A query's first keyed operator, and the number of conditions that follow it. */
    private record FirstOperator(Object identity, Segment.Input input, int laterConditionCount) {}

    private record Entry(StandingQuery query, FirstOperator operator) {}

    private RepresentativeQueries() {}

    /** Returns one query per first keyed operator and strategy. */
    static List<StandingQuery> selectDistinct(List<StandingQuery> queries) {
        return listDistinctEntries(queries).stream().map(Entry::query).toList();
    }

    /** Returns the distinct queries whose state or panes {@code input} may share, and enough others to keep every exchange. */
    static List<StandingQuery> selectRelated(List<StandingQuery> queries, Segment.Input input) {
        Map<List<Object>, Integer> countsByExchange = new HashMap<>();
        List<StandingQuery> selected = new ArrayList<>();
        for (Entry entry : listDistinctEntries(queries)) {
            Segment.Input other = entry.operator().input();
            List<Object> exchange = List.of(
                    other.keys(),
                    other.placement().keys(),
                    other.order() != null,
                    entry.query().strategy());
            if (countsByExchange.merge(exchange, 1, Integer::sum) <= QUERIES_PER_EXCHANGE
                    || (input.pipeline().fixed().equals(other.pipeline().fixed())
                            && input.pipeline()
                                    .conjuncts()
                                    .containsAll(other.pipeline().conjuncts()))) {
                selected.add(entry.query());
            }
        }
        return selected;
    }

    /** Returns the routings by which {@code queries} exchange source rows. The most used is first, so it wins a tie. */
    static List<Routing> listRowRoutings(List<StandingQuery> queries) {
        Map<Routing, Long> counts = queries.stream()
                .filter(query -> query.strategy() == Strategy.KEY)
                .collect(Collectors.groupingBy(
                        query -> getFirstOperator(query).input().placement(),
                        LinkedHashMap::new,
                        Collectors.counting()));
        return counts.entrySet().stream()
                .sorted(Map.Entry.<Routing, Long>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Prefers few later conditions, because such a query is the most likely to need every key of its operator. */
    private static Collection<Entry> listDistinctEntries(List<StandingQuery> queries) {
        Map<List<Object>, Entry> entries = new LinkedHashMap<>();
        queries.stream()
                .map(query -> new Entry(query, getFirstOperator(query)))
                .sorted(Comparator.comparingInt(entry -> entry.operator().laterConditionCount()))
                .forEach(entry -> entries.putIfAbsent(
                        List.of(entry.operator().identity(), entry.query().strategy()), entry));
        return entries.values();
    }

    private static FirstOperator getFirstOperator(StandingQuery query) {
        List<Segment> segments = SegmentCache.getSegments(query);
        Object identity = switch (segments.getFirst()) {
            case Segment.Aggregate aggregate -> aggregate.stateId();
            case Segment.Over over -> over.stateId();
            case Segment.WholeKey keyed -> keyed.stateId();
            case Segment other -> other.input();
        };
        return new FirstOperator(
                identity,
                segments.getFirst().input(),
                segments.size() == 1
                        ? 0
                        : segments.get(1).input().pipeline().conjuncts().size());
    }
}
