package io.bullpen.session.inspect;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.Definition;
import io.bullpen.session.read.TimeAnalysis;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** The {@code WHERE} clause that selects past results. It can read the result columns and {@code bullpen_time}. */
public record ResultCondition(String query, SqlText text, Map<String, Definition> definitions, Instant statementTime) {
    static final Column TIME_COLUMN = new Column("bullpen_time", PhysicalOperator.TIME.type(), false);

    public Expression bindPredicate(LogicalPlan plan) {
        Expression predicate = QueryTranslator.translateCondition(
                text, query, Probe.concatenate(plan.columns(), List.of(TIME_COLUMN)), definitions, statementTime);
        return Expressions.substitute(
                predicate, Map.of(new ColumnReference(TIME_COLUMN.name(), TIME_COLUMN.type()), PhysicalOperator.TIME));
    }

    /** Returns the selected results of {@code plan}, and fails unless their times have an end. */
    LogicalNode selectResults(LogicalPlan plan) {
        LogicalNode results = KeyFilters.applyFilter(plan.root(), bindPredicate(plan));
        if (!TimeAnalysis.boundOutputTimes(results).hasEnd()) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the condition gives the results no last time; compare the event time, window_end or bullpen_time with a constant",
                    text.offset() + 1);
        }
        return results;
    }
}
