package io.bullpen.console;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.Column;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.session.status.Problem;
import io.bullpen.session.status.StatusViews;
import io.bullpen.session.value.ResultTable;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The JSON that the console's pages poll. */
record StatusEndpoints(ConsoleBackend backend, RateHistory history) {
    record Overview(int queryCount, List<Problem> problems, List<RateHistory.Sample> samples) {}

    /** A table, view or query. Only a stream has a {@code timeColumn}. */
    record Relation(
            String name,
            String kind,
            List<Field> columns,
            @Nullable String timeColumn) {}

    record Field(String name, String type) {}

    void sendOverview(Context context) {
        StatusViews views =
                new StatusViews(createAccess(context), backend.control().getStatus());
        context.json(new Overview(
                views.countQueries(),
                Stream.concat(views.listProblems().stream(), views.listDelays().stream())
                        .toList(),
                history.listSamples()));
    }

    void sendView(Context context) {
        String name = context.pathParam("name");
        ResultTable table = new StatusViews(
                        createAccess(context), backend.control().getStatus())
                .findView(name)
                .orElseThrow(() -> new NotFoundResponse("SHOW has no list \"%s\"".formatted(name)));
        context.json(TextTable.of(table.columns(), table.rows()));
    }

    void sendRelations(Context context) {
        ReadAccess access = createAccess(context);
        Catalog catalog = access.getCatalog();
        List<Relation> relations = new ArrayList<>();
        for (Table table : CatalogLookup.listTables(catalog)) {
            relations.add(
                    table instanceof StreamTable stream
                            ? new Relation(
                                    table.name(),
                                    "stream",
                                    listFields(stream.listRecordColumns()),
                                    table.columns()
                                            .get(stream.timeColumnIndex())
                                            .name())
                            : new Relation(table.name(), "reference", listFields(table.columns()), null));
        }
        for (Definition definition : new TreeMap<>(CatalogLookup.collectDefinitions(catalog)).values()) {
            if (definition instanceof Definition.View view) {
                relations.add(new Relation(
                        view.name(),
                        StatusViews.formatConstant(CatalogLookup.getKind(catalog, view)),
                        listFields(view.columns()),
                        null));
            }
        }
        for (IndexEntry index : catalog.indexes().values()) {
            List<Column> columns = CatalogLookup.requireQuery(catalog, index.query())
                    .query()
                    .plan()
                    .columns();
            relations.add(new Relation(index.name(), "index", listFields(columns), null));
        }
        relations.removeIf(relation -> !access.canRead(relation.name()));
        context.json(relations);
    }

    private ReadAccess createAccess(Context context) {
        return RequestGuard.createAccess(context, backend.control().getCatalog());
    }

    private static List<Field> listFields(List<Column> columns) {
        return columns.stream()
                .map(column -> new Field(column.name(), column.type().toString()))
                .toList();
    }

    void sendQuery(Context context) {
        ReadAccess access = createAccess(context);
        String name = Objects.requireNonNullElse(context.queryParam("name"), "");
        access.checkDescribe(name);
        QueryEntry entry = CatalogLookup.requireQuery(access.getCatalog(), name);
        context.json(Map.of("sql", entry.sql()));
    }
}
