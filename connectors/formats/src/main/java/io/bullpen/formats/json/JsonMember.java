package io.bullpen.formats.json;

import io.bullpen.data.Hashing;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.Selection;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A selected member of a JSON object, with what the current object has supplied for it so far. */
final class JsonMember {
    /** How well the names seen so far match, in ascending order. */
    private static final byte MISSING = 0;

    private static final byte OTHER_CASE = 1;
    private static final byte AMBIGUOUS = 2;
    private static final byte EXACT = 3;

    private final Selection.Member member;
    private final JsonValueReader reader;
    private final long exactNameHash;
    private byte match;
    private long matchedNameHash;
    private @Nullable InvalidRecordException problem;

    JsonMember(Selection.Member member, JsonValueReader reader) {
        this.member = member;
        this.reader = reader;
        byte[] name = member.step().name().getBytes(StandardCharsets.UTF_8);
        exactNameHash = Hashing.hashBytes(name, 0, name.length);
    }

    void beginObject() {
        match = MISSING;
    }

    /** Reads the next value, whose name equals this member's apart from case, unless the name does not qualify. */
    void offerValue(long nameHash, int row) throws InvalidRecordException {
        if (nameHash == exactNameHash) {
            match = EXACT;
        } else if (member.step().exact() || match >= AMBIGUOUS) {
            return;
        } else {
            match = match == OTHER_CASE && nameHash != matchedNameHash ? AMBIGUOUS : OTHER_CASE;
            matchedNameHash = nameHash;
        }
        problem = reader.readValue(row);
    }

    /** Is {@link JsonValueReader#tryReadScalar} for the value of a name, which must equal this member's exactly. */
    int tryReadScalar(long nameHash, byte[] source, int start, int end, int row) {
        if (nameHash != exactNameHash) {
            return -1;
        }
        match = EXACT;
        problem = null;
        return reader.tryReadScalar(source, start, end, row);
    }

    /** Returns the problem of the value that counts, if any. */
    @Nullable
    InvalidRecordException finishObject(int row) {
        return switch (match) {
            case MISSING -> reader.storeNulls(row);
            case AMBIGUOUS -> member.createAmbiguityError();
            default -> problem;
        };
    }
}
