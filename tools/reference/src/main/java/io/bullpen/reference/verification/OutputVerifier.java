package io.bullpen.reference.verification;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Namespace;
import io.bullpen.environment.Scope;
import io.bullpen.environment.ThreadScheduler;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.execution.Parallelism;
import io.bullpen.reference.store.LogRecordStore;
import io.bullpen.reference.store.RecordStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares everything that a cluster has committed with the reference. */
public final class OutputVerifier {
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final RecordStore store;
    private final Supplier<Catalog> catalogReader;
    private final Namespace namespace;
    private final VerificationOptions options;
    private final BooleanSupplier isMemoryLow;

    OutputVerifier(
            RecordStore store,
            Supplier<Catalog> catalogReader,
            Namespace namespace,
            VerificationOptions options,
            BooleanSupplier isMemoryLow) {
        this.store = store;
        this.catalogReader = catalogReader;
        this.namespace = namespace;
        this.options = options;
        this.isMemoryLow = isMemoryLow;
    }

    /** Verifies the cluster that has {@code namespace} in {@code log}. It may be running, and its feed may be live. */
    public static VerificationReport verifyOutput(LogService log, Namespace namespace, VerificationOptions options) {
        try (LogRecordStore store = new LogRecordStore(log)) {
            return new OutputVerifier(
                            store, () -> store.readCatalog(namespace), namespace, options, ReferenceMemory::isMemoryLow)
                    .runVerification();
        }
    }

    /** Is {@link #verifyOutput} for all input up to the end of {@code feed}, which it compares while it arrives. */
    public static VerificationReport followOutput(
            LogService log, Namespace namespace, VerificationOptions options, LiveFeed feed) {
        try (LogRecordStore store = new LogRecordStore(log);
                var thread = new ThreadScheduler("verifier-catalog")) {
            var failure = new CompletableFuture<Catalog>();
            var scope = new Scope(thread, failure::completeExceptionally);
            var catalogLog = new CatalogLog(log, namespace, scope, _ -> {});
            scope.execute(catalogLog::start);
            Supplier<Catalog> catalogReader = () -> catalogLog
                    .readToEnd()
                    .applyToEither(failure, catalog -> catalog)
                    .join();
            return new OutputVerifier(store, catalogReader, namespace, options, ReferenceMemory::isMemoryLow)
                    .runVerification(feed);
        }
    }

    /** Verifies records that the caller holds, normally with {@link VerificationOptions#IN_MEMORY}. */
    public static VerificationReport verifyRecords(
            RecordStore store, Catalog catalog, Namespace namespace, VerificationOptions options) {
        return new OutputVerifier(store, () -> catalog, namespace, options, () -> false).runVerification();
    }

    VerificationReport runVerification() {
        return runVerification(LiveFeed.ENDED);
    }

    VerificationReport runVerification(LiveFeed feed) {
        VerificationReport report = compareWithRetries(feed);
        if (options.sample() == null
                || !feed.equals(LiveFeed.ENDED)
                || !report.differences().isEmpty()
                || report.rowCount() >= VerificationOptions.Sample.MIN_ROW_COUNT) {
            return report;
        }
        return options.enlargeSample(listQueries(catalogReader.get()).size())
                .map(larger ->
                        new OutputVerifier(store, catalogReader, namespace, larger, isMemoryLow).runVerification())
                .orElse(report);
    }

