package io.bullpen.state;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.state.PagedStructure.FileGroup;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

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
    private final PageFileFiller filler;
    private final boolean incremental;
    private final SequencedSet<PageFile> files = new LinkedHashSet<>();
    private final Map<StateSpace, FrozenSpace> frozenSpaces = new HashMap<>();

    private record FrozenSpace(ByteSlice structures, SequencedSet<PageFile> files) {}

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

    /** Returns the directory of {@code spaces}. One that is in several directories is frozen, and later restored, once. */
    public ByteSlice freezeSpaces(List<StateSpace> spaces) {
        SequencedSet<PageFile> namedFiles = new LinkedHashSet<>();
        ByteWriter body = new ByteWriter();
        body.writeVarint(spaces.size());
        for (StateSpace space : spaces) {
            FrozenSpace frozen = frozenSpaces.computeIfAbsent(space, this::freezeSpace);
            namedFiles.addAll(frozen.files());
            body.writeVarint(space.number);
            body.writeSlice(frozen.structures());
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

    private FrozenSpace freezeSpace(StateSpace space) {
        SequencedSet<PageFile> namedFiles = new LinkedHashSet<>();
        ByteWriter target = new ByteWriter();
        space.acquire();
        try {
            target.writeByte(space.isReadAtRestore() ? 1 : 0);
            List<PagedStructure> structures = space.listStructures();
            structures.forEach(PagedStructure::prepareFreeze);
            for (PagedStructure structure : structures) {
                target.writeString(structure.name);
                target.writeVarint(structure.getKind().ordinal());
                structure.writeFields(target);
                writePages(target, structure.listPages(), namedFiles);
            }
        } finally {
            space.abandonAddresses();
        }
        return new FrozenSpace(target.toSlice(), namedFiles);
    }

    private void writePages(ByteWriter target, Collection<StatePage> pages, SequencedSet<PageFile> namedFiles) {
        target.writeVarint(pages.size());
        long nextIndex = 0;
        PageFile lastFile = null;
        for (StatePage page : pages) {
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
