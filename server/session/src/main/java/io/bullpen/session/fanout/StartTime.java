package io.bullpen.session.fanout;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.session.read.TimeAnalysis;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.ValueText;
import java.math.BigInteger;
import java.util.OptionalLong;

/**
 * The start of {@code SUBSCRIBE ... FROM TIMESTAMP}: the results whose column {@code columnIndex} is at least {@code minValue}. A
 * record has no event time of its own, so a result column must have a fixed distance from it.
 */
public record StartTime(int columnIndex, Column column, long minValue) {
    /** Every definition that has written the topic of {@code entry} must have the column. */
    public static StartTime of(Catalog catalog, QueryEntry entry, long startNanos) {
        LogicalPlan plan = entry.query().plan();
        for (int index = 0; index < plan.columns().size(); index++) {
            Column column = plan.columns().get(index);
            OptionalLong offset = TimeAnalysis.findColumnOffset(plan, index);
            if (offset.isPresent()
                    && QueryLineage.of(catalog, entry).listWriters().stream()
                            .allMatch(writer -> hasColumn(writer.query().plan(), column, offset))) {
                long minValue = BigInteger.valueOf(startNanos)
                        .add(BigInteger.valueOf(offset.getAsLong()))
                        .max(BigInteger.valueOf(Long.MIN_VALUE))
                        .min(BigInteger.valueOf(Long.MAX_VALUE))
                        .longValue();
                return new StartTime(index, column, minValue);
            }
        }
        throw new QueryException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "FROM TIMESTAMP needs the stream's event time or window_end among the columns of every definition of \"%s\"; use FROM EARLIEST with a filter"
                        .formatted(entry.query().name()));
    }

    /** Returns the condition that removes the earlier rows of the first transaction. */
    public String formatCondition() {
        return "%s >= TIMESTAMP '%s'"
                .formatted(SqlScript.quoteIdentifier(column.name()), ValueText.formatTimestamp(minValue));
    }

    private static boolean hasColumn(LogicalPlan plan, Column column, OptionalLong offset) {
        int index = plan.columns().stream().map(Column::name).toList().indexOf(column.name());
        return index >= 0 && TimeAnalysis.findColumnOffset(plan, index).equals(offset);
    }
}
