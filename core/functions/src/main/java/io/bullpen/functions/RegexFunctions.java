package io.bullpen.functions;

import static io.bullpen.functions.FunctionDefinition.defineFunction;
import static io.bullpen.functions.Parameter.Value.STRING;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.QueryException;
import io.bullpen.data.RegexCompiler;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.VectorRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Regular expressions in the syntax of RE2. They never backtrack, so their time is linear in the length of the text. */
public final class RegexFunctions {
    /** RE2/J expands counted repetitions without a limit, and its compiler and matcher recurse through the result. */
    private static final int MAX_EXPANDED_LENGTH = 1_000;

    /** The search for each match may scan the rest of the text. */
    private static final int MAX_REPLACEMENT_COUNT = 1_000;

    private static final String ESCAPE = "\\\\(?:x\\{\\w*\\}|x\\w\\w|[0-7]{1,3}|.)";
    private static final String CLASS_MEMBER = "(?:" + ESCAPE + "|[^\\]\\\\])";
    private static final String RANGE_END = "(?:-" + CLASS_MEMBER + ")?";
    private static final String NAMED_CLASS = "\\[:\\^?[a-z]+:\\]|\\\\[dDsSwW]|\\\\[pP](?:\\{[^}]*\\}|.)";

    /**
     * Matches a counted repetition, or else a token in which braces and parentheses are literal. Group 2 is the count. Group 1
     * matches if the operand can contain repetitions, which includes the one before an empty quotation.
     */
    private static final Pattern REPETITION = Pattern.compile(
            String.join(
                    "|",
                    "(\\)|\\\\Q\\\\E)?\\{(?:\\d+,)?(\\d+),?\\}",
                    "\\\\Q.*?(?:\\\\E|$)",
                    ESCAPE,
                    "\\[\\^?(?:\\]" + RANGE_END + ")?(?:" + NAMED_CLASS + "|" + CLASS_MEMBER + RANGE_END + ")*\\]"),
            Pattern.DOTALL);

    private static final Parameter LITERAL = new Parameter.StringLiteral();

    /** Is true if any part of a string matches a pattern. */
    public static final FunctionDefinition REGEXP_LIKE = defineFunction("REGEXP_LIKE", "REGEXP")
            .withParameters(STRING, LITERAL)
            .withResultType(SqlType.BOOLEAN)
            .withoutFailures()
            .buildWithKernel(call -> createKernel(compilePattern(call), (matcher, _) -> matcher.find()));

    /** Takes a string, a pattern and the index of a group. Yields that group of the first match, or else the empty string. */
    public static final FunctionDefinition REGEXP_GROUP = defineFunction()
            .withParameters(STRING, LITERAL, new Parameter.IntegerLiteral(0, MAX_EXPANDED_LENGTH).asOptional())
            .withoutFailures()
            .buildWithKernel(call -> {
                Pattern pattern = compilePattern(call);
                int group = requireGroup(
                        pattern,
                        call.arguments().size() > 2 ? call.getArgument(2).getInteger() : 0);
                return createKernel(pattern, (matcher, _) -> matcher.find() ? getGroup(matcher, group) : "");
            });

    /** Takes a string, a pattern and the replacement of every match, in which a backslash precedes a digit or a backslash. */
    public static final FunctionDefinition REGEXP_REPLACE = defineReplacement(/* legacy= */ false, "REGEXP_REPLACE");

    /** Also replaces an empty match at the end of the previous match. Only stored plans call it. */
    public static final FunctionDefinition LEGACY_REGEXP_REPLACE = defineReplacement(/* legacy= */ true);

    private RegexFunctions() {}

    private static FunctionDefinition defineReplacement(boolean legacy, String... names) {
        return defineFunction(names).withParameters(STRING, LITERAL, LITERAL).buildWithKernel(call -> {
            Pattern pattern = compilePattern(call);
            List<Function<Matcher, String>> parts =
                    parseReplacement(pattern, call.getArgument(2).getText());
            return createKernel(pattern, (matcher, text) -> replaceMatches(matcher, text, parts, legacy));
        });
    }

