package io.bullpen.dataflow.source;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.dataflow.archive.ArchiveTopic;
import io.bullpen.dataflow.archive.FallbackReader;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends a reader's requests to the source topic, or to its archive. One is in flight at a time. */
final class PartitionFetcher {
    private final StreamEntry stream;
    private final Supplier<FallbackReader> readerOpener;
    private final PartitionCountGuard partitionCountGuard;
    private @Nullable FallbackReader reader;

    PartitionFetcher(TaskHost host, Scope scope, DataflowEntry dataflow, StreamEntry stream) {
        this.stream = stream;
        partitionCountGuard = new PartitionCountGuard(stream);
        readerOpener = () -> {
            var opened = new FallbackReader(
                    host.getLog(),
                    new ArchiveTopic(host.getNamespace().getArchiveTopic(dataflow.getArchiveId())),
                    dataflow.getArchiveInput(stream.table().name()));
            scope.addCloseAction(opened::close);
            return opened;
        };
    }

    /** Returns the next records of each of {@code partitions}, which are in ascending order. */
    CompletableFuture<List<FetchedRecords>> fetchRecords(
            List<SourcePartition> partitions, ToIntFunction<SourcePartition> maxBytes, int maxWaitMillis) {
        List<PartitionFetch> requests = partitions.stream()
                .map(partition -> createFetch(partition, maxBytes.applyAsInt(partition)))
                .toList();
        FallbackReader source = getReader();
        CompletableFuture<List<FetchedRecords>> fetch = source.fetch(requests, maxWaitMillis);
        return partitions.getFirst().getIndex() == PartitionCountGuard.GUARDED_PARTITION
                ? fetch.thenCompose(results -> partitionCountGuard
                        .confirmRecords(source, requests.getFirst(), results.getFirst())
                        .thenApply(first -> Stream.concat(
                                        Stream.of(first), results.stream().skip(1))
                                .toList()))
                : fetch;
    }

    /**
     * Confirms that the log still has what earlier generations read. A replay would not notice that a partition was
     * truncated and has grown again, and would skip the new records at the old offsets.
     */
    CompletableFuture<Void> confirmPositions(List<SourcePartition> partitions, Map<Integer, ReadPosition> inherited) {
        return getReader()
                .confirmPositions(partitions.stream()
                        .map(partition -> PartitionFetch.createProbe(
                                toLogPartition(partition),
                                stream.topicId(),
                                inherited.getOrDefault(partition.getIndex(), partition.getReadPosition())))
                        .toList());
    }

    /** A shard without partitions opens no reader. */
    private FallbackReader getReader() {
        if (reader == null) {
            reader = readerOpener.get();
        }
        return reader;
    }

    private PartitionFetch createFetch(SourcePartition partition, int maxBytes) {
        ReadPosition position = partition.getReadPosition();
        return new PartitionFetch(
                        toLogPartition(partition),
                        stream.topicId(),
                        position.offset(),
                        maxBytes,
                        position.leaderEpoch())
                .withLastFingerprint(position.fingerprint());
    }

    private LogPartition toLogPartition(SourcePartition partition) {
        return new LogPartition(stream.table().topic(), partition.getIndex());
    }
}
