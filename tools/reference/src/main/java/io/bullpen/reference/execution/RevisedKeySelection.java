package io.bullpen.reference.execution;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.reference.expression.BoxedValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the source rows whose key of LATEST has a row in a sampled group. Only those can add to such a group, or replace one of its rows. */
final class RevisedKeySelection implements TwoPassSelection {
    private final List<SampledQuery> queries;

    private record SampledQuery(
            InputKeys groupKeys,
            Predicate<List<@Nullable Object>> keyFilter,
            InputKeys latestKeys,
            Set<List<@Nullable Object>> neededKeys) {}

    private RevisedKeySelection(List<SampledQuery> queries) {
        this.queries = queries;
    }

    /** Returns null unless each of {@code queries} samples groups of LATEST, and a source row alone determines both of its keys. */
    static @Nullable RevisedKeySelection tryCreate(
            List<ReferenceQuery> queries, Map<String, ReferenceEntry> references) {
        var factory = new RowOperators(references, Parallelism.CALLING_THREAD);
        List<SampledQuery> sampled = new ArrayList<>();
        for (ReferenceQuery query : queries) {
            ChangesNode changes = ChangesNode.findIn(query.plan()).orElse(null);
            LatestNode latest = changes == null ? null : changes.findLatest().orElse(null);
            Predicate<List<@Nullable Object>> keyFilter = query.keyFilter();
            if (changes == null
                    || latest == null
                    || keyFilter == null
                    || changes.keys().isEmpty()
                    || !changes.listRevisingTables().isEmpty()
                    || !SourceBranch.isStateless(latest.input())) {
                return null;
            }
            LogicalNode groupInput = latest.input();
            for (LogicalNode node : changes.listRevisedNodes()) {
                groupInput = node.withInputs(List.of(groupInput));
            }
            sampled.add(new SampledQuery(
                    new InputKeys(
                            new SourceBranch(groupInput, RowOperators.listExpressions(changes.keys())), false, factory),
                    keyFilter,
                    new InputKeys(new SourceBranch(latest.input(), latest.keys()), false, factory),
                    ConcurrentHashMap.newKeySet()));
        }
        return sampled.isEmpty() ? null : new RevisedKeySelection(sampled);
    }

    @Override
    public SourceSelector getRecorder() {
        return rows -> {
            for (SampledQuery query : queries) {
                query.latestKeys()
                        .computeKeys(retainOffsets(rows, findOffsets(query.groupKeys(), rows, query.keyFilter())))
                        .forEach(key -> query.neededKeys().add(Arrays.asList(key.values())));
            }
            return List.of();
        };
    }

    @Override
    public List<EventRow> selectRows(List<EventRow> rows) {
        Set<Long> offsets = new HashSet<>();
        queries.forEach(query -> offsets.addAll(findOffsets(query.latestKeys(), rows, query.neededKeys()::contains)));
        return retainOffsets(rows, offsets);
    }

    private static Set<Long> findOffsets(
            InputKeys keys, List<EventRow> rows, Predicate<List<@Nullable Object>> filter) {
        return keys.computeKeys(rows).stream()
                .filter(key -> BoxedValues.findError(key.values()) == null && filter.test(Arrays.asList(key.values())))
                .map(EventRow::offset)
                .collect(Collectors.toSet());
    }

    private static List<EventRow> retainOffsets(List<EventRow> rows, Set<Long> offsets) {
        return offsets.isEmpty()
                ? List.of()
                : rows.stream().filter(row -> offsets.contains(row.offset())).toList();
    }
}
