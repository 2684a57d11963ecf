package io.bullpen.session.index;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.data.Column;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.session.read.CommittedRows;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ValueConstraint;
import io.bullpen.sql.InferredParameter;
import io.bullpen.sql.LookupSyntax;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A {@link LookupSyntax} that names every key column of an index and no other. It follows the catalog. One thread at a time uses it. */
public final class IndexLookup {
    private static final int MAX_KEY_COUNT = 256;

    /** Larger rows go through a cursor, which counts their memory. */
    private static final int MAX_IMMEDIATE_BYTES = 32 << 10;

    private final Indexes indexes;
    private final LookupSyntax syntax;
    private Catalog resolvedCatalog = Catalog.EMPTY;
    private @Nullable Target target;

    /** {@code sourceColumns} are the query's columns from which the {@code columns} of the result come. */
    private record Target(
            IndexEntry index, List<Column> keyColumns, List<Column> sourceColumns, List<Column> columns) {}

    /** The lookup of known keys. */
    public final class Bound {
        private final Target boundTarget;
        private final List<byte[]> keys;

        private Bound(Target boundTarget, List<byte[]> keys) {
            this.boundTarget = boundTarget;
            this.keys = keys;
        }

        /** Returns the same instance for as long as the columns are the same. */
        public List<Column> getColumns() {
            return boundTarget.columns();
        }

        /** Returns the rows without blocking, or null if the index is behind or they are large. */
        public @Nullable List<List<@Nullable Object>> tryReadRows() {
            IndexTable table = indexes.getFollower(boundTarget.index()).findCurrentTable();
            if (table == null) {
                return null;
            }
            List<List<@Nullable Object>> rows = new ArrayList<>(keys.size());
            long byteCount = 0;
            for (byte[] key : keys) {
                byte[] row = table.copyRow(key);
                if (row != null) {
                    byteCount += row.length;
                    if (byteCount > MAX_IMMEDIATE_BYTES) {
                        return null;
                    }
                    RowLayout layout = table.getLayout();
                    rows.add(layout.decodeRow(
                            row,
                            mapColumns(layout, boundTarget),
                            boundTarget.columns().size()));
                }
            }
            return rows;
        }

        public ResultCursor<List<@Nullable Object>> openRows() throws InterruptedException {
            List<List<@Nullable Object>> rows = tryReadRows();
            return rows != null
                    ? ResultCursor.of(rows)
                    : IndexRows.openKeys(indexes, boundTarget.index(), boundTarget.sourceColumns(), keys);
        }
    }

    private record Mapping(RowLayout layout, Target target, int[] indexes) {}

    private @Nullable Mapping lastMapping;

    private IndexLookup(Indexes indexes, LookupSyntax syntax) {
        this.indexes = indexes;
        this.syntax = syntax;
    }

    /** Returns null unless {@code sql} is such a lookup now. */
    public static @Nullable IndexLookup tryCreate(Indexes indexes, String sql) {
        LookupSyntax syntax =
                indexes.getFeeds().getControl().getCatalog().indexes().isEmpty() ? null : LookupSyntax.tryParse(sql);
        IndexLookup lookup = syntax == null ? null : new IndexLookup(indexes, syntax);
        return lookup == null || lookup.resolveTarget() == null ? null : lookup;
    }

    public String getIndexName() {
        return syntax.relation();
    }

    /** Returns the types that the binder would infer, in the order of the parameters' numbers. */
    public List<InferredParameter> inferParameters() {
        List<InferredParameter> parameters = new ArrayList<>();
        for (Column key : Objects.requireNonNull(target).keyColumns()) {
            for (LookupSyntax.Operand operand : listOperands(key)) {
                if (operand.kind() == LookupSyntax.Operand.Kind.PARAMETER) {
                    int number = operand.getParameterNumber();
                    parameters.addAll(
                            Collections.nCopies(Math.max(0, number - parameters.size()), InferredParameter.TEXT));
                    parameters.set(number - 1, InferredParameter.of(key.type()));
                }
            }
        }
        return parameters;
    }

