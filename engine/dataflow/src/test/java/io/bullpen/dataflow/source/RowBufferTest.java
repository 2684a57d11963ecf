package io.bullpen.dataflow.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.formats.RowDecoder;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.Step;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import io.bullpen.state.DiskAccount;
import io.bullpen.state.MemoryAccount;
import io.bullpen.state.StateStore;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowBufferTest {
    private static final StreamTable TABLE = (StreamTable) ((Statement.CreateTable)
                    StatementParser.parseStatement(
                            SqlText.of(
                                    "CREATE TABLE notes (note VARCHAR, ts TIMESTAMP, WATERMARK FOR ts AS ts) WITH ('topic' = 'notes', 'format' = 'json')")))
            .table();

    private final RowDecoder decoder = RowDecoder.create(TABLE);
    private int rowCount;

    @TempDir
    Path directory;

    private final StateStore store = StateStore.createUnlimited();

    /** The larger count is packed. */
    @ParameterizedTest
    @ValueSource(ints = {9000, 60_000})
    void internsLongStringsOnlyOnceTheirColumnIsRead(int count) {
        IntFunction<String> notes = row -> row % 7 == 0 ? null : "note".repeat(row % 9);
        try (store) {
            RowBuffer buffer = new RowBuffer(TABLE, TaskSettings.forHeap(1 << 20, directory), store, 1);
            appendRows(buffer, count, notes);
            assertThat(buffer.beginDecoding()[0].getDictionary().isIndexed()).isFalse();
            assertThat(buffer.getSpilledBytes() > 0).isEqualTo(count > 9000);

            assertThat(readNotes(buffer, 0))
                    .isEqualTo(IntStream.range(0, count).mapToObj(notes).toList());

            appendRows(buffer, 5000, notes);
            assertThat(buffer.beginDecoding()[0].getDictionary().isIndexed()).isTrue();
            assertThat(readNotes(buffer, count))
                    .isEqualTo(IntStream.range(count, rowCount).mapToObj(notes).toList());
        }
    }

    @Test
    void keepsALargeDictionaryOnlyIfItsTextRepeats() {
        assertThat(countEntriesAfterNotes(row -> "x".repeat(60) + row / 2)).isEqualTo(30_000);
        assertThat(countEntriesAfterNotes(row -> "x".repeat(60) + row)).isLessThan(15_000);
    }

    /** Times are multiples of {@code resolutionNanos}, so the coarsest gives all rows the same one. */
    @ParameterizedTest
    @CsvSource({"1, 0", "1000000, 0", "1000000, 20000000000", "5000000000, 20000000000", "1000000000000, 0"})
    void releasesEachRowOnceWithinTheMemoryLimit(long resolutionNanos, long maxDelayNanos) {
        Random random = new Random(resolutionNanos + maxDelayNanos);
        TaskSettings settings = TaskSettings.forHeap(1 << 20, directory);
        try (StateStore smallStore = new StateStore(new MemoryAccount(1 << 18, 1), new DiskAccount(directory, 1))) {
            RowBuffer buffer = new RowBuffer(TABLE, settings, smallStore, 1);
            NavigableMap<Position, String> waiting = new TreeMap<>();
            for (int row = 0; row < 200_000; row++) {
                long timeNanos =
                        (row * 300_000L + random.nextLong(maxDelayNanos + 1)) / resolutionNanos * resolutionNanos;
                String note = row % 11 == 0 ? null : "n" + random.nextInt(500);
                appendRow(buffer, note, timeNanos, row);
                waiting.put(new Position(timeNanos, row), note);
            }
            assertThat(smallStore.getFile().getUsedBytes()).isPositive();

            for (Position start = Position.BEGINNING; !waiting.isEmpty(); ) {
                Position end = waiting.keySet().stream()
                        .skip(random.nextInt(1, 9000))
                        .findFirst()
                        .orElse(Position.atTime(Long.MAX_VALUE));
                assertThat(buffer.findFirstTimeNanos())
                        .isEqualTo(waiting.firstKey().timeNanos());
                TaskGraph.SourceRows rows = buffer.releaseRows(new Step(start, end, false));
                List<Map.Entry<Position, Object>> releasedRows = new ArrayList<>();
                for (int count = rows.loadBatch(); count > 0; count = rows.loadBatch()) {
                    for (int row = 0; row < count; row++) {
                        Position position = new Position(
                                rows.getColumn(1).getWords()[row],
                                rows.getColumn(2).getWords()[row]);
                        releasedRows.add(new AbstractMap.SimpleEntry<>(
                                position, rows.getColumn(0).getObject(row)));
                    }
                    assertThat(buffer.getBufferedBytes()).isLessThan(2 * settings.maxBufferedBytes());
                }
                releasedRows.sort(Map.Entry.comparingByKey());
                assertThat(releasedRows)
                        .isEqualTo(List.copyOf(waiting.headMap(end).entrySet()));
                waiting.headMap(end).clear();
                start = end;
            }
            assertThat(buffer.getSpilledBytes()).isZero();
            assertThat(smallStore.getFile().getUsedBytes()).isZero();
        }
    }

    private int countEntriesAfterNotes(IntFunction<String> notes) {
        rowCount = 0;
        RowBuffer buffer = new RowBuffer(TABLE, TaskSettings.forHeap(1 << 30, directory), store, 1);
        appendRows(buffer, 1, notes);
        assertThat(readNotes(buffer, 0)).hasSize(1);
        appendRows(buffer, 59_999, notes);
        return buffer.beginDecoding()[0].getDictionary().size();
    }

    /** The time and the sequence of a row are its index. */
    private void appendRows(RowBuffer buffer, int count, IntFunction<String> notes) {
        for (int end = rowCount + count; rowCount < end; rowCount++) {
            appendRow(buffer, notes.apply(rowCount), rowCount, rowCount);
        }
    }

    private void appendRow(RowBuffer buffer, String note, long timeNanos, long sequence) {
        byte[] json = ("{\"ts\": \"2027-01-08 00:00:00\", \"note\": " + (note == null ? null : '"' + note + '"') + "}")
                .getBytes(StandardCharsets.UTF_8);
        int row = buffer.getFirstDecodedRow();
        assertThat(decoder.decodeRow(json, 0, json.length, buffer.beginDecoding(), row))
                .isNull();
        buffer.beginDecoding()[1].getWords()[row] = timeNanos;
        buffer.acceptRow(row, timeNanos, sequence, json.length);
        buffer.spillIfFull();
    }

    /** Releases the rows from {@code firstRow} on, and checks that equal strings of a batch have equal codes. */
    private List<Object> readNotes(RowBuffer buffer, int firstRow) {
        Object[] notes = new Object[rowCount - firstRow];
        TaskGraph.SourceRows rows =
                buffer.releaseRows(new Step(Position.atTime(firstRow), Position.atTime(rowCount), false));
        for (int count = rows.loadBatch(); count > 0; count = rows.loadBatch()) {
            Map<Object, Long> codes = new HashMap<>();
            Vector column = rows.getColumn(0);
            for (int row = 0; row < count; row++) {
                notes[(int) rows.getColumn(1).getWords()[row] - firstRow] = column.getObject(row);
                long code = column.getObject(row) == null ? 0 : column.getWords()[row];
                assertThat(codes.computeIfAbsent(column.getObject(row), _ -> code))
                        .isEqualTo(code);
            }
        }
        return Arrays.asList(notes);
    }
}
