package io.bullpen.sql;

import io.bullpen.data.SqlState;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.lexer.Token;
import java.util.Objects;
import java.util.regex.Pattern;

/** Validates the {@code 'properties.*'} options of a stream on another Kafka cluster. */
final class ClientProperties {
    private static final String SERVERS_OPTION = StreamTable.PROPERTY_PREFIX + "bootstrap.servers";
    private static final Pattern SECRET_NAME = Pattern.compile(".*(password|passphrase|secret|jaas|keystore\\.key).*");
    private static final Pattern REFERENCE = Pattern.compile("\\$\\{(env:\\w+|file:[^:}]+:[^:}]+)}");

    private ClientProperties() {}

    static void validateOptions(OptionList options) {
        options.toMap().forEach((name, value) -> {
            Token token = Objects.requireNonNull(options.findToken(name));
            if (SECRET_NAME.matcher(name).matches() && !REFERENCE.matcher(value).matches()) {
                throw token.createError(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "option '%s' is a secret, which the catalog does not store; use '${file:PATH:KEY}' or '${env:NAME}'"
                                .formatted(name));
            }
            if (name.startsWith(StreamTable.PROPERTY_PREFIX) && options.findToken(SERVERS_OPTION) == null) {
                throw token.createError(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "option '%s' applies to another Kafka cluster; add '%s'".formatted(name, SERVERS_OPTION));
            }
        });
    }
}
