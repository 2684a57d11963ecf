package io.bullpen.reference.execution;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.TableJoinNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs queries. A query is a path to a leaf from its scan, or from its last join or union.
 * Queries have a node in common only if their
 * start times, their end times and their plans up to that node are equal.
 */
public final class QueryTree {
    private static final int CHUNK_ROW_COUNT = 512;

    private final Parallelism parallelism;
    private final Map<NodeIdentity, Root> roots = new LinkedHashMap<>();
    /** By query index, the aggregations of changing results. */
    private final Map<Integer, SnapshotAggregation> aggregations = new HashMap<>();

    private List<ReferenceQuery> queries;

    /** An operator and the index of the first query that uses it. A leaf has only that query. */
    private record Node(RowOperator operator, int queryIndex, Map<Object, Node> children) {}

    private record Root(RowSource source, int queryIndex, Map<Object, Node> children) {}

    private record NodeIdentity(LogicalNode node, long startNanos, long endNanos) {}

    public QueryTree(List<ReferenceQuery> queries, Map<String, ReferenceEntry> references, Parallelism parallelism) {
        this.queries = queries;
        this.parallelism = parallelism;
        RowOperators operators = new RowOperators(references, parallelism);
        for (int index = 0; index < queries.size(); index++) {
            addQuery(index, operators);
        }
    }

    /** Is {@link #processRows(Map, long)} for queries that all read one stream. */
    public List<RowOutput> processRows(List<EventRow> rows, long watermarkNanos) {
        return processRows(Map.of(queries.getFirst().plan().findStream().name(), rows), watermarkNanos);
    }

    /** Takes all remaining rows of each stream below {@code watermarkNanos} in event order, and returns each query's new output. */
    public List<RowOutput> processRows(Map<String, List<EventRow>> rowsByStream, long watermarkNanos) {
        RowOutput[] outputs = new RowOutput[queries.size()];
        aggregations.forEach((index, aggregation) -> aggregation.findFirstRow(queries.get(index), rowsByStream));
        parallelism.forEach(roots.values(), root -> {
            long endNanos = queries.get(root.queryIndex()).endNanos();
            RowOutput rows = root.source().produceRows(rowsByStream, Math.min(watermarkNanos, endNanos));
            runNodes(root.children().values(), rows, watermarkNanos, outputs);
        });
        return List.of(outputs);
    }

    /** Discards all but the first {@code queryCount} queries, and their state. */
    public void retainQueries(int queryCount) {
        queries = List.copyOf(queries.subList(0, queryCount));
        aggregations.keySet().removeIf(index -> index >= queryCount);
        roots.values().removeIf(root -> root.queryIndex() >= queryCount);
        roots.values().forEach(root -> pruneNodes(root.children().values()));
    }

    private void addQuery(int index, RowOperators operators) {
        ReferenceQuery query = queries.get(index);
        Predicate<List<@Nullable Object>> keyFilter = query.keyFilter();
        Predicate<List<@Nullable Object>> shardFilter = query.shardFilter();
        List<KeyedNode> keyedNodes = KeyedNode.listNodes(query.plan());
        List<LogicalNode> path = new ArrayList<>(List.of(query.plan().root()));
        while (path.getFirst().getInputs().size() == 1) {
            path.addFirst(path.getFirst().getInputs().getFirst());
        }
        Map<Object, Node> level = roots.computeIfAbsent(
                        new NodeIdentity(path.getFirst(), query.startNanos(), query.endNanos()),
                        _ -> new Root(
                                operators.createSource(path.getFirst(), query.startNanos()),
                                index,
                                new LinkedHashMap<>()))
                .children();
        // The results of a join begin with the columns of its left input, so its keys are filtered after it.
        int filterIndex = keyedNodes.isEmpty()
                ? 0
                : Math.max(1, path.lastIndexOf(keyedNodes.getLast().node()));
        for (int nodeIndex = 1; nodeIndex < path.size(); nodeIndex++) {
            LogicalNode node = path.get(nodeIndex);
            if (node instanceof LatestNode) {
                // One operator has this node, the aggregation and all between them.
                level = addNode(level, index, index, () -> createAggregation(index, operators, keyFilter));
                level = addNode(
                        level, index, index, () -> operators.createOperator(path.getLast(), query.startNanos()));
                break;
            }
            if (shardFilter != null && nodeIndex == filterIndex) {
                level = addNode(level, index, index, () -> keyedNodes.getLast().createShardFilter(shardFilter));
            }
            if (keyFilter != null && nodeIndex == filterIndex) {
                level = addNode(level, index, index, () -> keyedNodes.getLast().createKeyFilter(keyFilter));
            }
            if (node instanceof ChangesNode) {
                level = addNode(level, index, index, () -> createAggregation(index, operators, null));
                continue;
            }
            LogicalNode parent = path.get(Math.min(nodeIndex + 1, path.size() - 1));
            // The results of a table join depend on the filter after it.
            var identity = new NodeIdentity(
                    node instanceof TableJoinNode ? parent : node, query.startNanos(), query.endNanos());
            level = addNode(level, identity, index, () -> operators.createOperator(node, parent, query.startNanos()));
        }
        addNode(level, index, index, RowOperators::createResultCheck);
    }

