package io.bullpen.generator;

import io.bullpen.data.Vector;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.StreamKind;

/** Encodes quotes around the prices of the {@link Market}, with the symbol as their key. */
final class QuoteEncoder extends FeedEncoder {
    private static final int SYMBOL_INDEX = 0;

    private final Vector symbols = columns[SYMBOL_INDEX];
    private final Vector bids = columns[1];
    private final Vector asks = columns[2];
    private final Vector bidSizes = columns[3];
    private final Vector askSizes = columns[4];
    private final Vector venues = columns[5];
    private final Vector times = columns[6];
    private final int[] venueIndexes = new int[BATCH_CAPACITY];
    private final TradeSampler sampler;
    private final Vector venueLabels;

    QuoteEncoder(FeedOptions options, TradeSampler sampler) {
        super(options.destination().format(), StreamKind.QUOTES.getColumns(), SYMBOL_INDEX);
        this.sampler = sampler;
        venueLabels = toVector(options.trades().venues());
        symbols.setDictionary(sampler.getSymbolNames());
    }

    @Override
    void fillColumns(TradeList quotes, int first, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            long eventId = quotes.getTradeId(first + row);
            long bidId = 2 * eventId;
            long askId = bidId + 1;
            double unscaledPrice = (double) quotes.getUnscaledPrice(first + row);
            symbols.getWords()[row] = quotes.getSymbol(first + row);
            bids.getWords()[row] = (long) Math.floor(unscaledPrice * (1 - sampler.drawHalfSpread(bidId)));
            asks.getWords()[row] = (long) Math.ceil(unscaledPrice * (1 + sampler.drawHalfSpread(askId)));
            bidSizes.getWords()[row] = sampler.drawQuoteSize(bidId);
            askSizes.getWords()[row] = sampler.drawQuoteSize(askId);
            times.getWords()[row] = quotes.getTimeNanos(first + row);
            venueIndexes[row] = sampler.drawVenue(eventId);
        }
        venues.gather(venueLabels, venueIndexes, rowCount);
    }
}
