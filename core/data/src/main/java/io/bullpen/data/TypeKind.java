package io.bullpen.data;

/** The families of SQL types. Each names its 64-bit word in a {@link Vector} and its boxed Java class. */
public enum TypeKind {
    /** The word is 0 or 1; boxed as {@link Boolean}. */
    @Stored("BOOLEAN")
    BOOLEAN,
    /** The word is the sign-extended value; boxed as {@link Long}. */
    @Stored("INT")
    INT,
    /** The word is the value; boxed as {@link Long}. */
    @Stored("BIGINT")
    BIGINT,
    /** The word holds the IEEE 754 bits; boxed as {@link Double}. */
    @Stored("DOUBLE")
    DOUBLE,
    /** The word is the unscaled value, or its low half; boxed as a {@code BigDecimal} with the type's scale. */
    @Stored("DECIMAL")
    DECIMAL,
    /** The word is a {@link StringDictionary} code; boxed as {@link String}. */
    @Stored("VARCHAR")
    VARCHAR,
    /** The word counts nanoseconds since the Unix epoch at every precision, also for a DATE and a {@linkplain SqlType#ofTime TIME}; boxed as {@link Long}. */
    @Stored("TIMESTAMP")
    TIMESTAMP,
    /** The word counts nanoseconds; boxed as {@link Long}. Occurs in expressions, never as a column. */
    @Stored("INTERVAL")
    INTERVAL
}