    /**
     * A cluster that lags can record a statement at an event time that the snapshot already treats as final. Drops justify
     * any number of attempts, so those after {@link #MAX_ATTEMPT_COUNT} admit no new query.
     */
    private VerificationReport compareWithRetries(LiveFeed feed) {
        int queryIdLimit = Integer.MAX_VALUE;
        for (int attempt = 1; ; attempt++) {
            FeedFollower follower = feed.equals(LiveFeed.ENDED) ? null : startFollower(feed);
            Catalog catalog = catalogReader.get();
            List<String> omissions = new ArrayList<>();
            List<String> comparisonErrors = new ArrayList<>();
            List<QueryVersions> selected = listQueries(catalog);
            List<QueryVersions> comparable = new ArrayList<>();
            for (QueryVersions query : selected) {
                query.explainOmission(catalog).ifPresent(omissions::add);
                if (query.entries().getFirst().query().id() >= queryIdLimit) {
                    omissions.add("Query \"%s\" was not compared: it was created during the verification."
                            .formatted(query.getName()));
                } else {
                    new FailureIntervals(catalog)
                            .explainOmission(query)
                            .ifPresentOrElse(comparisonErrors::add, () -> comparable.add(query));
                }
            }
            List<QueryVersions> queries = sampleQueries(comparable);
            VerificationContext context = takeSnapshot(queries, selected, follower);
            VerificationReport report = VerificationReport.createEmpty(options, omissions, comparisonErrors)
                    .mergeWith(compareQueries(context, collectTopics(queries), collectTopics(selected)));
            if (context.isSuperseded()) {
                attempt--;
                continue;
            }
            if (report.differences().isEmpty() || context.isCatalogCurrent()) {
                return report;
            }
            if (attempt >= MAX_ATTEMPT_COUNT) {
                Catalog latest = catalogReader.get();
                if (queries.stream().noneMatch(query -> query.isNewlyDropped(latest))) {
                    return report;
                }
                queryIdLimit = Math.min(queryIdLimit, catalog.nextId());
            }
        }
    }

    /** Returns null if {@code feed} has ended. */
    private @Nullable FeedFollower startFollower(LiveFeed feed) {
        Set<String> sourceTopics = listQueries(catalogReader.get()).stream()
                .flatMap(query -> query.getStreams().stream())
                .map(StreamTable::topic)
                .collect(Collectors.toSet());
        var follower = new FeedFollower(store, feed, sourceTopics);
        return follower.tryMeasureRate() ? follower : null;
    }

    private static Set<String> collectTopics(List<QueryVersions> queries) {
        return queries.stream().map(QueryVersions::getTopic).collect(Collectors.toSet());
    }

    private List<QueryVersions> listQueries(Catalog catalog) {
        List<QueryVersions> queries = new ArrayList<>(
                options.queryNames().isEmpty()
                        ? QueryVersions.listAll(catalog)
                        : options.queryNames().stream()
                                .map(name -> QueryVersions.findByName(catalog, name))
                                .toList());
        queries.removeIf(query ->
                query.isDropped() && store.listOffsets(query.getTopic()).isEmpty());

        return queries;
    }

    private List<QueryVersions> sampleQueries(List<QueryVersions> queries) {
        VerificationOptions.Sample sample = options.sample();
        if (sample == null) {
            return queries;
        }
        return QuerySample.drawQueries(
                queries,
                query -> query.getNewest().query().plan(),
                sample.queryCount(),
                new SplittableRandom(sample.seed()));
    }

    private VerificationContext takeSnapshot(
            List<QueryVersions> compared, List<QueryVersions> selected, @Nullable FeedFollower follower) {
        Set<String> outputTopics =
                new TreeSet<>(Set.of(namespace.getErrorPartition().topic()));
        Set<String> sourceTopics = new TreeSet<>();
        outputTopics.addAll(collectTopics(compared));
        for (QueryVersions query : selected) {
            for (StreamTable table : query.getStreams()) {
                outputTopics.add(namespace.getLatePartition(table.name()).topic());
                outputTopics.add(namespace.getRejectedPartition(table.name()).topic());
                sourceTopics.add(table.topic());
            }
        }
        Map<String, List<OffsetRange>> ranges = new ConcurrentHashMap<>();
        options.parallelism().forEach(outputTopics, topic -> ranges.put(topic, store.listOffsets(topic)));
        sourceTopics.forEach(topic -> ranges.put(topic, store.listOffsets(topic)));
        return new VerificationContext(
                store,
                catalogReader,
                namespace,
                options,
                new AtomicReference<>(catalogReader.get()),
                ranges,
                new AtomicBoolean(),
                follower);
    }

