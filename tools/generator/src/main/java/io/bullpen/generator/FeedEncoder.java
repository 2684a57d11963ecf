package io.bullpen.generator;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.formats.RowEncoder;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.TradeModel;
import io.bullpen.plan.table.DataFormat;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Completes events with their sampled columns, and encodes them as records. */
abstract sealed class FeedEncoder permits TradeEncoder, QuoteEncoder, NexmarkEncoder, SchemaEncoder {
    static final int BATCH_CAPACITY = 512;

    private static final int[] BATCH_ROWS = IntStream.range(0, BATCH_CAPACITY).toArray();

    final Vector[] columns;

    private final Vector[] keys;
    private final int[] partitions = new int[BATCH_CAPACITY];
    private final RowEncoder encoder;

    FeedEncoder(DataFormat format, List<Column> schema, int... keyIndexes) {
        columns = schema.stream().map(column -> new Vector(column.type())).toArray(Vector[]::new);
        Arrays.stream(columns).forEach(column -> column.reset(BATCH_CAPACITY));
        keys = Arrays.stream(keyIndexes).mapToObj(index -> columns[index]).toArray(Vector[]::new);
        encoder = RowEncoder.create(
                format, schema, Arrays.stream(keys).map(Vector::getType).toList());
    }

    static FeedEncoder create(FeedOptions options, TradeSampler sampler) {
        return switch (options.stream().kind()) {
            case TRADES -> new TradeEncoder(options, sampler);
            case QUOTES -> new QuoteEncoder(options, sampler);
            case PERSONS, AUCTIONS, BIDS -> new NexmarkEncoder(options);
            case OTHER -> new SchemaEncoder(options);
        };
    }

    static Vector toVector(List<TradeModel.Label> labels) {
        return Vector.of(
                SqlType.VARCHAR, labels.stream().map(TradeModel.Label::text).toList());
    }

    /** Appends each event to the element of {@code targets} for its partition. */
    final void encodeEvents(TradeList events, ByteWriter[] targets) {
        for (int first = 0; first < events.size(); first += BATCH_CAPACITY) {
            int rowCount = Math.min(BATCH_CAPACITY, events.size() - first);
            fillColumns(events, first, rowCount);
            for (int row = 0; row < rowCount; row++) {
                partitions[row] = events.getPartition(first + row);
            }
            encoder.encodeRows(keys, columns, BATCH_ROWS, rowCount, partitions, targets);
        }
    }

    abstract void fillColumns(TradeList events, int first, int rowCount);
}
