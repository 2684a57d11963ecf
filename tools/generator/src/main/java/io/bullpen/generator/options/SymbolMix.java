package io.bullpen.generator.options;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;

/**
 * The symbols and their frequencies.
 *
 * @param names distinct symbols, the most traded first
 * @param hotShare the share of the most traded symbol, or 0 for the share that the Zipf distribution gives it
 * @param hotInterval how often a random symbol exchanges its frequency with the first one, or zero for never
 */
public record SymbolMix(List<String> names, double zipfExponent, double hotShare, Duration hotInterval) {
    public static final double DEFAULT_ZIPF_EXPONENT = 0.978;

    private static final int MAX_SYMBOL_COUNT = 10_000_000;

    /** For a feed whose rows have no symbol. */
    public static final SymbolMix UNUSED = of(List.of("unused"));

    public SymbolMix {
        names = List.copyOf(names);
        Ranges.checkRange("symbol count", names.size(), 1, MAX_SYMBOL_COUNT);
        Ranges.checkRange("Zipf exponent", zipfExponent, 0.0, 10.0);
        Ranges.checkShare("hot share", hotShare);
        Ranges.checkOptionalInterval("hot symbol interval", hotInterval);
        Set<String> distinctNames = new HashSet<>();
        for (String name : names) {
            // The record key encoding escapes these, so the key would differ from the symbol.
            if (name.isEmpty() || name.contains("|") || name.contains("\\")) {
                throw new IllegalArgumentException(
                        "Symbol \"%s\" is empty or contains | or \\; rename it".formatted(name));
            }
            if (!distinctNames.add(name)) {
                throw new IllegalArgumentException("Symbol \"%s\" occurs twice; list it once".formatted(name));
            }
        }
    }

    public static SymbolMix of(List<String> names) {
        return new SymbolMix(names, DEFAULT_ZIPF_EXPONENT, 0, Duration.ZERO);
    }

    /** Is {@link #UNUSED} for a feed whose key column changes its most frequent value every {@code hotInterval}. */
    public static SymbolMix ofHotInterval(Duration hotInterval) {
        return new SymbolMix(UNUSED.names, DEFAULT_ZIPF_EXPONENT, 0, hotInterval);
    }

    /** Returns the first column of a CSV file that has a header. */
    public static List<String> readNames(Path csvFile) throws IOException {
        try (CSVParser parser = CSVParser.parse(csvFile, StandardCharsets.UTF_8, CSVFormat.DEFAULT)) {
            return parser.stream().skip(1).map(record -> record.get(0)).toList();
        }
    }

    /** Returns the first {@code count} of {@code names}, continued with "S" and the rank if there are too few. */
    public static List<String> resizeNames(List<String> names, int count) {
        Ranges.checkRange("symbol count", count, 1, MAX_SYMBOL_COUNT);
        return IntStream.range(0, count)
                .mapToObj(i -> i < names.size() ? names.get(i) : "S" + (i + 1))
                .toList();
    }

    /** Returns the relative frequency of each symbol. */
    public double[] computeWeights() {
        double[] weights = new double[names.size()];
        Arrays.setAll(weights, i -> StrictMath.pow(i + 1, -zipfExponent));
        if (hotShare > 0) {
            double otherWeight = Arrays.stream(weights).skip(1).sum();
            Arrays.setAll(weights, i -> i == 0 ? hotShare : (1 - hotShare) * weights[i] / otherWeight);
        }
        return weights;
    }
}
