package io.bullpen.generator;

import io.bullpen.data.Vector;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.TradeModel;

/** Encodes records of the {@code trades} table, with the symbol as their key. */
final class TradeEncoder extends FeedEncoder {
    private static final int SYMBOL_INDEX = 1;

    private final Vector tradeIds = columns[0];
    private final Vector symbols = columns[SYMBOL_INDEX];
    private final Vector prices = columns[2];
    private final Vector quantities = columns[3];
    private final Vector venues = columns[4];
    private final Vector sides = columns[5];
    private final Vector times = columns[6];
    private final int[] venueIndexes = new int[BATCH_CAPACITY];
    private final int[] sideIndexes = new int[BATCH_CAPACITY];
    private final TradeSampler sampler;
    private final Vector venueLabels;
    private final Vector sideLabels;

    TradeEncoder(FeedOptions options, TradeSampler sampler) {
        super(options.destination().format(), TradeModel.COLUMNS, SYMBOL_INDEX);
        this.sampler = sampler;
        venueLabels = toVector(options.trades().venues());
        sideLabels = toVector(options.trades().sides());
        symbols.setDictionary(sampler.getSymbolNames());
    }

    @Override
    void fillColumns(TradeList trades, int first, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            long tradeId = trades.getTradeId(first + row);
            tradeIds.getWords()[row] = tradeId;
            symbols.getWords()[row] = trades.getSymbol(first + row);
            prices.getWords()[row] = trades.getUnscaledPrice(first + row);
            times.getWords()[row] = trades.getTimeNanos(first + row);
            quantities.getWords()[row] = sampler.drawQuantity(tradeId);
            venueIndexes[row] = sampler.drawVenue(tradeId);
            sideIndexes[row] = sampler.drawSide(tradeId);
        }
        venues.gather(venueLabels, venueIndexes, rowCount);
        sides.gather(sideLabels, sideIndexes, rowCount);
    }
}
