package io.bullpen.planner.normalization;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rewrites a UNION ALL. It moves no row: the order is kept in columns, by which a later exchange merges if it must. */
final class UnionNormalizer {
    private final List<NormalizedRows> inputs;
    private final boolean hasAuxiliaryInput;
    private final String name;
    private final Map<ColumnReference, List<Expression>> valuesByColumn = new LinkedHashMap<>();
    private final Set<ColumnReference> fallibleColumns = new HashSet<>();

    UnionNormalizer(List<NormalizedRows> inputs, boolean hasAuxiliaryInput) {
        this.hasAuxiliaryInput = hasAuxiliaryInput;
        this.inputs = inputs;
        name = Digest.createName(
                hasAuxiliaryInput ? "auxiliary_union" : "union",
                inputs.stream()
                        .map(input -> List.of(input.name(), input.pipeline().listOperators()))
                        .toList());
    }

    /** Binds the columns in the empty {@code bindings}. {@code stateIds} maps the name of an operator to its ID. */
    NormalizedRows normalizeUnion(ColumnBindings bindings, UnaryOperator<String> stateIds) {
        for (ColumnReference logical : inputs.getFirst().bindings().listColumns()) {
            bindings.bindColumn(
                    logical.name(),
                    addColumn(mapInputs(index -> inputs.get(index).bindings().inlineColumns(logical))));
        }
        var provided = new StreamProperties(findCommonRouting(), null);
        List<SortKey> tieBreakers = addOrderColumns();
        valuesByColumn.put(PhysicalOperator.SEQUENCE, mapInputs(_ -> Literal.of(-1, SqlType.BIGINT)));
        var union = new PhysicalOperator.Union(
                mapInputs(index -> valuesByColumn.entrySet().stream()
                        .map(column -> new NamedExpression(
                                column.getKey().name(), column.getValue().get(index)))
                        .toList()),
                hasAuxiliaryInput);
        List<Segment.Branch> branches = inputs.stream()
                .map(input -> new Segment.Branch(
                        input.table(),
                        input.segments(),
                        new Segment.Input(input.pipeline(), List.of(), new Routing.ByHash(List.of()), null)))
                .toList();
        return new NormalizedRows(
                inputs.getFirst().table(),
                List.of(new Segment.Combination(branches, stateIds.apply(name), union, provided)),
                RowPipeline.EMPTY,
                name,
                bindings,
                fallibleColumns,
                provided,
                tieBreakers,
                List.of());
    }

    /** Returns the routing of the first input, if each other input has it on the same columns. */
    private @Nullable Routing findCommonRouting() {
        List<Routing> routings = inputs.stream()
                .flatMap(input -> Stream.ofNullable(input.provided().routing()))
                .toList();
        if (routings.size() < inputs.size()
                || !routings.stream().allMatch(routing -> StreamProperties.areAlike(routing, routings.getFirst()))) {
            return null;
        }
        List<Expression> keys = new ArrayList<>();
        while (keys.size() < routings.getFirst().keys().size()) {
            ColumnReference column =
                    nameColumn(mapInputs(index -> routings.get(index).keys().get(keys.size())));
            if (!valuesByColumn.containsKey(column)) {
                return null;
            }
            keys.add(column);
        }
        return routings.getFirst().withKeys(keys);
    }

    /** Inputs whose order keys at one index have the same type and direction share a column, in which the others are NULL. */
    private List<SortKey> addOrderColumns() {
        valuesByColumn.put(PhysicalOperator.Combining.INPUT_INDEX, mapInputs(index -> Literal.of(index, SqlType.INT)));
        List<SortKey> tieBreakers =
                new ArrayList<>(List.of(SortKey.ofAscending(PhysicalOperator.Combining.INPUT_INDEX)));
        SortedMap<Integer, Map<SortKey, List<Expression>>> columnsByKeyIndex = new TreeMap<>();
        for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
            List<SortKey> keys = inputs.get(inputIndex).listOrderKeys();
            for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
                Expression value = keys.get(keyIndex).expression();
                Expression absent = new Literal(null, value.type());
                columnsByKeyIndex
                        .computeIfAbsent(keyIndex, _ -> new LinkedHashMap<>())
                        .computeIfAbsent(
                                keys.get(keyIndex).withExpression(absent), _ -> new ArrayList<>(mapInputs(_ -> absent)))
                        .set(inputIndex, value);
            }
        }
        columnsByKeyIndex
                .values()
                .forEach(columns ->
                        columns.forEach((key, values) -> tieBreakers.add(key.withExpression(addColumn(values)))));
        return tieBreakers;
    }

    private ColumnReference addColumn(List<Expression> values) {
        ColumnReference column = nameColumn(values);
        valuesByColumn.put(column, values);
        if (mapInputs(index ->
                        Expressions.canFail(values.get(index), inputs.get(index).fallibleColumns()))
                .contains(true)) {
            fallibleColumns.add(column);
        }
        return column;
    }

    private ColumnReference nameColumn(List<Expression> values) {
        return new ColumnReference(
                Digest.createName("united", name, values), values.getFirst().type());
    }

    private <T> List<T> mapInputs(IntFunction<T> mapper) {
        return IntStream.range(0, inputs.size()).mapToObj(mapper).toList();
    }
}
