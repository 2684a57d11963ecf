package io.bullpen.catalog;

import io.bullpen.data.Position;
import io.bullpen.data.Stored;
import io.bullpen.plan.physical.StandingQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * The positions that earlier generations committed. Exactly the rows of an output below its position are committed.
 * Writers commit whole steps, so thousands of outputs share a few positions.
 *
 * @param positions the distinct positions
 * @param indexesByQuery by query ID, an index into {@code positions} for each output, from the error output on
 */
public record OutputPositions(
        @Stored("positions") List<Position> positions,
        @Stored("indexesByQuery") Map<Integer, List<Integer>> indexesByQuery) {
    public static final OutputPositions NONE = new OutputPositions(List.of(), Map.of());

    /** Collects the position that {@code findPosition} returns for each output of {@code queries}. */
    static OutputPositions collectPositions(
            List<StandingQuery> queries, BiFunction<StandingQuery, Integer, Position> findPosition) {
        SequencedMap<Position, Integer> indexesByPosition = new LinkedHashMap<>();
        Map<Integer, List<Integer>> indexesByQuery = new TreeMap<>();
        for (StandingQuery query : queries) {
            List<Integer> indexes = new ArrayList<>();
            for (int output = StandingQuery.ERROR_OUTPUT; output < query.partitionCount(); output++) {
                indexes.add(indexesByPosition.computeIfAbsent(
                        findPosition.apply(query, output), _ -> indexesByPosition.size()));
            }
            indexesByQuery.put(query.id(), indexes);
        }
        return new OutputPositions(List.copyOf(indexesByPosition.keySet()), indexesByQuery);
    }

    public Position getPosition(int queryId, int output) {
        List<Integer> indexes = indexesByQuery.get(queryId);
        return indexes == null ? Position.BEGINNING : positions.get(indexes.get(output - StandingQuery.ERROR_OUTPUT));
    }
}
