package io.bullpen.session.select;

import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.ComputedRows;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs {@link ComputedRows.Union}. One branch at a time is open. */
public final class UnitedRows implements ResultCursor<List<@Nullable Object>> {
    private final Iterator<LogicalPlan> branches;
    private final PlanOpener opener;
    private ResultCursor<List<@Nullable Object>> rows = List::of;

    public UnitedRows(ComputedRows.Union union, PlanOpener opener) {
        this.branches = union.branches().iterator();
        this.opener = opener;
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        List<List<@Nullable Object>> batch = rows.readBatch();
        while (batch.isEmpty() && branches.hasNext()) {
            close();
            rows = opener.openPlan(branches.next());
            batch = rows.readBatch();
        }
        return batch;
    }

    @Override
    public void close() {
        rows.close();
        rows = List::of;
    }
}
