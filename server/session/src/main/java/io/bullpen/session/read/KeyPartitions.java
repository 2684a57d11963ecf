package io.bullpen.session.read;

import io.bullpen.data.KeyGroups;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.output.ResultKeys;
import io.bullpen.exchange.Router;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.physical.ResultRouting;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.session.value.ValueConstraint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the partitions of a result topic that can have the rows which a predicate selects by their result key. */
final class KeyPartitions {
    private static final int MAX_KEY_COUNT = Vector.BATCH_CAPACITY;

    private KeyPartitions() {}

    /**
     * Returns nothing unless {@code predicate} restricts every part of the key to constants.
     *
     * @param writers the definitions that have written the topic
     */
    static Optional<Set<Integer>> findPartitions(List<StandingQuery> writers, Expression predicate) {
        Map<String, Set<Object>> valuesByColumn = new HashMap<>();
        for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
            ValueConstraint.of(conjunct)
                    .ifPresent(constraint -> valuesByColumn.putIfAbsent(constraint.columnName(), constraint.values()));
        }
        if (valuesByColumn.isEmpty() || !ResultKeys.determinesKey(writers, valuesByColumn.keySet())) {
            return Optional.empty();
        }
        StandingQuery query = writers.getLast();
        ResultRouting routing = ResultKeys.findRouting(query);
        List<Expression> keys = new ArrayList<>();
        List<List<Object>> rows = List.of(List.of());
        for (Object part : ResultKeys.expressKey(query, valuesByColumn.keySet()).orElseThrow()) {
            Set<Object> values = valuesByColumn.get(part);
            SqlType type = routing.keyTypes().get(keys.size());
            // A key whose type a replacement has changed is routed through its text.
            if (values == null
                    || (long) rows.size() * values.size() > MAX_KEY_COUNT
                    || !writers.stream().allMatch(writer -> hasColumn(writer, (String) part, type))) {
                return Optional.empty();
            }
            keys.add(new ColumnReference("key" + keys.size(), type));
            rows = rows.stream()
                    .flatMap(row -> values.stream()
                            .map(value -> Stream.concat(row.stream(), Stream.of(value))
                                    .toList()))
                    .toList();
        }
        return keys.isEmpty()
                ? Optional.empty()
                : Optional.of(routeKeys(routing.toRouting(keys), keys, rows, query.partitionCount()));
    }

    private static boolean hasColumn(StandingQuery query, String name, SqlType type) {
        return query.plan().columns().stream()
                .anyMatch(column -> column.name().equals(name) && column.type().equals(type));
    }

    private static Set<Integer> routeKeys(
            Routing routing, List<Expression> keys, List<List<Object>> rows, int partitionCount) {
        Vector[] vectors = routing.keys().stream()
                .map(key -> Vector.of(
                        key.type(),
                        rows.stream().map(row -> row.get(keys.indexOf(key))).toList()))
                .toArray(Vector[]::new);
        return rows.isEmpty()
                ? Set.of()
                : Arrays.stream(new Router(routing).computeKeyGroups(vectors, rows.size()), 0, rows.size())
                        .mapToObj(keyGroup -> KeyGroups.getOwner(keyGroup, partitionCount))
                        .collect(Collectors.toSet());
    }
}
