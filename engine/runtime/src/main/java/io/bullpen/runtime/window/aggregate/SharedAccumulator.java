package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An accumulator and the calls that use it.
 *
 * @param partials the reused vectors of the accumulator's partial columns
 */
record SharedAccumulator(Accumulator accumulator, List<String> callNames, Vector[] partials) {
    SharedAccumulator(Accumulator accumulator) {
        this(
                accumulator,
                new ArrayList<>(),
                accumulator.getPartialColumns().stream()
                        .map(column -> new Vector(column.type()))
                        .toArray(Vector[]::new));
    }

    static Vector[] listPartials(List<SharedAccumulator> accumulators) {
        return accumulators.stream()
                .flatMap(shared -> Arrays.stream(shared.partials()))
                .toArray(Vector[]::new);
    }

    /** Empties {@code vector}. Aggregated strings rarely repeat, so each batch gets a dictionary of its own. */
    static void resetVector(Vector vector, int rowCount) {
        vector.reset(rowCount);
        if (vector.getType().kind() == TypeKind.VARCHAR) {
            vector.setDictionary(new StringDictionary());
        }
    }

    List<ColumnReference> getPartialColumns(String callName) {
        return accumulator.getPartialColumns().stream()
                .map(column -> new ColumnReference(callName + column.name(), column.type()))
                .toList();
    }

    List<Expression> listInputs(InputKind kind) {
        return switch (kind) {
            case VALUES -> accumulator.getInputs();
            case PARTIALS -> List.copyOf(getPartialColumns(callNames.getFirst()));
        };
    }

    /** Returns the names under which this state is stored. */
    List<String> getStateNames() {
        return callNames.stream()
                .map(name -> getPartialColumns(name).getFirst().name())
                .toList();
    }

    Vector[] computePartials(int[] groups, int rowCount) {
        for (Vector partial : partials) {
            resetVector(partial, rowCount);
        }
        accumulator.writePartials(groups, rowCount, partials);
        return partials;
    }
}
