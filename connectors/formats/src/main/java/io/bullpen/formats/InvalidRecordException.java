package io.bullpen.formats;

import io.bullpen.data.SqlType;

/** Ends the decoding of a record. It is expected on bad input, so it has no stack trace. */
public final class InvalidRecordException extends Exception {
    public InvalidRecordException(String message) {
        super(message, null, false, false);
    }

    public static InvalidRecordException ofRange(Object value, SqlType type) {
        return new InvalidRecordException(value + " is out of range for " + type);
    }

    /** Fails a record of a {@link RecordScan}, which discards the reason. */
    public static InvalidRecordException ofOtherLayout() {
        return new InvalidRecordException("the record has another layout");
    }

    /** Returns {@code index + byteCount}, which must be in {@code [index, end]}. */
    public static int checkLength(int index, int end, long byteCount) throws InvalidRecordException {
        if (byteCount < 0 || byteCount > end - index) {
            throw new InvalidRecordException("expected " + byteCount + " bytes, but " + (end - index) + " remain");
        }
        return index + (int) byteCount;
    }

    /** Returns this problem as one of {@code subject}, such as {@code column "price"}. */
    public InvalidRecordException addSubject(String subject) {
        return new InvalidRecordException(subject + ": " + getMessage());
    }
}
