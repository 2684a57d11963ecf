package io.bullpen.pgwire;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.TypeKind;
import io.bullpen.session.Command;
import io.bullpen.session.Execution;
import io.bullpen.session.PreparedLookup;
import io.bullpen.session.SqlSession;
import io.bullpen.session.StatementMemory;
import io.bullpen.session.value.WireType;
import io.bullpen.sql.InferredParameter;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.lexer.Lexer;
import io.bullpen.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The result of a Parse message. Binding substitutes literals, so any statement can take parameters. */
final class PreparedCommand {
    static final String CHANGED_COLUMNS_MESSAGE = "cached plan must not change result type";

    private static final List<String> ROWLESS_KEYWORDS =
            List.of("create", "alter", "drop", "insert", "update", "delete", "set", "declare", "copy");

    private final SqlSession session;
    private final SqlTemplate template;
    private final boolean mayReturnRows;
    private final boolean isFetch;
    private final long tokenBytes;
    private final @Nullable PreparedLookup lookup;
    private final List<BoundParameter> parameters = new ArrayList<>();

    /** The columns that the client may have received. It decodes the rows of every later execution by them. */
    private @Nullable List<Column> reportedColumns;

    /** The names and types of the columns with the sample values, which change only with the catalog. */
    private @Nullable List<String> signature;

    /** True once the cursor of a {@code FETCH} has had other columns than at first. */
    private boolean cursorChanged;

    private boolean hasFailedDescription;

    /** The columns of {@code lookup} that were last compared with {@code signature}. */
    private List<Column> checkedLookupColumns = List.of();

    /** {@code lookup} is what {@code session} has prepared for {@code sql}. */
    PreparedCommand(
            SqlSession session,
            String sql,
            @Nullable PreparedLookup lookup,
            List<WireType> declaredTypes,
            long tokenBytes) {
        this.tokenBytes = tokenBytes;
        this.session = session;
        Token keyword = new Lexer(sql, 0).readToken();
        this.mayReturnRows = ROWLESS_KEYWORDS.stream().noneMatch(keyword::matches);
        this.isFetch = keyword.matches("fetch");
        this.lookup = lookup;
        List<InferredParameter> inferred = lookup != null
                ? lookup.inferParameters()
                : SqlScript.countParameters(sql) == 0 ? List.of() : session.inferParameters(sql);
        for (int index = 0; index < Math.max(declaredTypes.size(), inferred.size()); index++) {
            parameters.add(BoundParameter.of(
                    index < declaredTypes.size() ? declaredTypes.get(index) : WireType.UNKNOWN,
                    index < inferred.size() ? inferred.get(index) : InferredParameter.TEXT,
                    session.hasLocalTimeZone()));
        }
        this.template = new SqlTemplate(sql, getParameterTypes());
    }

    /** Returns the memory that each parse of the statement needs. */
    long getTokenBytes() {
        return tokenBytes;
    }

    long estimateRetainedBytes() {
        return template.estimateRetainedBytes();
    }

    List<WireType> getParameterTypes() {
        return parameters.stream().map(BoundParameter::type).toList();
    }

    /** Returns the result columns for a Describe message. */
    List<Column> describeColumns() {
        List<String> samples = listSamples();
        try {
            List<Column> columns = deriveColumns(samples);
            checkSignature(columns);
            reportedColumns = columns;
            return columns;
        } catch (QueryException e) {
            if (samples.isEmpty() || mayReturnRows) {
                hasFailedDescription = true;
                throw template.relocateError(e, samples);
            }
            // A sample can be invalid where a value is not, as in a table option. Bind reports any real error.
            return List.of();
        }
    }

    /** Returns true if {@link #describeColumns} has ever thrown. */
    boolean hasFailedDescription() {
        return hasFailedDescription;
    }

    private List<String> listSamples() {
        return parameters.stream().map(BoundParameter::sample).toList();
    }

    private List<Column> deriveColumns(List<String> literals) {
        return prepareExecution(literals).map(Execution::columns).orElse(List.of());
    }

    private static List<String> computeSignature(List<Column> columns) {
        return columns.stream()
                .map(column -> column.name() + " " + WireType.ofColumn(column.type()))
                .toList();
    }

    private void checkSignature(List<Column> columns) {
        List<String> current = computeSignature(columns);
        if (signature != null && !signature.equals(current)) {
            throw new QueryException(SqlState.FEATURE_NOT_SUPPORTED, CHANGED_COLUMNS_MESSAGE);
        }
        signature = current;
    }

    /** Creates a portal from the parameter formats, values and result formats of a Bind message, once {@code reservation} has accepted its bytes. */
    Portal bindPortal(FrontendMessage message, LongConsumer reservation) {
        List<String> literals = readLiterals(message);
        reservation.accept(tokenBytes + StatementMemory.BYTES_PER_CHARACTER * template.computeBoundLength(literals));
        FormatCodes resultFormats = FormatCodes.read(message);
        UnaryOperator<QueryException> errorMapper = error -> template.relocateError(error, literals);
        try {
            Optional<Execution> execution = prepareExecution(literals);
            if (isFetch && signature != null) {
                Execution fetch = execution.orElseThrow();
                cursorChanged |= !signature.equals(computeSignature(fetch.columns()));
                // A client that sends a format for each column relies on the earlier description.
                if (cursorChanged && resultFormats.appliesToAnyCount()) {
                    Portal portal = new Portal(
                            fetch.action(),
                            new RowFormat(fetch.columns(), resultFormats, session.hasLocalTimeZone()),
                            errorMapper);
                    portal.requireDescription();
                    return portal;
                }
            }
            List<Column> columns = execution.map(this::describeBoundColumns).orElse(List.of());
            resultFormats.checkValueCount(columns.size());
            return new Portal(
                    execution.map(Execution::action).orElse(null),
                    new RowFormat(columns, resultFormats, session.hasLocalTimeZone()),
                    errorMapper);
        } catch (QueryException e) {
            throw errorMapper.apply(e);
        }
    }

