package io.bullpen.sql;

import io.bullpen.data.Column;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Collects the columns of a table, and checks the rules that concern several of them. */
public final class TableColumns {
    private static final int MAX_COLUMN_COUNT = 1_000;

    private final List<Column> columns;
    private final List<ColumnSource> sources;

    /** Binds the expression of a computed column to the columns that it may read. */
    @FunctionalInterface
    public interface ExpressionTranslator {
        Expression translateExpression(SqlText expression, List<Column> columns);
    }

    TableColumns(List<Column> columns, List<ColumnSource> sources) {
        this.columns = new ArrayList<>(columns);
        this.sources = new ArrayList<>(sources);
    }

    /** Returns {@code table} with further columns. The existing ones keep their indexes and their sources. */
    public static StreamTable appendColumns(
            StreamTable table, List<ColumnDefinition> definitions, ExpressionTranslator translator) {
        TableColumns all = new TableColumns(table.columns(), table.sources());
        all.addDefinitions(definitions, translator);
        return table.withColumns(all.listColumns(), all.listSources());
    }

    List<Column> listColumns() {
        return List.copyOf(columns);
    }

    List<ColumnSource> listSources() {
        return List.copyOf(sources);
    }

    /** Returns -1 if there is no such column. The field of an array's elements is {@code array.field}. */
    int findIndex(String name) {
        List<String> names = columns.stream().map(Column::name).toList();
        return names.contains(name)
                ? names.indexOf(name)
                : names.stream()
                        .map(each -> each.replace(ColumnSource.ArrayLength.ELEMENT_SUFFIX, ""))
                        .toList()
                        .indexOf(name);
    }

    int getIndex(Token column) {
        int index = findIndex(column.value());
        if (index < 0) {
            throw column.createError(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" does not exist; add it to the table".formatted(column.value()));
        }
        return index;
    }

    void addDefinitions(List<ColumnDefinition> definitions, ExpressionTranslator translator) {
        List<Column> readableColumns = new ArrayList<>();
        List<List<PathStep>> paths = new ArrayList<>();
        BiConsumer<Column, ColumnSource> declaration = (column, source) -> {
            paths.add(getPath(source));
            if (!source.isArrayElement() && !(source instanceof ColumnSource.RowNumber)) {
                readableColumns.add(column);
            }
        };
        IntStream.range(0, columns.size()).forEach(index -> declaration.accept(columns.get(index), sources.get(index)));
        for (ColumnDefinition definition : definitions) {
            if (definition instanceof ColumnDefinition.Decoded decoded) {
                declaration.accept(toColumn(decoded), decoded.source());
            }
        }
        for (ColumnDefinition definition : definitions) {
            checkName(definition.name());
            switch (definition) {
                case ColumnDefinition.Decoded decoded -> addDecoded(decoded, paths);
                case ColumnDefinition.Computed computed -> {
                    Expression expression = translator.translateExpression(computed.expression(), readableColumns);
                    columns.add(new Column(computed.name().value(), expression.type(), true));
                    sources.add(new ColumnSource.Computed(expression));
                    readableColumns.add(columns.getLast());
                }
            }
        }
        if (sources.stream().anyMatch(ColumnSource::isArrayElement)
                && !columns.contains(ColumnSource.RowNumber.COLUMN)) {
            columns.add(ColumnSource.RowNumber.COLUMN);
            sources.add(new ColumnSource.RowNumber());
        }
    }

    private void checkName(Token name) {
        if (columns.size() >= MAX_COLUMN_COUNT) {
            throw name.createError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a table has at most %d columns; declare only those that queries use".formatted(MAX_COLUMN_COUNT));
        }
        if (findIndex(name.value()) >= 0) {
            throw name.createError(
                    SqlState.DUPLICATE_COLUMN, "column \"%s\" is repeated; declare it once".formatted(name.value()));
        }
    }

    private void addDecoded(ColumnDefinition.Decoded definition, List<List<PathStep>> paths) {
        ColumnSource source = switch (definition.source()) {
            case ColumnSource.Field field -> new ColumnSource.Field(separateSpellings(field.path(), paths));
            case ColumnSource.ArrayLength length ->
                new ColumnSource.ArrayLength(separateSpellings(length.path(), paths));
            default -> definition.source();
        };
        if (source instanceof ColumnSource.ArrayLength && sources.contains(source)) {
            throw ColumnParser.createError(definition.name(), "two ARRAY columns have the same path; merge them");
        }
        List<PathStep> path = getPath(source);
        if (!path.isEmpty()
                && paths.stream()
                        .anyMatch(other -> !other.isEmpty()
                                && other.getFirst().getClass()
                                        != path.getFirst().getClass())) {
            throw ColumnParser.createError(
                    definition.name(),
                    "the columns must all read the record as an object, all by index, or as one ARRAY; correct their paths");
        }
        columns.add(toColumn(definition));
        sources.add(source);
    }

    /** Makes each name exact that a sibling has in another case, so that neither takes the field of the other. */
    private static List<PathStep> separateSpellings(List<PathStep> path, List<List<PathStep>> paths) {
        List<PathStep> steps = new ArrayList<>();
        List<List<PathStep>> similarPaths = paths;
        for (PathStep step : path) {
            int index = steps.size();
            similarPaths = similarPaths.stream()
                    .filter(other ->
                            other.size() > index && getName(other.get(index)).equalsIgnoreCase(getName(step)))
                    .toList();
            boolean hasOtherSpelling = similarPaths.stream()
                    .anyMatch(other -> !getName(other.get(index)).equals(getName(step)));
            steps.add(hasOtherSpelling ? new PathStep.Member(getName(step), true) : step);
        }
        return List.copyOf(steps);
    }

    private static String getName(PathStep step) {
        return step instanceof PathStep.Member member ? member.name() : "";
    }

    private static List<PathStep> getPath(ColumnSource source) {
        return source instanceof ColumnSource.Field field ? field.path() : List.of();
    }

    private static Column toColumn(ColumnDefinition.Decoded definition) {
        return new Column(definition.name().value(), definition.type(), definition.nullable());
    }
}
