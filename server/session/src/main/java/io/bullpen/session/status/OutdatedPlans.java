package io.bullpen.session.status;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;

/** Finds the queries whose stored plan differs from what their SQL means now, because a later release has corrected the binder. */
final class OutdatedPlans {
    /** A statement that changes the meaning of a query also replaces its plan, so an answer holds as long as the plan exists. */
    private static final Map<StandingQuery, Verdict> VERDICTS = Collections.synchronizedMap(new WeakHashMap<>());

    private record Verdict(String sql, boolean outdated) {}

    private OutdatedPlans() {}

    static boolean isOutdated(Catalog catalog, QueryEntry entry) {
        Verdict verdict = VERDICTS.get(entry.query());
        if (verdict == null || !verdict.sql().equals(entry.sql())) {
            verdict = new Verdict(entry.sql(), differsFromSql(catalog, entry));
            VERDICTS.put(entry.query(), verdict);
        }
        return verdict.outdated();
    }

    /** An added column can widen a {@code *} or make a name ambiguous, neither of which makes the stored plan wrong. */
    private static boolean differsFromSql(Catalog catalog, QueryEntry entry) {
        LogicalPlan stored = entry.query().plan();
        try {
            LogicalPlan current = QueryTranslator.translateQuery(
                    SqlText.of(entry.sql()), CatalogLookup.listTables(catalog), CatalogLookup.collectDefinitions(catalog));
            return current.columns().size() == stored.columns().size() && !current.isEquivalentTo(stored);
        } catch (QueryException error) {
            return error.getState() != SqlState.AMBIGUOUS_COLUMN;
        }
    }
}