    private static StrictKernel createKernel(Pattern pattern, BiFunction<Matcher, String, Object> function) {
        Matcher matcher = pattern.matcher("");
        return (arguments, row, result) -> {
            String text = VectorRows.getString(arguments[0], row);
            result.setObject(row, function.apply(matcher.reset(text), text));
        };
    }

    private static Pattern compilePattern(FunctionCall call) {
        String text = call.getArgument(1).getText();
        if (estimateExpandedLength(text) > MAX_EXPANDED_LENGTH) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "pattern has more than %d characters once its repetition counts are expanded; shorten it, or use * or +"
                            .formatted(MAX_EXPANDED_LENGTH));
        }
        try {
            return RegexCompiler.compilePattern(text);
        } catch (PatternSyntaxException error) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "pattern '%s' is invalid: %s; use the syntax of RE2, which has no lookaround or backreference"
                            .formatted(text, error.getDescription()));
        }
    }

    /** Returns an upper bound, for which all repeated groups count as nested around the whole pattern. */
    private static double estimateExpandedLength(String pattern) {
        double groupFactor = 1;
        double length = pattern.length();
        Matcher repetition = REPETITION.matcher(pattern);
        while (length <= MAX_EXPANDED_LENGTH && repetition.find()) {
            if (repetition.group(2) == null) {
                continue;
            }
            double count = Math.max(1, Double.parseDouble(repetition.group(2)));
            if (repetition.group(1) == null) {
                length += count;
            } else {
                groupFactor *= count;
            }
        }
        return length * groupFactor;
    }

    private static List<Function<Matcher, String>> parseReplacement(Pattern pattern, String replacement) {
        List<Function<Matcher, String>> parts = new ArrayList<>();
        for (String token : replacement.splitWithDelimiters("\\\\[\\\\0-9]?", 0)) {
            if (token.equals("\\")) {
                throw new QueryException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "replacement '%s' is invalid; write \\1 for a group, and \\\\ for a backslash"
                                .formatted(replacement));
            }
            if (token.matches("\\\\[0-9]")) {
                int group = requireGroup(pattern, token.charAt(1) - '0');
                parts.add(matcher -> getGroup(matcher, group));
            } else {
                String literal = token.replace("\\\\", "\\");
                parts.add(_ -> literal);
            }
        }
        return parts;
    }

    private static Object replaceMatches(
            Matcher matcher, String text, List<Function<Matcher, String>> parts, boolean legacy) {
        StringBuilder result = new StringBuilder();
        int copiedLength = 0;
        int searchStart = 0;
        int matchCount = 0;
        while (searchStart <= text.length() && matcher.find(searchStart)) {
            if (legacy || matchCount == 0 || matcher.end() > copiedLength) {
                matchCount++;
                result.append(text, copiedLength, matcher.start());
                for (Function<Matcher, String> part : parts) {
                    if (matchCount > MAX_REPLACEMENT_COUNT || result.length() > StringFunctions.MAX_RESULT_LENGTH) {
                        return EvaluationError.OVERFLOW;
                    }
                    result.append(part.apply(matcher));
                }
            }
            copiedLength = matcher.end();
            // After an empty match, RE2/J itself would continue between the halves of a surrogate pair.
            int skippedLength = copiedLength < text.length() ? Character.charCount(text.codePointAt(copiedLength)) : 1;
            searchStart = copiedLength + (matcher.start() == copiedLength ? skippedLength : 0);
        }
        result.append(text, copiedLength, text.length());
        return result.length() > StringFunctions.MAX_RESULT_LENGTH ? EvaluationError.OVERFLOW : result.toString();
    }

    private static int requireGroup(Pattern pattern, int group) {
        if (group > pattern.groupCount()) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "pattern '%s' has no group %d; use a group from 0 to %d"
                            .formatted(pattern, group, pattern.groupCount()));
        }
        return group;
    }

    private static String getGroup(Matcher matcher, int group) {
        return Objects.requireNonNullElse(matcher.group(group), "");
    }
}
