package io.bullpen.formats.protobuf;

import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.FieldType;
import io.bullpen.formats.FieldWriter;
import io.bullpen.formats.RecordFormat;
import io.bullpen.formats.RecordParser;
import io.bullpen.formats.SchemaCheck;
import io.bullpen.formats.Selection;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.FormatOptions;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** One Protobuf message per value, whose type comes from a descriptor file. */
public final class ProtobufFormat implements RecordFormat {
    private static final int MAX_FILE_BYTES = 16 << 20;

    @Override
    public DataFormat getName() {
        return DataFormat.PROTOBUF;
    }

    @Override
    public SchemaHistory loadSchemas(StreamTable table) {
        String name = table.options().getOrDefault(FormatOptions.PROTOBUF_DESCRIPTOR_FILE, "");
        try {
            Path file = Path.of(name);
            if (!file.isAbsolute() || !Files.isRegularFile(file) || Files.size(file) > MAX_FILE_BYTES) {
                throw createFileError(name, "give the absolute path of a file of at most 16 MiB on the coordinator");
            }
            String text = DescriptorSets.formatSet(FileDescriptorSet.parseFrom(Files.readAllBytes(file)));
            return SchemaHistory.ofSchema(
                    SchemaHistory.FILE_SCHEMA_ID,
                    new SchemaHistory.WriterSchema(DataFormat.PROTOBUF_CONFLUENT.getRegistryType(), text));
        } catch (InvalidProtocolBufferException _) {
            throw createFileError(name, "give the output of protoc --include_imports --descriptor_set_out");
        } catch (IOException | InvalidPathException e) {
            throw createFileError(name, e.toString());
        }
    }

    @Override
    public RecordParser createParser(StreamTable table, SchemaHistory history, Selection selection) {
        return SchemaCheck.resolveDeclaredSchema(
                table,
                history,
                FormatOptions.PROTOBUF_DESCRIPTOR_FILE,
                (check, lenient) -> new ProtobufResolver(check, lenient)
                        .createParser(findMessage(table, history, lenient), selection));
    }

    @Override
    public FieldType describeSchema(StreamTable table, SchemaHistory history, ByteSlice sampleValue) {
        return ProtobufFieldTypes.describeMessage(findMessage(table, history, /* lenient= */ false), List.of());
    }

    @Override
    public RecordParser createResultParser(List<FieldReader> readers) {
        Descriptor message = ResultMessages.createDescriptor(
                readers.stream().map(FieldReader::getColumn).toList());
        return new ProtobufResolver(new SchemaCheck(), /* lenient= */ false)
                .createParser(
                        message,
                        new Selection.Members(message.getFields().stream()
                                .map(field -> new Selection.Member(
                                        new PathStep.Member(field.getName(), true),
                                        new Selection.Value(readers.get(field.getIndex()))))
                                .toList()));
    }

    @Override
    public FieldWriter createWriter(Column column, int index) {
        return new ProtobufFieldWriter(column, index);
    }

    @Override
    public String formatResultSchema(String name, List<Column> columns) {
        return ResultMessages.formatSchema(name, columns);
    }

    /** Returns the type that {@code 'protobuf-message'} names, or else the only one of the last file. */
    private static Descriptor findMessage(StreamTable table, SchemaHistory history, boolean lenient) {
        List<FileDescriptor> files = DescriptorSets.parseSet(
                Objects.requireNonNull(history.schemas().get(SchemaHistory.FILE_SCHEMA_ID))
                        .text(),
                lenient);
        List<Descriptor> ownTypes =
                files.isEmpty() ? List.of() : files.getLast().getMessageTypes();
        String name = table.options().get(FormatOptions.PROTOBUF_MESSAGE);
        List<Descriptor> matches = name == null
                ? ownTypes
                : files.stream()
                        .flatMap(file -> file.getMessageTypes().stream())
                        .flatMap(ProtobufFormat::streamNestedTypes)
                        .filter(message -> message.getFullName().equals(name)
                                || message.getName().equals(name))
                        .toList();
        if (matches.size() != 1) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "option '%s' must name one message of the descriptor file, which defines %s"
                            .formatted(
                                    FormatOptions.PROTOBUF_MESSAGE,
                                    ownTypes.stream()
                                            .map(Descriptor::getFullName)
                                            .toList()));
        }
        return matches.getFirst();
    }

    private static Stream<Descriptor> streamNestedTypes(Descriptor message) {
        return Stream.concat(
                Stream.of(message), message.getNestedTypes().stream().flatMap(ProtobufFormat::streamNestedTypes));
    }

    private static QueryException createFileError(String name, String correction) {
        return new QueryException(
                SqlState.INVALID_PARAMETER_VALUE,
                "option '%s' cannot be '%s'; %s".formatted(FormatOptions.PROTOBUF_DESCRIPTOR_FILE, name, correction));
    }
}
