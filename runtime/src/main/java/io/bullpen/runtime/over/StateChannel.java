package io.bullpen.runtime.over;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.StageChannel;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the states of keys from one {@link OverState} to others, at most once per task and step. */
final class StateChannel implements StageChannel {
    private final @Nullable ByteWriter[] messagesByTask;
    private final Consumer<List<ByteSlice>> receiver;

    StateChannel(int taskCount, Consumer<List<ByteSlice>> receiver) {
        this.receiver = receiver;
        messagesByTask = new ByteWriter[taskCount];
    }

    void sendStates(int task, OverState state, int[] keyIds) {
        if (keyIds.length > 0) {
            ByteWriter message = new ByteWriter();
            state.writeStates(message, keyIds);
            messagesByTask[task] = message;
        }
    }

    @Override
    public boolean hasMessage(int task) {
        return messagesByTask[task] != null;
    }

    @Override
    public void writeMessage(int task, ByteWriter target) {
        ByteWriter message = messagesByTask[task];
        if (message != null) {
            target.writeBytes(message.getArray(), 0, message.getLength());
            messagesByTask[task] = null;
        }
    }

    @Override
    public void receiveMessages(List<ByteSlice> messages) {
        receiver.accept(messages);
    }
}
