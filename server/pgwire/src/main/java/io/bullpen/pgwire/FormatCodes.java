package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.util.Collections;
import java.util.List;

/** Whether each value is text (0) or binary (1). No code means text, and a single code applies to every value. */
record FormatCodes(List<Integer> codes) {
    static final FormatCodes TEXT = new FormatCodes(List.of());

    static FormatCodes read(FrontendMessage message) {
        return new FormatCodes(message.readList(_ -> message.readUnsignedShort()));
    }

    void checkValueCount(int valueCount) {
        if ((codes.size() > 1 && codes.size() != valueCount) || (!codes.isEmpty() && Collections.max(codes) > 1)) {
            throw new QueryException(
                    SqlState.PROTOCOL_VIOLATION, "invalid format codes %s for %d values".formatted(codes, valueCount));
        }
    }

    boolean isBinary(int index) {
        return !codes.isEmpty() && codes.get(codes.size() == 1 ? 0 : index) == 1;
    }

    boolean appliesToAnyCount() {
        return codes.size() <= 1;
    }
}
