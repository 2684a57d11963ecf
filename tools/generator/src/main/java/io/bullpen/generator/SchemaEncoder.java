package io.bullpen.generator;

import io.bullpen.generator.options.ColumnModel;
import io.bullpen.generator.options.FeedOptions;
import java.util.List;
import java.util.stream.IntStream;

/** Encodes rows of any schema, without a record key. It uses only the ID, time and partition of each trade. */
final class SchemaEncoder extends FeedEncoder {
    private final List<ColumnSampler> samplers;

    SchemaEncoder(FeedOptions options) {
        super(
                options.destination().format(),
                options.stream().columns().stream().map(ColumnModel::column).toList());

        samplers = IntStream.range(0, columns.length)
                .mapToObj(i -> ColumnSampler.createForColumn(options, i, columns[i]))
                .toList();
    }

    @Override
    void fillColumns(TradeList events, int first, int rowCount) {
        samplers.forEach(sampler -> sampler.fillRows(events, first, rowCount));
    }
}
