package io.bullpen.formats.protobuf;

import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.formats.FieldType;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.PrefixedParser;
import io.bullpen.formats.RecordParser;
import io.bullpen.formats.SchemaCheck;
import io.bullpen.formats.Selection;
import io.bullpen.formats.confluent.ConfluentFormat;
import io.bullpen.plan.table.DataFormat;
import java.util.Arrays;
import java.util.Base64;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;

/**
 * Protobuf messages whose files are in a schema registry. The body starts with the path to the message's type in its
 * file, as zigzag varints. The empty path stands for the first type.
 *
 * <pre>
 * | path length | index in the file | index in that message | ... | message |
 * </pre>
 */
public final class ProtobufConfluentFormat extends ConfluentFormat {
    public ProtobufConfluentFormat() {
        super(new ProtobufFormat());
    }

    @Override
    public DataFormat getName() {
        return DataFormat.PROTOBUF_CONFLUENT;
    }

    @Override
    public byte[] createHeader(int schemaId) {
        byte[] header = super.createHeader(schemaId);
        return Arrays.copyOf(header, header.length + 1);
    }

    @Override
    protected String getSchemaQuery() {
        return "?format=serialized";
    }

    @Override
    protected String linkSchema(SequencedMap<String, String> texts) {
        FileDescriptorSet.Builder set = FileDescriptorSet.newBuilder();
        try {
            for (Map.Entry<String, String> file : texts.entrySet()) {
                set.addFileBuilder()
                        .mergeFrom(Base64.getDecoder().decode(file.getValue()))
                        .setName(file.getKey());
            }
        } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the schema registry returned no Protobuf descriptor; upgrade it to a version that supports format=serialized");
        }
        String text = DescriptorSets.formatSet(set.build());
        var _ = DescriptorSets.parseSet(text);
        return text;
    }

    @Override
    protected RecordParser createBodyParser(String schema, Selection selection, boolean lenient) {
        List<Descriptor> types =
                DescriptorSets.parseSet(schema, lenient).getLast().getMessageTypes();
        IdentityHashMap<Descriptor, RecordParser> parsers = new IdentityHashMap<>();
        Function<Descriptor, RecordParser> parserFactory =
                message -> new ProtobufResolver(new SchemaCheck(), lenient).createParser(message, selection);
        WireCursor path = new WireCursor();
        return new PrefixedParser() {
            @Override
            protected RecordParser selectParser(byte[] source, int start, int end) throws InvalidRecordException {
                path.openRange(source, WireCursor.toRange(start, end));
                Descriptor message = readMessageType(path, types);
                if (message.getOptions().getMapEntry() && !lenient) {
                    throw new InvalidRecordException("the message index selects %s, which is the entry type of a map"
                            .formatted(message.getFullName()));
                }
                bodyStart = path.getIndex();
                return parsers.computeIfAbsent(message, parserFactory);
            }
        };
    }

    @Override
    protected FieldType describeBody(String schema, ByteSlice body) throws InvalidRecordException {
        WireCursor path = new WireCursor();
        path.openRange(body.array(), WireCursor.toRange(body.offset(), body.offset() + body.length()));
        return ProtobufFieldTypes.describeMessage(
                readMessageType(path, DescriptorSets.parseSet(schema).getLast().getMessageTypes()), List.of());
    }

    private static Descriptor readMessageType(WireCursor path, List<Descriptor> types) throws InvalidRecordException {
        long length = path.readShortVarint();
        Descriptor message = selectType(types, length == 0 ? 0 : path.readShortVarint());
        for (long remaining = ByteReader.decodeZigzag(length); remaining > 1; remaining--) {
            message = selectType(message.getNestedTypes(), path.readShortVarint());
        }
        return message;
    }

    private static Descriptor selectType(List<Descriptor> types, long zigzagIndex) throws InvalidRecordException {
        long index = ByteReader.decodeZigzag(zigzagIndex);
        if (index < 0 || index >= types.size()) {
            throw new InvalidRecordException("the schema has no message type with index " + index);
        }
        return types.get((int) index);
    }
}
