package io.bullpen.session.index;

import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.session.read.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the snapshots of one index. */
record SnapshotReader(LogService log, Namespace namespace, IndexEntry index) {
    private static final int FETCH_BYTES = 4 << 20;
    private static final int FETCH_WAIT_MILLIS = 100;
    private static final int FIRST_SEARCH_DISTANCE = 4;

    /** Returns the manifest of the last complete snapshot, if there is one. */
    Optional<SnapshotManifest> findManifest() throws InterruptedException {
        String topic = namespace.getIndexTopic(index.name());
        if (Topic.awaitResponse(log.describeTopic(topic)).isEmpty()) {
            return Optional.empty();
        }
        OffsetRange retained = Topic.awaitResponse(log.listOffsets(topic)).getFirst();
        List<SnapshotManifest> manifests = new ArrayList<>();
        long start = retained.end();
        for (long distance = FIRST_SEARCH_DISTANCE; manifests.isEmpty() && start > retained.start(); distance *= 4) {
            start = Math.max(retained.start(), retained.end() - distance);
            scanValues(new OffsetRange(start, retained.end()), SnapshotManifest.KEY, value -> {
                SnapshotManifest manifest = SnapshotManifest.JSON.decodeValue(value, SnapshotManifest.class);
                if (manifest.indexId() == index.id()) {
                    manifests.add(manifest);
                }
            });
        }
        return manifests.reversed().stream().findFirst();
    }

    /** Adds the rows of {@code manifest} to the empty {@code table}, and runs {@code memoryCheck} as it grows. */
    void loadRows(SnapshotManifest manifest, IndexTable table, Runnable memoryCheck) throws InterruptedException {
        scanValues(manifest.rowRange(), SnapshotManifest.ROWS_KEY, value -> {
            table.runUpdate(() -> {
                for (ByteReader rows = new ByteReader(value); rows.getRemaining() > 0; ) {
                    byte[] row = rows.readSlice().copyBytes();
                    table.putRow(row, row.length);
                }
            });
            memoryCheck.run();
        });
        if (table.getSize().rowCount() != manifest.rowCount()) {
            throw new QueryException(
                    SqlState.DATA_CORRUPTED,
                    "its snapshot has %d rows; expected %d"
                            .formatted(table.getSize().rowCount(), manifest.rowCount()));
        }
    }

    /** Ends early at an open transaction, which a failed leader can leave after its last snapshot. */
    private void scanValues(OffsetRange range, String key, Consumer<ByteSlice> visitor) throws InterruptedException {
        LogPartition partition = new LogPartition(namespace.getIndexTopic(index.name()), 0);
        ByteWriter value = new ByteWriter();
        try (LogReader reader = log.openReader()) {
            for (long offset = range.start(); offset < range.end(); ) {
                FetchedRecords fetched = Topic.awaitResponse(reader.fetch(
                                List.of(new PartitionFetch(partition, null, offset, FETCH_BYTES)), FETCH_WAIT_MILLIS))
                        .getFirst();
                RecordCursor records = fetched.records();
                while (records.advance() && records.getOffset() < range.end()) {
                    if (key.equals(Objects.requireNonNullElse(records.getKey(), ByteSlice.EMPTY)
                                    .decodeUtf8())
                            && StoredFormat.INDEX.decodeRecord(records, value)) {
                        visitor.accept(value.toSlice());
                        value.setLength(0);
                    }
                }
                offset = fetched.nextOffset() > offset ? fetched.nextOffset() : range.end();
            }
        }
    }
}
