package io.bullpen.lifecycle.access;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.UserRights;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.physical.Ceilings;
import io.bullpen.plan.physical.QueryLimits;
import org.jspecify.annotations.Nullable;

/** Refuses a statement that would exceed the ceilings of the {@code owner} of a query. */
public record QueryCeilings(Catalog catalog, String owner) {
    public void checkLimits(QueryLimits limits) {
        checkLimit(Ceilings.STATE, limits.maxStateBytes());
        checkLimit(Ceilings.OUTPUT_RATE, limits.maxOutputRate());
    }

    public void checkQueryCount(int addedCount) {
        long ceiling = getCeiling(Ceilings.QUERIES);
        long queryCount = CatalogLookup.listCurrentQueries(catalog).stream()
                .filter(entry -> entry.owner().equals(owner))
                .count();
        if (queryCount + addedCount > ceiling) {
            throw new QueryException(
                    SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                    "user \"%s\" has reached the ceiling '%s' = '%d'; drop a query, or ask an administrator to raise it"
                            .formatted(owner, Ceilings.QUERIES, ceiling));
        }
    }

    public long getCeiling(String name) {
        return new UserRights(catalog, owner).computeCeilings().getValue(name);
    }

    private void checkLimit(String name, @Nullable Long limit) {
        if (limit != null && limit > getCeiling(name)) {
            throw new QueryException(
                    SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                    "'%s' = '%s' is above the ceiling of user \"%s\", which is '%s'; lower it, or ask an administrator to raise the ceiling"
                            .formatted(
                                    name,
                                    RoleChanges.formatCeiling(name, limit),
                                    owner,
                                    RoleChanges.formatCeiling(name, getCeiling(name))));
        }
    }
}
