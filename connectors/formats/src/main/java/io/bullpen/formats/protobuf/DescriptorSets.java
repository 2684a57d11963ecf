package io.bullpen.formats.protobuf;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts between descriptors and their stored form, a {@code FileDescriptorSet} in base64. */
final class DescriptorSets {
    private DescriptorSets() {}

    static String formatSet(FileDescriptorSet set) {
        FileDescriptorSet.Builder compact = set.toBuilder();
        compact.getFileBuilderList().forEach(FileDescriptorProto.Builder::clearSourceCodeInfo);
        return Base64.getEncoder().encodeToString(compact.build().toByteArray());
    }

    /** Returns the files, each after those that it imports. A type from an omitted file that is not standard is a placeholder. */
    static List<FileDescriptor> parseSet(String text) {
        return linkFiles(text, StandardFiles.ALL);
    }

    /** By the {@code lenient} rules, a standard type is a placeholder too. They decided no record of a set that is then invalid. */
    static List<FileDescriptor> parseSet(String text, boolean lenient) {
        try {
            return lenient ? linkFiles(text, List.of()) : parseSet(text);
        } catch (QueryException _) {
            return parseSet(text);
        }
    }

    private static List<FileDescriptor> linkFiles(String text, List<FileDescriptor> defaultFiles) {
        Map<String, FileDescriptor> defaultsByName =
                defaultFiles.stream().collect(Collectors.toMap(FileDescriptor::getName, file -> file));
        SequencedMap<String, FileDescriptor> files = new LinkedHashMap<>();
        try {
            for (FileDescriptorProto file : FileDescriptorSet.parseFrom(
                            Base64.getDecoder().decode(text))
                    .getFileList()) {
                for (String name : file.getDependencyList()) {
                    if (!files.containsKey(name) && !name.startsWith("google/") && !name.startsWith("confluent/")) {
                        throw createError("it lacks the imported file " + name + "; run protoc with --include_imports");
                    }
                }
                FileDescriptor[] imports = file.getDependencyList().stream()
                        .map(name -> files.getOrDefault(name, defaultsByName.get(name)))
                        .filter(Objects::nonNull)
                        .toArray(FileDescriptor[]::new);
                files.put(file.getName(), FileDescriptor.buildFrom(file, imports, true));
            }
        } catch (InvalidProtocolBufferException | DescriptorValidationException e) {
            throw createError(e.getMessage());
        }
        return List.copyOf(files.values());
    }

    private static QueryException createError(@Nullable String problem) {
        return new QueryException(SqlState.INVALID_PARAMETER_VALUE, "the Protobuf schema is invalid: " + problem);
    }
}
