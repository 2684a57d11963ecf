package io.bullpen.reference.verification;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.encoding.AvroScanner;
import io.bullpen.reference.execution.InputSelection;
import io.bullpen.reference.execution.Parallelism;
import io.bullpen.reference.execution.QueryTree;
import io.bullpen.reference.execution.ReferenceQuery;
import io.bullpen.reference.execution.RemovedRow;
import io.bullpen.reference.execution.RowOutput;
import io.bullpen.reference.execution.SourceSelector;
import io.bullpen.reference.execution.TwoPassSelection;
import io.bullpen.reference.expression.TimeValues;
import io.bullpen.reference.source.MergedScan;
import io.bullpen.reference.source.SourceSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One pass over a set of streams that compares as many of its queries as fit in memory. */
final class VerificationPass {
    private final VerificationContext context;
    private final Parallelism parallelism;
    private final List<StreamTable> tables;
    private final List<QueryComparison> queries = new ArrayList<>();
    private final QueryTree tree;
    private final MergedScan scan;
    private final List<SideOutputComparison> sideOutputs;
    private final @Nullable TopicComparison errors;
    private final @Nullable KeyShard keyShard;
    private final Map<Integer, Long> errorCountsById = new HashMap<>();

    /** {@code sideOutputs} are those that no earlier pass has compared. Without {@code candidates}, it compares only them. */
    VerificationPass(
            VerificationContext context,
            List<StreamTable> tables,
            List<QueryVersions> candidates,
            List<SideOutputComparison> sideOutputs) {
        this(
                context,
                tables,
                candidates,
                sideOutputs,
                null,
                candidates.isEmpty() ? null : createErrorComparison(context));
    }

    /** The passes of all shards of {@code query} share {@code errors}, and the last one completes that comparison. */
    VerificationPass(
            VerificationContext context,
            List<StreamTable> tables,
            QueryVersions query,
            KeyShard keyShard,
            @Nullable TopicComparison errors) {
        this(context, tables, List.of(query), List.of(), keyShard, errors);
    }

    private VerificationPass(
            VerificationContext context,
            List<StreamTable> tables,
            List<QueryVersions> candidates,
            List<SideOutputComparison> sideOutputs,
            @Nullable KeyShard keyShard,
            @Nullable TopicComparison errors) {
        this.keyShard = keyShard;
        this.errors = errors;
        this.context = context;
        this.sideOutputs = sideOutputs;
        parallelism = context.options().parallelism();
        this.tables = tables;
        List<QueryEntry> entries =
                candidates.stream().flatMap(query -> query.entries().stream()).toList();
        Catalog catalog = context.catalog();
        tables.forEach(table -> SourceSnapshot.checkTopicId(context.store(), catalog.getStream(table.name())));
        List<SourceSnapshot> sources = tables.stream()
                .map(table -> SourceSnapshot.of(catalog, table.name(), context.getRanges(table.topic()), entries))
                .toList();
        KeySampler sampler = context.options().samplesKeys() ? new KeySampler(context, sources, candidates) : null;
        candidates.forEach(query -> queries.add(
                new QueryComparison(context, query, sampler == null ? null : sampler.drawSample(query), keyShard)));
        List<ReferenceQuery> referenceQueries = queries.stream()
                .flatMap(QueryComparison::streamReferenceQueries)
                .toList();
        tree = new QueryTree(referenceQueries, catalog.references(), parallelism);
        scan = new MergedScan(
                context.store(), sources, table -> createSelector(table, sources, referenceQueries), parallelism);
        FeedFollower follower = context.follower();
        if (follower != null) {
            scan.setExtender(source -> follower.extendSource(context, source));
        }
        retainQueries(queries.size());
    }

