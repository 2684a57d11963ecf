package io.bullpen.faults.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** All states that a model can reach, in breadth-first order, so that each counterexample is a shortest one. */
final class StateSpace<S> {
    private final List<Node<S>> nodes = new ArrayList<>();

    /** {@code reliable} is false for an action that may never happen, such as one of a failed process. */
    record Transition<S>(String action, boolean reliable, S next) {}

    private record Node<S>(S state, int parentIndex, String action, List<Integer> reliablePredecessors) {}

    StateSpace(S initial, Function<S, List<Transition<S>>> transitions) {
        Map<S, Integer> indexesByState = new HashMap<>(Map.of(initial, 0));
        nodes.add(new Node<>(initial, -1, "", new ArrayList<>()));
        for (int index = 0; index < nodes.size(); index++) {
            for (Transition<S> transition : transitions.apply(nodes.get(index).state())) {
                int nextIndex = indexesByState.computeIfAbsent(transition.next(), _ -> nodes.size());
                if (nextIndex == nodes.size()) {
                    nodes.add(new Node<>(
                            transition.next(), index, transition.action().intern(), new ArrayList<>(0)));
                }
                if (transition.reliable()) {
                    nodes.get(nextIndex).reliablePredecessors().add(index);
                }
            }
        }
    }

    int getStateCount() {
        return nodes.size();
    }

    /** Returns the actions that lead to a state for which {@code condition} is true. */
    Optional<List<String>> findState(Predicate<S> condition) {
        return streamIndexes(condition).boxed().findFirst().map(this::listActions);
    }

    /** Returns the actions that lead to a state from which reliable actions cannot reach a {@code goal}. */
    Optional<List<String>> findDeadEnd(Predicate<S> goal) {
        BitSet reachesGoal = new BitSet();
        Deque<Integer> pending = new ArrayDeque<>(streamIndexes(goal).boxed().toList());
        while (!pending.isEmpty()) {
            int index = pending.removeLast();
            if (!reachesGoal.get(index)) {
                reachesGoal.set(index);
                pending.addAll(nodes.get(index).reliablePredecessors());
            }
        }
        return Optional.of(reachesGoal.nextClearBit(0))
                .filter(index -> index < nodes.size())
                .map(this::listActions);
    }

    private IntStream streamIndexes(Predicate<S> condition) {
        return IntStream.range(0, nodes.size())
                .filter(index -> condition.test(nodes.get(index).state()));
    }

    private List<String> listActions(int lastIndex) {
        List<String> actions = new ArrayList<>();
        for (Node<S> node = nodes.get(lastIndex); node.parentIndex() >= 0; node = nodes.get(node.parentIndex())) {
            actions.add(node.action());
        }
        return actions.reversed();
    }
}