    private SnapshotAggregation createAggregation(
            int index, RowOperators operators, @Nullable Predicate<List<@Nullable Object>> keyFilter) {
        ChangesNode changes = ChangesNode.findIn(queries.get(index).plan()).orElseThrow();
        return aggregations.computeIfAbsent(index, _ -> new SnapshotAggregation(changes, operators, keyFilter));
    }

    /** Adds a node to {@code level} unless one has {@code identity}, and returns its children. */
    private static Map<Object, Node> addNode(
            Map<Object, Node> level, Object identity, int queryIndex, Supplier<RowOperator> operator) {
        return level.computeIfAbsent(identity, _ -> new Node(operator.get(), queryIndex, new LinkedHashMap<>()))
                .children();
    }

    private void pruneNodes(Collection<Node> nodes) {
        nodes.removeIf(node -> node.queryIndex() >= queries.size());
        nodes.forEach(node -> pruneNodes(node.children().values()));
    }

    /** A few queries cannot occupy all threads, so their stateless operators divide the rows. */
    private void runOperator(RowOperator operator, List<EventRow> rows, long watermarkNanos, RowOutput output) {
        if (operator.hasState() || queries.size() >= parallelism.getThreadCount()) {
            operator.processRows(rows, watermarkNanos, output);
            return;
        }
        Map<Integer, RowOutput> outputsByStart = new TreeMap<>();
        for (int start = 0; start < rows.size(); start += CHUNK_ROW_COUNT) {
            outputsByStart.put(start, new RowOutput(new ArrayList<>(), new ArrayList<>()));
        }
        parallelism.forEach(
                outputsByStart.entrySet(),
                chunk -> operator.processRows(
                        rows.subList(chunk.getKey(), Math.min(chunk.getKey() + CHUNK_ROW_COUNT, rows.size())),
                        watermarkNanos,
                        chunk.getValue()));
        for (RowOutput chunk : outputsByStart.values()) {
            output.rows().addAll(chunk.rows());
            output.removedRows().addAll(chunk.removedRows());
        }
    }

    private void runNodes(Collection<Node> nodes, RowOutput input, long watermarkNanos, RowOutput[] outputs) {
        parallelism.forEach(nodes, node -> {
            RowOutput output = new RowOutput(new ArrayList<>(), new ArrayList<>(input.removedRows()));
            long endNanos = queries.get(node.queryIndex()).endNanos();
            runOperator(node.operator(), input.rows(), Math.min(watermarkNanos, endNanos), output);
            if (node.children().isEmpty()) {
                long outputStartNanos = queries.get(node.queryIndex()).outputStartNanos();
                output.rows().removeIf(row -> row.timeNanos() < outputStartNanos);
                output.removedRows().removeIf(removed -> removed.row().timeNanos() < outputStartNanos);
                outputs[node.queryIndex()] = output;
            } else {
                runNodes(node.children().values(), output, watermarkNanos, outputs);
            }
        });
    }
}
