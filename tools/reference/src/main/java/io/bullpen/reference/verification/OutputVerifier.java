package io.bullpen.reference.verification;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.store.LogRecordStore;
import io.bullpen.reference.store.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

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

    /** Verifies records that the caller holds, normally with {@link VerificationOptions#IN_MEMORY}. */
    public static VerificationReport verifyRecords(
            RecordStore store, Catalog catalog, Namespace namespace, VerificationOptions options) {
        return new OutputVerifier(store, () -> catalog, namespace, options, () -> false).runVerification();
    }

    VerificationReport runVerification() {
        VerificationReport report = compareWithRetries();
        if (options.sample() == null
                || !report.differences().isEmpty()
                || report.rowCount() >= VerificationOptions.Sample.MIN_ROW_COUNT) {
            return report;
        }
        return options.enlargeSample(listQueries(catalogReader.get()).size())
                .map(larger ->
                        new OutputVerifier(store, catalogReader, namespace, larger, isMemoryLow).runVerification())
                .orElse(report);
    }

    private VerificationReport compareWithRetries() {
        for (int attempt = 1; ; attempt++) {
            Catalog catalog = catalogReader.get();
            List<String> omissions = new ArrayList<>();
            List<QueryVersions> comparable = new ArrayList<>();
            for (QueryVersions query : listQueries(catalog)) {
                new FailureIntervals(catalog)
                        .explainOmission(query)
                        .ifPresentOrElse(omissions::add, () -> comparable.add(query));
            }
            List<QueryVersions> queries = sampleQueries(comparable);
            VerificationContext context = takeSnapshot(queries);
            VerificationReport report = compareQueries(
                    context, queries.stream().map(QueryVersions::getTopic).collect(Collectors.toSet()), omissions);
            // A cluster that lags can record a statement at an event time that the snapshot already treats as final.
            if (report.differences().isEmpty() || attempt == MAX_ATTEMPT_COUNT || context.isCatalogCurrent()) {
                return report;
            }
        }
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

    private VerificationContext takeSnapshot(List<QueryVersions> queries) {
        Set<String> outputTopics =
                new TreeSet<>(Set.of(namespace.getErrorPartition().topic()));
        Set<String> sourceTopics = new TreeSet<>();
        for (QueryVersions query : queries) {
            StreamTable table = query.findStream();
            outputTopics.add(query.getTopic());
            outputTopics.add(namespace.getLatePartition(table.name()).topic());
            outputTopics.add(namespace.getRejectedPartition(table.name()).topic());
            sourceTopics.add(table.topic());
        }
        Map<String, List<OffsetRange>> ranges = new ConcurrentHashMap<>();
        options.parallelism().forEach(outputTopics, topic -> ranges.put(topic, store.listOffsets(topic)));
        sourceTopics.forEach(topic -> ranges.put(topic, store.listOffsets(topic)));
        return new VerificationContext(
                store, catalogReader, namespace, options, catalogReader.get(), ranges, new AtomicBoolean());
    }

    private VerificationReport compareQueries(
            VerificationContext context, Set<String> resultTopics, List<String> omissions) {
        Map<String, List<QueryVersions>> queriesByTable = QueryVersions.listAll(context.catalog()).stream()
                .filter(query -> resultTopics.contains(query.getTopic()))
                .collect(Collectors.groupingBy(query -> query.findStream().name(), TreeMap::new, Collectors.toList()));
        return queriesByTable.entrySet().stream()
                .map(entry -> compareStream(context, entry.getKey(), entry.getValue()))
                .reduce(VerificationReport.createEmpty(options, omissions), VerificationReport::mergeWith);
    }

    private VerificationReport compareStream(VerificationContext context, String table, List<QueryVersions> queries) {
        VerificationReport report = new VerificationPass(context, queries, new SideOutputComparison(context, table))
                .compareOutput(isMemoryLow);
        int queriesPerPass = report.rowCounts().size();
        while (report.differences().isEmpty() && report.rowCounts().size() < queries.size()) {
            List<QueryVersions> candidates = queries.stream()
                    .skip(report.rowCounts().size())
                    .limit(queriesPerPass)
                    .toList();
            report = report.mergeWith(new VerificationPass(context, candidates, null).compareOutput(isMemoryLow));
        }
        return report;
    }
}
