package io.bullpen.runtime.over.function;

import io.bullpen.functions.aggregate.AggregateState;
import io.bullpen.functions.aggregate.ArgumentRow;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.frame.Frames;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.history.RunCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes the rows of a run, by position, to the state of an aggregate. */
final class ArgumentCursor {
    private final ArgumentRow row = new ArgumentRow();
    private final Frames frames;
    private final KeyRuns blockRuns;
    private final RunCursor first;

    /** Covers the whole block, whereas {@code frames} may have selected and renumbered its rows. */
    private final @Nullable RunCursor second;

    private int secondOffset;

    ArgumentCursor(Frames frames, List<ArgumentValues> arguments) {
        this.frames = frames;
        ArgumentValues last = arguments.getLast();
        blockRuns = last.getKeys().getRuns();
        first = frames.createCursor();
        second = arguments.size() > 1 ? frames.createBlockCursor(last) : null;
    }

    void seekRun(int run) {
        first.seekRun(run);
        if (second != null) {
            second.seekRun(frames.getBlockRun(run));
            secondOffset = blockRuns.getStart(frames.getBlockRun(run))
                    - frames.getRuns().getStart(run);
        }
    }

    void addRow(int position, AggregateState state) {
        if (tryLoadRow(position)) {
            state.addRow(row);
        } else {
            state.addNullRow();
        }
    }

    void removeRow(int position, AggregateState state) {
        if (tryLoadRow(position)) {
            state.removeRow(row);
        }
    }

    /** Returns false if an argument is NULL. */
    private boolean tryLoadRow(int position) {
        if (first.isNull(position) || (second != null && second.isNull(position + secondOffset))) {
            return false;
        }
        row.setFirst(first.getHighWord(position), first.getWord(position));
        if (second != null) {
            row.setSecond(second.getHighWord(position + secondOffset), second.getWord(position + secondOffset));
        }
        return true;
    }
}
