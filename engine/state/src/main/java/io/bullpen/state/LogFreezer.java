package io.bullpen.state;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Describes logs at one step boundary, and assigns the pages that no stored file has to new {@link PageFile}s. It copies no
 * page, and the logs can be used while those files are uploaded.
 *
 * <pre>
 * directory: | file count | file numbers | log count | logs |        (all are varints)
 * log:       | page size | end address | page count | pages |
 * page:      | gap in the page indexes | discarded bytes | index of its file | offset in that file |
 * </pre>
 */
public final class LogFreezer {
    private static final int MAX_FILE_PAGES = 64;

    /** Applies to small pages, because cleaning would rewrite smaller files again and again. */
    private static final int MIN_FILE_BYTES = 1 << 20;

    private final StateStore store;
    private final boolean incremental;
    private final SequencedSet<PageFile> files = new LinkedHashSet<>();
    private @Nullable PageFile fullPagesFile;

    /** The next checkpoint supersedes most pages that are not full, so they share no file with the others. */
    private @Nullable PageFile tailsFile;

    private LogFreezer(StateStore store, boolean incremental) {
        this.store = store;
        this.incremental = incremental;
    }

    /** Returns a freezer whose new files must be stored before the next checkpoint, which refers to them. */
    public static LogFreezer forCheckpoint(StateStore store) {
        return new LogFreezer(store, true);
    }

    /** Returns a freezer that shares no file with a checkpoint. */
    public static LogFreezer forCopy(StateStore store) {
        return new LogFreezer(store, false);
    }

    /** Returns the directory of {@code logs}. */
    public ByteSlice freezeLogs(List<StateLog> logs) {
        Object2IntLinkedOpenHashMap<PageFile> indexesByFile = new Object2IntLinkedOpenHashMap<>();
        ByteWriter body = new ByteWriter();
        body.writeVarint(logs.size());
        logs.forEach(log -> writeLog(body, log, indexesByFile));
        files.addAll(indexesByFile.keySet());

        ByteWriter directory = new ByteWriter();
        directory.writeVarint(indexesByFile.size());
        indexesByFile.keySet().forEach(file -> directory.writeVarint(file.getNumber()));
        directory.writeBytes(body.getArray(), 0, body.getLength());
        return directory.toSlice();
    }

    /** Returns the files that the directories name. The caller stores or releases those that are frozen. */
    public List<PageFile> listFiles() {
        return List.copyOf(files);
    }

    private void writeLog(ByteWriter target, StateLog log, Object2IntLinkedOpenHashMap<PageFile> indexesByFile) {
        target.writeVarint(log.getPageBytes());

        target.writeVarint(log.getEndAddress());
        target.writeVarint(log.getPages().size());
        long nextIndex = 0;
        for (LogPage page : log.getPages()) {
            PageFile.Location location = locatePage(page, log.getPageLength(page.index));
            target.writeVarint(page.index - nextIndex);
            target.writeVarint(location.length() - page.liveBytes);
            target.writeVarint(indexesByFile.computeIfAbsent(location.file(), _ -> indexesByFile.size()));
            target.writeVarint(location.offset());
            nextIndex = page.index + 1;
        }
    }

    private PageFile.Location locatePage(LogPage page, int length) {
        PageFile.Location stored = page.location;
        if (incremental
                && stored != null
                && stored.length() == length
                && (page.missing || !stored.file().isRetired())) {
            return stored;
        }
        int pageBytes = page.log.getPageBytes();
        PageFile file;
        if (length == pageBytes) {
            file = selectFile(fullPagesFile, pageBytes);
            fullPagesFile = file;
        } else {
            file = selectFile(tailsFile, pageBytes);
            tailsFile = file;
        }
        PageFile.Location location = file.freezePage(page, length);
        if (incremental) {
            page.setLocation(location);
        }
        return location;
    }

    private PageFile selectFile(@Nullable PageFile open, int pageBytes) {
        return open != null && open.getFrozenBytes() < Math.max(MIN_FILE_BYTES, MAX_FILE_PAGES * pageBytes)
                ? open
                : store.createPageFile();
    }
}
