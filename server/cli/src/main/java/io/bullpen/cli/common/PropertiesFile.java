package io.bullpen.cli.common;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads and writes files in the format of {@link Properties}, as UTF-8. */
public final class PropertiesFile {
    private PropertiesFile() {}

    /** Returns an empty map if {@code file} is null. */
    public static Map<String, String> readProperties(@Nullable Path file) throws IOException {
        Map<String, String> values = new TreeMap<>();
        if (file != null) {
            Properties properties = new Properties();
            properties.load(new StringReader(TextInput.readFile(file)));
            properties.forEach((name, value) -> values.put(name.toString(), value.toString()));
        }
        return values;
    }

    /** Writes {@code values} with {@link #writePrivateFile}. */
    public static void writePrivateProperties(Path file, Map<String, String> values) throws IOException {
        Properties properties = new Properties();
        properties.putAll(values);
        Writer text = new StringWriter();
        properties.store(text, null);
        writePrivateFile(file, text.toString());
    }

    /** Replaces {@code file} atomically by one that only its owner can read. */
    public static void writePrivateFile(Path file, String text) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
        Files.deleteIfExists(temporaryFile);
        Files.createFile(
                temporaryFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(temporaryFile, text);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
