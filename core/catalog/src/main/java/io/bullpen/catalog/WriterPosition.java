package io.bullpen.catalog;

import io.bullpen.data.Position;
import io.bullpen.plan.physical.StandingQuery;
import java.util.Map;

/**
 * How far the outputs of one task are written. The maps are by query ID.
 *
 * @param position the end of the last whole step
 * @param resultPositions for the queries whose last stage has run a later step, the end of that step. It does not cover their errors.
 * @param omittedPositions replaces {@code position} for the queries whose topics the task has stopped writing
 */
public record WriterPosition(
        Position position, Map<Integer, Position> resultPositions, Map<Integer, Position> omittedPositions) {
    public static WriterPosition of(Position position) {
        return new WriterPosition(position, Map.of(), Map.of());
    }

    public Position getPosition(int queryId, int output) {
        Position whole = omittedPositions.getOrDefault(queryId, position);
        return output == StandingQuery.ERROR_OUTPUT
                ? whole
                : Position.max(whole, resultPositions.getOrDefault(queryId, whole));
    }
}
