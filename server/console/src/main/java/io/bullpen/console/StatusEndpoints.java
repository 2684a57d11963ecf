package io.bullpen.console;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.session.status.StatusViews;
import io.bullpen.session.value.ResultTable;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The JSON that the console's pages poll. */
record StatusEndpoints(ConsoleBackend backend, RateHistory history) {
    record Overview(int queryCount, int workerCount, List<String> problems, List<RateHistory.Sample> samples) {}

    void sendOverview(Context context) {
        Catalog catalog = backend.control().getCatalog();
        context.json(new Overview(
                CatalogLookup.listCurrentQueries(catalog).size(),
                HealthReport.of(backend.control()).workers().size(),
                new StatusViews(catalog, backend.control().getStatus()).listProblems(),
                history.listSamples()));
    }

    void sendView(Context context) {
        String name = context.pathParam("name");
        ResultTable table = new StatusViews(
                        backend.control().getCatalog(), backend.control().getStatus())
                .findView(name)
                .orElseThrow(() -> new NotFoundResponse("SHOW has no list \"%s\"".formatted(name)));
        context.json(TextTable.of(table.columns(), table.rows()));
    }

    void sendQuery(Context context) {
        QueryEntry entry = CatalogLookup.requireQuery(
                backend.control().getCatalog(), Objects.requireNonNullElse(context.queryParam("name"), ""));
        context.json(Map.of("sql", entry.sql()));
    }
}
