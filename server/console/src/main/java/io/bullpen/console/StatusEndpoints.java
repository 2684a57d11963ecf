package io.bullpen.console;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.session.status.StatusViews;
import io.bullpen.session.value.ResultTable;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The JSON that the console's pages poll. */
record StatusEndpoints(ConsoleBackend backend, RateHistory history) {
    record Overview(int queryCount, int workerCount, List<String> problems, List<RateHistory.Sample> samples) {}

    void sendOverview(Context context) {
        List<QueryEntry> queries =
                CatalogLookup.listCurrentQueries(backend.control().getCatalog());
        Stream<String> stalls =
                backend.listDataflows().stream().flatMap(progress -> Stream.ofNullable(progress.explainState()));
        Stream<String> suspensions = queries.stream()
                .filter(entry -> entry.suspension() != null)
                .map(entry ->
                        "query %s is suspended: %s".formatted(entry.query().name(), entry.suspension()));
        context.json(new Overview(
                queries.size(),
                HealthReport.of(backend.control()).workers().size(),
                Stream.concat(stalls, suspensions).distinct().toList(),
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
