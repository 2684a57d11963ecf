package io.bullpen.planner.cost;

import io.bullpen.plan.physical.KeySplit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the readers of a dataflow have sampled in the last seconds. A value has the form of {@code Literal.text}. */
public interface RecentRows {
    /** Returns the number of sampled rows from which {@link #listFrequentValues} is estimated. */
    int countRecentRows();

    /** Returns the values of a column with at least {@code minShare} of the rows, most frequent first. */
    List<KeySplit.SplitKey> listFrequentValues(int columnIndex, double minShare);

    /** Returns the share of each combination of values in {@code columnIndexes} that has at least {@code minShare}. */
    Map<List<@Nullable String>, Double> findFrequentKeys(List<Integer> columnIndexes, double minShare);

    /** Returns the share of the rows in each source partition that has any. */
    Map<Integer, Double> findPartitionShares();
}
