package io.bullpen.cli.common;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The text that users pass to commands, which must be UTF-8. */
public final class TextInput {
    private TextInput() {}

    public static String readFile(Path file) throws IOException {
        return decodeText(Files.readAllBytes(file), file.toString());
    }

    /** Returns the text without a byte order mark. An error calls the input {@code sourceName}. */
    public static String decodeText(byte[] bytes, String sourceName) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString()
                    .replaceFirst("^\uFEFF", "");
        } catch (CharacterCodingException failure) {
            throw new CommandException(sourceName + " is not UTF-8 text; save it in UTF-8", failure);
        }
    }

    /** Returns an argument or terminal input, unless the JVM has replaced bytes of it that it could not decode. */
    public static String requireDecoded(String text) {
        if (text.contains("\uFFFD")) {
            throw new CommandException("the input is not UTF-8 text; set the terminal's encoding to UTF-8");
        }
        return text;
    }
}
