package io.bullpen.plan.table;

import io.bullpen.data.Stored;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The encoding of record values. */
public enum DataFormat {
    @Stored("JSON")
    JSON(null),
    @Stored("AVRO")
    AVRO(null, FormatOptions.AVRO_SCHEMA),
    @Stored("PROTOBUF")
    PROTOBUF(null, FormatOptions.PROTOBUF_DESCRIPTOR_FILE, FormatOptions.PROTOBUF_MESSAGE),
    @Stored("AVRO_CONFLUENT")
    AVRO_CONFLUENT("AVRO"),
    @Stored("PROTOBUF_CONFLUENT")
    PROTOBUF_CONFLUENT("PROTOBUF");

    private final @Nullable String registryType;

    @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
    private final List<String> optionNames;

    DataFormat(@Nullable String registryType, String... optionNames) {
        this.registryType = registryType;
        this.optionNames = List.of(optionNames);
    }

    /** Returns the value of the option {@code 'format'}. */
    public String getSqlName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Returns the table options that only this format has. */
    public List<String> listOptionNames() {
        return optionNames;
    }

    /** Returns true if each record names its schema by an ID in a schema registry. */
    public boolean usesRegistry() {
        return registryType != null;
    }

    /** Returns the registry's {@code schemaType}. Requires {@link #usesRegistry}. */
    public String getRegistryType() {
        return Objects.requireNonNull(registryType);
    }
}