    /** Is {@link #bindPortal} for a point lookup, and does not block. Returns null if the statement must be planned. */
    @SuppressWarnings("ReferenceEquality") // A lookup keeps its list while the columns are the same.
    @Nullable
    Portal tryBindLookup(FrontendMessage message) {
        Execution execution = lookup == null ? null : lookup.bindLiterals(readLiterals(message));
        if (execution == null) {
            return null;
        }
        if (execution.columns() != checkedLookupColumns) {
            checkSignature(execution.columns());
            checkedLookupColumns = execution.columns();
            reportedColumns = execution.columns();
        }
        FormatCodes resultFormats = FormatCodes.read(message);
        resultFormats.checkValueCount(execution.columns().size());
        return new Portal(
                execution.action(),
                new RowFormat(execution.columns(), resultFormats, session.hasLocalTimeZone()),
                UnaryOperator.identity());
    }

    /** Drivers cache the description, so every execution must have the wire types of the first. */
    private List<Column> describeBoundColumns(Execution execution) {
        List<Column> columns = execution.columns();
        List<Column> sampled = columns.isEmpty() || parameters.isEmpty() ? columns : deriveSampleColumns(columns);
        checkSignature(sampled);
        List<Column> expected = Objects.requireNonNullElse(reportedColumns, sampled);
        List<Column> reconciled = IntStream.range(0, columns.size())
                .mapToObj(index -> reconcileColumn(expected.get(index), columns.get(index)))
                .toList();
        reportedColumns = reconciled;
        return reconciled;
    }

    /** Returns {@code boundColumns} if a sample is invalid where the bound value is not. */
    private List<Column> deriveSampleColumns(List<Column> boundColumns) {
        try {
            List<Column> sampled = deriveColumns(listSamples());
            return sampled.size() == boundColumns.size() ? sampled : boundColumns;
        } catch (QueryException _) {
            return boundColumns;
        }
    }

    /** A value in the text format takes the type of its context, so {@code 3 * $1} is an INT or a DECIMAL. */
    private Column reconcileColumn(Column expected, Column actual) {
        WireType expectedType = WireType.ofColumn(expected.type());
        WireType actualType = WireType.ofColumn(actual.type());
        if (expectedType == actualType) {
            return actual;
        }
        boolean keepsValues = switch (expectedType) {
            case INT8, NUMERIC -> actual.type().isInteger();
            case TIMESTAMP -> actualType == WireType.DATE;
            case TEXT ->
                expected.type().kind() == actual.type().kind()
                        && actual.type().kind() == TypeKind.TIMESTAMP
                        && !actual.type().isTime();
            default -> false;
        };
        if (!keepsValues && reportedColumns != null) {
            throw new QueryException(
                    SqlState.DATATYPE_MISMATCH,
                    "the parameter values change column \"%s\" from %s to %s; CAST the parameter to the wider type"
                            .formatted(actual.name(), expected.type(), actual.type()));
        }
        return keepsValues ? expected : actual;
    }

    private List<String> readLiterals(FrontendMessage message) {
        FormatCodes formats = FormatCodes.read(message);
        int valueCount = message.readUnsignedShort();
        if (valueCount != parameters.size()) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%d parameter values were bound; the statement requires %d"
                            .formatted(valueCount, parameters.size()));
        }
        formats.checkValueCount(valueCount);
        List<String> literals = new ArrayList<>();
        for (BoundParameter parameter : parameters) {
            byte[] value = message.readValue();
            if (value == null) {
                literals.add(ParameterLiterals.NULL);
            } else if (formats.isBinary(literals.size())) {
                literals.add(ParameterLiterals.convertBinary(parameter.type(), value));
            } else {
                String text = FrontendMessage.decodeUtf8(value);
                // JDBC appends its local offset to a LocalDateTime, and relies on the declared type to discard it.
                boolean ignoresOffset = session.hasLocalTimeZone() && parameter.type() == WireType.TIMESTAMP;
                literals.add(ParameterLiterals.convertText(
                        parameter.textType(), ignoresOffset ? ParameterLiterals.removeOffset(text) : text));
            }
        }
        return literals;
    }

    private Optional<Execution> prepareExecution(List<String> literals) {
        List<Command> commands = session.parseCommands(template.bindLiterals(literals));
        if (commands.size() > 1) {
            throw new QueryException(
                    SqlState.SYNTAX_ERROR,
                    "a prepared statement contains %d commands; prepare each one separately"
                            .formatted(commands.size()));
        }
        return commands.stream().findFirst().map(Command::prepareExecution);
    }
}
