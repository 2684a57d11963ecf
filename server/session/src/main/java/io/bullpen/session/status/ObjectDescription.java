package io.bullpen.session.status;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.ReferenceFeed;
import io.bullpen.catalog.SourceGap;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.Column;
import io.bullpen.formats.RecordFormat;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.Planner;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.ResultTableBuilder;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.Statement;
import io.bullpen.sql.ValueText;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code DESCRIBE}: one row for each column or parameter of an object, then one for each of its properties. */
public final class ObjectDescription {
    private final Catalog catalog;
    private final List<Row> rows = new ArrayList<>();

    private record Row(String kind, String name, String value) {}

    private ObjectDescription(Catalog catalog) {
        this.catalog = catalog;
    }

    public static ResultTable describeObject(
            Catalog catalog, ClusterStatus status, Namespace namespace, Statement.Describe statement) {
        ObjectDescription description = new ObjectDescription(catalog);
        String name = statement.name();
        Definition definition = catalog.definitions().get(name);
        if (statement.kind() == Statement.ObjectKind.INDEX
                || (statement.kind() == null && catalog.indexes().containsKey(name))) {
            description.addIndex(CatalogLookup.requireIndex(catalog, name), namespace);
        } else if (statement.kind() == Statement.ObjectKind.VIEW || statement.kind() == Statement.ObjectKind.FUNCTION) {
            description.addDefinition(CatalogLookup.requireDefinition(catalog, statement.kind(), name));
        } else if (statement.kind() == null && definition != null) {
            description.addDefinition(definition);
        } else if (statement.kind() == Statement.ObjectKind.QUERY
                || (statement.kind() == null
                        && CatalogLookup.findQuery(catalog, name).isPresent())) {
            description.addQuery(CatalogLookup.requireQuery(catalog, name), status);
        } else if (CatalogLookup.requireTable(catalog, name) instanceof StreamTable stream) {
            description.addStream(stream, namespace);
        } else {
            description.addReference(CatalogLookup.requireReference(catalog, name));
        }
        return new ResultTableBuilder<>(description.rows)
                .addText("kind", Row::kind)
                .addText("name", Row::name)
                .addText("value", Row::value)
                .build();
    }

    private void addDecodedColumns(StreamTable table) {
        for (int index = 0; index < table.columns().size(); index++) {
            Column column = table.columns().get(index);
            switch (table.sources().get(index)) {
                case ColumnSource.Field field -> addColumn(column, formatPath(column, field.path()));
                case ColumnSource.ArrayLength _ -> addColumn(column, "");
                case ColumnSource.Metadata metadata ->
                    addColumn(column, " METADATA FROM " + SqlScript.quoteString(metadata.key()));
                case ColumnSource.Computed computed ->
                    addColumn(column, " AS " + Expressions.formatExpression(computed.expression()));
                case ColumnSource.RowNumber _ -> {}
            }
        }
    }

    private void addStream(StreamTable table, Namespace namespace) {
        addDecodedColumns(table);
        Map<String, String> options = new TreeMap<>(table.options());
        options.putAll(catalog.getStream(table.name()).timing().written());
        options.values().removeIf(String::isEmpty);
        addOptions(options);
        String latenessSeconds = BigDecimal.valueOf(table.latenessNanos(), 9)
                .stripTrailingZeros()
                .toPlainString();
        addProperty(
                "watermark",
                "%s - INTERVAL '%s' SECOND"
                        .formatted(table.columns().get(table.timeColumnIndex()).name(), latenessSeconds));
        for (SourceGap gap : catalog.listGaps(table.name())) {
            String extent = gap.affectsResults()
                    ? "from %s to %s"
                            .formatted(
                                    StatusViews.formatTime(gap.startNanos(), "the beginning"),
                                    StatusViews.formatTime(gap.endNanos(), "the beginning"))
                    : "in the late and rejected records";
            addProperty("gap", extent + ", because " + gap.cause());
        }
        addProperty("late topic", namespace.getLatePartition(table.name()).topic());
        addProperty(
                "rejected topic", namespace.getRejectedPartition(table.name()).topic());
        addSchema(table.format(), RecordFormat.of(table.format()).formatSourceSchema(table));
    }

    private void addIndex(IndexEntry index, Namespace namespace) {
        addColumns(CatalogLookup.requireQuery(catalog, index.query())
                .query()
                .plan()
                .columns());
        addProperty("key", String.join(", ", index.keyColumns()));
        addProperty("query", index.query());
        addProperty("owner", index.owner());
        addProperty("rows since", StatusViews.formatTime(index.startNanos(), "the beginning"));
        addProperty("snapshot topic", namespace.getIndexTopic(index.name()));
    }

