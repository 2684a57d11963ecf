package io.bullpen.functions;

import static io.bullpen.functions.FunctionDefinition.defineFunction;
import static io.bullpen.functions.Parameter.Value.INTEGER;
import static io.bullpen.functions.Parameter.Value.STRING;
import static io.bullpen.functions.Parameter.Value.TIMESTAMP;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** String functions. They decode their arguments, which usually happens once per distinct value and not per row. */
public final class StringFunctions {
    /** Nested calls can lengthen a string exponentially. */
    static final int MAX_RESULT_LENGTH = 2 << 20;

    /** Takes a value, a pattern and an escape character. */
    public static final FunctionDefinition LIKE = defineFunction("LIKE")
            .withParameters(
                    STRING,
                    new Parameter.StringLiteral(),
                    new Parameter.StringLiteral()
                            .refuseLiteral(escape -> countCodePoints((String) escape) != 1, "one escape character")
                            .asOptional())
            .withResultType(SqlType.BOOLEAN)
            .withoutFailures()
            .buildWithKernel(StringFunctions::createLike);

    public static final FunctionDefinition CONCAT = defineFunction("CONCAT")
            .withParameters(STRING, STRING)
            .buildWithKernel(_ -> createKernel(StringFunctions::concatenateTexts));

    public static final FunctionDefinition UPPER = defineFunction("UPPER")
            .withParameters(STRING)
            .withoutFailures()
            .buildWithKernel(_ -> createKernel(texts -> texts[0].toUpperCase(Locale.ROOT)));

    public static final FunctionDefinition LOWER = defineFunction("LOWER")
            .withParameters(STRING)
            .withoutFailures()
            .buildWithKernel(_ -> createKernel(texts -> texts[0].toLowerCase(Locale.ROOT)));

    /** Maps each character to one character, whatever its neighbors, so that those which differ only in case become equal. */
    public static final FunctionDefinition FOLD_CASE = defineFunction()
            .withParameters(STRING)
            .withoutFailures()
            .buildWithKernel(_ -> createKernel(texts -> foldCase(texts[0])));

    public static final FunctionDefinition CHAR_LENGTH = defineFunction("CHAR_LENGTH", "CHARACTER_LENGTH", "LENGTH")
            .withParameters(STRING)
            .withResultType(SqlType.INT)
            .withoutFailures()
            .buildWithKernel(_ -> createKernel(texts -> countCodePoints(texts[0])));

    /**
     * Takes a string, a 1-based start and a length, as in standard SQL. A negative length is invalid. A negative literal
     * start is refused, because Flink SQL and MySQL would count it from the end.
     */
    public static final FunctionDefinition SUBSTRING = defineFunction("SUBSTRING", "SUBSTR")
            .withParameters(
                    STRING,
                    INTEGER.refuseLiteral(start -> (Long) start < 0, "RIGHT(text, n) for the last n characters"),
                    INTEGER.asOptional())
            .withFailureCondition(
                    call -> call.arguments().size() > 2 && !call.getArgument(2).isIntegerLiteral(length -> length >= 0))
            .buildWithKernel(_ -> createSubstring());

    /** Takes a string and the set of characters to remove. */
    public static final FunctionDefinition LTRIM = defineFunction("LTRIM")
            .withParameters(STRING, STRING.withDefault(" "))
            .withoutFailures()
            .buildWithKernel(_ -> createKernel(texts -> trimStart(texts[0], texts[1])));

    /** Takes a string and the set of characters to remove. */
    public static final FunctionDefinition RTRIM = defineFunction("RTRIM")
            .withParameters(STRING, STRING.withDefault(" "))
            .withoutFailures()
            .buildWithKernel(_ -> createKernel(texts -> trimEnd(texts[0], texts[1])));

    /** Takes a string, the text to find and its replacement. Empty text matches nowhere. */
    public static final FunctionDefinition REPLACE = defineFunction("REPLACE")
            .withParameters(STRING, STRING, STRING)
            .buildWithKernel(_ -> createKernel(texts -> replaceText(texts[0], texts[1], texts[2])));

    /** Takes the text to find, then the string. Yields a 1-based index, or 0. */
    public static final FunctionDefinition POSITION = defineFunction("POSITION")
            .withParameters(STRING, STRING)
            .withResultType(SqlType.INT)
            .withoutFailures()
            .buildWithKernel(_ -> createKernel(texts -> findPosition(texts[0], texts[1])));

    /** Takes a string, a delimiter and a 1-based index. A part after the last one is empty. */
    public static final FunctionDefinition SPLIT_PART = defineFunction("SPLIT_PART")
            .withParameters(
                    STRING,
                    new Parameter.StringLiteral().refuseLiteral(""::equals, "at least one character"),
                    new Parameter.IntegerLiteral(1, Integer.MAX_VALUE))
            .withoutFailures()
            .buildWithKernel(call -> {
                String delimiter = call.getArgument(1).getText();
                int partIndex = call.getArgument(2).getInteger();
                return (arguments, row, result) ->
                        result.setObject(row, findPart(VectorRows.getString(arguments[0], row), delimiter, partIndex));
            });

