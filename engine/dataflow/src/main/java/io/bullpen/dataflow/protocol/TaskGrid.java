package io.bullpen.dataflow.protocol;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Arranges the tasks of a generation in rows, so that each one talks to about 2 * sqrt(taskCount) others. Data moves
 * along the sender's row to the receiver's column, then along that column. A few tasks form a single row.
 *
 * <pre>
 * 0   1   2   3
 * 4 ----> 6   7      from task 4 to task 10
 * 8   9  10
 * </pre>
 *
 * <p>Progress and checkpoint parts are combined, and announcements spread, along a tree of the same links: from task 0 to the first task of
 * each row, and from there to the rest of that row.
 */
public record TaskGrid(int taskCount, int columnCount) {
    public static TaskGrid of(int taskCount, int maxSingleRowTasks) {
        return new TaskGrid(
                taskCount, taskCount <= maxSingleRowTasks ? taskCount : (int) Math.ceil(Math.sqrt(taskCount)));
    }

    public boolean isSingleRow() {
        return columnCount >= taskCount;
    }

    public int getColumn(int task) {
        return task % columnCount;
    }

    public int getRow(int task) {
        return task / columnCount;
    }

    public int getRowStart(int task) {
        return task - getColumn(task);
    }

    public boolean areNeighbors(int task, int other) {
        return getRow(task) == getRow(other) || getColumn(task) == getColumn(other);
    }

    /** Returns the task that relays from {@code sender} into {@code column}. Full rows stand in for a short last row. */
    public int findRelay(int sender, int column) {
        int relay = getRow(sender) * columnCount + column;
        return relay < taskCount ? relay : (getColumn(sender) % getRow(sender)) * columnCount + column;
    }

    public int countSenders(int relay) {
        return listTasks(sender -> findRelay(sender, getColumn(relay)) == relay).size();
    }

    /** Returns the tasks of {@code column}, by row. */
    public List<Integer> listColumn(int column) {
        return listTasks(task -> getColumn(task) == column);
    }

    /** Returns the parent of any task but task 0. */
    public int getParent(int task) {
        return getColumn(task) == 0 ? 0 : getRowStart(task);
    }

    public List<Integer> listChildren(int parent) {
        return listTasks(task -> task > 0 && getParent(task) == parent);
    }

    private List<Integer> listTasks(IntPredicate condition) {
        return IntStream.range(0, taskCount).filter(condition).boxed().toList();
    }
}
