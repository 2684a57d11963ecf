package io.bullpen.formats.json;

import io.bullpen.data.Hashing;
import io.bullpen.data.TypeKind;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.RecordScan;
import io.bullpen.formats.Selection;
import io.bullpen.formats.TextKernels;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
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

    /** The reader of the column, if the member is a column that takes strings. */
    private final @Nullable FieldReader scalarReader;

    private final boolean takesNumbers;
    private final boolean ignoresCase;

    /** The distance between the quotes of the last string if that was a timestamp in UTC, and otherwise 0. */
    private int lastTimestampLength;

    private byte match;
    private long matchedNameHash;
    private @Nullable InvalidRecordException problem;

    JsonMember(Selection.Member member, JsonValueReader reader) {
        this.member = member;
        this.reader = reader;

        FieldReader firstReader = member.selection().listReaders().getFirst();
        TypeKind kind = firstReader.getColumn().type().kind();
        scalarReader = member.selection() instanceof Selection.Value && kind != TypeKind.BOOLEAN ? firstReader : null;
        takesNumbers = kind != TypeKind.VARCHAR;
        ignoresCase = firstReader.isLegacy();
        byte[] name = member.step().name().getBytes(StandardCharsets.UTF_8);
        exactNameHash = Hashing.hashBytes(name, 0, name.length);
    }

    void beginObject() {
        match = MISSING;
    }

    /** Reads the next value, whose name equals this member's apart from case, unless the name does not qualify. */
    void offerValue(long nameHash, int row) throws InvalidRecordException {
        if (nameHash == exactNameHash || ignoresCase) {
            match = EXACT;
        } else if (member.step().exact() || match >= AMBIGUOUS) {
            return;
        } else {
            match = match == OTHER_CASE && nameHash != matchedNameHash ? AMBIGUOUS : OTHER_CASE;
            matchedNameHash = nameHash;
        }
        problem = reader.readValue(row);
    }

    /** Returns true if {@link #offerValue} reads the first value with this name. */
    boolean acceptsName(long nameHash) {
        return nameHash == exactNameHash || ignoresCase || !member.step().exact();
    }

    /** Adds the value inside {@code depth} containers that starts with {@code firstByte}, as this member's only one. */
    void describeValue(JsonLayout layout, int depth, byte firstByte) throws InvalidRecordException {
        if (scalarReader != null) {
            layout.addValue(
                    depth, TextKernels.createValueKernel(scalarReader, firstByte), (source, start, end, row) -> {
                        int next = tryReadScalar(source, start, end, row);
                        return next >= 0 ? next : reader.parseField(source, start, end, row);
                    });
        } else if (member.selection() instanceof Selection.Value(FieldReader column)) {
            layout.addValue(depth, TextKernels.createValueKernel(column, firstByte), reader::parseField);
        } else if (!reader.tryDescribeObject(layout)) {
            layout.addValue(depth, RecordScan.Kernel.NONE, reader::parseField);
        }
    }

    void describeAbsence(JsonLayout layout) {
        layout.addField(RecordScan.Kernel.NONE, reader::parseMissingField);
    }

    boolean isScalarNamed(long nameHash) {
        return scalarReader != null && nameHash == exactNameHash;
    }

    /**
     * Stores the number or the unescaped ASCII string at {@code start} without the scanner, and returns the index after
     * it. Returns -1 for any other value or a problem, which {@link #offerValue} then has to read. The member must be a column
     * that takes strings.
     */
    int tryReadScalar(byte[] source, int start, int end, int row) {
        FieldReader target = Objects.requireNonNull(scalarReader);
        match = EXACT;
        problem = null;
        target.clearNull(row);
        try {
            if (start == end || source[start] != '"') {
                return takesNumbers ? target.tryStoreNumber(source, start, end, row) : -1;
            }
            int textEnd = start + lastTimestampLength;
            if (textEnd < end && textEnd > start && source[textEnd] == '"' && source[textEnd - 1] == 'Z') {
                // The parser rejects a quote or an escape in the text.
                target.storeTimestamp(source, start + 1, textEnd, row);
                return textEnd + 1;
            }
            return tryReadString(target, source, start, end, row);
        } catch (InvalidRecordException _) {
            return -1;
        }
    }

    private int tryReadString(FieldReader target, byte[] source, int start, int end, int row)
            throws InvalidRecordException {
        int textEnd = JsonScanner.skipAsciiText(source, start + 1, end);
        if (textEnd == end || source[textEnd] != '"') {
            return -1;
        }
        if (takesNumbers) {
            target.storeText(source, start + 1, textEnd, row);
            lastTimestampLength = source[textEnd - 1] == 'Z' ? textEnd - start : 0;
        } else {
            target.storeString(source, start + 1, textEnd, row);
        }
        return textEnd + 1;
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
