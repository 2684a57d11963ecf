package io.bullpen.formats;

import io.bullpen.data.TypeKind;

/** The kinds of scalar that a schema can declare, and the columns that each can fill. */
public enum ScalarKind {
    BOOLEAN,
    INTEGER,
    FLOATING_POINT,
    DECIMAL,
    TEXT,
    TIMESTAMP;

    public boolean canFill(TypeKind column) {
        return switch (column) {
            case BOOLEAN -> this == BOOLEAN;
            case INT, BIGINT, INTERVAL -> this == INTEGER || this == TEXT;
            case DOUBLE, DECIMAL -> this != BOOLEAN && this != TIMESTAMP;
            case VARCHAR -> this == TEXT;
            case TIMESTAMP -> this != BOOLEAN && this != DECIMAL;
        };
    }
}
