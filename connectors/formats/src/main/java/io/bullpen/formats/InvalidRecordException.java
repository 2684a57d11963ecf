package io.bullpen.formats;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;

/** Ends the decoding of a record. It is expected on bad input, so it has no stack trace. */
final class InvalidRecordException extends Exception {
    InvalidRecordException(String message) {
        super(message, null, false, false);
    }

    static InvalidRecordException ofRange(Object value, SqlType type) {
        return new InvalidRecordException(value + " is out of range for " + type);
    }

    String describeFor(Column column) {
        return "column \"" + column.name() + "\": " + getMessage();
    }
}
