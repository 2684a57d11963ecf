package io.bullpen.dataflow.graph.fragment;

import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.Routing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The plan of one shard, whose nodes are assigned to fragments. A node of a divided fragment may have a copy in several of its parts. */
public final class FragmentPlan {
    /** The ID of the fragment that has the scans. */
    public static final String SOURCE = "source";

    private final PhysicalPlan original;
    private final Set<String> slicedIds;
    private final int shardCount;
    private final ChannelFragments undivided;
    private final Map<String, FragmentDivider> dividersByFragment = new HashMap<>();
    private final List<PhysicalNode> nodes = new ArrayList<>();
    private final Map<String, Location> locationsByNodeId = new HashMap<>();

    /** The fragments that read each channel, by the ID of its first exchange. */
    private final Map<String, SequencedSet<String>> readerIdsByChannel = new LinkedHashMap<>();

    private final Map<Object, String> channelIdsByKey = new HashMap<>();

    /** {@code channelId} is null unless the node is an exchange. */
    private record Location(
            String originalId, String fragmentId, @Nullable String channelId) {}

    public FragmentPlan(PhysicalPlan original, int shardCount, Division division) {
        this.original = original;
        slicedIds = original.nodes().stream()
                .filter(FragmentPlan::isSliced)
                .map(PhysicalNode::id)
                .collect(Collectors.toSet());
        this.shardCount = shardCount;
        undivided = new ChannelFragments(original, shardCount);
        Map<String, List<PhysicalNode>> consumers =
                division.equals(Division.NONE) ? Map.of() : original.groupConsumers();
        original.nodes().stream()
                .collect(Collectors.groupingBy(node -> undivided.getFragmentId(node.id())))
                .forEach((id, members) -> {
                    int partCount = division.countParts(members);
                    if (partCount > 1 && isOneStage(members)) {
                        dividersByFragment.put(
                                id, new FragmentDivider(members, consumers, division.loadsByNodeId(), partCount));
                    }
                });
        original.nodes().forEach(this::addCopies);
    }

    /** Returns equal values for the exchanges of {@code input} that share a channel. With one shard, all routings select the same rows. */
    public static Object createChannelKey(PhysicalOperator.Exchange exchange, Object input, int shardCount) {
        return (shardCount == 1 && exchange.slicing() == null
                        ? new PhysicalOperator.Exchange(new Routing.ToSingle(0), exchange.order())
                        : exchange)
                .createChannelKey(input);
    }

    public PhysicalPlan getOriginalPlan() {
        return original;
    }

    /** Returns the plan with the copies, whose IDs the other methods take. */
    public PhysicalPlan getPlan() {
        return new PhysicalPlan(nodes);
    }

    public String getOriginalId(String nodeId) {
        return getLocation(nodeId).originalId();
    }

    /** Returns the fragment that consumes the output of a node. */
    public String getFragmentId(String nodeId) {
        return getLocation(nodeId).fragmentId();
    }

    /** Returns the fragment that sorts the rows of an exchange. It is one of its own if several fragments read those. */
    public String getSorterId(String exchangeId) {
        return nameSorter(Objects.requireNonNull(getLocation(exchangeId).channelId()));
    }

    /** Returns {@link #SOURCE} first, and each sorter before its readers. */
    public List<String> listFragmentIds() {
        return Stream.of(
                        Stream.of(SOURCE),
                        readerIdsByChannel.entrySet().stream()
                                .filter(channel -> channel.getValue().size() > 1)
                                .map(channel -> nameSorter(channel.getKey())),
                        nodes.stream().map(node -> getFragmentId(node.id())))
                .flatMap(Function.identity())
                .distinct()
                .toList();
    }

    /** Returns true if the shards keep state for each other, so that none can rebuild its graph alone. */
    public boolean hasSlices() {
        // Slices that only order an output depend on nothing but their step.
        return original.nodes().stream()
                .filter(node -> !(node.operator() instanceof PhysicalOperator.Output))
                .anyMatch(node -> !Collections.disjoint(node.inputIds(), slicedIds));
    }

    FragmentPlan withDivision(Division division) {
        return new FragmentPlan(original, shardCount, division);
    }

    /** Returns the nodes of each undivided fragment, as they are in {@link #getPlan}. */
    Collection<List<PhysicalNode>> groupNodes() {
        return nodes.stream()
                .collect(Collectors.groupingBy(node -> undivided.getFragmentId(getOriginalId(node.id()))))
                .values();
    }

    private static boolean isSliced(PhysicalNode node) {
        return node.operator() instanceof PhysicalOperator.Exchange exchange && exchange.slicing() != null;
    }

    /** Slices and the inputs of different stages need channels of their own, which no shard may add alone. */
    private boolean isOneStage(List<PhysicalNode> members) {
        int depth = undivided.getDepth(members.getFirst().id());
        return depth > 0
                && members.stream()
                        .allMatch(node -> undivided.getDepth(node.id()) == depth
                                && !isSliced(node)
                                && (node.inputIds().size() == 1 || !hasSlices()));
    }

    private String nameSorter(String channelId) {
        SequencedSet<String> readerIds = Objects.requireNonNull(readerIdsByChannel.get(channelId));
        return readerIds.size() == 1 ? readerIds.getFirst() : channelId + " sorter";
    }

    private Location getLocation(String nodeId) {
        return Objects.requireNonNull(locationsByNodeId.get(nodeId));
    }

    private void addCopies(PhysicalNode node) {
        String fragmentId = undivided.getFragmentId(node.id());
        FragmentDivider divider = dividersByFragment.get(fragmentId);
        for (int part : divider == null ? List.of(0) : divider.listParts(node)) {
            String id = divider != null && divider.isCopied(node) ? namePart(node.id(), part) : node.id();
            List<String> inputIds = node.inputIds().stream()
                    .map(inputId -> findInputCopy(node, part, inputId))
                    .toList();
            String channelId = null;
            if (node.operator() instanceof PhysicalOperator.Exchange exchange) {
                channelId = channelIdsByKey.computeIfAbsent(
                        createChannelKey(exchange, node.getOnlyInputId(), shardCount), _ -> node.id());
                readerIdsByChannel
                        .computeIfAbsent(channelId, _ -> new LinkedHashSet<>())
                        .add(namePart(fragmentId, part));
            }
            nodes.add(new PhysicalNode(id, inputIds, node.operator()));
            locationsByNodeId.put(id, new Location(node.id(), namePart(fragmentId, part), channelId));
        }
    }

    private String findInputCopy(PhysicalNode consumer, int consumerPart, String inputId) {
        FragmentDivider divider = dividersByFragment.get(undivided.getFragmentId(inputId));
        if (divider == null) {
            return inputId;
        }
        String copyId = namePart(
                inputId,
                consumer.operator() instanceof PhysicalOperator.Exchange
                        ? divider.getSenderPart(inputId)
                        : consumerPart);
        return locationsByNodeId.containsKey(copyId) ? copyId : inputId;
    }

    private static String namePart(String id, int part) {
        return part == 0 ? id : id + "/" + part;
    }
}
