package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.TaskId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The links of this worker's tasks that have failed, until one of their ends has left its generation. */
final class FailedLinks {
    private final Set<NodeMessage.FailedLink> links = new LinkedHashSet<>();

    /** Adds the links from {@code task} to the copies at {@code address}, and returns true if there are any. */
    boolean addLinks(Catalog catalog, TaskId task, String address) {
        return links.addAll(findGeneration(catalog, task).stream()
                .flatMap(generation -> generation.listTaskCopies().stream())
                .filter(copy -> copy.slot().address().equals(address))
                .map(copy -> new NodeMessage.FailedLink(task, TaskId.of(task.dataflowId(), copy), address))
                .toList());
    }

    /** Removes and returns the links between two tasks that have no replica, whose senders must fail. */
    List<NodeMessage.FailedLink> takeFatalLinks(Catalog catalog) {
        links.removeIf(link -> findGeneration(catalog, link.sender()).isEmpty()
                || findGeneration(catalog, link.receiver()).isEmpty());
        List<NodeMessage.FailedLink> fatal = links.stream()
                .filter(link -> findGeneration(catalog, link.sender()).orElseThrow().replication().replicas().stream()
                        .noneMatch(replica -> replica.task() == link.sender().index()
                                || replica.task() == link.receiver().index()))
                .toList();
        fatal.forEach(links::remove);
        return fatal;
    }

    List<NodeMessage.FailedLink> listLinks() {
        return List.copyOf(links);
    }

    private static Optional<Generation> findGeneration(Catalog catalog, TaskId task) {
        return catalog.findRunningGeneration(task.dataflowId(), task.generation(), task.index());
    }
}
