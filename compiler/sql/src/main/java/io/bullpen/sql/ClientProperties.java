package io.bullpen.sql;

import io.bullpen.data.SqlState;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.lexer.Token;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.kafka.common.config.ConfigDef;

/** Validates Kafka client properties, such as the {@code 'properties.*'} options of a stream on another cluster. */
public final class ClientProperties {
    private static final String SERVERS_OPTION = StreamTable.PROPERTY_PREFIX + "bootstrap.servers";
    private static final Pattern SECRET_NAME =
            Pattern.compile(".*(password|passphrase|secret|jaas|user\\.info|bearer\\.auth|keystore\\.key).*");
    private static final Pattern REFERENCE = Pattern.compile("\\$\\{(env:\\w+|file:[^:}]+:[^:}]+)}");

    private static final Pattern CONNECTION_PROPERTY = Pattern.compile(
            "(ssl|sasl|socket|metadata|metrics?|reconnect|retry)\\..+|config\\.providers.*|security\\.(protocol|providers)"
                    + "|bootstrap\\.servers|client\\.(id|rack|dns\\.lookup)|(request|default\\.api)\\.timeout\\.ms|retries"
                    + "|connections\\.max\\.idle\\.ms|(send|receive)\\.buffer\\.bytes|compression\\.type");

    private static final Map<String, ConfigDef.ConfigKey> SECURITY_PROPERTIES =
            new ConfigDef().withClientSslSupport().withClientSaslSupport().configKeys();

    private ClientProperties() {}

    /** Returns why {@code name} is refused, if it is. Kafka's client would ignore it. */
    public static Optional<String> findNameError(String name, Predicate<String> isSet) {
        if (name.matches("(ssl|sasl)\\..+") && !SECURITY_PROPERTIES.containsKey(name) && !hasPlugin(name, isSet)) {
            return Optional.of("Kafka property '%s' is unknown; correct its spelling, or remove it".formatted(name));
        }
        return CONNECTION_PROPERTY.matcher(name).matches()
                ? Optional.empty()
                : Optional.of(
                        "Kafka property '%s' would have no effect; keep only those of the connection, such as security.protocol, ssl.* and sasl.*"
                                .formatted(name));
    }

    static void validateOptions(OptionList options) {
        options.toMap().forEach((name, value) -> {
            Token token = Objects.requireNonNull(options.findToken(name));
            if (name.startsWith(StreamTable.PROPERTY_PREFIX)) {
                findNameError(
                                name.substring(StreamTable.PROPERTY_PREFIX.length()),
                                other -> options.findToken(StreamTable.PROPERTY_PREFIX + other) != null)
                        .ifPresent(message -> {
                            throw token.createError(SqlState.INVALID_PARAMETER_VALUE, message);
                        });
            }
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

    /** Returns true if a class is configured for the TLS or SASL layer of {@code name}. It may read properties of its own. */
    private static boolean hasPlugin(String name, Predicate<String> isSet) {
        String layer = name.substring(0, name.indexOf('.'));
        return SECURITY_PROPERTIES.values().stream()
                .anyMatch(
                        key -> key.type == ConfigDef.Type.CLASS && key.name.startsWith(layer) && isSet.test(key.name));
    }
}
