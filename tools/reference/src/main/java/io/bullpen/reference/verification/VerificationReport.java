package io.bullpen.reference.verification;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a verification compared.
 *
 * @param rowCounts by query name, the number of committed rows that equal the reference
 * @param differences the first difference of each output that was found to have one
 * @param omissions a sentence for each part of the output that the verification does not cover, such as that before a gap
 * @param comparisonErrors a sentence for each part that it covers, but could not compare
 */
public record VerificationReport(
        SortedMap<String, Long> rowCounts,
        long keyCount,
        long lateCount,
        long rejectedCount,
        long errorCount,
        VerificationOptions.@Nullable Sample sample,
        List<String> differences,
        List<String> omissions,
        List<String> comparisonErrors) {
    static VerificationReport createEmpty(
            VerificationOptions options, List<String> omissions, List<String> comparisonErrors) {
        return new VerificationReport(
                new TreeMap<>(), 0, 0, 0, 0, options.sample(), List.of(), omissions, comparisonErrors);
    }

    /** Returns true if there is no difference or comparison error, and at least one result row was compared. */
    public boolean isSuccess() {
        return differences.isEmpty() && comparisonErrors.isEmpty() && rowCount() > 0;
    }

    public long rowCount() {
        return rowCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    public String formatText() {
        StringJoiner text = new StringJoiner("\n");
        text.add(String.format(
                Locale.ROOT,
                "Compared %,d rows of %,d result keys in %,d queries (%,d without rows), and %,d late, %,d rejected and %,d error records.",
                rowCount(),
                keyCount,
                rowCounts.size(),
                Collections.frequency(rowCounts.values(), 0L),
                lateCount,
                rejectedCount,
                errorCount));
        if (sample != null) {
            text.add("This is a random sample with seed %d and key fraction %s%s."
                    .formatted(
                            sample.seed(),
                            sample.keyFraction(),
                            sample.keyFraction() < 1 ? ", which omits error records" : ""));
        }
        omissions.forEach(text::add);
        comparisonErrors.forEach(text::add);
        return text.add(formatVerdict()).toString();
    }

    VerificationReport mergeWith(VerificationReport other) {
        SortedMap<String, Long> allRowCounts = new TreeMap<>(rowCounts);
        other.rowCounts.forEach((query, rowCount) -> allRowCounts.merge(query, rowCount, Long::sum));
        return new VerificationReport(
                allRowCounts,
                keyCount + other.keyCount,
                lateCount + other.lateCount,
                rejectedCount + other.rejectedCount,
                errorCount + other.errorCount,
                sample,
                Stream.concat(differences.stream(), other.differences.stream()).toList(),
                Stream.concat(omissions.stream(), other.omissions.stream())
                        .distinct()
                        .toList(),
                Stream.concat(comparisonErrors.stream(), other.comparisonErrors.stream())
                        .distinct()
                        .toList());
    }

    private String formatVerdict() {
        if (!differences.isEmpty()) {
            return "FAILED: " + differences.getFirst();
        }
        if (!comparisonErrors.isEmpty()) {
            return "FAILED: the output named above could not be compared; --query selects other queries.";
        }
        if (isSuccess() && !omissions.isEmpty()) {
            return "The compared output equals the reference. The output named above is not verified.";
        }
        return isSuccess()
                ? "The committed output equals the reference."
                : "FAILED: no result row is final, so there was nothing to compare; see SHOW QUERIES and SHOW WATERMARKS.";
    }
}
