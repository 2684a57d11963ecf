package io.bullpen.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Opens the logs in the directories that the {@link LogFreezer}s of one store wrote. Their pages are missing at first. */
public final class LogRestorer {
    private final StateStore store;
    private final SortedMap<Integer, PageFile> filesByNumber = new TreeMap<>();

    public LogRestorer(StateStore store) {
        this.store = store;
    }

    /** Reads the numbers of the files that a directory names, which are at its start. */
    public static int[] readFileNumbers(ByteReader directory) {
        int[] numbers = new int[directory.readVarintAsInt()];
        Arrays.setAll(numbers, _ -> directory.readVarintAsInt());
        return numbers;
    }

    /** Returns the logs of {@code directory}, with the addresses that they had. The caller closes them. */
    public List<StateLog> openLogs(ByteSlice directory) {
        ByteReader source = new ByteReader(directory);
        List<PageFile> files = Arrays.stream(readFileNumbers(source))
                .mapToObj(number -> filesByNumber.computeIfAbsent(number, _ -> store.createPageFile()))
                .toList();
        List<StateLog> logs = new ArrayList<>();
        for (int count = source.readVarintAsInt(); count > 0; count--) {
            logs.add(openLog(source, files));
        }
        return logs;
    }

    /** Returns the files that have the pages of the open logs, by the numbers that their writer gave them. */
    public SortedMap<Integer, PageFile> getFiles() {
        return filesByNumber;
    }

    private StateLog openLog(ByteReader source, List<PageFile> files) {
        StateLog log = store.createLog(source.readVarintAsInt(), source.readVarint());
        long nextIndex = 0;
        for (int count = source.readVarintAsInt(); count > 0; count--) {
            long index = nextIndex + source.readVarint();
            int length = log.getPageLength(index);
            LogPage page = log.addPage(index, length - source.readVarintAsInt());
            PageFile file = files.get(source.readVarintAsInt());
            page.setLocation(new PageFile.Location(file, source.readVarintAsInt(), length));
            file.addMissingPage(page);
            nextIndex = index + 1;
        }
        return log;
    }
}
