package io.bullpen.session.project;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.ReferenceFeed;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.ColumnDefinition;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StreamDefinition;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The changes that make one table match its declaration. */
final class TableDiff {
    private final Declaration declaration;
    private final Statement.CreateTable statement;
    private final String name;
    private final List<Change> changes = new ArrayList<>();

    TableDiff(Declaration declaration) {
        this.declaration = declaration;
        statement = (Statement.CreateTable) declaration.statement();
        name = statement.table().name();
    }

    List<Change> getChanges() {
        return changes;
    }

    void compareDefinition(Catalog catalog) {
        Optional<Table> stored = CatalogLookup.findTable(catalog, name);
        if (stored.isEmpty()) {
            addChange(Change.Action.CREATE, "", new Change.Operation.Execute(statement));
        } else if (stored.get() instanceof StreamTable old && statement.table() instanceof StreamTable listed) {
            StreamDefinition pending = statement.pending();
            StreamTable declared =
                    pending == null ? listed : pending.rebuildTable(old, QueryTranslator::translateColumn);
            compareColumns(old, declared);
            compareOptions(catalog.getStream(name), declared);
        } else {
            requireUnchanged(stored.get().equals(statement.table()), "its columns or its primary key");
            ReferenceFeed feed = CatalogLookup.requireReference(catalog, name).feed();
            requireUnchanged(
                    describeFeed(feed == null ? null : feed.source()).equals(describeFeed(statement.feed())),
                    "its topic, options or paths");
        }
    }

    void compareRows(Catalog catalog, ReferenceVersion rows, boolean prune) {
        ReferenceTable table = (ReferenceTable) statement.table();
        ReferenceEntry entry = catalog.references().get(name);
        ReferenceVersion stored = entry == null ? ReferenceVersion.of(table, List.of()) : entry.getNewestVersion();
        List<List<@Nullable Object>> deleted = new ArrayList<>();
        List<List<@Nullable Object>> inserted = new ArrayList<>();
        rows.streamRows().forEach(row -> {
            int oldRow = stored.findRow(table.extractKey(row));
            List<@Nullable Object> old = oldRow == ReferenceVersion.NO_ROW ? null : stored.getRow(oldRow);
            if (!row.equals(old)) {
                Optional.ofNullable(old).ifPresent(deleted::add);
                inserted.add(row);
            }
        });
        Stream<List<@Nullable Object>> undeclared =
                stored.streamRows().filter(row -> rows.findRow(table.extractKey(row)) == ReferenceVersion.NO_ROW);
        long keptCount = prune ? 0 : undeclared.count();
        if (prune) {
            undeclared.forEach(deleted::add);
        } else if (keptCount > 0) {
            changes.add(Change.ofKept(Statement.ObjectKind.TABLE, name, "rows not in the files: " + keptCount));
        }
        RowEdit edit = RowEdit.of(false, deleted, inserted);
        if (!edit.isEmpty()) {
            addChange(Change.Action.UPDATE, edit.formatSummary(), new Change.Operation.EditRows(edit));
        }
    }

    private void compareColumns(StreamTable old, StreamTable declared) {
        List<Map.Entry<Column, ColumnSource>> oldColumns = listColumns(old);
        List<Map.Entry<Column, ColumnSource>> newColumns = listColumns(declared);
        for (int index = 0; index < oldColumns.size(); index++) {
            requireUnchanged(
                    index < newColumns.size()
                            && oldColumns
                                    .get(index)
                                    .getKey()
                                    .equals(newColumns.get(index).getKey())
                            && StoredColumns.matchesSource(
                                    oldColumns.get(index).getValue(),
                                    newColumns.get(index).getValue()),
                    "the definition or the position of column \"%s\""
                            .formatted(oldColumns.get(index).getKey().name()));
        }
        requireUnchanged(
                old.timeColumnIndex() == declared.timeColumnIndex() && old.latenessNanos() == declared.latenessNanos(),
                "its watermark");
        List<String> oldNames = old.columns().stream().map(Column::name).toList();
        List<ColumnDefinition> added = new ArrayList<>(
                statement.pending() == null
                        ? ColumnDefinition.listDecoded(declared)
                        : statement.pending().getDefinitions());
        added.removeIf(column -> oldNames.contains(column.name().value()));
        if (!added.isEmpty()) {
            addChange(
                    Change.Action.ALTER,
                    added.stream().map(column -> column.name().value()).collect(Collectors.joining(", ", "add (", ")")),
                    new Change.Operation.Execute(new Statement.AddColumn(name, added, false)));
        }
    }

    private void compareOptions(StreamEntry old, StreamTable declared) {
        Predicate<String> isAlterable = Statement.SetTableOptions.NAMES::contains;
        OptionDiff fixed = OptionDiff.compareOptions(
                old.table().options(),
                declared.options(),
                isAlterable.negate().and(option -> !option.equals("connector")));
        requireUnchanged(
                fixed.values().isEmpty(), "the options " + fixed.values().keySet());
        OptionDiff options = OptionDiff.compareOptions(old.timing().written(), declared.options(), isAlterable);
        if (!options.values().isEmpty()) {
            addChange(
                    Change.Action.ALTER,
                    String.join(", ", options.listDescriptions()),
                    new Change.Operation.Execute(new Statement.SetTableOptions(name, options.values())));
        }
    }

    private void addChange(Change.Action action, String detail, Change.Operation operation) {
        changes.add(new Change(action, Statement.ObjectKind.TABLE, name, detail, operation, declaration));
    }

    private void requireUnchanged(boolean unchanged, String property) {
        if (!unchanged) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "table \"%s\" cannot change %s; declare it as DESCRIBE shows it, or under another name"
                            .formatted(name, property));
        }
    }

    private static List<Object> describeFeed(@Nullable StreamTable source) {
        return source == null ? List.of() : List.of(source.options(), source.sources());
    }

    private static List<Map.Entry<Column, ColumnSource>> listColumns(StreamTable table) {
        return IntStream.range(0, table.columns().size())
                .mapToObj(index ->
                        Map.entry(table.columns().get(index), table.sources().get(index)))
                .filter(column -> !(column.getValue() instanceof ColumnSource.RowNumber))
                .toList();
    }
}
