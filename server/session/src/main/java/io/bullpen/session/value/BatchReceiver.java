package io.bullpen.session.value;

import java.util.List;
import java.util.function.Function;

/** Takes the batches of a {@link ResultCursor} on a thread of its own, while the cursor's thread waits. No method may block. */
public interface BatchReceiver<T> {
    /** Runs {@code action} on the thread that may call the other methods. */
    void execute(Runnable action);

    /** Returns false if the next batch must wait for the client. */
    boolean hasCapacity();

    void receiveBatch(List<T> batch);

    /** Returns a receiver that passes the transformed batches to this one. */
    default <S> BatchReceiver<S> composeWith(Function<List<S>, List<T>> transformation) {
        BatchReceiver<T> target = this;
        return new BatchReceiver<>() {
            @Override
            public void execute(Runnable action) {
                target.execute(action);
            }

            @Override
            public boolean hasCapacity() {
                return target.hasCapacity();
            }

            @Override
            public void receiveBatch(List<S> batch) {
                target.receiveBatch(transformation.apply(batch));
            }
        };
    }
}
