package io.bullpen.plan.logical;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Lambda;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.table.Table;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lists what determines the results of a plan. The binder passes all columns of a stream through each join, union and ranking,
 * and numbers the columns that it generates. So the signature omits columns that nothing reads, and renumbers the others.
 */
final class PlanSignature {
    private static final Pattern GENERATED_NAME = Pattern.compile("\\$.*_\\d+", Pattern.DOTALL);

    private final List<@Nullable Object> tokens = new ArrayList<>();
    private final Set<String> streamColumnNames = new HashSet<>();
    private final Map<String, Integer> numbersByName = new HashMap<>();

    private record GeneratedName(int number) {}

    private PlanSignature() {}

    static List<@Nullable Object> listTokens(LogicalPlan plan) {
        PlanSignature signature = new PlanSignature();
        plan.getStreams()
                .forEach(stream -> stream.columns().forEach(column -> signature.streamColumnNames.add(column.name())));
        signature.tokens.add(plan.columns());
        signature.addComponents(plan.root());
        return signature.tokens;
    }

    static boolean readsColumn(LogicalPlan plan, String name) {
        return Collections.indexOfSubList(listTokens(plan), List.of(ColumnReference.class, name)) >= 0;
    }

    private void addValue(@Nullable Object value) {
        switch (value) {
            case Literal _, Lambda _, Table _ -> tokens.add(value);
            case String name
            when isGenerated(name) ->
                tokens.add(new GeneratedName(numbersByName.computeIfAbsent(name, _ -> numbersByName.size())));
            case List<?> list -> {
                tokens.add(list.size());
                list.forEach(this::addValue);
            }
            case ProjectNode project ->
                addComponents(new ProjectNode(
                        project.input(),
                        project.columns().stream()
                                .filter(column ->
                                        !isGenerated(column.name()) || numbersByName.containsKey(column.name()))
                                .toList()));
            case LatestNode latest ->
                addComponents(
                        new LatestNode(latest.input(), latest.keys(), List.of(), latest.time(), latest.horizonNanos()));
            case RowTopNNode top ->
                addComponents(new RowTopNNode(
                        top.input(),
                        top.window(),
                        top.keys(),
                        top.order(),
                        top.limit(),
                        List.of(),
                        top.windowStart(),
                        top.windowEnd(),
                        top.rank(),
                        top.function(),
                        top.awaitsInput()));
            case Record record -> addComponents(record);
            case null, default -> tokens.add(value);
        }
    }

    /** Adds the inputs of a node last, so that each column that is read has a number before its definition is reached. */
    private void addComponents(Record record) {
        List<LogicalNode> inputs = record instanceof LogicalNode node ? node.getInputs() : List.of();
        tokens.add(record.getClass());
        for (RecordComponent component : record.getClass().getRecordComponents()) {
            if (component.getType() != LogicalNode.class && !(record instanceof UnionNode)) {
                addValue(readComponent(record, component));
            }
        }
        addValue(inputs);
    }

    private boolean isGenerated(String name) {
        return GENERATED_NAME.matcher(name).matches() && !streamColumnNames.contains(name);
    }

    private static @Nullable Object readComponent(Record record, RecordComponent component) {
        try {
            return component.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot read the plan component " + component, e);
        }
    }
}
