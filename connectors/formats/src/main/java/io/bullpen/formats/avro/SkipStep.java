package io.bullpen.formats.avro;

import static io.bullpen.formats.InvalidRecordException.checkLength;

import io.bullpen.formats.BinaryKernels;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.RecordScan;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.avro.Schema;

/** Skips a value that no column reads. It validates only what determines the value's length. */
public final class SkipStep extends AvroStep {
    /** Bounds the stack that a recursive schema needs. */
    private static final int MAX_DEPTH = 100;

    private final Schema schema;
    private final int depth;
    private final boolean lenient;
    private final IdentityHashMap<Schema, Boolean> emptinessByRecord = new IdentityHashMap<>();

    /** {@code depth} records, arrays and maps enclose the value. */
    SkipStep(Schema schema, int depth, boolean lenient) {
        this.lenient = lenient;
        this.schema = schema;
        this.depth = depth;
    }

    @Override
    public String getMethodName() {
        return switch (schema.getType()) {
            case INT, LONG, ENUM -> "skipVarint";
            case STRING, BYTES -> "skipBytes";
            default -> "readValue";
        };
    }

    @Override
    public InvalidRecordException describeProblem(InvalidRecordException cause) {
        return cause.addSubject("a field of type " + schema.getName());
    }

    @Override
    protected RecordScan.Kernel createKernel() {
        return switch (getMethodName()) {
            case "skipVarint" -> BinaryKernels.createVarintSkipper();
            case "skipBytes" -> BinaryKernels.createBytesSkipper();
            default -> RecordScan.Kernel.NONE;
        };
    }

    public int skipVarint(byte[] source, int index, int end, int row) throws InvalidRecordException {
        return skipLong(source, index, end);
    }

    public int skipBytes(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int start = skipLong(source, index, end);
        return checkLength(start, end, decodeLong(source, index, start));
    }

    public int readValue(byte[] source, int index, int end, int row) throws InvalidRecordException {
        return skipValue(schema, source, index, end, depth);
    }

    /** Returns true if the value has no bytes, which the lenient rules never assume. */
    boolean isEmpty() {
        return isEmpty(schema);
    }

    private boolean isEmpty(Schema type) {
        return !lenient
                && switch (type.getType()) {
                    case NULL -> true;
                    case FIXED -> type.getFixedSize() == 0;
                    case RECORD -> isEmptyRecord(type);
                    default -> false;
                };
    }

    private boolean isEmptyRecord(Schema record) {
        // The provisional entry ends the recursion of a record that contains itself.
        Boolean empty = emptinessByRecord.putIfAbsent(record, false);
        if (empty == null) {
            empty = record.getFields().stream().allMatch(field -> isEmpty(field.schema()));
            emptinessByRecord.put(record, empty);
        }
        return empty;
    }

    private int skipValue(Schema type, byte[] source, int index, int end, int level) throws InvalidRecordException {
        if (level > MAX_DEPTH) {
            throw new InvalidRecordException("the value has more than " + MAX_DEPTH + " levels of nesting");
        }
        return switch (type.getType()) {
            case NULL -> index;
            case BOOLEAN -> checkLength(index, end, 1);
            case FLOAT -> checkLength(index, end, Float.BYTES);
            case DOUBLE -> checkLength(index, end, Double.BYTES);
            case FIXED -> checkLength(index, end, type.getFixedSize());
            case INT, LONG, ENUM -> skipLong(source, index, end);
            case STRING, BYTES -> skipBytes(source, index, end, 0);
            case UNION -> {
                int next = skipLong(source, index, end);
                List<Schema> branches = type.getTypes();
                yield skipValue(
                        branches.get(decodeIndex(source, index, next, branches.size())), source, next, end, level);
            }
            case RECORD -> {
                int next = index;
                for (Schema.Field field : type.getFields()) {
                    next = skipValue(field.schema(), source, next, end, level + 1);
                }
                yield next;
            }
            case ARRAY, MAP -> skipItems(type, source, index, end, level + 1);
        };
    }

    private int skipItems(Schema type, byte[] source, int index, int end, int level) throws InvalidRecordException {
        BlockCursor items =
                new BlockCursor(index, type.getType() == Schema.Type.ARRAY && isEmpty(type.getElementType()), 0);
        while (items.findItem(source, end)) {
            items.index = type.getType() == Schema.Type.ARRAY
                    ? skipValue(type.getElementType(), source, items.index, end, level)
                    : skipValue(type.getValueType(), source, skipBytes(source, items.index, end, 0), end, level);
        }
        return items.index;
    }
}
