package io.bullpen.generator;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.formats.RowEncoder;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.TradeModel;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Completes trades with their sampled columns, and encodes them as records of the {@code trades} table. */
final class TradeEncoder {
    static final List<Column> COLUMNS = List.of(
            new Column("trade_id", SqlType.BIGINT, false),
            new Column("symbol", SqlType.VARCHAR, false),
            new Column("price", SqlType.ofDecimal(18, 4), false),
            new Column("quantity", SqlType.BIGINT, false),
            new Column("venue", SqlType.VARCHAR, false),
            new Column("side", SqlType.VARCHAR, true),
            new Column("trade_time", SqlType.ofTimestamp(6), false));

    private static final int[] BATCH_ROWS = IntStream.range(0, 512).toArray();

    private final Vector[] columns =
            COLUMNS.stream().map(column -> new Vector(column.type())).toArray(Vector[]::new);
    private final Vector tradeIds = columns[0];
    private final Vector symbols = columns[1];
    private final Vector prices = columns[2];
    private final Vector quantities = columns[3];
    private final Vector venues = columns[4];
    private final Vector sides = columns[5];
    private final Vector times = columns[6];
    private final Vector[] keys = {symbols};
    private final int[] venueIndexes = new int[BATCH_ROWS.length];
    private final int[] sideIndexes = new int[BATCH_ROWS.length];
    private final int[] partitions = new int[BATCH_ROWS.length];
    private final TradeSampler sampler;
    private final Vector venueLabels;
    private final Vector sideLabels;
    private final RowEncoder encoder;

    TradeEncoder(FeedOptions options, TradeSampler sampler) {
        this.sampler = sampler;
        venueLabels = toVector(options.trades().venues());
        sideLabels = toVector(options.trades().sides());
        encoder = RowEncoder.create(options.destination().format(), COLUMNS, List.of(SqlType.VARCHAR));
        symbols.setDictionary(sampler.getSymbolNames());
        Arrays.stream(columns).forEach(column -> column.reset(BATCH_ROWS.length));
    }

    /** Appends each trade to the element of {@code targets} for its partition. */
    void encodeTrades(TradeList trades, ByteWriter[] targets) {
        for (int first = 0; first < trades.size(); first += BATCH_ROWS.length) {
            int rowCount = Math.min(BATCH_ROWS.length, trades.size() - first);
            fillColumns(trades, first, rowCount);
            encoder.encodeRows(keys, columns, BATCH_ROWS, rowCount, partitions, targets);
        }
    }

    private void fillColumns(TradeList trades, int first, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            long tradeId = trades.getTradeId(first + row);
            tradeIds.getWords()[row] = tradeId;
            symbols.getWords()[row] = trades.getSymbol(first + row);
            prices.getWords()[row] = trades.getUnscaledPrice(first + row);
            times.getWords()[row] = trades.getTimeNanos(first + row);
            quantities.getWords()[row] = sampler.drawQuantity(tradeId);
            venueIndexes[row] = sampler.drawVenue(tradeId);
            sideIndexes[row] = sampler.drawSide(tradeId);
            partitions[row] = trades.getPartition(first + row);
        }
        venues.gather(venueLabels, venueIndexes, rowCount);
        sides.gather(sideLabels, sideIndexes, rowCount);
    }

    private static Vector toVector(List<TradeModel.Label> labels) {
        return Vector.of(
                SqlType.VARCHAR, labels.stream().map(TradeModel.Label::text).toList());
    }
}
