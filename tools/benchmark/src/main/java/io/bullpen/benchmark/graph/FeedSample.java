package io.bullpen.benchmark.graph;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.generator.MemoryFeed;
import io.bullpen.generator.options.Destination;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.KeySplitChooser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Chooses key splits from the first trades of a feed, as the coordinator does from the readers' samples. */
final class FeedSample {
    private static final String KEY_COLUMN = "symbol";
    private static final int ROWS_PER_TASK = 190;

    private FeedSample() {}

    static PlanChoices chooseSplits(StreamTable stream, MemoryFeed feed, int taskCount) {
        List<String> symbols = readSymbols(stream, feed, ROWS_PER_TASK * taskCount);
        KeySplitChooser chooser = new KeySplitChooser(taskCount, symbols.size());
        Map<String, Double> shares = new TreeMap<>();
        symbols.forEach(symbol -> shares.merge(symbol, 1.0 / symbols.size(), Double::sum));
        List<KeySplit.SplitKey> keys = shares.entrySet().stream()
                .filter(entry -> entry.getValue() >= chooser.getMinShare())
                .map(entry -> new KeySplit.SplitKey(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingDouble(KeySplit.SplitKey::share).reversed())
                .toList();
        return PlanChoices.NONE.withKeySplits(chooser.chooseSplit(new KeySplit(KEY_COLUMN, keys), null).stream()
                .toList());
    }

    private static List<String> readSymbols(StreamTable stream, MemoryFeed feed, int minCount) {
        int columnIndex = stream.columns().stream().map(Column::name).toList().indexOf(KEY_COLUMN);
        DecodedRows rows = new DecodedRows(stream);
        List<String> symbols = new ArrayList<>();
        while (symbols.size() < minCount) {
            ByteWriter[] partitions = Stream.generate(ByteWriter::new)
                    .limit(Destination.DEFAULT.partitionCount())
                    .toArray(ByteWriter[]::new);
            feed.writeMillisecond(partitions);
            Arrays.stream(partitions).forEach(records -> rows.decodeRecords(0, records.toSlice()));
            for (int rowCount = rows.loadBatch(); rowCount > 0; rowCount = rows.loadBatch()) {
                for (int row = 0; row < rowCount; row++) {
                    symbols.add(String.valueOf(rows.getColumn(columnIndex).getObject(row)));
                }
            }
        }
        return symbols;
    }
}
