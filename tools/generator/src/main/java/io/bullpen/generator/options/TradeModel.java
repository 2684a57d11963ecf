package io.bullpen.generator.options;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The distributions of a trade's columns. Weights are relative to the sum of their list. */
public record TradeModel(Prices prices, List<Quantities> quantities, List<Label> venues, List<Label> sides) {
    public static final List<Column> COLUMNS = List.of(
            new Column("trade_id", SqlType.BIGINT, false),
            new Column("symbol", SqlType.VARCHAR, false),
            new Column("price", SqlType.ofDecimal(18, 4), false),
            new Column("quantity", SqlType.BIGINT, false),
            new Column("venue", SqlType.VARCHAR, false),
            new Column("side", SqlType.VARCHAR, true),
            new Column("trade_time", SqlType.ofTimestamp(6), false));

    public static final TradeModel DEFAULT = new TradeModel(
            new Prices(5, 500, 0.0002, 2),
            List.of(new Quantities(1, 99, 1, 55), new Quantities(1, 9, 100, 42), new Quantities(10, 100, 100, 3)),
            List.of(
                    new Label("FINR", 35),
                    new Label("XNAS", 18),
                    new Label("XNYS", 14),
                    new Label("ARCX", 10),
                    new Label("BATS", 8),
                    new Label("EDGX", 7),
                    new Label("IEXG", 4),
                    new Label("MEMX", 4)),
            List.of(new Label("B", 45), new Label("S", 45), new Label(null, 10)));

    public TradeModel {
        quantities = List.copyOf(quantities);
        venues = List.copyOf(venues);
        sides = List.copyOf(sides);
        Ranges.checkRange("number of quantity ranges", quantities.size(), 1, Integer.MAX_VALUE);
        Ranges.checkRange("number of venues", venues.size(), 1, Integer.MAX_VALUE);
        Ranges.checkRange("number of sides", sides.size(), 1, Integer.MAX_VALUE);
        if (venues.stream().anyMatch(venue -> venue.text() == null)) {
            throw new IllegalArgumentException("A venue is NULL, but the column is NOT NULL; name every venue");
        }
    }

    private static void checkWeight(double weight) {
        Ranges.checkRange("weight", weight, 1e-9, 1e9);
    }

    /**
     * A symbol's price starts log-uniform in a range. Each trade multiplies it by 1 + volatility * N(0, 1).
     *
     * @param maxFactor how far the price may move from its start, in either direction
     */
    public record Prices(double minStart, double maxStart, double volatility, double maxFactor) {
        public Prices {
            Ranges.checkRange("highest start price", maxStart, 0.0001, 1e10);
            Ranges.checkRange("lowest start price", minStart, 0.0001, maxStart);
            Ranges.checkShare("volatility", volatility);
            Ranges.checkRange("price factor", maxFactor, 1.0, 1000.0);
        }
    }

    /** The quantity {@code lotSize * n}, with n uniform from {@code minLots} to {@code maxLots} inclusive. */
    public record Quantities(int minLots, int maxLots, int lotSize, double weight) {
        public Quantities {
            Ranges.checkRange("lowest lot count", minLots, 0, maxLots);
            checkWeight(weight);
        }
    }

    /** A value of a VARCHAR column. */
    public record Label(@Nullable String text, double weight) {
        public Label {
            checkWeight(weight);
        }
    }
}
