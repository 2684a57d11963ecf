package io.bullpen.exchange;

import io.bullpen.data.StringDictionary;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives one thread's vectors the same dictionary instance for as long as their codes keep their meaning, so that caches stay valid. */
final class DictionaryView {
    private @Nullable SharedDictionary owner;
    private StringDictionary view = new StringDictionary();

    /** Returns an instance with at least the entries of {@code strings}, which must have an owner. */
    StringDictionary followStrings(BlockStrings strings) {
        if (!Objects.requireNonNull(strings.owner()).equals(owner)) {
            owner = strings.owner();
            view = strings.entries().createSnapshot();
        } else if (strings.entries().size() > view.size()) {
            view.advanceSnapshot(strings.entries());
        }
        return view;
    }
}
