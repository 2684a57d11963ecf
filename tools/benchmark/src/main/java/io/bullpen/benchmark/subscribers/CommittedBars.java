package io.bullpen.benchmark.subscribers;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Namespace;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.formats.RowDecoder;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Records the Avro results of {@code bars} as a consumer of the topic sees them, and the time at which each becomes visible. */
final class CommittedBars implements Runnable {
    private static final String TOPIC = "bullpen.results.bars";
    private static final int FETCH_BYTES = 16 << 20;

    private final LogService log;
    private final List<Fetch> fetches = new ArrayList<>();
    private final long[] offsets;
    private volatile boolean stopped;

    private record Fetch(long nanos, ByteSlice values) {}

    /** A row as {@code COPY} formats it, without the position. */
    record Bar(List<String> fields, long nanos) {}

    CommittedBars(LogService log) {
        this.log = log;
        offsets = log.listOffsets(TOPIC).join().stream()
                .mapToLong(OffsetRange::end)
                .toArray();
    }

    void stop() {
        stopped = true;
    }

    @Override
    public void run() {
        try (LogReader reader = log.openReader()) {
            while (!stopped) {
                List<PartitionFetch> requests = IntStream.range(0, offsets.length)
                        .mapToObj(partition -> new PartitionFetch(
                                new LogPartition(TOPIC, partition), null, offsets[partition], FETCH_BYTES))
                        .toList();
                List<FetchedRecords> results = reader.fetch(requests, 200).join();
                long nanos = System.nanoTime();
                ByteWriter values = new ByteWriter();
                for (int partition = 0; partition < offsets.length; partition++) {
                    RecordCursor records = results.get(partition).records();
                    while (records.advance()) {
                        values.writeSlice(Objects.requireNonNull(records.getValue()));
                    }
                    offsets[partition] = results.get(partition).nextOffset();
                }
                fetches.add(new Fetch(nanos, values.toSlice()));
            }
        }
    }

    /** Returns the rows by their first column, once the thread has ended. */
    Map<String, List<Bar>> groupBySymbol() {
        Catalog catalog = CatalogLog.readCatalog(log, Namespace.DEFAULT).join();
        StandingQuery query = CatalogLookup.requireQuery(catalog, "bars").query();
        RowDecoder decoder =
                RowDecoder.createForResults(query.format(), query.plan().columns());
        Vector[] vectors = query.plan().columns().stream()
                .map(column -> new Vector(column.type()))
                .toArray(Vector[]::new);
        Map<String, List<Bar>> barsBySymbol = new HashMap<>();
        for (Fetch fetch : fetches) {
            for (ByteReader values = new ByteReader(fetch.values()); values.getRemaining() > 0; ) {
                ByteSlice value = values.readSlice();
                String problem = decoder.decodeRow(value.array(), value.offset(), value.length(), vectors, 0);
                if (problem != null) {
                    throw new IllegalStateException("a result cannot be decoded: " + problem);
                }
                List<String> fields = Arrays.stream(vectors)
                        .map(vector ->
                                ValueText.formatValue(Objects.requireNonNull(vector.getObject(0)), vector.getType()))
                        .toList();
                barsBySymbol
                        .computeIfAbsent(fields.getFirst(), _ -> new ArrayList<>())
                        .add(new Bar(fields, fetch.nanos()));
            }
        }
        return barsBySymbol;
    }
}