    /** A sample of an ended feed may read it twice, if that spares the sorting and the operators most rows. */
    private SourceSelector createSelector(
            StreamTable table, List<SourceSnapshot> sources, List<ReferenceQuery> referenceQueries) {
        SourceSelector selector = InputSelection.createSelector(
                table.name(), referenceQueries, context.catalog().references());
        TwoPassSelection twoPasses = TwoPassSelection.tryCreate(
                AvroScanner.canScan(table), referenceQueries, context.catalog().references());
        if (!selector.equals(SourceSelector.ALL_ROWS)
                || twoPasses == null
                || sources.size() > 1
                || !context.options().samplesKeys()
                || context.follower() != null) {
            return selector;
        }
        try (var firstScan = new MergedScan(context.store(), sources, _ -> twoPasses.getRecorder(), parallelism)) {
            while (firstScan.readBatch() != null) {
                // The recorder sees each row.
            }
        }
        return twoPasses;
    }

    static @Nullable TopicComparison createErrorComparison(VerificationContext context) {
        return context.options().samplesKeys()
                ? null
                : TopicComparison.ofSideOutput(
                        context, context.namespace().getErrorPartition(), SideRecords::normalizeError);
    }

    /**
     * Compares the first candidates, and stops early at a difference. The report names those compared. It names none if the
     * first candidate must be divided into shards.
     */
    VerificationReport compareOutput(BooleanSupplier isMemoryLow) {
        sideOutputs.forEach(SideOutputComparison::compareEarlierRecords);
        try (scan) {
            Supplier<Boolean> outputMatches = () -> true;
            for (MergedScan.Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
                // One batch is compared while the next one is computed.
                List<RowOutput> outputs = tree.processRows(batch.rows(), batch.watermarkNanos());
                if (!outputMatches.get()) {
                    break;
                }
                if (!tryDropAbandonedQueries() && canPostponeQuery() && isMemoryLow.getAsBoolean()) {
                    retainQueries(queries.size() / 2);
                }
                if (queries.isEmpty() && sideOutputs.isEmpty()) {
                    break;
                }
                MergedScan.Batch computed = batch;
                outputMatches = parallelism.startTask(() -> compareBatch(outputs.iterator(), computed, isMemoryLow));
            }
            if (outputMatches.get() && !context.isSuperseded()) {
                var _ = tryDropAbandonedQueries();
                parallelism.forEach(listTopics(), TopicComparison::awaitAllRecords);
                checkRemainders();
            }
            return buildReport();
        }
    }

    private boolean canPostponeQuery() {
        return queries.size() > 1 || (queries.size() == 1 && queries.getFirst().isDivisible());
    }

    private boolean tryDropAbandonedQueries() {
        int completeCount =
                (int) queries.stream().takeWhile(query -> !query.isAbandoned()).count();
        if (completeCount == queries.size()) {
            return false;
        }
        retainQueries(completeCount);
        return true;
    }

    private void retainQueries(int queryCount) {
        queries.subList(queryCount, queries.size()).clear();
        Set<Integer> queryIds = listVersions().stream().map(StandingQuery::id).collect(Collectors.toSet());
        tree.retainQueries(queryIds.size());
        errorCountsById.keySet().retainAll(queryIds);
        if (errors != null) {
            errors.retainKeys(SideRecords.createErrorFilter(queryIds, new FailureIntervals(context.catalog())));
        }
    }

    /** Returns true if no difference is known. */
    private boolean compareBatch(Iterator<RowOutput> outputs, MergedScan.Batch batch, BooleanSupplier isMemoryLow) {
        Map<Integer, RowOutput> outputsById = new HashMap<>();
        for (StandingQuery version : listVersions()) {
            RowOutput output = outputs.next();
            outputsById.put(version.id(), output);
            compareErrors(version, output.removedRows());
        }
        parallelism.forEach(
                queries,
                query -> query.compareRows(
                        id -> Objects.requireNonNull(outputsById.get(id)),
                        () -> (!query.equals(queries.getFirst()) || query.isDivisible())
                                && isMemoryLow.getAsBoolean()));
        sideOutputs.forEach(comparison -> comparison.compareRecords(batch));
        if (context.follower() != null) {
            parallelism.forEach(listTopics(), TopicComparison::readStoredRecords);
        }
        return listDifferences().isEmpty();
    }

