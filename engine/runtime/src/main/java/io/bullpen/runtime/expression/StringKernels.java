package io.bullpen.runtime.expression;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.StringDictionary;
import java.util.Arrays;
import java.util.function.Function;

/** String functions. They decode their arguments, which usually happens once per distinct value and not per row. */
final class StringKernels {
    /** Nested calls can lengthen a string exponentially. */
    private static final int MAX_RESULT_LENGTH = 2 << 20;

    private StringKernels() {}

    /** Applies a function from VARCHAR arguments to a boxed value. */
    static StrictKernel createFunction(Function<String[], Object> function) {
        return (arguments, row, result) -> {
            String[] texts = new String[arguments.length];
            Arrays.setAll(texts, i -> VectorRows.getString(arguments[i], row));
            result.setObject(row, function.apply(texts));
        };
    }

    static StrictKernel createLike(LikePattern pattern) {
        return (arguments, row, result) -> {
            StringDictionary dictionary = arguments[0].getDictionary();
            int code = (int) arguments[0].getWords()[row];
            int start = dictionary.getOffset(code);
            VectorRows.setBoolean(
                    result, row, pattern.matches(dictionary.getBytes(), start, start + dictionary.getLength(code)));
        };
    }

    static StrictKernel createSubstring() {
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

    static Object concatenateTexts(String[] texts) {
        String result = String.join("", texts);
        return result.length() > MAX_RESULT_LENGTH ? EvaluationError.OVERFLOW : result;
    }

    static Object replaceText(String text, String target, String replacement) {
        if (target.isEmpty()) {
            return text;
        }
        long length = text.length();
        for (int index = text.indexOf(target); index >= 0; index = text.indexOf(target, index + target.length())) {
            length += replacement.length() - target.length();
        }
        return length > MAX_RESULT_LENGTH ? EvaluationError.OVERFLOW : text.replace(target, replacement);
    }

    static long countCodePoints(String text) {
        return text.codePointCount(0, text.length());
    }

    static long findPosition(String substring, String text) {
        int index = text.indexOf(substring);
        return index < 0 ? 0 : 1L + text.codePointCount(0, index);
    }

    static String trimStart(String text, String characters) {
        int start = 0;
        while (start < text.length() && characters.indexOf(text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
        }
        return text.substring(start);
    }

    static String trimEnd(String text, String characters) {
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
