package io.bullpen.session.status;

import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.ResultTableBuilder;
import io.bullpen.sql.ValueText;
import io.bullpen.statistics.ColumnSummary;
import io.bullpen.statistics.StreamSample;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** The result of {@code ANALYZE}: one row per column of each sampled stream. */
public final class StatisticsView {
    private record Row(StreamSample sample, ColumnSummary summary) {}

    private StatisticsView() {}

    public static ResultTable describeSamples(List<StreamSample> samples) {
        List<Row> rows = samples.stream()
                .flatMap(sample ->
                        ColumnSummary.summarizeColumns(sample).stream().map(summary -> new Row(sample, summary)))
                .toList();
        return new ResultTableBuilder<>(rows)
                .addText("table", row -> row.sample().table().name())
                .addText("column", row -> row.summary().column().name())
                .addInteger("sampled_rows", row -> row.sample().rows().size())
                .addInteger("events_per_second", row -> Math.round(row.sample().estimateRowsPerSecond()))
                .addInteger("distinct_values", row -> row.summary().distinctCount())
                .addInteger(
                        "null_percent", row -> Math.round(100 * row.summary().nullShare()))
                .addInteger(
                        "partition_correlation_percent",
                        row -> Math.round(100 * row.summary().partitionCorrelation()))
                .addText("frequent_values", row -> formatFrequentValues(row.summary()))
                .build();
    }

    private static String formatFrequentValues(ColumnSummary summary) {
        return summary.frequentValues().stream()
                .map(frequent -> String.format(
                        Locale.ROOT,
                        "%s (%.1f%%)",
                        ValueText.formatValue(frequent.value(), summary.column().type()),
                        100 * frequent.share()))
                .collect(Collectors.joining(", "));
    }
}
