package io.bullpen.pgwire;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.Command;
import io.bullpen.session.Execution;
import io.bullpen.session.SqlSession;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The result of a Parse message. Binding substitutes literals, so any statement can take parameters. */
final class PreparedCommand {
    private final SqlSession session;
    private final SqlTemplate template;
    private final List<WireType> parameterTypes;

    PreparedCommand(SqlSession session, String sql, List<WireType> declaredTypes) {
        this.session = session;
        this.template = new SqlTemplate(sql);
        this.parameterTypes = new ArrayList<>(declaredTypes);
        int undeclaredCount = Math.max(0, template.getParameterCount() - declaredTypes.size());
        parameterTypes.addAll(Collections.nCopies(undeclaredCount, WireType.TEXT));
    }

    List<WireType> getParameterTypes() {
        return parameterTypes;
    }

    /** Returns the result columns, which depend on the types of the parameters and not on their values. */
    List<Column> describeColumns() {
        List<String> samples =
                parameterTypes.stream().map(ParameterLiterals::createSample).toList();
        try {
            return prepareExecution(samples).map(Execution::columns).orElse(List.of());
        } catch (QueryException e) {
            if (samples.isEmpty()) {
                throw e;
            }
            // A sample can be invalid where a value is not, as in TIMESTAMP $1. Bind reports any real error.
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
        if (columns.isEmpty() || parameterTypes.isEmpty()) {
            return columns;
        }
        List<Column> describedColumns = describeColumns();
        return describedColumns.isEmpty() ? columns : describedColumns;
    }

    private List<String> readLiterals(FrontendMessage message) {
        FormatCodes formats = FormatCodes.read(message);
        int valueCount = message.readUnsignedShort();
        if (valueCount != parameterTypes.size()) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%d parameter values were bound; the statement requires %d"
                            .formatted(valueCount, parameterTypes.size()));
        }
        formats.checkValueCount(valueCount);
        List<String> literals = new ArrayList<>();
        for (WireType type : parameterTypes) {
            byte[] value = message.readValue();
            if (value == null) {
                literals.add("NULL");
            } else if (formats.isBinary(literals.size())) {
                literals.add(ParameterLiterals.convertBinary(type, value));
            } else {
                literals.add(ParameterLiterals.convertText(type, FrontendMessage.decodeUtf8(value)));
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
