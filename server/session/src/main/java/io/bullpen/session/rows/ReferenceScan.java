package io.bullpen.session.rows;

import io.bullpen.lifecycle.schema.TableVersion;
import io.bullpen.plan.expression.Expression;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ValueConstraint;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a reference table for a statement. */
public final class ReferenceScan {
    private ReferenceScan() {}

    /** Returns the rows that may satisfy {@code predicate}. Those are all rows unless it lists the values of each key column. */
    public static Iterator<List<@Nullable Object>> iterateCandidates(
            TableVersion version, @Nullable Expression predicate) {
        List<Set<Object>> values = predicate == null
                ? null
                : ValueConstraint.listKeyValues(RowStatements.listKeyNames(version.getTable()), predicate);
        if (values == null) {
            return version.streamRows().iterator();
        }
        Stream<List<Object>> keys = Stream.of(List.of());
        for (Set<Object> columnValues : values) {
            keys = keys.flatMap(prefix -> columnValues.stream()
                    .map(value ->
                            Stream.concat(prefix.stream(), Stream.of(value)).toList()));
        }
        return keys.toList().stream()
                .flatMap(key -> version.findRow(key).stream())
                .iterator();
    }

    /** Returns the next rows, which are none only at the end. */
    public static List<List<@Nullable Object>> takeBatch(Iterator<List<@Nullable Object>> rows) {
        List<List<@Nullable Object>> batch = new ArrayList<>();
        long byteCount = 0;
        while (batch.size() < ResultCursor.BATCH_SIZE && byteCount < ResultCursor.BATCH_BYTES && rows.hasNext()) {
            batch.add(rows.next());
            byteCount += MemoryCharge.estimateBytes(batch.getLast());
        }
        return batch;
    }
}
