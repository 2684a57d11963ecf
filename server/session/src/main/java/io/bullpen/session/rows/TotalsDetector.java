package io.bullpen.session.rows;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes a spreadsheet's row of totals. Its label alone could be data, so a number must also be its column's sum. */
final class TotalsDetector {
    private static final Pattern LABEL = Pattern.compile("(?i)((grand )?totals?|sum):?");

    private final Map<Integer, BigDecimal> sumsByColumnIndex = new HashMap<>();
    private long rowCount;

    /** Throws if {@code row} totals two or more earlier rows. */
    void checkRow(List<@Nullable Object> row) {
        boolean hasSum = false;
        for (int index = 0; index < row.size(); index++) {
            if (row.get(index) instanceof Number number) {
                BigDecimal value = new BigDecimal(number.toString());
                BigDecimal sum = sumsByColumnIndex.getOrDefault(index, BigDecimal.ZERO);
                hasSum |= sum.signum() != 0 && sum.compareTo(value) == 0;
                sumsByColumnIndex.put(index, sum.add(value));
            }
        }
        if (hasSum
                && rowCount > 1
                && row.stream()
                        .anyMatch(value -> value instanceof String text
                                && LABEL.matcher(text).matches())) {
            throw new QueryException(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    "the line holds the totals of the earlier rows; remove it, or add it with INSERT if it is data");
        }
        rowCount++;
    }
}
