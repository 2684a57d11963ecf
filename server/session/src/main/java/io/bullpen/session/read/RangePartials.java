package io.bullpen.session.read;

import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.QuotaBackoff;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.session.value.ResultCursor;
import java.util.ArrayList;
import java.util.List;

/** The partial results of an aggregation over a time range, from the workers and from the records that the coordinator reads. */
final class RangePartials implements ResultCursor<ByteSlice> {
    private final PreviewSource source;
    private final WindowAggregateNode groups;
    private final QuotaBackoff backoff;
    private final List<ByteSlice> partials = new ArrayList<>();

    /** Creates a cursor that owns {@code source}. */
    RangePartials(PreviewSource source, ClusterControl control, WindowAggregateNode groups, QuotaBackoff backoff) {
        this.source = source;
        this.groups = groups;
        this.backoff = backoff;
        source.delegateGroups(control, groups, partial -> partials.add(ByteSlice.of(partial)));
    }

    @Override
    public List<ByteSlice> readBatch() throws InterruptedException {
        partials.clear();
        source.requireFinalRows();
        while (partials.isEmpty() && !source.isFinished()) {
            Thread.sleep(backoff.computePauseMillis());
            source.fetchRows();
            source.requireFinalRows();
            if (source.getRows().getByteCount() > 0) {
                SegmentOutput output = new SegmentOutput(groups);
                source.getRows().drainRows(output::addRows);
                partials.add(ByteSlice.of(output.finishOutput()));
            }
        }
        return List.copyOf(partials);
    }

    @Override
    public void close() {
        source.close();
    }
}
