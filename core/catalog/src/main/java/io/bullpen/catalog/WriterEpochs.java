package io.bullpen.catalog;

import io.bullpen.data.Stored;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The output writers of a generation. In each epoch, every task has other transactional IDs, so that its writers can be fenced
 * while it keeps running.
 *
 * @param first the oldest epoch that may not be fenced yet
 * @param current the epoch in which the tasks commit
 * @param failures the topics that the tasks omit, until their queries have been failed
 */
public record WriterEpochs(
        @Stored("first") int first,
        @Stored("current") int current,
        @Stored("failures") List<WriteFailure> failures) {
    public static final WriterEpochs INITIAL = new WriterEpochs(0, 0, List.of());

    static final String INITIAL_JSON = "{\"first\":0,\"current\":0,\"failures\":[]}";

    public Set<String> listOmittedTopics() {
        return failures.stream().map(WriteFailure::topic).collect(Collectors.toCollection(TreeSet::new));
    }

    WriterEpochs startEpoch(List<WriteFailure> added) {
        return new WriterEpochs(
                first,
                current + 1,
                Stream.concat(failures.stream(), added.stream()).toList());
    }

    WriterEpochs completeIsolation() {
        return new WriterEpochs(current, current, List.of());
    }
}
