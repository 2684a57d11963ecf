package io.bullpen.data;

import com.google.re2j.Pattern;
import java.lang.reflect.Field;

/**
 * Compiles patterns with RE2/J, after completing its table of case folding.
 *
 * <p>RE2/J follows the case variants of a character until it is back at that character. It takes them from a table of an old
 * Unicode version, or else from the JDK. The JDK maps U+1C80 to U+1C88 to ordinary Cyrillic capitals, from which nothing leads back.
 * The table has no public interface, so reflection makes each of these characters its own only variant.
 */
public final class RegexCompiler {
    static {
        try {
            Field field = Class.forName("com.google.re2j.UnicodeTables").getDeclaredField("CASE_ORBIT");
            field.setAccessible(true);
            char[] nextVariants = (char[]) field.get(null);
            for (char character = 0x1C80; character <= 0x1C88; character++) {
                nextVariants[character] = character;
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("RE2/J has no accessible table of case folding", e);
        }
    }

    private RegexCompiler() {}

    public static Pattern compilePattern(String pattern) {
        return Pattern.compile(pattern);
    }
}
