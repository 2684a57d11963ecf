package io.bullpen.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Vector;
import io.bullpen.environment.log.LogAppender;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.formats.RowDecoder;
import io.bullpen.generator.options.Disorder;
import io.bullpen.generator.options.TradeModel;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Decodes and keeps what any number of threads append in Avro. */
final class RecordingAppender implements LogAppender {
    private final SortedMap<Integer, List<Entry>> entries = new TreeMap<>();
    private final Vector[] columns =
            TradeModel.COLUMNS.stream().map(column -> new Vector(column.type())).toArray(Vector[]::new);
    private final RowDecoder decoder = createDecoder(DataFormat.AVRO);
    private final LongSupplier clockNanos;

    RecordingAppender(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    static RowDecoder createDecoder(DataFormat format) {
        return RowDecoder.create(new StreamTable(
                "trades", TradeModel.COLUMNS, 6, 0, "trades", format, null, null, null, new TreeMap<>()));
    }

    SortedMap<Integer, List<Entry>> getEntriesByPartition() {
        return entries;
    }

    List<Trade> listTrades() {
        return entries.values().stream()
                .flatMap(List::stream)
                .filter(Trade.class::isInstance)
                .map(Trade.class::cast)
                .sorted(Comparator.comparingLong(Trade::id))
                .toList();
    }

    @Override
    public synchronized CompletableFuture<Void> append(List<RecordChunk> chunks) {
        for (RecordChunk chunk : chunks) {
            ByteReader source = new ByteReader(chunk.records());
            while (source.getRemaining() > 0) {
                addEntry(
                        chunk.partition(),
                        readTrade(
                                new ByteReader(source.readBytes(source.readInt())),
                                chunk.partition().index()));
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public synchronized CompletableFuture<Void> appendHeaderRecord(
            List<LogPartition> partitions, String headerName, ByteSlice headerValue) {
        assertThat(headerName).isEqualTo("bullpen.watermark");
        long watermarkNanos = Duration.between(Instant.EPOCH, Instant.parse(headerValue.decodeUtf8()))
                .toNanos();
        partitions.forEach(partition -> addEntry(partition, new Heartbeat(watermarkNanos, clockNanos.getAsLong())));
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void close() {}

    private void addEntry(LogPartition partition, Entry entry) {
        entries.computeIfAbsent(partition.index(), _ -> new ArrayList<>()).add(entry);
    }

    private Trade readTrade(ByteReader body, int partition) {
        String key = body.readString();
        ByteSlice value = body.readSlice();
        Arrays.stream(columns).forEach(column -> column.reset(1));
        assertThat(decoder.decodeRow(value.array(), value.offset(), value.length(), columns, 0))
                .isNull();
        Object[] row = Arrays.stream(columns).map(column -> column.getObject(0)).toArray();
        assertThat(key).isEqualTo(row[1]);
        return new Trade(
                partition,
                (Long) row[0],
                key,
                ((BigDecimal) row[2]).doubleValue(),
                (Long) row[3],
                (String) row[4],
                (String) row[5],
                (Long) row[6],
                clockNanos.getAsLong());
    }

    sealed interface Entry {
        /** Returns the watermark that the record implies, at the default allowed lateness. */
        long watermarkNanos();

        long appendTimeNanos();
    }

    record Heartbeat(long watermarkNanos, long appendTimeNanos) implements Entry {}

    record Trade(
            int partition,
            long id,
            String symbol,
            double price,
            long quantity,
            String venue,
            String side,
            long timeNanos,
            long appendTimeNanos)
            implements Entry {
        @Override
        public long watermarkNanos() {
            return timeNanos - Disorder.DEFAULT.allowedLateness().toNanos();
        }
    }
}