    private void addReference(ReferenceEntry entry) {
        List<Column> columns = entry.table().columns();
        if (entry.feed() == null) {
            addColumns(columns);
        } else {
            addDecodedColumns(entry.feed().source());
        }
        addProperty(
                "primary key",
                entry.table().primaryKeyIndexes().stream()
                        .map(index -> columns.get(index).name())
                        .collect(Collectors.joining(", ")));
        addProperty("rows", entry.getNewestVersion().getRowCount());
        if (!entry.changes().isEmpty()) {
            addProperty(
                    "valid from", StatusViews.formatTime(entry.findLastAppliedNanos(Long.MAX_VALUE), "the beginning"));
        }
        entry.schedule()
                .forEach(change -> addProperty(
                        "scheduled change",
                        "%s, rows removed: %s, written: %d"
                                .formatted(
                                        ValueText.formatTimestamp(change.timeNanos()),
                                        change.truncate()
                                                ? "all"
                                                : change.deletedRows().size(),
                                        change.upsertedRows().size())));
        if (entry.feed() != null) {
            addFeed(entry.feed());
        }
        if (entry.oldestNanos() > Long.MIN_VALUE) {
            addProperty("versions since", StatusViews.formatTime(entry.oldestNanos(), "the beginning"));
        }
    }

    private void addFeed(ReferenceFeed feed) {
        ReferenceFeed.Progress progress = feed.progress();
        addOptions(feed.source().options());
        addProperty(
                "state",
                progress.error() != null ? "failing: " + progress.error() : progress.loaded() ? "current" : "loading");
        addProperty("next offsets", progress.offsets());
        addProperty("rejected records", progress.rejectedCount());
        if (progress.lastRejection() != null) {
            addProperty("last rejected record", progress.lastRejection());
        }
    }

    private void addDefinition(Definition definition) {
        switch (definition) {
            case Definition.View view -> addColumns(view.columns());
            case Definition.SqlFunction function -> {
                function.parameters()
                        .forEach(parameter -> rows.add(new Row(
                                "parameter", parameter.name(), parameter.type().toString())));
                addProperty("returns", function.resultType());
                if (function.routine() != null) {
                    addProperty("JAR SHA-256", function.routine().jarHash());
                }
            }
        }
        addProperty("owner", definition.owner());
        addProperty("sql", definition.sql());
    }

    /** Describes the version that is publishing, and then {@code current} if that has yet to replace it. */
    private void addQuery(QueryEntry current, ClusterStatus status) {
        QueryEntry publishing = QueryLineage.of(catalog, current).listWriters().stream()
                .filter(writer -> writer.endNanos()
                        > Math.max(
                                writer.outputStartNanos(),
                                status.findPublishedNanos(CatalogLookup.getDataflow(catalog, writer))))
                .findFirst()
                .orElse(current);
        addVersion(publishing);
        if (!publishing.equals(current)) {
            ObjectDescription pending = new ObjectDescription(catalog);
            pending.addVersion(current);
            pending.rows.forEach(row -> rows.add(new Row("pending " + row.kind(), row.name(), row.value())));
        }
    }

    private void addVersion(QueryEntry entry) {
        StandingQuery query = entry.query();
        addColumns(query.plan().columns());
        addOptions(entry.options());
        addProperty("owner", entry.owner());
        addProperty("strategy", Planner.formatStrategy(CatalogLookup.getStrategy(catalog, entry)));
        addProperty("topic", entry.topic());
        addProperty("partitions", query.partitionCount());
        addProperty("format", query.format().getSqlName());
        addProperty("start time", StatusViews.formatTime(query.startNanos(), "the beginning"));
        if (entry.hasOutput() && entry.outputStartNanos() > query.startNanos()) {
            addProperty("output start time", ValueText.formatTimestamp(entry.outputStartNanos()));
        }
        addProperty("sql", entry.sql());
        addSchema(
                query.format(),
                RecordFormat.of(query.format())
                        .formatResultSchema(query.name(), query.plan().columns()));
        addStartPoints(entry);
    }

    private void addStartPoints(QueryEntry entry) {
        List<DataflowInput> inputs = DataflowInput.listInputs(entry.query().plan());
        for (DataflowInput input : inputs) {
            StreamEntry stream = catalog.getStream(input.table());
            for (SourcePoint point : input.selectPoints(catalog.listStartPoints(entry))) {
                String watermark = StatusViews.formatTime(stream.computeWatermark(point), "none");
                rows.add(new Row(
                        "start",
                        "partition " + point.partition() + (inputs.size() == 1 ? "" : " of " + input.table()),
                        "offset %d, watermark %s".formatted(point.offset(), watermark)));
            }
        }
    }

    private void addColumns(List<Column> columns) {
        columns.forEach(column -> addColumn(column, ""));
    }

    private void addColumn(Column column, String source) {
        rows.add(new Row("column", column.name(), column.type() + (column.nullable() ? "" : " NOT NULL") + source));
    }

    /** Returns nothing if the name of {@code column} implies {@code path}. */
    private static String formatPath(Column column, List<PathStep> path) {
        String text = path.stream()
                .map(step -> switch (step) {
                    case PathStep.Member member -> "." + member.name();
                    case PathStep.Element element -> "[" + element.index() + "]";
                    case PathStep.EachElement _ -> "[]";
                })
                .collect(Collectors.joining());
        return text.equalsIgnoreCase("." + column.name()) ? "" : " PATH " + SqlScript.quoteString("$" + text);
    }

    private void addOptions(Map<String, String> options) {
        options.forEach((name, value) -> rows.add(new Row("option", name, value)));
    }

    private void addSchema(DataFormat format, @Nullable String schema) {
        if (schema != null) {
            addProperty(format.getSqlName() + " schema", schema);
        }
    }

    private void addProperty(String name, Object value) {
        rows.add(new Row("property", name, value.toString()));
    }
}
