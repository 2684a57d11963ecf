package io.bullpen.sql;

import io.bullpen.data.Column;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.plan.physical.Ceilings;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** A parsed statement. Queries and expressions remain text, because their meaning depends on the catalog. */
public sealed interface Statement {
    /** What a {@code CREATE} does if an object of its kind has its name. */
    enum OnExisting {
        FAIL,
        /** {@code IF NOT EXISTS} */
        SKIP,
        /** {@code OR REPLACE} */
        REPLACE
    }

    /** The kinds of named objects. */
    enum ObjectKind {
        TABLE,
        QUERY,
        VIEW,
        FUNCTION,
        INDEX,
        USER,
        ROLE;

        public static ObjectKind of(Definition definition) {
            return definition instanceof Definition.View ? VIEW : FUNCTION;
        }

        /** Returns a phrase for messages, such as {@code view "bars"}. */
        public String formatName(String name) {
            return "%s \"%s\"".formatted(name().toLowerCase(Locale.ROOT), name);
        }
    }

    /**
     * Creates a stream or a reference table.
     *
     * @param pending null unless the table has computed or derived columns; then {@code table} has no columns yet
     * @param feed the topic of a reference table, with the same columns, or null
     */
    record CreateTable(
            Table table,
            boolean ifNotExists,
            @Nullable StreamDefinition pending,
            @Nullable StreamTable feed) implements Statement {
        public CreateTable(Table table, boolean ifNotExists, @Nullable StreamDefinition pending) {
            this(table, ifNotExists, pending, null);
        }
    }

    /** Appends columns to a stream. They must not change which rows the existing records have. */
    record AddColumn(String table, List<ColumnDefinition> columns, boolean ifNotExists) implements Statement {
        public AddColumn {
            for (ColumnDefinition definition : columns) {
                if (definition instanceof ColumnDefinition.Decoded decoded
                        && (!decoded.nullable() || decoded.source().isArrayElement())) {
                    throw decoded.name()
                            .createError(
                                    SqlState.FEATURE_NOT_SUPPORTED,
                                    decoded.nullable()
                                            ? "an ARRAY cannot be added; add its elements with PATH, or create another table on the topic"
                                            : "an added column cannot be NOT NULL, because earlier records may lack it");
                }
            }
        }
    }

    /** Creates a view or a function. */
    sealed interface CreateDefinition extends Statement {
        String name();

        OnExisting onExisting();

        /** Returns this statement with OR REPLACE, and without IF NOT EXISTS. */
        default CreateDefinition toReplacement() {
            return switch (this) {
                case CreateView view -> new CreateView(name(), view.columnNames(), view.query(), OnExisting.REPLACE);
                case CreateFunction function ->
                    new CreateFunction(
                            name(),
                            function.parameters(),
                            function.resultType(),
                            function.body(),
                            function.javaBody(),
                            OnExisting.REPLACE);
            };
        }

        default ObjectKind getKind() {
            return this instanceof CreateView ? ObjectKind.VIEW : ObjectKind.FUNCTION;
        }
    }

    /** Creates a view. Empty {@code columnNames} mean those of the query. */
    record CreateView(String name, List<String> columnNames, SqlText query, OnExisting onExisting)
            implements CreateDefinition {}

    /** Creates a function. A null {@code resultType} means that of the body. The {@code body} of a Java function is its clause. */
    record CreateFunction(
            String name,
            List<Column> parameters,
            @Nullable SqlType resultType,
            SqlText body,
            @Nullable JavaBody javaBody,
            OnExisting onExisting)
            implements CreateDefinition {}

    /** Creates an index on the results of {@code query}. */
    record CreateIndex(String name, String query, List<String> columns, boolean ifNotExists) implements Statement {}

    /** Creates a standing query. */
    record CreateQuery(String name, QueryOptions options, SqlText query, OnExisting onExisting) implements Statement {}

    /**
     * Drops an object.
     *
     * @param purge true to delete the output topics of {@code name} too, even if the object was dropped earlier
     */
    record Drop(ObjectKind kind, String name, boolean ifExists, boolean purge) implements Statement {
        public Drop(ObjectKind kind, String name, boolean ifExists) {
            this(kind, name, ifExists, false);
        }
    }

