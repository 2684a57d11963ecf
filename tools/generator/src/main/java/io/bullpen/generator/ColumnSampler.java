package io.bullpen.generator;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.generator.options.ColumnModel;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.plan.table.SourcePartitioning;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongBinaryOperator;

/** Fills one column with values that are a function of the seed and the event's ID and time. */
final class ColumnSampler {
    private final ColumnModel model;
    private final Vector values;
    private final long valueSeed;
    private final long nullSeed;
    private final double unitsPerOne;

    /** The exponent of the cumulative distribution function. */
    private final double exponent;

    /** That function's value at the end of the range, before normalization. */
    private final double totalWeight;

    /** How often a random value exchanges its frequency with the lowest one, or 0 for never. */
    private final long hotIntervalNanos;

    ColumnSampler(ColumnModel model, Vector values, SplittableRandom seeds, Duration hotInterval) {
        hotIntervalNanos = hotInterval.toNanos();
        this.model = model;
        this.values = values;
        valueSeed = seeds.nextLong();
        nullSeed = seeds.nextLong();
        TypeKind kind = values.getType().kind();
        unitsPerOne = StrictMath.pow(10, values.getType().scale());
        // An integer is rounded down, so its range ends after the maximum.
        double width = model.max() - model.min() + (kind == TypeKind.DOUBLE || kind == TypeKind.DECIMAL ? 0 : 1);
        exponent = 1 - model.skew();
        totalWeight = exponent == 0 ? StrictMath.log1p(width) : StrictMath.pow(1 + width, exponent) - 1;
        if (kind == TypeKind.VARCHAR) {
            for (int code = 0; code <= model.max(); code++) {
                values.getDictionary().intern(model.column().name() + "_" + code);
            }
        }
    }

    /** Returns the sampler of the column at {@code index} of a feed. */
    static ColumnSampler createForColumn(FeedOptions options, int index, Vector values) {
        SplittableRandom seeds = new SplittableRandom(options.seed());
        // Each earlier column has drawn two seeds.
        for (int skipped = 0; skipped < 2 * index; skipped++) {
            seeds.nextLong();
        }
        ColumnModel model = options.stream().columns().get(index);
        boolean isKey = options.findKeyColumn().equals(Optional.of(model));
        return new ColumnSampler(model, values, seeds, isKey ? options.symbols().hotInterval() : Duration.ZERO);
    }

    /** Returns the partition of an event by its ID and time, if this is the key column. Any thread may call the function. */
    LongBinaryOperator createPartitioner(SourcePartitioning partitioning) {
        long firstWord = (long) Math.floor(model.min());
        int[] partitions = new int[(int) (Math.floor(model.max()) - Math.floor(model.min())) + 1];
        for (int index = 0; index < partitions.length; index++) {
            values.fillRows(1, firstWord + index);
            partitions[index] = partitioning.computePartition(values, 0);
        }
        return (eventId, timeNanos) -> partitions[(int) (drawWord(eventId, timeNanos) - firstWord)];
    }

    void fillRows(TradeList events, int first, int rowCount) {
        values.reset(rowCount);
        for (int row = 0; row < rowCount; row++) {
            long eventId = events.getTradeId(first + row);
            if (RandomStreams.drawFraction(nullSeed, eventId) < model.nullShare()) {
                values.setMark(row, Vector.NULL);
                continue;
            }
            values.getWords()[row] = switch (values.getType().kind()) {
                case TIMESTAMP ->
                    values.getType().isTime()
                            ? Math.floorMod(events.getTimeNanos(first + row), SqlType.DATE.getResolutionNanos())
                            : events.getTimeNanos(first + row);
                case DOUBLE -> Double.doubleToLongBits(drawNumber(eventId));
                default -> drawWord(eventId, events.getTimeNanos(first + row));
            };
        }
    }

    private long drawWord(long eventId, long timeNanos) {
        long word = (long) Math.floor(drawNumber(eventId) * unitsPerOne);
        if (hotIntervalNanos == 0) {
            return word;
        }
        double fraction = RandomStreams.drawFraction(~valueSeed, Math.floorDiv(timeNanos, hotIntervalNanos));
        long firstWord = (long) Math.floor(model.min());
        long hotWord = (long) Math.floor(model.min() + fraction * (model.max() - model.min()));
        return word == firstWord || word == hotWord ? firstWord + hotWord - word : word;
    }

    /** Inverts the cumulative distribution function. */
    private double drawNumber(long eventId) {
        double weight = RandomStreams.drawFraction(valueSeed, eventId) * totalWeight;
        double offset = exponent == 0 ? StrictMath.expm1(weight) : StrictMath.pow(1 + weight, 1 / exponent) - 1;
        return Math.min(model.min() + offset, model.max());
    }
}
