package io.bullpen.reference.execution;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Where independent pieces of work run. It never affects a result. */
public enum Parallelism {
    CALLING_THREAD,
    ALL_CORES;

    private static final int MIN_PARALLEL_ITEM_COUNT = 1024;

    /** Has two threads per core, because its tasks wait for fetches. */
    private static final ForkJoinPool BACKGROUND_POOL = new ForkJoinPool(ALL_CORES.getThreadCount());

    /** Starts {@code task}, and returns a supplier that waits for its result. Its subtasks do not delay the caller's. */
    public <T> Supplier<T> startTask(Supplier<T> task) {
        if (this == CALLING_THREAD) {
            T result = task.get();
            return () -> result;
        }
        return BACKGROUND_POOL.submit(task::get)::join;
    }

    /** Applies {@code action} to each of {@code items}, and returns when all calls have returned. */
    public <T> void forEach(Collection<T> items, Consumer<T> action) {
        if (this == CALLING_THREAD) {
            items.forEach(action);
        } else {
            ForkJoinTask.invokeAll(items.stream()
                    .map(item -> ForkJoinTask.adapt(() -> action.accept(item)))
                    .toList());
        }
    }

    public <T> List<T> sortItems(List<T> items, Comparator<T> order) {
        return streamItems(items).sorted(order).toList();
    }

    <T, R> List<R> mapItems(List<T> items, Function<T, R> mapper) {
        return streamItems(items).map(mapper).toList();
    }

    private <T> Stream<T> streamItems(List<T> items) {
        return this == CALLING_THREAD || items.size() < MIN_PARALLEL_ITEM_COUNT
                ? items.stream()
                : items.parallelStream();
    }

    /** Returns how many subtasks of {@link #startTask} can run at once. */
    public int getThreadCount() {
        return this == CALLING_THREAD ? 1 : 2 * Runtime.getRuntime().availableProcessors();
    }
}
