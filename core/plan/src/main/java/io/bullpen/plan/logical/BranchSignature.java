package io.bullpen.plan.logical;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Describes the union branches that share a timing: a join delay, windows or sessions. It serves only for comparison.
 *
 * @param timing differs between two branches of a plan if their results can have different times
 * @param contents the rows and then the values of the branches, described without their timing
 * @param columnNames the names of the first values in {@code contents}; the other values are predicates
 */
public record BranchSignature(
        List<Object> timing, List<Object> contents, List<String> columnNames, List<Window> windows) {
    private static final Window PLACEHOLDER_WINDOW = new Window(Window.Kind.TUMBLE, 1, 1, 0);

    /** {@code timingProperty} lists the timing of each branch of a node. A union is divided only if those differ. */
    public static List<BranchSignature> listBranches(LogicalPlan plan, Function<LogicalNode, List<?>> timingProperty) {
        return listBranches(
                plan.root(),
                timingProperty,
                List.of(),
                List.of(),
                plan.columns().stream().map(Column::name).toList());
    }

    /** Returns this signature with only the columns that {@code other} has too, each paired with its name and sorted by it. */
    public BranchSignature retainCommonColumns(BranchSignature other) {
        List<String> commonNames = columnNames.stream()
                .filter(other.columnNames::contains)
                .distinct()
                .sorted()
                .toList();
        List<Object> retained = new ArrayList<>(contents.subList(0, 1));
        commonNames.forEach(name -> retained.add(List.of(name, contents.get(1 + columnNames.indexOf(name)))));
        retained.addAll(contents.subList(1 + columnNames.size(), contents.size()));
        return new BranchSignature(timing, retained, commonNames, windows);
    }

    /** Returns true if this signature and {@code other} each have a column name that the other lacks. */
    public boolean renamesColumnOf(BranchSignature other) {
        return !columnNames.containsAll(other.columnNames) && !other.columnNames.containsAll(columnNames);
    }

    /** Is {@link #retainCommonColumns}, followed by each other column, paired with its index among those. */
    public BranchSignature numberRenamedColumns(BranchSignature other) {
        BranchSignature common = retainCommonColumns(other);
        List<Object> numbered = new ArrayList<>(common.contents);
        for (int index = 0; index < columnNames.size(); index++) {
            if (!other.columnNames.contains(columnNames.get(index))) {
                numbered.add(List.of(numbered.size() - common.contents.size(), contents.get(1 + index)));
            }
        }
        return new BranchSignature(timing, numbered, common.columnNames, windows);
    }

    /** Returns this signature with its windows as contents, because branches with different join delays can differ in nothing else. */
    public BranchSignature withWindowsAsContents() {
        return new BranchSignature(
                timing, Stream.concat(contents.stream(), windows.stream()).toList(), columnNames, windows);
    }

    /** Returns the elements of {@link #contents} that differ from those of {@code other} at the same index. */
    public List<Object> listDifferences(BranchSignature other) {
        return IntStream.range(0, contents.size())
                .filter(index ->
                        index >= other.contents.size() || !contents.get(index).equals(other.contents.get(index)))
                .mapToObj(contents::get)
                .toList();
    }

    private static List<BranchSignature> listBranches(
            LogicalNode node,
            Function<LogicalNode, List<?>> timingProperty,
            List<Object> outerTiming,
            List<Expression> values,
            List<String> columnNames) {
        if (node instanceof ProjectNode project) {
            // The numeric suffix of a generated name differs between plans.
            List<String> names = columnNames.isEmpty()
                    ? project.columns().stream()
                            .map(column -> column.name().replaceFirst("^(\\$.*)_\\d+$", "$1"))
                            .toList()
                    : columnNames;
            return listBranches(
                    project.input(),
                    timingProperty,
                    outerTiming,
                    SessionSignature.inlineColumns(project, values),
                    names);
        }
        List<?> ownTiming = timingProperty.apply(node).stream().distinct().toList();
        List<Object> timing = List.of(outerTiming, ownTiming);
        if (ownTiming.size() == 1 || !SessionSignature.containsUnion(node)) {
            return List.of(new BranchSignature(
                    timing,
                    describeContents(node, values),
                    columnNames,
                    new LogicalPlan(new ProjectNode(node, List.of()), List.of())
                            .getTimeRequirements()
                            .windows()));
        }
        Function<LogicalNode, List<BranchSignature>> inputBranches = switch (node) {
            case UnionNode _ -> input -> listBranches(input, timingProperty, outerTiming, values, columnNames);
            case FilterNode filter
            when !values.isEmpty() ->
                input -> listBranches(
                        input,
                        timingProperty,
                        outerTiming,
                        Stream.concat(values.stream(), Stream.of(filter.predicate()))
                                .toList(),
                        columnNames);
            default -> input -> listBranches(input, timingProperty, timing, List.of(), List.of());
        };
        return node.getInputs().stream()
                .map(inputBranches)
                .flatMap(List::stream)
                .toList();
    }

    private static List<Object> describeContents(LogicalNode node, List<Expression> values) {
        LogicalNode untimed = LogicalPlan.mapNodes(node, BranchSignature::removeTiming);
        // The filters are part of the rows, and would otherwise make all values of two branches differ.
        LogicalNode unfiltered =
                LogicalPlan.mapNodes(untimed, other -> other instanceof FilterNode filter ? filter.input() : other);
        List<Object> contents = new ArrayList<>();
        contents.add(SessionSignature.describeRows(untimed));
        values.forEach(value -> contents.add(SessionSignature.describeValue(unfiltered, value)));
        return contents;
    }

    private static LogicalNode removeTiming(LogicalNode node) {
        return switch (node) {
            case StreamJoinNode join ->
                new StreamJoinNode(
                        join.left(),
                        join.right(),
                        join.leftKeys(),
                        join.rightKeys(),
                        new JoinRange(0, 0, join.range().asOf()),
                        join.condition(),
                        join.outer());
            case SessionAggregateNode session ->
                new SessionAggregateNode(
                        session.input(),
                        0,
                        session.keys(),
                        session.windowStart(),
                        session.windowEnd(),
                        session.calls());
            case WindowAggregateNode aggregate ->
                new WindowAggregateNode(
                        aggregate.input(),
                        PLACEHOLDER_WINDOW,
                        aggregate.keys(),
                        aggregate.windowStart(),
                        aggregate.windowEnd(),
                        aggregate.calls(),
                        /* awaitsInput= */ false);
            default -> node;
        };
    }
}
