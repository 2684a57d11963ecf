package io.bullpen.plan.logical;

import io.bullpen.data.Column;
import io.bullpen.data.Stored;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A complete query. Its result key is the keys of the last keyed node, whether or not they are selected. It is empty if
 * there is no such node, or if a Union follows it.
 *
 * @param columns the names, types and nullability of the columns of {@code root}
 */
public record LogicalPlan(
        @Stored("root") ProjectNode root, @Stored("columns") List<Column> columns) {
    /** Returns all nodes, each after its inputs. */
    public List<LogicalNode> listNodes() {
        List<LogicalNode> nodes = new ArrayList<>();
        collectNodes(root, nodes);
        return nodes;
    }

    public <T extends LogicalNode> List<T> listNodes(Class<T> type) {
        return listNodes().stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** Returns each stream once, in the order of their names. */
    public List<StreamTable> getStreams() {
        Map<String, StreamTable> tablesByName = new TreeMap<>();
        listNodes(ScanNode.class).forEach(scan -> tablesByName.put(scan.table().name(), scan.table()));
        return List.copyOf(tablesByName.values());
    }

    /** Returns the leftmost stream, whose format the query writes by default. */
    public StreamTable findStream() {
        return root.findStream();
    }

    public List<ReferenceTable> listReferenceTables() {
        return Stream.concat(
                        listNodes(LookupJoinNode.class).stream().map(LookupJoinNode::table),
                        listNodes(TableJoinNode.class).stream().map(TableJoinNode::table))
                .distinct()
                .toList();
    }

    /** Returns true if each result depends on one source row alone. */
    public boolean isStateless() {
        return listNodes().stream()
                .allMatch(node -> node instanceof ScanNode
                        || node instanceof FilterNode
                        || node instanceof ProjectNode
                        || node instanceof LookupJoinNode
                        || node instanceof TableJoinNode
                        || node instanceof UnionNode);
    }

    public boolean readsTable(String tableName) {
        return Stream.<Table>concat(
                        listNodes(ScanNode.class).stream().map(ScanNode::table), listReferenceTables().stream())
                .anyMatch(table -> table.name().equals(tableName));
    }

    /** Returns true if the results can depend on a column with {@code columnName}. */
    public boolean readsColumn(String columnName) {
        return PlanSignature.readsColumn(this, columnName);
    }

    /** Returns this plan with only those result columns that are among {@code retained}. */
    public LogicalPlan retainColumns(List<Column> retained) {
        List<Integer> indexes = IntStream.range(0, columns.size())
                .filter(index -> retained.contains(columns.get(index)))
                .boxed()
                .toList();
        return new LogicalPlan(
                new ProjectNode(
                        root.input(), indexes.stream().map(root.columns()::get).toList()),
                indexes.stream().map(columns::get).toList());
    }

    /** Returns true if the plans differ at most in columns that nothing reads, and in generated names. */
    public boolean isEquivalentTo(LogicalPlan other) {
        return equals(other) || PlanSignature.listTokens(this).equals(PlanSignature.listTokens(other));
    }

    public TimeRequirements getTimeRequirements() {
        return TimeRequirements.combine(
                listNodes().stream().map(LogicalNode::getTimeRequirements).toList());
    }

    private static void collectNodes(LogicalNode node, List<LogicalNode> nodes) {
        node.getInputs().forEach(input -> collectNodes(input, nodes));
        nodes.add(node);
    }

    /** Returns this plan with {@code table} in each scan of a stream with its name. */
    public LogicalPlan replaceStream(StreamTable table) {
        return mapNodes(node ->
                node instanceof ScanNode scan && scan.table().name().equals(table.name()) ? new ScanNode(table) : node);
    }

    /** Returns this plan with {@code table} in each join of the reference table {@code name}. */
    public LogicalPlan replaceReference(String name, ReferenceTable table) {
        return mapNodes(node -> switch (node) {
            case LookupJoinNode join
            when join.table().name().equals(name) ->
                new LookupJoinNode(join.input(), table, join.keys(), join.columnNames(), join.outer());
            case TableJoinNode join when join.table().name().equals(name) -> join.withTable(table);
            default -> node;
        });
    }

    private LogicalPlan mapNodes(UnaryOperator<LogicalNode> mapper) {
        return new LogicalPlan((ProjectNode) mapNodes(root, mapper), columns);
    }

    static LogicalNode mapNodes(LogicalNode node, UnaryOperator<LogicalNode> mapper) {
        return mapper.apply(node.withInputs(
                node.getInputs().stream().map(input -> mapNodes(input, mapper)).toList()));
    }
}