    /** Makes the catalog match SQL files. {@code files} has their text by path, and that of the files which they load. */
    record Apply(SortedMap<String, String> files, boolean dryRun, boolean prune) implements Statement {}

    /** Shows a list or a setting. {@code subject} is the lower-case words after SHOW, joined by spaces. */
    record Show(String subject) implements Statement {}

    /** Describes an object. {@code kind} is null if the statement names none. */
    record Describe(@Nullable ObjectKind kind, String name) implements Statement {}

    /** Explains a query that is not in the catalog. */
    record Explain(QueryOptions options, SqlText query) implements Statement {}

    /** Explains a standing query. */
    record ExplainQuery(String name, boolean analyze) implements Statement {}

    /** Lists the source records of the past results that satisfy {@code condition}. */
    record ExplainResult(String query, SqlText condition) implements Statement {}

    /** Lists the past results that satisfy {@code condition} and would differ under the definition {@code proposed}. */
    record CompareQuery(String query, SqlText proposed, SqlText condition) implements Statement {}

    /** Raises the watermark of {@code partition}, or of every partition if it is null. */
    record AdvanceWatermark(
            String table, long timeNanos, @Nullable Integer partition, boolean force) implements Statement {}

    /** Restarts the failed queries of a stream after the records that they have lost. */
    record ResumeAfterGap(String table) implements Statement {}

    /** Changes some of the options of a stream, and keeps the others. An empty value restores the default. */
    record SetTableOptions(String table, Map<String, String> options) implements Statement {
        /** The options that can change after {@code CREATE TABLE}. */
        public static final List<String> NAMES =
                List.of("idle-timeout", "checkpoint-interval", "parallelism", "replicas");
    }

    /** Refreshes the statistics of {@code table}, or of every stream if it is null. */
    record Analyze(@Nullable String table) implements Statement {}

    /** Resumes a suspended query. {@code options} may set its limits, and a start after the suspension. */
    record ResumeQuery(String name, QueryOptions options) implements Statement {}

    /** Loads rows from the client. Empty {@code columns} mean all columns. */
    record CopyIn(String table, List<String> columns, CopyOptions options) implements Statement {}

    /** Sends the rows of a {@link Select} or a {@link Subscribe} to the client. */
    record CopyOut(Statement source, CopyOptions options) implements Statement {}

    /** Sends the rows of {@code source} to the client as one Parquet file. */
    record CopyParquet(Statement source) implements Statement {}

    /** Inserts rows of constant expressions. Empty {@code columns} mean all columns. */
    record Insert(
            String table,
            List<String> columns,
            List<List<SqlText>> rows,
            @Nullable OnConflict onConflict) implements Statement {}

    /**
     * What {@code INSERT} does with a row whose primary key is stored. Expressions name that row {@code excluded}.
     *
     * @param keyColumns empty if the clause names none
     * @param assignments by column name, and empty for {@code DO NOTHING}
     */
    record OnConflict(
            List<String> keyColumns,
            Map<String, SqlText> assignments,
            @Nullable SqlText filter) {}

    /** Assigns expressions, by column name, in the rows that satisfy {@code filter}. */
    record Update(
            String table,
            Map<String, SqlText> assignments,
            @Nullable SqlText filter) implements Statement {}

    /** Deletes the rows that satisfy {@code filter}. */
    record Delete(String table, @Nullable SqlText filter) implements Statement {}

    /** Deletes all rows. */
    record Truncate(String table) implements Statement {}

    /** Runs a query once. See {@link QueryTranslator#translateSelect}. */
    record Select(SqlText query) implements Statement {}

