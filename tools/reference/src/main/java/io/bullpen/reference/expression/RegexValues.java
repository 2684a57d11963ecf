package io.bullpen.reference.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.RegexCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Functions of one regular expression. */
record RegexValues(Pattern pattern) {
    private static final int MAX_REPLACEMENT_COUNT = 1_000;

    RegexValues(String pattern) {
        this(RegexCompiler.compilePattern(pattern));
    }

    boolean hasMatch(String text) {
        return pattern.matcher(text).find();
    }

    String extractGroup(String text, long group) {
        Matcher matcher = pattern.matcher(text);
        return matcher.find() ? Objects.toString(matcher.group((int) group), "") : "";
    }

    /** Unless {@code legacy}, an empty match at the end of the previous match does not count. */
    Object replaceMatches(String text, String replacement, boolean legacy) {
        List<String> parts = new ArrayList<>();
        Matcher matcher = pattern.matcher(text);
        int end = 0;
        int matchCount = 0;
        for (int start = 0; start <= text.length(); start++) {
            if (start < end || (start < text.length() && Character.isLowSurrogate(text.charAt(start)))) {
                continue;
            }
            if (!matcher.find(start)) {
                break;
            }
            start = matcher.start();
            if (!legacy && matchCount > 0 && start == end && matcher.group().isEmpty()) {
                continue;
            }
            if (++matchCount > MAX_REPLACEMENT_COUNT) {
                return EvaluationError.OVERFLOW;
            }
            parts.add(text.substring(end, matcher.start()));
            for (int index = 0; index < replacement.length(); index++) {
                boolean isGroup = replacement.charAt(index) == '\\' && replacement.charAt(++index) != '\\';
                parts.add(
                        isGroup
                                ? Objects.toString(matcher.group(replacement.charAt(index) - '0'), "")
                                : replacement.substring(index, index + 1));
            }
            end = matcher.end();
        }
        parts.add(text.substring(end));
        return TextValues.joinTexts(parts, "");
    }
}
