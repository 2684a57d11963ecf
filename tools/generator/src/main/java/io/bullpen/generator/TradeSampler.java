package io.bullpen.generator;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.generator.options.Disorder;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Layout;
import io.bullpen.generator.options.TradeModel;
import io.bullpen.plan.table.SourcePartitioning;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongBinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The properties of a trade or quote that are a function of the seed and its ID. It is immutable, so shards share it. */
final class TradeSampler {
    private static final double MAX_HALF_SPREAD = 0.0005;
    private static final int QUOTE_LOT_SIZE = 100;
    private static final int MAX_QUOTE_LOTS = 20;

    private final FeedOptions options;
    private final long[] streamSeeds;
    private final StringDictionary symbolNames = new StringDictionary();
    private final int[] keyedPartitions;
    private final @Nullable LongBinaryOperator keyColumnPartitioner;
    private final AliasTable ranks;
    private final AliasTable quantityRanges;
    private final AliasTable venues;
    private final AliasTable sides;

    TradeSampler(FeedOptions options) {
        this.options = options;
        streamSeeds = new SplittableRandom(~options.seed())
                .longs(Property.values().length)
                .toArray();
        options.symbols().names().forEach(symbolNames::intern);
        var partitioning = new SourcePartitioning(
                0, SourcePartitioning.Partitioner.MURMUR2, options.destination().partitionCount());
        keyedPartitions = IntStream.range(0, symbolNames.size())
                .map(code -> partitioning.computePartition(
                        symbolNames.getBytes(), symbolNames.getOffset(code), symbolNames.getLength(code)))
                .toArray();
        keyColumnPartitioner = options.findKeyColumn()
                .filter(_ -> options.destination().layout() == Layout.KEYED)
                .map(key -> ColumnSampler.createForColumn(
                                options,
                                options.stream().columns().indexOf(key),
                                new Vector(key.column().type()))
                        .createPartitioner(partitioning))
                .orElse(null);
        ranks = new AliasTable(options.symbols().computeWeights());
        quantityRanges = createTable(options.trades().quantities(), TradeModel.Quantities::weight);
        venues = createTable(options.trades().venues(), TradeModel.Label::weight);
        sides = createTable(options.trades().sides(), TradeModel.Label::weight);
    }

    FeedOptions getOptions() {
        return options;
    }

    /** Returns a read-only dictionary in which the code of a symbol is its index. */
    StringDictionary getSymbolNames() {
        return symbolNames;
    }

    /** Returns the symbol that has exchanged its frequency with symbol 0 during {@code tick}. */
    int drawHotSymbol(long tick) {
        long intervalMillis = options.symbols().hotInterval().toMillis();
        return intervalMillis == 0 || tick < intervalMillis
                ? 0
                : (int) drawBelow(Property.HOT_SYMBOL, tick / intervalMillis, symbolNames.size());
    }

    int drawSymbol(long tradeId, int hotSymbol) {
        int rank = ranks.selectIndex(drawBits(Property.SYMBOL, tradeId));
        return hotSymbol != 0 && (rank == 0 || rank == hotSymbol) ? hotSymbol - rank : rank;
    }

    long drawQuantity(long tradeId) {
        TradeModel.Quantities range = options.trades()
                .quantities()
                .get(quantityRanges.selectIndex(drawBits(Property.QUANTITY_RANGE, tradeId)));
        return range.lotSize()
                * (range.minLots() + drawBelow(Property.LOTS, tradeId, 1L + range.maxLots() - range.minLots()));
    }

    /** Returns the distance of a bid or an ask from the price, as a fraction of that price. */
    double drawHalfSpread(long sideId) {
        return MAX_HALF_SPREAD * drawFraction(Property.SPREAD, sideId);
    }

    long drawQuoteSize(long sideId) {
        return QUOTE_LOT_SIZE * (1 + drawBelow(Property.QUOTE_LOTS, sideId, MAX_QUOTE_LOTS));
    }

    int drawVenue(long tradeId) {
        return venues.selectIndex(drawBits(Property.VENUE, tradeId));
    }

    int drawSide(long tradeId) {
        return sides.selectIndex(drawBits(Property.SIDE, tradeId));
    }

    int drawPartition(long tradeId, long timeNanos, int symbol) {
        int partitionCount = options.destination().partitionCount();
        return switch (options.destination().layout()) {
            case SCATTERED -> (int) drawBelow(Property.PARTITION, tradeId, partitionCount);
            case UNEVEN ->
                (int) Math.max(0, drawBelow(Property.PARTITION, tradeId, 2L * partitionCount) - partitionCount);
            case KEYED ->
                keyColumnPartitioner == null
                        ? keyedPartitions[symbol]
                        : (int) keyColumnPartitioner.applyAsLong(tradeId, timeNanos);
            case BY_VENUE -> {
                int venueCount = options.trades().venues().size();
                int first = drawVenue(tradeId) % partitionCount;
                yield first
                        + venueCount
                                * (int) drawBelow(
                                        Property.PARTITION, tradeId, Math.ceilDiv(partitionCount - first, venueCount));
            }
        };
    }

    long drawDelayNanos(long tradeId) {
        Disorder disorder = options.disorder();
        double fraction = drawFraction(Property.DELAY, tradeId);
        if (drawFraction(Property.LATENESS, tradeId) < disorder.lateShare()) {
            long minNanos = disorder.minLateDelay().toNanos();
            return minNanos + (long) (fraction * (disorder.maxLateDelay().toNanos() - minNanos));
        }
        return Math.min(disorder.maxDelay().toNanos(), (long)
                (-StrictMath.log(1 - fraction) * disorder.meanDelay().toNanos()));
    }

    private long drawBits(Property property, long index) {
        return RandomStreams.drawBits(streamSeeds[property.ordinal()], index);
    }

    private long drawBelow(Property property, long index, long bound) {
        return Math.unsignedMultiplyHigh(drawBits(property, index), bound);
    }

    private double drawFraction(Property property, long index) {
        return RandomStreams.drawFraction(streamSeeds[property.ordinal()], index);
    }

    private static <T> AliasTable createTable(List<T> choices, ToDoubleFunction<T> weight) {
        return new AliasTable(choices.stream().mapToDouble(weight).toArray());
    }

    /** Each property has an independent random stream. */
    private enum Property {
        SYMBOL,
        HOT_SYMBOL,
        QUANTITY_RANGE,
        LOTS,
        VENUE,
        SIDE,
        PARTITION,
        LATENESS,
        DELAY,
        SPREAD,
        QUOTE_LOTS
    }
}
