package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.usercode.JavaCode;
import io.bullpen.usercode.JavaRoutine;
import java.util.Base64;
import java.util.List;

/**
 * A JAR, and all routines that functions have had in it. Creating the entry makes them callable, so every reader of a catalog can run its plans.
 *
 * @param content the file in base64
 */
@Stored("JarEntry")
public record JarEntry(
        @Stored("hash") String hash,
        @Stored("content") String content,
        @Stored("routines") List<JavaRoutine> routines) implements CatalogChange {
    public JarEntry {
        if (!JavaCode.addJar(Base64.getDecoder().decode(content)).equals(hash)) {
            throw new IllegalArgumentException("the content of JAR %s has another hash".formatted(hash));
        }
        routines.forEach(JavaCode::addRoutine);
    }

    @Override
    public String toString() {
        return "JAR " + hash;
    }
}
