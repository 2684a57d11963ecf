package io.bullpen.sql;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.FormatOptions;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Validates the options of a stream that supply schemas. */
final class SchemaOptions {
    private static final List<String> FORMAT_SPECIFIC_NAMES = Arrays.stream(DataFormat.values())
            .flatMap(format -> format.listOptionNames().stream())
            .toList();

    static final List<String> NAMES = Stream.concat(
                    FORMAT_SPECIFIC_NAMES.stream(),
                    Stream.of(FormatOptions.REGISTRY_URL, FormatOptions.REGISTRY_PREFIX + "*"))
            .toList();

    private static final List<String> AUTHENTICATION_PROPERTIES = List.of("basic.auth.user.info", "bearer.auth.token");
    private static final List<String> TLS_PROPERTIES = List.of(
            "ssl.truststore.location",
            "ssl.truststore.type",
            "ssl.truststore.password",
            "ssl.keystore.location",
            "ssl.keystore.type",
            "ssl.keystore.password",
            "ssl.key.password");

    private SchemaOptions() {}

    static void validateOptions(OptionList options, DataFormat format) {
        String urls = findRegistryUrls(options);
        String required = format.usesRegistry()
                ? FormatOptions.REGISTRY_URL
                : format == DataFormat.PROTOBUF ? FormatOptions.PROTOBUF_DESCRIPTOR_FILE : "format";
        if (options.findToken(required) == null) {
            throw createError(
                    options, "format", "format '%s' needs the option '%s'".formatted(format.getSqlName(), required));
        }
        for (String name : options.toMap().keySet()) {
            if (FORMAT_SPECIFIC_NAMES.contains(name)
                    && !format.listOptionNames().contains(name)) {
                throw createError(
                        options,
                        name,
                        "format '%s' has no option '%s'; remove it, or change 'format'"
                                .formatted(format.getSqlName(), name));
            }
            if (name.startsWith(FormatOptions.REGISTRY_PREFIX)) {
                validateProperty(options, name, urls);
            }
        }
    }

    /** The error does not quote the value, which may contain a password. */
    private static String findRegistryUrls(OptionList options) {
        String urls = options.toMap().get(FormatOptions.REGISTRY_URL);
        if (urls != null && !Arrays.stream(urls.split(" *, *", -1)).allMatch(SchemaOptions::isRegistryUrl)) {
            throw createError(
                    options,
                    FormatOptions.REGISTRY_URL,
                    "option '%s' takes URLs such as 'https://registry:8081', without credentials; those belong in '%s%s'"
                            .formatted(
                                    FormatOptions.REGISTRY_URL,
                                    FormatOptions.REGISTRY_PREFIX,
                                    AUTHENTICATION_PROPERTIES.getFirst()));
        }
        return Objects.requireNonNullElse(urls, "");
    }

    private static boolean isRegistryUrl(String url) {
        try {
            return url.matches("https?://[^@?#]+") && new URI(url).getHost() != null;
        } catch (URISyntaxException _) {
            return false;
        }
    }

    private static void validateProperty(OptionList options, String name, String urls) {
        String property = name.substring(FormatOptions.REGISTRY_PREFIX.length());
        boolean tls = TLS_PROPERTIES.contains(property);
        if (!tls && !AUTHENTICATION_PROPERTIES.contains(property)) {
            throw createError(
                    options,
                    name,
                    "option '%s' is unknown; after '%s', use one of %s or %s"
                            .formatted(name, FormatOptions.REGISTRY_PREFIX, AUTHENTICATION_PROPERTIES, TLS_PROPERTIES));
        }
        if (!urls.contains(tls ? "https://" : "://")) {
            throw createError(
                    options,
                    name,
                    "option '%s' needs a '%s'%s".formatted(name, FormatOptions.REGISTRY_URL, tls ? " with https" : ""));
        }
        if (AUTHENTICATION_PROPERTIES.stream()
                .allMatch(each -> options.findToken(FormatOptions.REGISTRY_PREFIX + each) != null)) {
            throw createError(
                    options,
                    name,
                    "the registry takes one of %s; remove the other".formatted(AUTHENTICATION_PROPERTIES));
        }
    }

    private static QueryException createError(OptionList options, String name, String message) {
        return Objects.requireNonNull(options.findToken(name)).createError(SqlState.INVALID_PARAMETER_VALUE, message);
    }
}
