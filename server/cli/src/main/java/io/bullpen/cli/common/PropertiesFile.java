package io.bullpen.cli.common;

import java.io.IOException;
import java.io.StringReader;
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
            Properties properties = new Properties();
            properties.load(new StringReader(TextInput.readFile(file)));
            properties.forEach((name, value) -> values.put(name.toString(), value.toString()));
        }
        return values;
    }
}
