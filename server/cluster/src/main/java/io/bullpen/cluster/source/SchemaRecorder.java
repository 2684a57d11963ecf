package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RegistryTransport;
import io.bullpen.formats.confluent.RegistryClient;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a writer schema from its registry to the catalog when a reader stops at a record that names it. Until that
 * succeeds the reader waits, so a failure of the registry delays records and rejects none.
 */
public final class SchemaRecorder {
    private static final Logger LOGGER = LoggerFactory.getLogger(SchemaRecorder.class);
    private static final int POLL_MILLIS = 50;
    private static final int RETRY_MILLIS = 2000;

    /** A schema counts as missing only if it still is after this time, because a replica of the registry can lag. */
    public static final int CONFIRMATION_MILLIS = 1000;

    private final ClusterControl control;
    private final RegistryTransport transport;
    private final Scope term;
    private final Set<String> busyTables = new HashSet<>();

    public SchemaRecorder(ClusterControl control, RegistryTransport transport, Scope term) {
        this.control = control;
        this.transport = transport;
        this.term = term;
    }

    public void start() {
        term.schedulePeriodically(POLL_MILLIS, () -> {
            Catalog catalog = control.getCatalog();
            for (DataflowEntry dataflow : catalog.dataflows().values()) {
                for (StreamEntry stream : catalog.listStreams(dataflow)) {
                    String table = stream.table().name();
                    if (stream.table().format().usesRegistry() && !busyTables.contains(table)) {
                        serveReaders(
                                stream,
                                control.getStatus().listPartitions(dataflow, table).stream()
                                        .filter(reader -> isWaiting(stream, reader))
                                        .toList());
                    }
                }
            }
        });
    }

    private void serveReaders(StreamEntry stream, List<TaskStatus.PartitionStatus> readers) {
        if (!readers.isEmpty()) {
            busyTables.add(stream.table().name());
            lookUpSchemas(stream, readers, index -> readers.get(index).awaitedSchemaIds(), found -> {
                if (found.stream().allMatch(history -> history.missingSchemas().isEmpty())) {
                    recordHistory(stream, readers, found);
                } else {
                    term.schedule(CONFIRMATION_MILLIS, () -> confirmMissingSchemas(stream, readers, found));
                }
            });
        }
    }

    /** Requests the IDs that {@code first} lacks again, so that a schema which either lookup finds is recorded. */
    private void confirmMissingSchemas(
            StreamEntry stream, List<TaskStatus.PartitionStatus> readers, List<SchemaHistory> first) {
        lookUpSchemas(
                stream,
                readers,
                index -> first.get(index).missingSchemas().stream()
                        .map(SchemaHistory.MissingSchema::id)
                        .toList(),
                second -> recordHistory(
                        stream,
                        readers,
                        IntStream.range(0, readers.size())
                                .mapToObj(index -> combineLookups(first.get(index), second.get(index)))
                                .toList()));
    }

    /** Keeps the schemas that either lookup has found, and counts as missing only what both lack. */
    private static SchemaHistory combineLookups(SchemaHistory first, SchemaHistory second) {
        return first.withoutOffsets()
                .plus(
                        first.checkedRanges().isEmpty()
                                ? SchemaHistory.ofLookups(second.schemas(), second.missingSchemas(), List.of())
                                : second);
    }

    /** Passes a history for each of {@code readers} to {@code listener}. */
    private void lookUpSchemas(
            StreamEntry stream,
            List<TaskStatus.PartitionStatus> readers,
            IntFunction<List<Integer>> idsByReaderIndex,
            Consumer<List<SchemaHistory>> listener) {
        StreamTable table = stream.table();
        RegistryClient registry = new RegistryClient(transport, table, table.format());
        term.whenDone(
                Futures.collectAll(IntStream.range(0, readers.size())
                        .mapToObj(index -> registry.resolveSchemas(
                                stream.schemaHistory(),
                                idsByReaderIndex.apply(index),
                                readers.get(index).partition(),
                                readers.get(index).endOffset()))
                        .toList()),
                listener,
                failure -> retryLater(table.name(), failure));
    }

    private void recordHistory(
            StreamEntry stream, List<TaskStatus.PartitionStatus> readers, List<SchemaHistory> lookups) {
        String name = stream.table().name();
        lookups.stream()
                .flatMap(history -> history.missingSchemas().stream())
                .findFirst()
                .ifPresent(missing -> LOGGER.warn(
                        "Table {} rejects records whose schema IDs are not in the registry, such as {}",
                        name,
                        missing.id()));
        term.whenDone(
                control.recordChanges(catalog -> {
                    StreamEntry latest = catalog.streams().get(name);
                    return latest != null
                                    && latest.table().equals(stream.table())
                                    && latest.topicId().equals(stream.topicId())
                            ? List.of(new CatalogChange.AddSchemaHistory(
                                    name, summarizeLookups(latest.schemaHistory(), readers, lookups)))
                            : List.of();
                }),
                _ -> busyTables.remove(name),
                failure -> retryLater(name, failure));
    }

    /** {@code lookups} has an element for each of {@code readers}. */
    private static SchemaHistory summarizeLookups(
            SchemaHistory stored, List<TaskStatus.PartitionStatus> readers, List<SchemaHistory> lookups) {
        SchemaHistory addition = SchemaHistory.EMPTY;
        for (int index = 0; index < readers.size(); index++) {
            TaskStatus.PartitionStatus reader = readers.get(index);
            OffsetRange scanned = Objects.requireNonNull(reader.scannedOffsets());
            addition = addition.plus(
                    stored.summarizeLookups(lookups.get(index), reader.partition(), scanned.start(), scanned.end()));
        }
        return addition;
    }

    private void retryLater(String table, Throwable failure) {
        LOGGER.warn(
                "Table {} waits for a schema: {}",
                table,
                Scope.unwrapFailure(failure).getMessage());
        term.schedule(RETRY_MILLIS, () -> busyTables.remove(table));
    }

    /** A status can be older than the catalog. */
    private static boolean isWaiting(StreamEntry stream, TaskStatus.PartitionStatus reader) {
        return !reader.awaitedSchemaIds().stream()
                .allMatch(id -> stream.schemaHistory().isDecided(id, reader.partition(), reader.nextOffset()));
    }
}