    private void compareErrors(StandingQuery version, List<RemovedRow> removedRows) {
        if (errors != null) {
            FailureIntervals failures = new FailureIntervals(context.catalog());
            removedRows.stream()
                    .filter(removed -> !failures.hasAmbiguousVersion(
                            version.name(), TimeValues.toInstant(removed.row().timeNanos())))
                    .forEach(removed -> errors.expectSideRecord(SideRecords.formatError(version, removed), true));
            errorCountsById.merge(version.id(), (long) removedRows.size(), Long::sum);
            errors.readAhead();
        }
    }

    /** While the input stays the same, output that was committed after the snapshot must be expected too. */
    private void checkRemainders() {
        Map<String, List<OffsetRange>> latestRanges = new ConcurrentHashMap<>();
        parallelism.forEach(
                listTopics(),
                topic -> latestRanges.put(topic.getTopic(), context.store().listOffsets(topic.getTopic())));
        boolean inputCurrent = tables.stream().allMatch(context::isInputCurrent);
        parallelism.forEach(listTopics(), topic -> {
            List<OffsetRange> snapshot = context.getRanges(topic.getTopic());
            List<OffsetRange> latest = latestRanges.getOrDefault(topic.getTopic(), snapshot);
            if (!topic.equals(errors) || keyShard == null || keyShard.isLast()) {
                topic.checkRemainder(inputCurrent && latest.size() == snapshot.size() ? latest : snapshot);
            }
        });
    }

    private VerificationReport buildReport() {
        SortedMap<String, Long> rowCounts = new TreeMap<>();
        queries.forEach(query ->
                rowCounts.put(query.getQuery().getName(), query.getTopic().getMatchedCount()));
        List<String> omissions = new ArrayList<>();
        List<String> comparisonErrors = new ArrayList<>();
        for (QueryComparison query : queries) {
            query.getTopic()
                    .explainRemovedRecords()
                    .ifPresent((query.mayFollowRemovedRecords(context) ? omissions : comparisonErrors)::add);
        }
        for (SideOutputComparison comparison : sideOutputs) {
            for (TopicComparison topic : List.of(comparison.getLate(), comparison.getRejected())) {
                topic.explainRemovedRecords()
                        .ifPresent((comparison.mayHaveLostUnneededRecords(topic) ? omissions : comparisonErrors)::add);
            }
            comparison.explainOmission().ifPresent(omissions::add);
        }
        if (errors != null) {
            // Its removed records may be those of any earlier query of the cluster.
            errors.explainRemovedRecords().ifPresent(omissions::add);
        }
        listTopics().forEach(topic -> topic.explainUnreadRecords().ifPresent(comparisonErrors::add));
        return new VerificationReport(
                rowCounts,
                queries.stream()
                        .mapToLong(query -> query.getTopic().getKeyCount())
                        .sum(),
                sideOutputs.stream()
                        .filter(comparison -> !comparison.isRepeated())
                        .mapToLong(comparison -> comparison.getLate().getMatchedCount())
                        .sum(),
                sideOutputs.stream()
                        .filter(comparison -> !comparison.isRepeated())
                        .mapToLong(comparison -> comparison.getRejected().getMatchedCount())
                        .sum(),
                countErrors(),
                context.options().sample(),
                listDifferences(),
                omissions,
                comparisonErrors);
    }

    private long countErrors() {
        long matchedCount = errors == null ? 0 : errors.getMatchedCount();
        if (keyShard != null) {
            return keyShard.isLast() ? matchedCount : 0;
        }
        // The matches include those of deferred queries, and the expected records include those not yet committed.
        return Math.min(
                matchedCount,
                errorCountsById.values().stream().mapToLong(Long::longValue).sum());
    }

    private List<StandingQuery> listVersions() {
        return queries.stream()
                .flatMap(query -> query.getQuery().entries().stream())
                .map(QueryEntry::query)
                .toList();
    }

    private List<TopicComparison> listTopics() {
        List<TopicComparison> topics = new ArrayList<>();
        queries.forEach(query -> topics.add(query.getTopic()));
        sideOutputs.forEach(comparison -> topics.addAll(List.of(comparison.getLate(), comparison.getRejected())));
        if (errors != null) {
            topics.add(errors);
        }
        return topics;
    }

    private List<String> listDifferences() {
        return listTopics().stream()
                .flatMap(topic -> topic.findDifference().stream())
                .toList();
    }
}
