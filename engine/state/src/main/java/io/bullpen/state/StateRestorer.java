package io.bullpen.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Opens the spaces in the directories that the {@link StateFreezer}s of one store wrote. Their pages are missing at first. */
public final class StateRestorer {
    private final StateStore store;
    private final SortedMap<Integer, PageFile> filesByNumber = new TreeMap<>();
    private final Map<Integer, StateSpace> spacesByNumber = new HashMap<>();

    public StateRestorer(StateStore store) {
        this.store = store;
    }

    /** Reads the numbers of the files that a directory names, which are at its start. */
    public static int[] readFileNumbers(ByteReader directory) {
        int[] numbers = new int[directory.readVarintAsInt()];
        Arrays.setAll(numbers, _ -> directory.readVarintAsInt());
        return numbers;
    }

    /** Returns the spaces of {@code directory}. The caller owns each, and closes none before it has opened all directories. */
    public List<StateSpace> openSpaces(ByteSlice directory) {
        ByteReader source = new ByteReader(directory);
        readFileNumbers(source);
        List<StateSpace> spaces = new ArrayList<>();
        for (int count = source.readVarintAsInt(); count > 0; count--) {
            int number = source.readVarintAsInt();
            ByteSlice structures = source.readSlice();
            spaces.add(spacesByNumber.compute(
                    number, (_, opened) -> opened == null ? openSpace(new ByteReader(structures)) : opened.retain()));
        }
        return spaces;
    }

    /** Returns the files that have the pages of the open spaces, by the numbers that their writer gave them. */
    public SortedMap<Integer, PageFile> getFiles() {
        return filesByNumber;
    }

    private StateSpace openSpace(ByteReader source) {
        StateSpace space = store.createSpace();
        if (source.readByte() != 0) {
            space.markReadAtRestore();
        }
        while (source.getRemaining() > 0) {
            String name = source.readString();
            PagedStructure structure = switch (PagedStructure.Kind.values()[source.readVarintAsInt()]) {
                case TABLE -> new RecordTable(space, name);
                case ARRAY -> new RecordArray(space, name, 1);
                case LOG -> new EntryLog(space, name);
            };
            structure.readFields(source);
            readPages(source, structure);
            space.addStructure(structure);
        }
        return space;
    }

    private void readPages(ByteReader source, PagedStructure structure) {
        long nextIndex = 0;
        int fileNumber = 0;
        for (int count = source.readVarintAsInt(); count > 0; count--) {
            long index = nextIndex + source.readVarint();
            int length = source.readVarintAsInt();
            int liveBytes = length - source.readVarintAsInt();
            fileNumber += source.readVarintAsInt();
            PageFile file = filesByNumber.computeIfAbsent(fileNumber, _ -> store.createPageFile());
            StatePage page = structure.addRestoredPage(index, length, liveBytes);
            page.liveBytes = liveBytes;
            page.markMissing(new PageFile.Location(file, source.readVarintAsInt(), length));
            nextIndex = index + 1;
        }
    }
}
