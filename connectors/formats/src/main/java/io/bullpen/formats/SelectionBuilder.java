package io.bullpen.formats;

import io.bullpen.plan.table.PathStep;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Merges the paths of columns into a {@link Selection}. */
final class SelectionBuilder {
    private final List<Target> targets = new ArrayList<>();
    private final List<ArrayReader> arrays = new ArrayList<>();

    /** A column and the rest of its path. The path of an array's length ends at the array's elements. */
    private record Target(List<PathStep> path, FieldReader reader, boolean length) {
        Target skipStep() {
            return new Target(path.subList(1, path.size()), reader, length);
        }

        /** Targets share a branch if they select the same value and expect the same kind of value. */
        List<Object> getBranchKey() {
            return List.of(
                    path.getFirst(), path.size() == 1 ? reader : path.get(1).getClass());
        }
    }

    void addField(List<PathStep> path, FieldReader reader) {
        targets.add(new Target(path, reader, false));
    }

    void addArrayLength(List<PathStep> path, FieldReader reader) {
        targets.add(new Target(
                Stream.concat(path.stream(), Stream.of(new PathStep.EachElement()))
                        .toList(),
                reader,
                true));
    }

    Selection buildSelection() {
        return mergeTargets(targets);
    }

    /** Returns the arrays of the selection that was built. */
    List<ArrayReader> listArrays() {
        return arrays;
    }

    private Selection mergeTargets(List<Target> group) {
        List<PathStep> path = group.getFirst().path();
        if (path.isEmpty()) {
            return new Selection.Value(group.getFirst().reader());
        }
        return switch (path.getFirst()) {
            case PathStep.Member _ ->
                new Selection.Members(
                        mergeBranches(group, (step, inner) -> new Selection.Member((PathStep.Member) step, inner)));
            case PathStep.Element _ ->
                new Selection.Elements(mergeBranches(
                        group, (step, inner) -> new Selection.Element(((PathStep.Element) step).index(), inner)));
            case PathStep.EachElement _ -> mergeArray(group);
        };
    }

    private <B> List<B> mergeBranches(List<Target> group, BiFunction<PathStep, Selection, B> branchFactory) {
        return group.stream()
                .collect(Collectors.groupingBy(Target::getBranchKey, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(branch -> branchFactory.apply(
                        branch.getFirst().path().getFirst(),
                        mergeTargets(branch.stream().map(Target::skipStep).toList())))
                .toList();
    }

    private Selection mergeArray(List<Target> group) {
        Selection element = mergeTargets(group.stream()
                .filter(target -> !target.length())
                .map(Target::skipStep)
                .toList());
        Target length = group.stream().filter(Target::length).findFirst().orElseThrow();
        arrays.add(new ArrayReader(length.reader(), element.listReaders()));
        return new Selection.EachElement(arrays.getLast(), element);
    }
}
