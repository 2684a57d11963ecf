package io.bullpen.planner.cost;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;

/**
 * What a query needs alone once its frames are full, at the sampled rate of its streams.
 *
 * @param low the figures if the conditions that the sample cannot decide pass no rows
 * @param high the figures if they pass all rows, and the overhead of a worker is high
 * @param scanCores the part of the CPU time that decodes the streams
 */
public record ResourceEstimate(double eventsPerSecond, Figures low, Figures high, double scanCores) {
    private static final List<String> COUNT_UNITS = List.of("", " thousand", " million", " billion", " trillion");
    private static final List<String> SIZE_UNITS = List.of(" B", " kB", " MB", " GB", " TB");

    /** Bounds that differ by less than this factor are given as one figure. */
    private static final double MIN_RANGE_RATIO = 1.5;

    private static final double MIN_SHOWN_CORES = 0.001;

    /** {@code cores} is the CPU time per second. */
    public record Figures(double cores, double stateBytes, double rowsPerSecond) {}

    public String formatText() {
        return "%s cores, %s of state and %s rows/s at %s events/s"
                .formatted(
                        high.cores() < MIN_SHOWN_CORES
                                ? "less than " + MIN_SHOWN_CORES
                                : formatRange(Figures::cores, ResourceEstimate::formatCount),
                        formatRange(Figures::stateBytes, ResourceEstimate::formatBytes),
                        formatRange(Figures::rowsPerSecond, ResourceEstimate::formatCount),
                        formatCount(eventsPerSecond));
    }

    public static String formatCount(double count) {
        return formatScaled(count, COUNT_UNITS);
    }

    public static String formatBytes(double byteCount) {
        return formatScaled(byteCount, SIZE_UNITS);
    }

    private String formatRange(ToDoubleFunction<Figures> getter, DoubleFunction<String> formatter) {
        String lowText = formatter.apply(getter.applyAsDouble(low));
        String highText = formatter.apply(getter.applyAsDouble(high));
        return lowText.equals(highText) || getter.applyAsDouble(high) < MIN_RANGE_RATIO * getter.applyAsDouble(low)
                ? highText
                : lowText + " to " + highText;
    }

    /** Rounds to two significant digits and at most three decimals. Each of {@code units} is 1,000 times the previous. */
    private static String formatScaled(double value, List<String> units) {
        BigDecimal rounded = BigDecimal.valueOf(value).round(new MathContext(2));
        int unitIndex = Math.clamp((rounded.precision() - rounded.scale() - 1) / 3, 0, units.size() - 1);
        return rounded.movePointLeft(3 * unitIndex)
                        .setScale(3, RoundingMode.HALF_UP)
                        .stripTrailingZeros()
                        .toPlainString()
                + units.get(unitIndex);
    }
}
