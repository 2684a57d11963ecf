package io.bullpen.reference.encoding;

import io.bullpen.data.Hashing;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.physical.ResultRouting;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.reference.execution.KeyedNode;
import io.bullpen.reference.expression.Interpreter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the partition of a query's topic that holds a result key, by its {@link ResultRouting}. */
public final class ResultPartitioner {
    private static final Interpreter CONSTANT_INTERPRETER = new Interpreter(List.of());

    private final List<Expression> keys;
    private final ResultRouting routing;
    private final int partitionCount;

    public ResultPartitioner(StandingQuery query) {
        List<KeyedNode> nodes = KeyedNode.listNodes(query.plan());
        keys = nodes.isEmpty() ? List.of() : nodes.getLast().keys();
        partitionCount = query.partitionCount();
        boolean combinesInputs = query.plan().listNodes().stream()
                .anyMatch(node -> node.getInputs().size() > 1 || node instanceof TableJoinNode);
        int keyIndex = IntStream.range(0, keys.size())
                .filter(index -> !combinesInputs
                        && isPartitioningColumn(keys.get(index), nodes.getLast().input()))
                .findFirst()
                .orElse(-1);
        ResultRouting inherited = query.inheritedRouting();
        routing = (inherited == null
                        ? new ResultRouting(query.plan().findStream().partitioning(), keyIndex, List.of())
                        : inherited)
                .withKeyTypesOf(keys);
    }

    /** A key that the types of the routing cannot represent is routed by its text. */
    public int computePartition(List<@Nullable Object> key) {
        List<Expression> texts = new ArrayList<>();
        List<Expression> typedValues = new ArrayList<>();
        boolean representable = true;
        for (int index = 0; index < key.size(); index++) {
            SqlType keyType = keys.get(index).type();
            SqlType routedType = routing.keyTypes().get(index);
            SqlType type = routedType.isInteger() ? SqlType.BIGINT : routedType;
            Object value = key.get(index);
            String text = value == null ? null : JsonRows.formatValue(value, keyType);
            texts.add(new Literal(text, SqlType.VARCHAR));
            if (text != null && !routedType.equals(keyType)) {
                value = evaluateConstant(new Call(ScalarFunction.TRY_CAST, List.of(texts.getLast()), type));
                representable &=
                        value != null && JsonRows.formatValue(value, type).equals(text);
            }
            typedValues.add(value == null ? new Literal(null, type) : Literal.of(value, type));
        }
        return KeyGroups.getOwner(
                computeKeyGroup(representable ? routing.toRouting(typedValues) : new Routing.ByHash(texts)),
                partitionCount);
    }

    /** The keys of {@code routing} are constants. */
    private static int computeKeyGroup(Routing routing) {
        Vector[] values = routing.keys().stream()
                .map(key -> Vector.of(key.type(), Collections.singletonList(evaluateConstant(key))))
                .toArray(Vector[]::new);
        if (routing instanceof Routing.BySourcePartition source) {
            return source.toKeyGroup(values[0], 0);
        }
        long[] hashes = new long[1];
        Hashing.hashRows(values, 1, hashes);
        return KeyGroups.fromHash(hashes[0]);
    }

    private static @Nullable Object evaluateConstant(Expression constant) {
        return CONSTANT_INTERPRETER.bindExpression(constant).evaluateRow(new Object[0]);
    }

    /** Returns true if {@code expression}, on the rows of {@code node}, is the unchanged {@code 'partitioned-by'} column. */
    private static boolean isPartitioningColumn(Expression expression, LogicalNode node) {
        if (!(expression instanceof ColumnReference column)) {
            return false;
        }
        if (node instanceof ScanNode scan) {
            SourcePartitioning partitioning = scan.table().partitioning();
            return partitioning != null
                    && scan.table()
                            .columns()
                            .get(partitioning.columnIndex())
                            .name()
                            .equals(column.name());
        }
        List<NamedExpression> definitions = switch (node) {
            case ProjectNode project -> project.columns();
            case WindowAggregateNode window -> window.keys();
            case SessionAggregateNode sessions -> sessions.keys();
            default -> List.of();
        };
        return isPartitioningColumn(
                definitions.stream()
                        .filter(definition -> definition.name().equals(column.name()))
                        .findFirst()
                        .map(NamedExpression::expression)
                        .orElse(column),
                node.getInputs().getFirst());
    }
}
