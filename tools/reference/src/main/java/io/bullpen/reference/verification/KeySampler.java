package io.bullpen.reference.verification;

import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.reference.encoding.RowFormats;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.InputSelection;
import io.bullpen.reference.source.SourceSample;
import io.bullpen.reference.source.SourceSnapshot;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Draws the {@link KeySample} of each query on a set of streams, from the key frequencies in a {@link SourceSample}. */
final class KeySampler {
    private static final int COUNTED_ROW_COUNT = 50_000;

    /** The keys of a live feed are drawn as for one of this length, so that the reference can hold their rate. */
    private static final long LIVE_FEED_SECONDS = 100;

    private final VerificationOptions.Sample sample;
    private final long recordCount;
    private final int sampledRowCount;
    private final Function<LogicalPlan, Map<List<@Nullable Object>, Integer>> keyCounter;

    /**
     * The most frequent key of an unfiltered frame, or else of the first query with a key. Every query includes it,
     * because its source rows are then decoded anyway. A live feed has none, since it may exceed the rate of one thread.
     */
    private final @Nullable String hotKey;

    KeySampler(VerificationContext context, List<SourceSnapshot> sources, List<QueryVersions> queries) {
        sample = Objects.requireNonNull(context.options().sample());
        long storedCount =
                sources.stream().mapToLong(SourceSnapshot::countRecords).sum();
        FeedFollower follower = context.follower();
        recordCount = follower == null ? storedCount : LIVE_FEED_SECONDS * follower.getRecordsPerSecond();
        Map<String, List<EventRow>> rowsByTable = new HashMap<>();
        for (SourceSnapshot source : sources) {
            rowsByTable.put(source.table().name(), SourceSample.readRows(context.store(), source, (int)
                    (COUNTED_ROW_COUNT * source.countRecords() / Math.max(1, storedCount))));
        }
        sampledRowCount = rowsByTable.values().stream().mapToInt(List::size).sum();
        keyCounter =
                InputSelection.createKeyCounter(rowsByTable, context.catalog().references());
        hotKey = queries.stream()
                .filter(_ -> follower == null)
                .map(query -> query.getNewest().query().plan())
                .sorted(Comparator.comparing(plan -> !QuerySample.isUnfilteredFrame(plan)))
                .flatMap(plan -> computeKeyShares(plan).entrySet().stream().max(Map.Entry.comparingByValue()).stream())
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    /** Returns null for all keys. The reference has to join every row of LATEST to find its keys, so a sample of them would save little. */
    @Nullable
    KeySample drawSample(QueryVersions query) {
        if (ChangesNode.findIn(query.getNewest().query().plan())
                .filter(changes -> changes.listRevisedNodes().stream().anyMatch(TableJoinNode.class::isInstance))
                .flatMap(ChangesNode::findLatest)
                .filter(latest -> latest.time() == null)
                .isPresent()) {
            return null;
        }
        return new KeySample(sample, computeKeyShares(query.getNewest().query().plan()), recordCount, hotKey);
    }

    private Map<String, Double> computeKeyShares(LogicalPlan plan) {
        var keyFormatter = RowFormats.createKeyFormatter(plan);
        Map<String, Double> keyShares = new HashMap<>();
        keyCounter.apply(plan).forEach((values, rowCount) -> {
            String key = keyFormatter.apply(values);
            if (key != null) {
                keyShares.put(key, (double) rowCount / sampledRowCount);
            }
        });
        return keyShares;
    }
}
