package io.bullpen.session.inspect;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A plan that is rewritten so that its rows also have values of {@code base}, the scan or keyed operator that produced them.
 *
 * @param values maps expressions over the output of {@code base} to equal ones over that of {@code node}. Those are NULL in the rows
 *     from another branch of a union.
 */
record Probe(LogicalNode node, LogicalNode base, SequencedMap<Expression, Expression> values) {
    /** Creates the probe of {@code base} itself, for which {@code node} may compute further columns. */
    static Probe of(LogicalNode node, LogicalNode base, List<Expression> expressions) {
        SequencedMap<Expression, Expression> values = new LinkedHashMap<>();
        expressions.forEach(expression -> values.put(expression, expression));
        return new Probe(node, base, values);
    }

    /** Returns a probe for each scan or keyed operator whose rows reach {@code node} without passing another. */
    static List<Probe> listProbes(LogicalNode node, Function<LogicalNode, Probe> baseProbes) {
        if (node instanceof ScanNode || !node.getInputRequirements().isEmpty()) {
            return List.of(baseProbes.apply(node));
        }
        return IntStream.range(0, node.getInputs().size())
                .boxed()
                .flatMap(index -> listProbes(node.getInputs().get(index), baseProbes).stream()
                        .map(probe -> probe.extendTo(node, index)))
                .toList();
    }

    static <T> List<T> concatenate(Collection<? extends T> first, Collection<? extends T> second) {
        return Stream.<T>concat(first.stream(), second.stream()).toList();
    }

    private Probe extendTo(LogicalNode consumer, int inputIndex) {
        if (consumer instanceof ProjectNode project) {
            List<NamedExpression> added = new ArrayList<>();
            SequencedMap<Expression, Expression> projected = new LinkedHashMap<>();
            values.forEach((original, value) -> {
                added.add(new NamedExpression("$probe" + added.size(), value));
                projected.put(original, added.getLast().toReference());
            });
            return new Probe(new ProjectNode(node, concatenate(project.columns(), added)), base, projected);
        }
        List<LogicalNode> inputs = IntStream.range(0, consumer.getInputs().size())
                .mapToObj(index -> index == inputIndex
                        ? node
                        : appendNulls((ProjectNode) consumer.getInputs().get(index)))
                .toList();
        return new Probe(consumer.withInputs(inputs), base, values);
    }

    private LogicalNode appendNulls(ProjectNode branch) {
        List<NamedExpression> nulls = values.values().stream()
                .map(value -> new NamedExpression(((ColumnReference) value).name(), new Literal(null, value.type())))
                .toList();
        return new ProjectNode(branch.input(), concatenate(branch.columns(), nulls));
    }
}
