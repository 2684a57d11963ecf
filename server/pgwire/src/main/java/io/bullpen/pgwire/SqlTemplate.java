package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.StatementMemory;
import io.bullpen.session.value.WireType;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.lexer.Token;
import java.util.List;
import java.util.Set;

/** SQL text with the placeholders {@code $1}, {@code $2}, ... */
final class SqlTemplate {
    private static final int MAX_BOUND_CHARS = 32 << 20;
    /** {@link SqlScript#bindParameters} puts a space on each side of a literal. */
    private static final int PADDING_CHARS = 2;

    private final String sql;
    private final List<Token> placeholders;
    private final Set<Token> literalPlaceholders;
    private final List<WireType> parameterTypes;

    SqlTemplate(String sql, List<WireType> parameterTypes) {
        this.sql = sql;
        this.placeholders = SqlScript.findParameters(sql);
        this.literalPlaceholders = SqlScript.findLiteralParameters(sql);
        this.parameterTypes = parameterTypes;
    }

    long estimateRetainedBytes() {
        return (long) Character.BYTES * sql.length()
                + StatementMemory.BYTES_PER_TOKEN
                        * (placeholders.size() + literalPlaceholders.size() + parameterTypes.size());
    }

    /** Returns an upper bound on the length of {@link #bindLiterals}. */
    long computeBoundLength(List<String> literals) {
        return sql.length()
                + placeholders.stream()
                        .mapToLong(placeholder -> getBoundLength(placeholder, literals))
                        .sum();
    }

    String bindLiterals(List<String> literals) {
        if (computeBoundLength(literals) > MAX_BOUND_CHARS) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the parameter values of the statement exceed %d characters".formatted(MAX_BOUND_CHARS));
        }
        return SqlScript.bindParameters(sql, placeholder -> formatValue(placeholder, literals));
    }

    /** Converts the position of {@code error} from the result of {@link #bindLiterals} to the client's text. */
    QueryException relocateError(QueryException error, List<String> literals) {
        int index = error.getPosition() - 1;
        for (Token placeholder : placeholders) {
            int literalEnd = placeholder.start() + getBoundLength(placeholder, literals);
            if (index < literalEnd) {
                index = Math.min(index, placeholder.start());
                break;
            }
            index -= literalEnd - placeholder.end();
        }
        return new QueryException(error.getState(), String.valueOf(error.getMessage()), index + 1);
    }

    private int getBoundLength(Token placeholder, List<String> literals) {
        return formatValue(placeholder, literals).length() + PADDING_CHARS;
    }

    private String formatValue(Token placeholder, List<String> literals) {
        int index = SqlScript.parseParameterNumber(placeholder) - 1;
        return literalPlaceholders.contains(placeholder)
                ? literals.get(index)
                : ParameterLiterals.formatOperand(parameterTypes.get(index), literals.get(index));
    }
}
