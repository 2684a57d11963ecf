package io.bullpen.plan.table;

/** The names of the table options that supply schemas. */
public final class FormatOptions {
    public static final String AVRO_SCHEMA = "avro-schema";
    public static final String PROTOBUF_DESCRIPTOR_FILE = "protobuf-descriptor-file";
    public static final String PROTOBUF_MESSAGE = "protobuf-message";
    public static final String REGISTRY_URL = "schema-registry-url";

    /** Precedes the authentication and TLS properties of the registry's client. */
    public static final String REGISTRY_PREFIX = "schema-registry.";

    private FormatOptions() {}
}
