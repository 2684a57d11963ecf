package io.bullpen.session.read;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.TopicDescription;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/** A topic as it was when a statement started. {@code offsets} has the range of each partition. */
public record Topic(LogService log, String name, String id, boolean logAppendTime, List<OffsetRange> offsets) {
    private static final int MAX_OPEN_ATTEMPTS = 8;

    /** Creates a reader of a topic, and fetches its first records. */
    @FunctionalInterface
    public interface Opener<T> {
        T openReader(Topic topic) throws InterruptedException;
    }

    /** Retention can remove the oldest records just after their offsets are listed. {@code opener} is then called again. */
    public static <T> T openFromEarliest(LogService log, String name, Opener<T> opener) throws InterruptedException {
        for (int attempt = 1; ; attempt++) {
            Topic topic = describeTopic(log, name);
            try {
                return opener.openReader(topic);
            } catch (QueryException failure) {
                if (attempt == MAX_OPEN_ATTEMPTS || !topic.hasLostRecords()) {
                    throw failure;
                }
            }
        }
    }

    public static Topic describeTopic(LogService log, String name) throws InterruptedException {
        return awaitResponse(requestTopic(log, name));
    }

    /** Is {@link #describeTopic} without blocking. */
    public static CompletableFuture<Topic> requestTopic(LogService log, String name) {
        return log.describeTopic(name).thenCompose(found -> {
            TopicDescription description = found.orElseThrow(() -> new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "topic \"%s\" has been deleted".formatted(name)));
            return log.listOffsets(name)
                    .thenApply(offsets -> new Topic(log, name, description.id(), description.logAppendTime(), offsets));
        });
    }

    /** Returns this topic with only its first {@code partitionCount} partitions. */
    public Topic selectPartitions(int partitionCount) {
        return new Topic(log, name, id, logAppendTime, offsets.subList(0, partitionCount));
    }

    /** Returns this topic without the records of other partitions than {@code retained}. */
    Topic retainPartitions(Set<Integer> retained) {
        List<OffsetRange> ranges = IntStream.range(0, offsets.size())
                .mapToObj(index -> retained.contains(index)
                        ? offsets.get(index)
                        : new OffsetRange(
                                offsets.get(index).end(), offsets.get(index).end()))
                .toList();
        return new Topic(log, name, id, logAppendTime, ranges);
    }

    public long[] listStartOffsets() {
        return offsets.stream().mapToLong(OffsetRange::start).toArray();
    }

    public long[] listEndOffsets() {
        return offsets.stream().mapToLong(OffsetRange::end).toArray();
    }

    /** Returns true if the topic has since been deleted, whether or not another has its name. */
    boolean isDeleted() throws InterruptedException {
        return awaitResponse(log.describeTopic(name))
                .filter(current -> current.id().equals(id))
                .isEmpty();
    }

    /** Returns true if the topic still exists, and the start of a partition has passed that in {@code offsets}. */
    public boolean hasLostRecords() throws InterruptedException {
        if (isDeleted()) {
            return false;
        }
        List<OffsetRange> current = awaitResponse(log.listOffsets(name));
        return IntStream.range(0, Math.min(offsets.size(), current.size()))
                .anyMatch(partition ->
                        current.get(partition).start() > offsets.get(partition).start());
    }

    /** Waits for a request to the log, and converts its failure into an error for the user. */
    public static <T> T awaitResponse(CompletableFuture<T> response) throws InterruptedException {
        // A completed future does not test the interrupt flag.
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        try {
            return response.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof LogException failure) {
                throw new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot read from Kafka: " + failure.getMessage());
            }
            throw e.getCause() instanceof QueryException error ? error : new IllegalStateException(e);
        }
    }
}
