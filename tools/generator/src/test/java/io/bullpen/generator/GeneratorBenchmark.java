package io.bullpen.generator;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogAppender;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.Disorder;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Layout;
import io.bullpen.generator.options.Schedule;
import io.bullpen.generator.options.Sharding;
import io.bullpen.generator.options.SymbolMix;
import io.bullpen.generator.options.TradeModel;
import io.bullpen.plan.table.DataFormat;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Prints the rate of a preload that discards its records. Arguments: format, layout, symbols, threads and rate. */
public final class GeneratorBenchmark {
    private static final long TRADE_COUNT = 20_000_000;

    private GeneratorBenchmark() {}

    public static void main(String[] arguments) {
        long rate = Long.parseLong(arguments[4]);
        var options = new FeedOptions(
                1,
                Schedule.ofPreloaded(rate, Duration.ofSeconds(TRADE_COUNT / rate)),
                SymbolMix.of(SymbolMix.resizeNames(List.of(), Integer.parseInt(arguments[2]))),
                TradeModel.DEFAULT,
                Disorder.DEFAULT,
                Destination.of("trades", 64, Layout.parse(arguments[1]), DataFormat.valueOf(arguments[0])),
                Sharding.ofThreads(Integer.parseInt(arguments[3])));
        for (int run = 0; run < 2; run++) {
            Generator generator =
                    Generator.start(options, () -> CompletableFuture.completedFuture(new DiscardingAppender()));
            long startNanos = System.nanoTime();
            long startCpuNanos = getCpuNanos();
            generator.getCompletion().join();
            double tradeCount = (double) generator.getProgress().getTradeCount();
            System.out.printf(
                    "%.1f M trades/s, %.0f CPU ns/trade, %.1f bytes/trade%n",
                    tradeCount * 1000 / (System.nanoTime() - startNanos),
                    (getCpuNanos() - startCpuNanos) / tradeCount,
                    generator.getProgress().getByteCount() / tradeCount);
        }
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static final class DiscardingAppender implements LogAppender {
        @Override
        public CompletableFuture<Void> append(List<RecordChunk> chunks) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<Void> appendHeaderRecord(
                List<LogPartition> partitions, String headerName, ByteSlice headerValue) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void close() {}
    }
}
