package io.bullpen.dataflow.graph.fragment;

import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides the fragments of one shard that limit the throughput of their task, such as the one with a frequent key. It measures, where
 * the planner can only estimate. It outlives the shard's graphs.
 */
public final class DivisionChooser {
    private static final Logger LOGGER = LoggerFactory.getLogger(DivisionChooser.class);
    private static final double MIN_LOAD_TO_DIVIDE = 1.05;
    private static final double MIN_LOAD_TO_STAY_DIVIDED = 0.7;

    /** A rebuild stalls the dataflow, so it must lower the highest load to this fraction. */
    private static final double MAX_LOAD_RATIO = 0.85;

    private static final int MAX_DELAY_COUNT = 32;

    /** The work since the last rebuild, of which each revision keeps a half. */
    private final Map<String, Double> workByFragment = new HashMap<>();

    private double threadWork;
    private Division division = Division.NONE;

    /** The revisions that must pass before the next rebuild. Their number doubles with each, in case the predictions are wrong. */
    private int remainingDelayCount;

    private int nextDelayCount;

    /** Returns the division for the next graph, and forgets the work of the present one. */
    public Division beginGraph() {
        workByFragment.clear();
        threadWork = 0;
        return division;
    }

    /**
     * Returns true if a graph with a new division would be faster than that of {@code plan}.
     *
     * @param newWorkByFragment the work since the previous call
     * @param newThreadWork what each of {@code threadCount} threads would have done of all work of the task in that time
     * @param nanosByNodeId the proportions within each fragment
     */
    public boolean reviseDivision(
            FragmentPlan plan,
            Map<String, Long> newWorkByFragment,
            long newThreadWork,
            int threadCount,
            Map<String, Long> nanosByNodeId) {
        workByFragment.replaceAll((_, work) -> work / 2);
        newWorkByFragment.forEach((id, work) -> workByFragment.merge(id, (double) work, Double::sum));
        threadWork = threadWork / 2 + newThreadWork;
        LOGGER.atDebug().log(() -> "loads="
                + plan.listFragmentIds().stream()
                        .map(id -> String.format(Locale.ROOT, "%s:%.2f", id, getLoad(id)))
                        .toList());
        if (threadWork == 0 || remainingDelayCount-- > 0) {
            return false;
        }
        Map<String, Double> loadsByNodeId = new HashMap<>();
        boolean unitesParts = false;
        for (List<PhysicalNode> nodes : plan.groupNodes()) {
            Set<String> fragmentIds = listFragmentIds(plan, nodes);
            double load = fragmentIds.stream().mapToDouble(this::getLoad).sum();
            if (load > (fragmentIds.size() > 1 ? MIN_LOAD_TO_STAY_DIVIDED : MIN_LOAD_TO_DIVIDE)) {
                double totalWeight = nodes.stream()
                        .mapToDouble(node -> getWeight(node, nanosByNodeId))
                        .sum();
                nodes.forEach(node -> loadsByNodeId.merge(
                        plan.getOriginalId(node.id()),
                        load * getWeight(node, nanosByNodeId) / totalWeight,
                        Double::sum));
            } else {
                unitesParts |= fragmentIds.size() > 1;
            }
        }
        Division revised = new Division(loadsByNodeId, threadCount);
        if (!unitesParts && !lowersHighestLoad(plan, revised)) {
            remainingDelayCount = 0;
            return false;
        }
        division = revised;
        remainingDelayCount = nextDelayCount;
        nextDelayCount = Math.min(2 * nextDelayCount + 1, MAX_DELAY_COUNT);
        return true;
    }

    private static Set<String> listFragmentIds(FragmentPlan plan, List<PhysicalNode> nodes) {
        Set<String> fragmentIds = new TreeSet<>();
        for (PhysicalNode node : nodes) {
            fragmentIds.add(plan.getFragmentId(node.id()));
            if (node.operator() instanceof PhysicalOperator.Exchange) {
                fragmentIds.add(plan.getSorterId(node.id()));
            }
        }
        return fragmentIds;
    }

    /** Nodes that have not been timed count equally. */
    private static double getWeight(PhysicalNode node, Map<String, Long> nanosByNodeId) {
        return 1.0 + nanosByNodeId.getOrDefault(node.id(), 0L);
    }

    private double getLoad(String fragmentId) {
        return workByFragment.getOrDefault(fragmentId, 0.0) / threadWork;
    }

    /** Compares the highest loads among the parts of each fragment, because one that cannot be divided must not keep another whole. */
    private boolean lowersHighestLoad(FragmentPlan plan, Division revised) {
        if (revised.loadsByNodeId().isEmpty()) {
            return false;
        }
        Map<String, Double> highestLoadsByNodeId = new HashMap<>();
        for (List<PhysicalNode> nodes : plan.groupNodes()) {
            double load = listFragmentIds(plan, nodes).stream()
                    .mapToDouble(this::getLoad)
                    .max()
                    .orElseThrow();
            highestLoadsByNodeId.put(plan.getOriginalId(nodes.getFirst().id()), load);
        }
        FragmentPlan candidate = plan.withDivision(revised);
        return candidate.groupNodes().stream().anyMatch(nodes -> {
            Map<String, Double> loadsByPart = new HashMap<>();
            for (PhysicalNode node : nodes) {
                double load = revised.loadsByNodeId().getOrDefault(candidate.getOriginalId(node.id()), 0.0);
                loadsByPart.merge(candidate.getFragmentId(node.id()), load, Double::sum);
            }
            double present = highestLoadsByNodeId.getOrDefault(
                    candidate.getOriginalId(nodes.getFirst().id()), 0.0);
            return present > MIN_LOAD_TO_DIVIDE && Collections.max(loadsByPart.values()) < MAX_LOAD_RATIO * present;
        });
    }
}