    /** Returns null if the statement must be planned: for one of the parameters' {@code literals}, or after a change of the catalog. */
    public @Nullable Bound bindLiterals(List<String> literals) {
        Target current = resolveTarget();
        if (current == null) {
            return null;
        }
        List<Set<Object>> values = new ArrayList<>();
        for (Column key : current.keyColumns()) {
            Set<Object> columnValues = new LinkedHashSet<>(2);
            for (LookupSyntax.Operand operand : listOperands(key)) {
                LookupSyntax.Operand literal = substituteParameter(operand, literals);
                Object value = literal == null ? null : literal.convertValue(key.type());
                if (value != null) {
                    columnValues.add(value);
                } else if (literal == null || literal.kind() != LookupSyntax.Operand.Kind.NULL) {
                    return null;
                }
            }
            values.add(columnValues);
        }
        List<byte[]> keys = IndexRows.combineKeys(values);
        return keys.size() > syntax.limit() ? null : new Bound(current, keys);
    }

    private static LookupSyntax.@Nullable Operand substituteParameter(
            LookupSyntax.Operand operand, List<String> literals) {
        if (operand.kind() != LookupSyntax.Operand.Kind.PARAMETER) {
            return operand;
        }
        int number = operand.getParameterNumber();
        return number > literals.size() ? null : LookupSyntax.Operand.tryParse(literals.get(number - 1));
    }

    private List<LookupSyntax.Operand> listOperands(Column key) {
        return Objects.requireNonNull(syntax.operandsByColumn().get(key.name()));
    }

    @SuppressWarnings("ReferenceEquality") // A comparison of the contents would cost more than the lookup.
    private int[] mapColumns(RowLayout layout, Target mapped) {
        if (lastMapping == null || lastMapping.layout() != layout || lastMapping.target() != mapped) {
            lastMapping = new Mapping(layout, mapped, layout.mapColumns(mapped.sourceColumns()));
        }
        return lastMapping.indexes();
    }

    @SuppressWarnings("ReferenceEquality") // As above.
    private @Nullable Target resolveTarget() {
        Catalog catalog = indexes.getFeeds().getControl().getCatalog();
        if (catalog != resolvedCatalog) {
            resolvedCatalog = catalog;
            Target resolved = findTarget(catalog);
            target = Objects.equals(resolved, target) ? target : resolved;
        }
        return target;
    }

    private @Nullable Target findTarget(Catalog catalog) {
        IndexEntry index = catalog.indexes().get(syntax.relation());
        if (index == null
                || !syntax.operandsByColumn().keySet().equals(Set.copyOf(index.keyColumns()))
                || !hasFewDistinctOperands()) {
            return null;
        }
        Map<String, Column> columnsByName = new LinkedHashMap<>();
        CommittedRows.listColumns(
                        CatalogLookup.requireQuery(catalog, index.query()).query())
                .forEach(column -> columnsByName.put(column.name(), column));
        List<Column> sources = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        for (LookupSyntax.Item item : syntax.items()) {
            if (item == null) {
                sources.addAll(columnsByName.values());
                columns.addAll(columnsByName.values());
                continue;
            }
            Column source = columnsByName.get(item.column());
            if (source == null) {
                return null;
            }
            sources.add(source);
            columns.add(new Column(item.name(), source.type(), source.nullable()));
        }
        List<Column> keyColumns =
                index.keyColumns().stream().map(columnsByName::get).toList();
        boolean isSupported = hasDistinctNames(sources)
                && hasDistinctNames(columns)
                && keyColumns.stream().allMatch(key -> ValueConstraint.supportsType(key.type()));
        return isSupported ? new Target(index, keyColumns, sources, columns) : null;
    }

    /** A repeated parameter would take the type of its first use. */
    private boolean hasFewDistinctOperands() {
        double keyCount = 1;
        Set<LookupSyntax.Operand> parameters = new HashSet<>();
        for (List<LookupSyntax.Operand> operands : syntax.operandsByColumn().values()) {
            keyCount *= operands.size();
            if (!operands.stream()
                    .allMatch(operand ->
                            operand.kind() != LookupSyntax.Operand.Kind.PARAMETER || parameters.add(operand))) {
                return false;
            }
        }
        return keyCount <= MAX_KEY_COUNT;
    }

    private static boolean hasDistinctNames(List<Column> columns) {
        return columns.stream().map(Column::name).distinct().count() == columns.size();
    }
}
