package io.bullpen.catalog;

import io.bullpen.data.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An index of the positions that earlier generations committed. */
public final class OutputPositions {
    private final Map<OutputId, Position> positions = new HashMap<>();

    private record OutputId(int queryId, int output) {}

    public OutputPositions(List<Generation.OutputPosition> outputs) {
        outputs.forEach(output -> positions.put(new OutputId(output.queryId(), output.output()), output.position()));
    }

    public Position getPosition(int queryId, int output) {
        return positions.getOrDefault(new OutputId(queryId, output), Position.BEGINNING);
    }
}
