package io.bullpen.cli;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads files in the format of {@link Properties}, as UTF-8. */
public final class PropertiesFile {
    private PropertiesFile() {}

    /** Returns an empty map if {@code file} is null. */
    public static Map<String, String> readProperties(@Nullable Path file) throws IOException {
        Map<String, String> values = new TreeMap<>();
        if (file != null) {
            try (Reader reader = Files.newBufferedReader(file)) {
                Properties properties = new Properties();
                properties.load(reader);
                properties.forEach((name, value) -> values.put(name.toString(), value.toString()));
            }
        }
        return values;
    }
}