    /** Takes a timestamp and a pattern of {@link DateTimeFormatter}. */
    public static final FunctionDefinition DATE_FORMAT = defineFunction()
            .withParameters(TIMESTAMP, new Parameter.StringLiteral())
            .withResultType(SqlType.VARCHAR)
            .withoutFailures()
            .buildWithKernel(call -> createDateFormatter(call.getArgument(1).getText()));

    private StringFunctions() {}

    /** Formats once for consecutive rows of one second, unless {@code pattern} may show fractions. */
    private static StrictKernel createDateFormatter(String pattern) {
        DateTimeFormatter format =
                DateTimeFormatter.ofPattern(pattern, Locale.ROOT).withZone(ZoneOffset.UTC);
        long unitNanos = pattern.contains("S") ? 1 : TimeUnit.SECONDS.toNanos(1);
        return new StrictKernel() {
            private long formattedUnit;
            private byte[] text = formatTime(0);

            @Override
            public void computeRow(Vector[] arguments, int row, Vector result) {
                long timeNanos = arguments[0].getWords()[row];
                if (Math.floorDiv(timeNanos, unitNanos) != formattedUnit) {
                    formattedUnit = Math.floorDiv(timeNanos, unitNanos);
                    text = formatTime(timeNanos);
                }
                result.getWords()[row] = result.getDictionary().intern(text, 0, text.length);
            }

            private byte[] formatTime(long timeNanos) {
                return format.format(Instant.EPOCH.plusNanos(timeNanos)).getBytes(StandardCharsets.UTF_8);
            }
        };
    }

    /** Is {@link #FOLD_CASE}. Only Turkic languages pair the dotless i with I, so it stays distinct. */
    public static String foldCase(String text) {
        StringBuilder folded = new StringBuilder(text.length());
        text.codePoints()
                .map(codePoint ->
                        codePoint == 'ı' ? codePoint : Character.toLowerCase(Character.toUpperCase(codePoint)))
                .forEach(folded::appendCodePoint);
        return folded.toString();
    }

    /** Applies a function from VARCHAR arguments to a boxed value. */
    private static StrictKernel createKernel(Function<String[], Object> function) {
        return (arguments, row, result) -> {
            String[] texts = new String[arguments.length];
            Arrays.setAll(texts, i -> VectorRows.getString(arguments[i], row));
            result.setObject(row, function.apply(texts));
        };
    }

    private static StrictKernel createLike(FunctionCall call) {
        String escape = call.arguments().size() > 2 ? call.getArgument(2).getText() : "";
        LikePattern pattern = new LikePattern(call.getArgument(1).getText(), escape);
        return (arguments, row, result) -> {
            StringDictionary dictionary = arguments[0].getDictionary();
            int code = (int) arguments[0].getWords()[row];
            int start = dictionary.getOffset(code);
            VectorRows.setBoolean(
                    result, row, pattern.matches(dictionary.getBytes(), start, start + dictionary.getLength(code)));
        };
    }

    private static StrictKernel createSubstring() {
        return (arguments, row, result) -> {
            long start = arguments[1].getWords()[row];
            long end = Long.MAX_VALUE;
            if (arguments.length > 2) {
                long length = arguments[2].getWords()[row];
                if (length < 0) {
                    VectorRows.setError(result, row, EvaluationError.INVALID_ARGUMENT);
                    return;
                }
                end = start > Long.MAX_VALUE - length ? Long.MAX_VALUE : start + length;
            }
            String text = VectorRows.getString(arguments[0], row);
            result.setObject(row, text.substring(toCharIndex(text, start), toCharIndex(text, end)));
        };
    }

    private static Object concatenateTexts(String[] texts) {
        String result = String.join("", texts);
        return result.length() > MAX_RESULT_LENGTH ? EvaluationError.OVERFLOW : result;
    }

    private static Object replaceText(String text, String target, String replacement) {
        if (target.isEmpty()) {
            return text;
        }
        long length = text.length();
        for (int index = text.indexOf(target); index >= 0; index = text.indexOf(target, index + target.length())) {
            length += replacement.length() - target.length();
        }
        return length > MAX_RESULT_LENGTH ? EvaluationError.OVERFLOW : text.replace(target, replacement);
    }

    private static long countCodePoints(String text) {
        return text.codePointCount(0, text.length());
    }

    private static long findPosition(String substring, String text) {
        int index = text.indexOf(substring);
        return index < 0 ? 0 : 1L + text.codePointCount(0, index);
    }

    private static String findPart(String text, String delimiter, int partIndex) {
        int start = 0;
        int end = text.indexOf(delimiter);
        for (int index = 1; index < partIndex; index++) {
            if (end < 0) {
                return "";
            }
            start = end + delimiter.length();
            end = text.indexOf(delimiter, start);
        }
        return text.substring(start, end < 0 ? text.length() : end);
    }

    private static String trimStart(String text, String characters) {
        int start = 0;
        while (start < text.length() && characters.indexOf(text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
        }
        return text.substring(start);
    }

    private static String trimEnd(String text, String characters) {
        int end = text.length();
        while (end > 0 && characters.indexOf(text.codePointBefore(end)) >= 0) {
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(0, end);
    }

    /** Converts a 1-based code point position, which may be outside {@code text}, to the nearest char index. */
    private static int toCharIndex(String text, long position) {
        return text.offsetByCodePoints(0, (int) Math.clamp(position, 1, countCodePoints(text) + 1) - 1);
    }
}
