package io.bullpen.sql.binder;

import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.UnionNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives new names to the columns of one input of a join, or common names and types to those of all inputs of UNION ALL. */
final class InputProjection {
    private final BindingContext context;
    private final List<Relation> inputs = new ArrayList<>();
    private final BitSet nullableFields = new BitSet();

    /** The new column for each list of one expression per input. */
    private final Map<List<Expression>, ColumnReference> columnsByValues = new LinkedHashMap<>();

    /** The window columns that get their values only after the join. */
    private List<Expression> pendingBounds = List.of();

    InputProjection(BindingContext context) {
        this.context = context;
    }

    /** Renames the columns of the stream {@code input}, except those of {@code pendingWindow}. They become nullable if {@code outer}. */
    static Relation renameColumns(
            BindingContext context, Relation input, boolean outer, @Nullable WindowColumns pendingWindow) {
        InputProjection projection = new InputProjection(context);
        if (pendingWindow != null) {
            projection.pendingBounds = List.of(pendingWindow.start(), pendingWindow.end());
        }
        projection.addInput(input);
        if (outer) {
            projection.nullableFields.set(0, input.scope().fields().size());
        }
        return projection.buildRelation();
    }

    /** Adds a stream before the next one is bound, because that may declare columns with the same names. */
    void addInput(Relation input) {
        inputs.add(input);
        List<NameScope.Field> fields = input.scope().fields();
        IntStream.range(0, fields.size())
                .filter(index -> context.isNullable(fields.get(index).expression()))
                .forEach(nullableFields::set);
    }

    /** Returns the union of the inputs, which have equally many fields, under the field names of the first. */
    Relation buildRelation() {
        List<NameScope.Field> fields = new ArrayList<>();
        for (NameScope.Field field : inputs.getFirst().scope().fields()) {
            int index = fields.size();
            Expression value = projectValues(
                    mapInputs(input -> input.scope().fields().get(index).expression()), nullableFields.get(index));
            fields.add(new NameScope.Field(field.table(), field.name(), value, field.hidden()));
        }
        Expression eventTime = projectValues(mapInputs(input -> Objects.requireNonNull(input.eventTime())), false);
        WindowColumns window = projectWindow();
        if (window == null
                && inputs.stream().anyMatch(input -> input.window() != null || context.hasInexactTime(input))) {
            context.markInexactTime(eventTime);
        }
        List<LogicalNode> nodes =
                IntStream.range(0, inputs.size()).mapToObj(this::buildProject).toList();
        return new Relation(
                nodes.size() == 1 ? nodes.getFirst() : new UnionNode(nodes), new NameScope(fields), eventTime, window);
    }

    /** Returns null unless all inputs have the same windows. */
    private @Nullable WindowColumns projectWindow() {
        WindowColumns first = inputs.getFirst().window();
        List<WindowColumns> windows = inputs.stream()
                .flatMap(input -> Stream.ofNullable(input.window()))
                .toList();
        if (first == null
                || windows.size() < inputs.size()
                || !windows.stream()
                        .allMatch(columns ->
                                columns.window().equals(first.window()) && columns.isSession() == first.isSession())) {
            return null;
        }
        return new WindowColumns(
                first.window(),
                addColumn(windows.stream().<Expression>map(WindowColumns::start).toList(), false),
                addColumn(windows.stream().<Expression>map(WindowColumns::end).toList(), false),
                first.grouped(),
                first.sessionKeys(),
                first.fillCount(),
                first.inputLagNanos());
    }

    /** A constant shift of a time follows the projection, so that window_time and shifted event times stay recognizable. */
    private Expression projectValues(List<Expression> values, boolean nullable) {
        if (values.getFirst() instanceof Call shift
                && ShiftedTime.isShift(shift)
                && values.stream()
                        .allMatch(value -> value instanceof Call call
                                && call.function() == shift.function()
                                && call.arguments()
                                        .getLast()
                                        .equals(shift.arguments().getLast()))) {
            List<Expression> times = values.stream()
                    .map(value -> ((Call) value).arguments().getFirst())
                    .toList();
            return Arithmetic.buildBinary(
                    shift.function(),
                    "",
                    projectValues(times, nullable),
                    shift.arguments().getLast());
        }
        return pendingBounds.contains(values.getFirst()) ? values.getFirst() : addColumn(values, nullable);
    }

    private ColumnReference addColumn(List<Expression> values, boolean nullable) {
        return columnsByValues.computeIfAbsent(
                Coercions.unifyOperands("UNION ALL", values),
                unified -> context.createColumn("input", unified.getFirst().type(), nullable));
    }

    private LogicalNode buildProject(int inputIndex) {
        return new ProjectNode(
                inputs.get(inputIndex).node(),
                columnsByValues.entrySet().stream()
                        .map(column -> new NamedExpression(
                                column.getValue().name(), column.getKey().get(inputIndex)))
                        .toList());
    }

    private List<Expression> mapInputs(Function<Relation, Expression> mapper) {
        return inputs.stream().map(mapper).toList();
    }
}
