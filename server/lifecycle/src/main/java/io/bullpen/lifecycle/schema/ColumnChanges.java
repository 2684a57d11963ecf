package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.formats.RecordFormat;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.lookup.ColumnLists;
import io.bullpen.lifecycle.source.TopicSample;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.ObjectKind;
import io.bullpen.sql.TableColumns;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** {@code ALTER TABLE ... ADD COLUMN}. */
public final class ColumnChanges {
    private ColumnChanges() {}

    public static CompletableFuture<Catalog> addColumn(ChangeContext context, Statement.AddColumn statement) {
        StreamEntry stream = CatalogLookup.requireStream(context.catalog(), statement.table());
        StreamTable old = stream.table();
        String name = statement.columns().getFirst().name().value();
        if (statement.ifNotExists() && old.columns().stream().map(Column::name).anyMatch(name::equals)) {
            return context.skipStatement("column \"%s\" already exists".formatted(name));
        }
        StreamTable table = TableColumns.appendColumns(old, statement.columns(), QueryTranslator::translateColumn);
        RecordFormat format = RecordFormat.of(table.format());
        if (!Objects.equals(format.formatSourceSchema(old), format.formatSourceSchema(table))) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "table \"%s\" reads its fields by position, so it cannot gain one; use a format such as 'avro-confluent'"
                            .formatted(table.name()));
        }
        String detail = "add "
                + ColumnLists.formatNames(table.columns()
                        .subList(old.columns().size(), table.columns().size()));
        // The offsets are listed while the readers are held, so every record that they have classified lies below them.
        return context.checkSourceTopic(stream)
                .thenCompose(_ -> TopicSample.checkDefinition(
                        context.log(),
                        context.executor(),
                        stream.withTable(table)
                                .withSchemaHistory(SchemaHistory.ofAddition(new SchemaHistory.ColumnAddition(
                                        old.columns().size(), List.of()))),
                        context.notices()))
                .thenCompose(_ -> context.withHistory(Action.ALTER, ObjectKind.TABLE, table.name(), detail)
                        .recordAtCut(
                                new ClusterControl.Hold.Readers(table.name()),
                                (catalog, _) -> context.log()
                                        .listOffsets(table.topic())
                                        .thenApply(offsets -> listChanges(
                                                catalog,
                                                table,
                                                new SchemaHistory.ColumnAddition(
                                                        old.columns().size(),
                                                        offsets.stream()
                                                                .map(OffsetRange::end)
                                                                .toList())))));
    }

    /** Stops the running tasks, whose buffered rows lack the column. Their successors continue from the last checkpoint. */
    private static List<CatalogChange> listChanges(
            Catalog catalog, StreamTable table, SchemaHistory.ColumnAddition addition) {
        return Stream.concat(
                        Stream.of(new CatalogChange.AddColumns(table, addition)),
                        catalog.listDataflows(table.name()).stream()
                                .filter(dataflow -> dataflow.generation() != null
                                        && dataflow.generation().active())
                                .map(dataflow -> new DataflowChange.ProposeGeneration().forDataflow(dataflow.id())))
                .toList();
    }
}
