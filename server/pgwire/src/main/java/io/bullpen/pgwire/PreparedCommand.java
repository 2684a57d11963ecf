package io.bullpen.pgwire;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.TypeKind;
import io.bullpen.session.Command;
import io.bullpen.session.Execution;
import io.bullpen.session.SqlSession;
import io.bullpen.session.value.WireType;
import io.bullpen.sql.InferredParameter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The result of a Parse message. Binding substitutes literals, so any statement can take parameters. */
final class PreparedCommand {
    private final SqlSession session;
    private final SqlTemplate template;
    private final List<BoundParameter> parameters = new ArrayList<>();

    /** True if the client has received the result columns, and will decode every execution's rows by them. */
    private boolean described;

    PreparedCommand(SqlSession session, String sql, List<WireType> declaredTypes) {
        this.session = session;
        this.template = new SqlTemplate(sql);
        List<InferredParameter> inferred = template.getParameterCount() == 0 ? List.of() : session.inferParameters(sql);
        for (int index = 0; index < Math.max(declaredTypes.size(), inferred.size()); index++) {
            parameters.add(BoundParameter.of(
                    index < declaredTypes.size() ? declaredTypes.get(index) : WireType.UNKNOWN,
                    index < inferred.size() ? inferred.get(index) : InferredParameter.TEXT));
        }
    }

    List<WireType> getParameterTypes() {
        return parameters.stream().map(BoundParameter::type).toList();
    }

    /** Returns the result columns for a Describe message. */
    List<Column> describeColumns() {
        described = true;
        return deriveColumns();
    }

    private List<Column> deriveColumns() {
        List<String> samples = parameters.stream().map(BoundParameter::sample).toList();
        try {
            return prepareExecution(samples).map(Execution::columns).orElse(List.of());
        } catch (QueryException e) {
            if (samples.isEmpty()) {
                throw e;
            }
            // A sample can be invalid where a value is not, as in a window size. Bind reports any real error.
            return List.of();
        }
    }

    /** Creates a portal from the parameter formats, values and result formats of a Bind message. */
    Portal bindPortal(FrontendMessage message) {
        List<String> literals = readLiterals(message);
        FormatCodes resultFormats = FormatCodes.read(message);
        UnaryOperator<QueryException> errorMapper = error -> template.relocateError(error, literals);
        try {
            Optional<Execution> execution = prepareExecution(literals);
            List<Column> columns = execution.map(this::describeBoundColumns).orElse(List.of());
            resultFormats.checkValueCount(columns.size());
            return new Portal(
                    execution.map(Execution::action).orElse(null), new RowFormat(columns, resultFormats), errorMapper);
        } catch (QueryException e) {
            throw errorMapper.apply(e);
        }
    }

    /** Drivers cache the description, so an int8 parameter must stay int8 although the literal 5 is an INT. */
    private List<Column> describeBoundColumns(Execution execution) {
        List<Column> columns = execution.columns();
        if (columns.isEmpty() || parameters.isEmpty()) {
            return columns;
        }
        List<Column> expected = deriveColumns();
        return expected.size() != columns.size()
                ? columns
                : IntStream.range(0, columns.size())
                        .mapToObj(index -> reconcileColumn(expected.get(index), columns.get(index)))
                        .toList();
    }

    private Column reconcileColumn(Column expected, Column actual) {
        WireType expectedType = WireType.ofColumn(expected.type());
        WireType actualType = WireType.ofColumn(actual.type());
        if (expectedType == actualType) {
            return actual;
        }
        boolean losesDigits = switch (expectedType) {
            case INT4, INT8 -> actualType == WireType.INT8 || actualType == WireType.NUMERIC;
            case DATE -> actual.type().kind() == TypeKind.TIMESTAMP;
            default -> false;
        };
        if (losesDigits && described) {
            throw new QueryException(
                    SqlState.DATATYPE_MISMATCH,
                    "the parameter values change column \"%s\" from %s to %s; CAST the parameter to the wider type"
                            .formatted(actual.name(), expected.type(), actual.type()));
        }
        return losesDigits ? actual : expected;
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
                literals.add("NULL");
            } else if (formats.isBinary(literals.size())) {
                literals.add(ParameterLiterals.convertBinary(parameter.type(), value));
            } else {
                literals.add(ParameterLiterals.convertText(parameter.textType(), FrontendMessage.decodeUtf8(value)));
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
