package io.bullpen.state;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.state.PagedStructure.FileGroup;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Describes spaces at one step boundary, and assigns the pages that no stored file has to new {@link PageFile}s. It copies no
 * page, and the spaces can be used while those files are uploaded.
 *
 * <pre>
 * directory: | file count | file numbers | space count | for each space: number | length | space |     (numbers are varints)
 * space:     | 1 if a restore reads it at once, else 0 | structures |
 * structure: | name | kind | its fields | page count | pages |
 * page:      | gap in the page indexes | length | discarded bytes | difference from the last file number | offset in that file |
 * </pre>
 */
public final class StateFreezer {
    /** A part describes this many pages, which takes about a millisecond. */
    private static final int PART_WORK = 2048;

    // The cost of a structure, and the bytes of a header that cost as much as a page.
    private static final int STRUCTURE_WORK = 32;
    private static final int HEADER_BYTES_PER_WORK = 32;

    private final PageFileFiller filler;
    private final boolean incremental;
    private final SequencedSet<PageFile> files = new LinkedHashSet<>();
    private final Map<StateSpace, FrozenSpace> frozenSpaces = new HashMap<>();

    /** What the current part may still do, in pages. */
    private long remainingWork = Long.MAX_VALUE;

    /** The description of one space, which can take several parts. */
    private final class FrozenSpace {
        final ByteWriter target = new ByteWriter();
        final SequencedSet<PageFile> namedFiles = new LinkedHashSet<>();
        private final Iterator<PagedStructure> structures;
        private Iterator<StatePage> pages = Collections.emptyIterator();
        private long nextIndex;
        private @Nullable PageFile lastFile;

        FrozenSpace(StateSpace space) {
            List<PagedStructure> all = space.listStructures();
            all.forEach(PagedStructure::prepareFreeze);
            structures = all.iterator();
            target.writeByte(space.isReadAtRestore() ? 1 : 0);
        }

        boolean tryFinish() {
            while (pages.hasNext() || structures.hasNext()) {
                if (remainingWork <= 0) {
                    return false;
                }
                if (pages.hasNext()) {
                    writePage(pages.next());
                    remainingWork--;
                } else {
                    beginStructure(structures.next());
                    remainingWork -= STRUCTURE_WORK;
                }
            }
            return true;
        }

        private void beginStructure(PagedStructure structure) {
            target.writeString(structure.name);
            target.writeVarint(structure.getKind().ordinal());
            structure.writeFields(target);
            Collection<StatePage> all = structure.listPages();
            target.writeVarint(all.size());
            pages = all.iterator();
            nextIndex = 0;
            lastFile = null;
        }

        private void writePage(StatePage page) {
            PageFile.Location location = locatePage(page);
            target.writeVarint(page.index - nextIndex);
            target.writeVarint(page.length);
            target.writeVarint(page.length - page.liveBytes);
            target.writeVarint(location.file().getNumber() - (lastFile == null ? 0 : lastFile.getNumber()));
            target.writeVarint(location.offset());
            if (location.file() != lastFile) {
                lastFile = location.file();
                namedFiles.add(lastFile);
            }
            location.file().addLiveBytes(page.liveBytes);
            nextIndex = page.index + 1;
        }
    }

    private StateFreezer(PageFileFiller filler, boolean incremental) {
        this.filler = filler;
        this.incremental = incremental;
    }

    /** Returns a freezer whose new files must be stored after all freezers of this checkpoint have run, and before the next one. */
    public static StateFreezer forCheckpoint(StateStore store) {
        return new StateFreezer(store.getCheckpointFiller(), true);
    }

    /** Returns a freezer that shares no file with a checkpoint. */
    public static StateFreezer forCopy(StateStore store) {
        return new StateFreezer(new PageFileFiller(store), false);
    }

    /** Lets {@link #tryFreezeSpace} work for about a millisecond. Until the first call, it has no limit. */
    public void beginPart() {
        remainingWork = PART_WORK;
    }

    /** Counts the writing of an operator's header as work of the current part. */
    public void addHeaderWork(int byteCount) {
        remainingWork -= byteCount / HEADER_BYTES_PER_WORK;
    }

    public boolean isPartFinished() {
        return remainingWork <= 0;
    }

    /** Returns false if the current part has ended first. Then {@code space} must not change until a later call returns true. */
    public boolean tryFreezeSpace(StateSpace space) {
        space.acquire();
        try {
            return frozenSpaces.computeIfAbsent(space, FrozenSpace::new).tryFinish();
        } finally {
            space.abandonAddresses();
        }
    }

    /** Returns the directory of {@code spaces}. One that is in several directories is frozen, and later restored, once. */
    public ByteSlice freezeSpaces(List<StateSpace> spaces) {
        SequencedSet<PageFile> namedFiles = new LinkedHashSet<>();
        ByteWriter body = new ByteWriter();
        body.writeVarint(spaces.size());
        for (StateSpace space : spaces) {
            while (!tryFreezeSpace(space)) {
                beginPart();
            }
            FrozenSpace frozen = Objects.requireNonNull(frozenSpaces.get(space));
            namedFiles.addAll(frozen.namedFiles);
            body.writeVarint(space.number);
            body.writeSlice(frozen.target.toSlice());
        }
        files.addAll(namedFiles);

        ByteWriter directory = new ByteWriter();
        directory.writeVarint(namedFiles.size());
        namedFiles.forEach(file -> directory.writeVarint(file.getNumber()));
        directory.writeBytes(body.getArray(), 0, body.getLength());
        return directory.toSlice();
    }

    /** Returns the files that the directories name. The caller stores or releases those that are frozen. */
    public List<PageFile> listFiles() {
        return List.copyOf(files);
    }

    private PageFile.Location locatePage(StatePage page) {
        PageFile.Location stored = page.getLocation();
        if (incremental
                && stored != null
                && stored.length() == page.length
                && (page.isMissing() || !stored.file().isRetired())) {
            return stored;
        }
        boolean retired = stored != null && stored.length() == page.length;
        page.frozen = true;
        FileGroup group = page.owner.chooseFileGroup(page);
        PageFile.Location location =
                filler.addPage(page, retired && group == FileGroup.SHORT_LIVED ? FileGroup.LONG_LIVED : group);
        if (incremental) {
            page.setLocation(location);
        }
        return location;
    }
}
