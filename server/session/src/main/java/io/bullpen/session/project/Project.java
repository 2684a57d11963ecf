package io.bullpen.session.project;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.lifecycle.schema.TableVersion;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.plan.table.ReferenceWriter;
import io.bullpen.plan.table.Table;
import io.bullpen.session.rows.CopyReader;
import io.bullpen.session.rows.RowStatements;
import io.bullpen.sql.FileCopy;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import io.bullpen.sql.binder.QueryTranslator;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.stream.Stream;

/** What a set of SQL files declares. The order of the files and of their statements has no meaning. */
public final class Project {
    private final Map<String, Declaration> tables = new LinkedHashMap<>();
    private final Map<String, Declaration> definitions = new LinkedHashMap<>();
    private final Map<String, Declaration> indexes = new LinkedHashMap<>();
    private final List<RowSource> rowSources = new ArrayList<>();

    private record RowSource(
            Declaration declaration, String table, BiFunction<TableVersion, Consumer<String>, RowEdit> reader) {}

    /** Parses {@code sqlFiles}. {@code reader} returns their text, and that of the files which they load. */
    public Project(Collection<String> sqlFiles, UnaryOperator<String> reader) {
        for (String file : sqlFiles) {
            String script = reader.apply(file);
            for (SqlText command : SqlScript.splitCommands(script)) {
                try {
                    addCommand(command, file, script, reader);
                } catch (QueryException error) {
                    throw Declaration.locateError(error, file, script, command.offset());
                }
            }
        }
    }

    public static boolean isSqlFile(String path) {
        return path.toLowerCase(Locale.ROOT).endsWith(".sql");
    }

    Map<String, Declaration> getTables() {
        return tables;
    }

    /** Returns the views, functions and queries by name. */
    Map<String, Declaration> getDefinitions() {
        return definitions;
    }

    Map<String, Declaration> getIndexes() {
        return indexes;
    }

    /** Returns the tables by name. Without access to Kafka, each must list its columns. */
    public Map<String, Table> translateTables() {
        Map<String, Table> translated = new LinkedHashMap<>();
        tables.forEach((name, declaration) -> translated.put(name, declaration.locateErrors(() -> {
            Statement.CreateTable statement = (Statement.CreateTable) declaration.statement();
            if (statement.pending() != null && !statement.pending().listsFields()) {
                throw new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "only a cluster can derive the columns of table \"%s\"; list them".formatted(name));
            }
            return QueryTranslator.translateTable(statement);
        })));
        return translated;
    }

    public Map<String, LogicalPlan> translateQueries(Collection<Table> knownTables) {
        return new ProjectBinder(definitions, knownTables, Map.of(), _ -> {}, _ -> {}).getPlans();
    }

    /** Returns the rows of each reference table for which the files have any INSERT or {@code \copy}. */
    public Map<String, ReferenceVersion> readRows(Consumer<String> notices) {
        Map<String, ReferenceVersion> rowsByTable = new LinkedHashMap<>();
        for (RowSource source : rowSources) {
            rowsByTable.put(source.table(), source.declaration().locateErrors(() -> {
                ReferenceTable table = requireReference(source.table());
                ReferenceVersion earlier =
                        rowsByTable.getOrDefault(source.table(), ReferenceVersion.of(table, List.of()));
                RowEdit edit = source.reader().apply(new TableVersion(table, earlier), notices);
                if (edit.getRowCount() == 0) {
                    throw new QueryException(
                            SqlState.BAD_COPY_FILE_FORMAT, "the data has no rows; use TRUNCATE to empty the table");
                }
                if (edit.truncate()
                        && rowSources.stream()
                                        .filter(other -> other.table().equals(table.name()))
                                        .count()
                                > 1) {
                    throw new QueryException(
                            SqlState.SYNTAX_ERROR,
                            "REPLACE contradicts the other rows that the files declare; remove it");
                }
                ReferenceWriter writer = earlier.openWriter();
                edit.insertedRows().forEach(texts -> writer.upsertRow(table.parseRow(texts)));
                return writer.finishVersion();
            }));
        }
        return rowsByTable;
    }

    private ReferenceTable requireReference(String name) {
        Declaration declaration = tables.get(name);
        if (declaration != null
                && declaration.statement() instanceof Statement.CreateTable create
                && create.table() instanceof ReferenceTable table) {
            return table;
        }
        throw new QueryException(
                SqlState.UNDEFINED_TABLE,
                "the files have rows for \"%s\", but do not create it as a reference table".formatted(name));
    }

    private void addCommand(SqlText command, String file, String script, UnaryOperator<String> reader) {
        Matcher metaCommand = SqlScript.META_COMMAND.matcher(command.text());
        FileCopy copy = metaCommand.matches()
                ? FileCopy.tryParse(metaCommand.group(2))
                        .filter(_ -> metaCommand.group(1).equalsIgnoreCase("copy"))
                        .orElseThrow(Project::createUnsupportedError)
                : null;
        // A negative offset gives the errors in generated text no position.
        Statement statement = StatementParser.parseStatement(
                copy == null ? command : new SqlText(copy.sql(), -copy.sql().length() - 1));
        Declaration declaration = new Declaration(statement, file, script, command.offset());
        switch (statement) {
            case Statement.CreateTable create ->
                addObject(tables, create.table().name(), declaration);
            case Statement.CreateDefinition create -> addObject(definitions, create.name(), declaration);
            case Statement.CreateQuery create -> addObject(definitions, create.name(), declaration);
            case Statement.CreateIndex create -> addObject(indexes, create.name(), declaration);
            case Statement.Insert insert ->
                rowSources.add(new RowSource(
                        declaration,
                        insert.table(),
                        (version, _) -> RowStatements.translateInsert(insert, version.getTable())
                                .apply(version)));
            case Statement.CopyIn load
            when copy != null -> {
                byte[] data = reader.apply(
                                Path.of(file).resolveSibling(copy.file()).toString())
                        .getBytes(StandardCharsets.UTF_8);
                rowSources.add(new RowSource(
                        declaration,
                        load.table(),
                        (version, notices) -> new CopyReader(load, version, notices).readEdit(data)));
            }
            default -> throw createUnsupportedError();
        }
    }

    private void addObject(Map<String, Declaration> objects, String name, Declaration declaration) {
        Declaration other = Stream.of(tables, definitions, indexes)
                .map(declared -> declared.get(name))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (other != null) {
            throw new QueryException(
                    SqlState.DUPLICATE_OBJECT,
                    "\"%s\" is also created in %s; keep one definition".formatted(name, other.file()));
        }
        objects.put(name, declaration);
    }

    private static QueryException createUnsupportedError() {
        return new QueryException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "the files can contain only CREATE TABLE, VIEW, FUNCTION, QUERY or INDEX, INSERT, and \\copy table FROM 'file'");
    }
}
