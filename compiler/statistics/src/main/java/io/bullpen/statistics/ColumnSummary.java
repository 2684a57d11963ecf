package io.bullpen.statistics;

import io.bullpen.data.Column;
import io.bullpen.data.Position;
import io.bullpen.plan.expression.ColumnReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a sample shows about one column.
 *
 * @param distinctCount null if the sample sets no bound on it
 * @param frequentValues the most frequent values that repeat, most frequent first
 * @param partitionCorrelation 0 if a row's partition says nothing about its value, and 1 if either determines the other
 */
public record ColumnSummary(
        Column column,
        @Nullable Long distinctCount,
        double nullShare,
        List<FrequentValue> frequentValues,
        double partitionCorrelation) {
    private static final int MAX_FREQUENT_VALUES = 3;
    private static final double MIN_FREQUENT_SHARE = 0.005;

    /** A boxed value and its fraction of the rows. */
    public record FrequentValue(Object value, double share) {}

    public static List<ColumnSummary> summarizeColumns(StreamSample sample) {
        SampleColumns columns = new SampleColumns(sample);
        return IntStream.range(0, sample.table().columns().size())
                .mapToObj(index -> summarizeColumn(sample, columns, index))
                .toList();
    }

    private static ColumnSummary summarizeColumn(StreamSample sample, SampleColumns columns, int index) {
        Column column = sample.table().columns().get(index);
        Map<Object, Long> counts = sample.rows().stream()
                .map(row -> row.values().get(index))
                .filter(Objects::nonNull)
                .collect(Collectors.groupingBy(Function.identity(), LinkedHashMap::new, Collectors.counting()));
        double rowCount = Math.max(1, sample.rows().size());
        long nullCount = sample.rows().stream()
                .filter(row -> row.values().get(index) == null)
                .count();
        FrequencyProfile profile =
                new FrequencyProfile(columns.hashRows(List.of(new ColumnReference(column.name(), column.type()))));
        Optional<Double> distinctCount = Optional.ofNullable(
                        sample.distinctCounts().get(index))
                .or(() ->
                        Optional.ofNullable(profile.estimateTotalCount()).map(count -> count - Long.signum(nullCount)));
        List<FrequentValue> frequentValues = counts.entrySet().stream()
                .filter(entry -> entry.getValue() > Math.max(1, MIN_FREQUENT_SHARE * rowCount))
                .sorted(Map.Entry.<Object, Long>comparingByValue().reversed())
                .limit(MAX_FREQUENT_VALUES)
                .map(entry -> new FrequentValue(entry.getKey(), entry.getValue() / rowCount))
                .toList();
        return new ColumnSummary(
                column,
                distinctCount.map(Math::round).orElse(null),
                nullCount / rowCount,
                frequentValues,
                measureCorrelation(sample.rows(), index));
    }

    /** Compares how often two rows agree in both value and partition with how often they would by chance. */
    private static double measureCorrelation(List<SampledRow> rows, int index) {
        double sameValue =
                countPairs(rows, row -> Optional.ofNullable(row.values().get(index)));
        double samePartition = countPairs(rows, row -> Position.getPartition(row.sequence()));
        double sameBoth = countPairs(
                rows,
                row -> Map.entry(Optional.ofNullable(row.values().get(index)), Position.getPartition(row.sequence())));
        double byChance = sameValue * samePartition / Math.max(1, countPairs(rows, _ -> 0));
        double maxExcess = Math.min(sameValue, samePartition) - byChance;
        return maxExcess < 1 ? 0 : Math.max(0, sameBoth - byChance) / maxExcess;
    }

    private static double countPairs(List<SampledRow> rows, Function<SampledRow, Object> classifier) {
        return rows.stream().collect(Collectors.groupingBy(classifier, Collectors.counting())).values().stream()
                .mapToDouble(count -> count * (count - 1.0))
                .sum();
    }
}
