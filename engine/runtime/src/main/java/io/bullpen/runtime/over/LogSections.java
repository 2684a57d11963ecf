package io.bullpen.runtime.over;

import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.over.frame.TimeRanges;
import io.bullpen.runtime.over.history.RowHistory;
import io.bullpen.runtime.over.history.StoredChunks;
import io.bullpen.runtime.over.key.KeyChanges;
import io.bullpen.runtime.state.NamedSections;
import io.bullpen.state.StateLog;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sections by which a snapshot refers to logs instead of copying their rows: the locations of the chunks, and the last
 * frame of each call. With them, neither a checkpoint nor a restore reads a log.
 */
final class LogSections {
    private static final String FRAME_PREFIX = "$frame ";

    private final List<ArgumentSeries> allSeries;
    private final Map<List<String>, RowHistory> historiesByNames = new LinkedHashMap<>();
    private final Map<List<String>, StoredChunks> restoredChunks = new LinkedHashMap<>();

    LogSections(List<ArgumentSeries> allSeries, @Nullable TimeRanges times) {
        this.allSeries = allSeries;
        for (ArgumentSeries series : allSeries) {
            for (int index = 0;
                    series.canStoreLogs() && index < series.getArguments().size();
                    index++) {
                String prefix = "$chunks" + index + " ";
                historiesByNames.put(
                        series.listCallNames().stream().map(prefix::concat).toList(),
                        series.getArguments().get(index).getHistory());
            }
        }
        if (times != null && times.hasRanges()) {
            historiesByNames.put(List.of("$chunks"), times.getHistory());
        }
    }

    List<StateLog> listLogs() {
        return historiesByNames.values().stream()
                .map(RowHistory::getLog)
                .filter(Objects::nonNull)
                .toList();
    }

    void writeSections(ByteWriter target, KeyChanges changes) {
        List<StateLog> logs = listLogs();
        if (logs.isEmpty()) {
            return;
        }
        historiesByNames.forEach((names, history) -> {
            StateLog log = history.getLog();
            if (log != null) {
                NamedSections.writeSection(
                        target, names, () -> StoredChunks.writeChunks(target, history, logs.indexOf(log), changes));
            }
        });
        for (ArgumentSeries series : allSeries) {
            series.getHistoryColumns()
                    .forEach((name, column) -> NamedSections.writeSection(
                            target, List.of(FRAME_PREFIX + name), () -> column.writeLastFrames(target, changes)));
        }
    }

    /** Follows the other sections of a snapshot or delta. */
    void readSections(NamedSections sections, KeyChanges changes) {
        historiesByNames.forEach((names, history) -> sections.findSection(names)
                .ifPresent(section -> restoredChunks
                        .computeIfAbsent(names, _ -> new StoredChunks(history))
                        .readChunks(section)));
        for (ArgumentSeries series : allSeries) {
            series.getHistoryColumns()
                    .forEach((name, column) -> sections.findSection(List.of(FRAME_PREFIX + name))
                            .ifPresent(section -> column.readLastFrames(section, changes)));
        }
    }

    /** Follows the last delta. {@code keyIds} is as for {@link StoredChunks#attachChunks}. */
    void finishRestore(List<StateLog> logs, IntList keyIds) {
        restoredChunks.values().forEach(chunks -> chunks.attachChunks(logs, keyIds));
        restoredChunks.clear();
    }
}
