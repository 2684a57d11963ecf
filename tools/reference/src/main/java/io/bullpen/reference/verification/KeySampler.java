package io.bullpen.reference.verification;

import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.reference.encoding.RowFormats;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.InputSelection;
import io.bullpen.reference.execution.SourceSelector;
import io.bullpen.reference.source.OrderedScan;
import io.bullpen.reference.source.SourceSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Draws the {@link KeySample} of each query on a stream, from the key frequencies in a prefix of that stream. */
final class KeySampler {
    private static final int PREFIX_ROW_COUNT = 50_000;

    private final VerificationOptions.Sample sample;
    private final long recordCount;
    private final List<EventRow> prefix = new ArrayList<>();
    private final Function<LogicalPlan, Map<List<@Nullable Object>, Integer>> keyCounter;

    KeySampler(VerificationContext context, SourceSnapshot source) {
        sample = Objects.requireNonNull(context.options().sample());
        recordCount = source.ranges().stream()
                .mapToLong(range -> range.end() - range.start())
                .sum();
        try (OrderedScan scan = new OrderedScan(
                context.store(),
                source,
                SourceSelector.ALL_ROWS,
                context.options().parallelism())) {
            OrderedScan.Batch batch;
            while (prefix.size() < PREFIX_ROW_COUNT && (batch = scan.readBatch()) != null) {
                prefix.addAll(batch.rows());
            }
        }
        keyCounter = InputSelection.createKeyCounter(prefix, context.catalog().references());
    }

    KeySample drawSample(QueryVersions query) {
        LogicalPlan plan = query.getNewest().query().plan();
        var keyFormatter = RowFormats.createKeyFormatter(plan);
        Map<String, Double> keyShares = new HashMap<>();
        keyCounter.apply(plan).forEach((values, rowCount) -> {
            String key = keyFormatter.apply(values);
            if (key != null) {
                keyShares.put(key, (double) rowCount / prefix.size());
            }
        });
        return new KeySample(sample, keyShares, recordCount);
    }
}
