package io.bullpen.generator;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.generator.options.ColumnModel;
import java.util.SplittableRandom;

/** Fills one column with values that are a function of the seed and the event's ID. */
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

    ColumnSampler(ColumnModel model, Vector values, SplittableRandom seeds) {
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

    void fillRows(TradeList events, int first, int rowCount) {
        values.reset(rowCount);
        for (int row = 0; row < rowCount; row++) {
            long eventId = events.getTradeId(first + row);
            if (RandomStreams.drawFraction(nullSeed, eventId) < model.nullShare()) {
                values.setMark(row, Vector.NULL);
                continue;
            }
            values.getWords()[row] = switch (values.getType().kind()) {
                case TIMESTAMP -> events.getTimeNanos(first + row);
                case DOUBLE -> Double.doubleToLongBits(drawNumber(eventId));
                default -> (long) Math.floor(drawNumber(eventId) * unitsPerOne);
            };
        }
    }

    /** Inverts the cumulative distribution function. */
    private double drawNumber(long eventId) {
        double weight = RandomStreams.drawFraction(valueSeed, eventId) * totalWeight;
        double offset = exponent == 0 ? StrictMath.expm1(weight) : StrictMath.pow(1 + weight, 1 / exponent) - 1;
        return Math.min(model.min() + offset, model.max());
    }
}