    /**
     * Streams the committed results of a query, or of the query of an index.
     *
     * @param position the string, number or lower-case word after FROM, or {@link #SNAPSHOT}
     * @param startNanos the time after FROM TIMESTAMP
     * @param conflationNanos the interval of CONFLATE, or 0
     */
    record Subscribe(
            String query,
            @Nullable SqlText filter,
            @Nullable String position,
            @Nullable Long startNanos,
            long conflationNanos)
            implements Statement {
        /** The position before the current rows of an index. */
        public static final String SNAPSHOT = "snapshot";

        public Subscribe(String query, @Nullable SqlText filter, @Nullable String position) {
            this(query, filter, position, null, 0);
        }

        /** Returns this statement without its start, to which a client that continues appends FROM and a position. */
        public String formatWithoutStart() {
            return "SUBSCRIBE " + SqlScript.quoteIdentifier(query) + (filter == null ? "" : " WHERE " + filter.text())
                    + (conflationNanos == 0 ? "" : " WITH (CONFLATE = '%d ns')".formatted(conflationNanos));
        }
    }

    /** Creates a user. */
    record CreateUser(String name, String password, boolean administrator, CeilingChanges ceilings)
            implements Statement {
        @Override
        public String toString() {
            return "CreateUser[name=" + name + "]";
        }
    }

    /** Changes the attributes that are not null. */
    record AlterUser(
            String name,
            @Nullable String password,
            @Nullable Boolean administrator,
            CeilingChanges ceilings) implements Statement {
        @Override
        public String toString() {
            return "AlterUser[name=" + name + "]";
        }
    }

    /** Creates a role. */
    record CreateRole(String name, CeilingChanges ceilings) implements Statement {}

    /** Changes the ceilings of a role, or of a user. */
    record AlterRole(String name, CeilingChanges ceilings) implements Statement {}

    /** Sets {@code assigned}, and removes the ceilings in {@code resetNames}. */
    record CeilingChanges(Ceilings assigned, Set<String> resetNames) {
        public boolean isEmpty() {
            return assigned.values().isEmpty() && resetNames.isEmpty();
        }

        public Ceilings applyTo(Ceilings old) {
            return old.removeValues(resetNames).merge(assigned, (_, value) -> value);
        }
    }

    /** {@code GRANT}, or {@code REVOKE} if {@code revokes}. {@code grantees} are users and roles. */
    record Grant(boolean revokes, Subject subject, List<String> names, List<String> grantees) implements Statement {
        /** What {@code names} are. */
        public enum Subject {
            ROLES,
            RELATIONS,
            /** {@code names} is empty, and stands for the relations that exist. */
            ALL_RELATIONS
        }
    }

    /** Sets a session parameter, or resets it if {@code value} is null. A {@code local} value ends with the block. */
    record SetParameter(String name, @Nullable String value, boolean local) implements Statement {}

    /** Sets the parameters that transaction modes such as {@code READ ONLY} stand for. */
    record SetTransaction(List<SetParameter> modes) implements Statement {}

    /** Starts a transaction block, with {@code modes} as in {@link SetTransaction}. */
    record Begin(List<SetParameter> modes) implements Statement {}

    /** Commits a transaction block. */
    record Commit() implements Statement {}

    /** Rolls back a transaction block. */
    record Rollback() implements Statement {}

    /** Defines a savepoint, releases it or rolls back to it. */
    record Savepoint(Action action, String name) implements Statement {
        /** The three statements that name a savepoint. */
        public enum Action {
            DEFINE,
            RELEASE,
            ROLLBACK
        }
    }

    /** Stops listening for notifications, as a pool requests when it resets a connection. No session ever listens. */
    record Unlisten() implements Statement {}

    /** Opens a cursor over a {@link Select} or a {@link Subscribe}. With {@code hold} it outlives its transaction. */
    record DeclareCursor(String name, Statement source, boolean hold) implements Statement {}

    /** Reads from a cursor. {@code rowCount} is {@code Long.MAX_VALUE} for ALL. */
    record Fetch(String cursor, long rowCount) implements Statement {}

    /** Closes the cursor {@code name}, or all cursors if it is null. */
    record CloseCursor(@Nullable String name) implements Statement {}

    /** Releases the prepared statement {@code name}, or all of them if it is null. */
    record Deallocate(@Nullable String name) implements Statement {}
}
