package io.bullpen.cli.generate;

import io.bullpen.generator.options.SymbolMix;
import io.bullpen.generator.options.TradeModel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that determine the columns of trades. */
final class TradeOptions {
    private static final String LABEL_SYNTAX = "NAME:WEIGHT";
    private static final String QUANTITY_SYNTAX = "MIN_LOTS:MAX_LOTS:LOT_SIZE:WEIGHT";

    @Option(
            names = "--symbols-file",
            paramLabel = "FILE",
            description = "A CSV file whose first column lists symbols, the most traded first. Default: symbols.csv.")
    private @Nullable Path symbolsFile;

    @Option(names = "--symbols", paramLabel = "N", description = "The number of symbols. Default: all in the file.")
    private @Nullable Integer symbolCount;

    @Option(names = "--zipf", paramLabel = "EXPONENT", description = "The skew of the symbols.")
    private double zipfExponent = SymbolMix.DEFAULT_ZIPF_EXPONENT;

    @Option(
            names = "--hot-share",
            paramLabel = "FRACTION",
            description = "The share of the most traded symbol, or 0 to follow --zipf.")
    private double hotShare;

    @Option(
            names = "--hot-interval",
            paramLabel = "DURATION",
            description = "Make another symbol the most traded this often.")
    private @Nullable Duration hotInterval;

    @Option(names = "--min-price", paramLabel = "PRICE", description = "The lowest start price.")
    private double minPrice = TradeModel.DEFAULT.prices().minStart();

    @Option(names = "--max-price", paramLabel = "PRICE", description = "The highest start price.")
    private double maxPrice = TradeModel.DEFAULT.prices().maxStart();

    @Option(
            names = "--volatility",
            paramLabel = "FRACTION",
            description = "The standard deviation of the price change per trade.")
    private double volatility = TradeModel.DEFAULT.prices().volatility();

    @Option(names = "--price-factor", paramLabel = "FACTOR", description = "How far a price may move from its start.")
    private double priceFactor = TradeModel.DEFAULT.prices().maxFactor();

    @Option(names = "--quantity", paramLabel = QUANTITY_SYNTAX, description = "A range of quantities. May be repeated.")
    private @Nullable List<String> quantities;

    @Option(names = "--venue", paramLabel = LABEL_SYNTAX, description = "A venue. May be repeated.")
    private @Nullable List<String> venues;

    @Option(
            names = "--side",
            paramLabel = LABEL_SYNTAX,
            description = "A side; an empty name is NULL. May be repeated.")
    private @Nullable List<String> sides;

    SymbolMix readSymbols(Path workloadDirectory) throws IOException {
        List<String> names =
                SymbolMix.readNames(Objects.requireNonNullElse(symbolsFile, workloadDirectory.resolve("symbols.csv")));
        return new SymbolMix(
                symbolCount == null ? names : SymbolMix.resizeNames(names, symbolCount),
                zipfExponent,
                hotShare,
                getHotInterval());
    }

    Duration getHotInterval() {
        return Objects.requireNonNullElse(hotInterval, Duration.ZERO);
    }

    TradeModel buildModel() {
        return new TradeModel(
                new TradeModel.Prices(minPrice, maxPrice, volatility, priceFactor),
                Tuples.parseTuples(
                        quantities, QUANTITY_SYNTAX, TradeModel.DEFAULT.quantities(), TradeOptions::parseQuantities),
                Tuples.parseTuples(venues, LABEL_SYNTAX, TradeModel.DEFAULT.venues(), TradeOptions::parseLabel),
                Tuples.parseTuples(sides, LABEL_SYNTAX, TradeModel.DEFAULT.sides(), TradeOptions::parseLabel));
    }

    private static TradeModel.Quantities parseQuantities(String[] fields) {
        return new TradeModel.Quantities(
                Integer.parseInt(fields[0]),
                Integer.parseInt(fields[1]),
                Integer.parseInt(fields[2]),
                Double.parseDouble(fields[3]));
    }

    private static TradeModel.Label parseLabel(String[] fields) {
        return new TradeModel.Label(fields[0].isEmpty() ? null : fields[0], Double.parseDouble(fields[1]));
    }
}
