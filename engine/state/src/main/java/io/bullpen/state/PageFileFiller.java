package io.bullpen.state;

import io.bullpen.state.PagedStructure.FileGroup;
import java.util.EnumMap;
import java.util.Map;

/**
 * Assigns frozen pages to new files. A file takes pages until it is full or its upload begins, so the freezers of one checkpoint
 * share their files. Pages that are likely to die together do too. Any thread may call it.
 */
final class PageFileFiller {
    private static final int MAX_FILE_PAGES = 64;

    /** Applies to small pages, because cleaning would rewrite smaller files again and again. */
    private static final int MIN_FILE_BYTES = 1 << 20;

    private final StateStore store;
    private final Map<FileGroup, PageFile> openFiles = new EnumMap<>(FileGroup.class);

    PageFileFiller(StateStore store) {
        this.store = store;
    }

    synchronized PageFile.Location addPage(StatePage page, FileGroup group) {
        PageFile file = openFiles.get(group);
        int maxFileBytes = Math.max(MIN_FILE_BYTES, MAX_FILE_PAGES * store.getMaxPageBytes());
        if (file == null || !file.isFrozen() || file.getFrozenBytes() + page.length > maxFileBytes) {
            file = store.createPageFile();
            openFiles.put(group, file);
        }
        return file.freezePage(page);
    }
}
