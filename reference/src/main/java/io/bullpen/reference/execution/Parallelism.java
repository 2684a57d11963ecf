package io.bullpen.reference.execution;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;

/** Where independent pieces of work run. It never affects a result. */
public enum Parallelism {
    CALLING_THREAD,
    ALL_CORES;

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
        return (this == CALLING_THREAD ? items.stream() : items.parallelStream())
                .sorted(order)
                .toList();
    }

    public int getThreadCount() {
        return this == CALLING_THREAD ? 1 : Runtime.getRuntime().availableProcessors();
    }
}
