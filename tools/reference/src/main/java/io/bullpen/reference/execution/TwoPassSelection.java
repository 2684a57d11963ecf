package io.bullpen.reference.execution;

import io.bullpen.catalog.ReferenceEntry;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Selects the source rows of LATEST, whose effect depends on other rows. A first scan, with {@link #getRecorder}, collects what decides that. */
public interface TwoPassSelection extends SourceSelector {
    /** Returns null if no first scan of the only stream of {@code queries} would spare rows. {@code isScannable} means that its records can be read without decoding them whole. */
    static @Nullable TwoPassSelection tryCreate(
            boolean isScannable, List<ReferenceQuery> queries, Map<String, ReferenceEntry> references) {
        TwoPassSelection lastRows = isScannable ? LastRowSelection.tryCreate(queries) : null;
        return lastRows != null ? lastRows : RevisedKeySelection.tryCreate(queries, references);
    }

    /** Returns the selector of the first scan, which needs no row. */
    SourceSelector getRecorder();
}