    /** Compares {@code resultTopics}, and the side outputs of the streams of all queries with {@code selectedTopics}. */
    private VerificationReport compareQueries(
            VerificationContext context, Set<String> resultTopics, Set<String> selectedTopics) {
        Map<List<DataflowInput>, List<QueryVersions>> queriesByInputs =
                QueryVersions.listAll(context.catalog()).stream()
                        .filter(query -> selectedTopics.contains(query.getTopic()))
                        .collect(Collectors.groupingBy(
                                query -> DataflowInput.listInputs(
                                        query.getNewest().query().plan()),
                                LinkedHashMap::new,
                                Collectors.toList()));
        // The side outputs of a stream are compared with the running queries that wait for the fewest other streams.
        // If all of them wait for some, each group must compare them, because any of them may have read the furthest.
        List<List<QueryVersions>> groups = new ArrayList<>(queriesByInputs.values());
        groups.sort(Comparator.<List<QueryVersions>, Boolean>comparing(
                        group -> group.stream().noneMatch(QueryVersions::isRunning))
                .thenComparingInt(group -> group.getFirst().getStreams().size()));
        Set<String> comparedTables = new HashSet<>();
        Set<String> fullyReadTables = new HashSet<>();
        List<Supplier<VerificationReport>> comparisons = new ArrayList<>();
        for (List<QueryVersions> group : groups) {
            List<DataflowInput> inputs = DataflowInput.listInputs(
                    group.getFirst().getNewest().query().plan());
            boolean running = group.stream().anyMatch(QueryVersions::isRunning);
            List<SideOutputComparison> sideOutputs = new ArrayList<>();
            for (DataflowInput input : inputs) {
                boolean repeated = !comparedTables.add(input.table());
                if (!repeated || (running && !fullyReadTables.contains(input.table()))) {
                    sideOutputs.add(new SideOutputComparison(context, input.table(), inputs, repeated));
                }
                if (inputs.size() == 1) {
                    fullyReadTables.add(input.table());
                }
            }
            List<QueryVersions> compared = group.stream()
                    .filter(query -> resultTopics.contains(query.getTopic()))
                    .toList();
            if (!compared.isEmpty() || !sideOutputs.isEmpty()) {
                comparisons.add(() -> compareGroup(context, group.getFirst().getStreams(), compared, sideOutputs));
            }
        }
        if (context.follower() != null && options.parallelism() == Parallelism.ALL_CORES) {
            // Each group runs until the feed ends.
            comparisons.replaceAll(comparison -> CompletableFuture.supplyAsync(
                    comparison, Thread.ofPlatform().daemon()::start)::join);
        }
        return comparisons.stream()
                .map(Supplier::get)
                .reduce(VerificationReport.createEmpty(options, List.of(), List.of()), VerificationReport::mergeWith);
    }

    private VerificationReport compareGroup(
            VerificationContext context,
            List<StreamTable> tables,
            List<QueryVersions> queries,
            List<SideOutputComparison> sideOutputs) {
        VerificationReport report =
                new VerificationPass(context, tables, queries, sideOutputs).compareOutput(isMemoryLow);
        boolean needsShards = report.rowCounts().isEmpty();
        int queriesPerPass = Math.max(1, report.rowCounts().size());
        while (report.differences().isEmpty()
                && !context.isSuperseded()
                && report.rowCounts().size() < queries.size()) {
            List<QueryVersions> candidates = queries.stream()
                    .skip(report.rowCounts().size())
                    .limit(queriesPerPass)
                    .toList();
            VerificationReport added = needsShards
                    ? compareShards(context, tables, candidates.getFirst(), KeyShard.MIN_SHARD_COUNT)
                    : new VerificationPass(context, tables, candidates, List.of()).compareOutput(isMemoryLow);
            needsShards = added.rowCounts().isEmpty();
            report = report.mergeWith(added);
        }
        return report;
    }

    /** Compares {@code query} in one pass per shard of its keys. If a shard exceeds the heap, it starts again with twice as many. */
    private VerificationReport compareShards(
            VerificationContext context, List<StreamTable> tables, QueryVersions query, int shardCount) {
        TopicComparison errors = VerificationPass.createErrorComparison(context);
        VerificationReport report = VerificationReport.createEmpty(options, List.of(), List.of());
        for (int index = 0; index < shardCount && report.differences().isEmpty(); index++) {
            VerificationReport added = new VerificationPass(
                            context, tables, query, new KeyShard(index, shardCount), errors)
                    .compareOutput(isMemoryLow);
            if (added.rowCounts().isEmpty() && added.differences().isEmpty()) {
                return compareShards(context, tables, query, 2 * shardCount);
            }
            report = report.mergeWith(added);
        }
        return report;
    }
}
