package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** A reference table and its changes, in nondecreasing order of event time. */
@Stored("ReferenceEntry")
public record ReferenceEntry(
        @Stored("table") ReferenceTable table,
        @Stored("changes") List<Change> changes) implements CatalogChange {
    private static final int LIST_BYTES = 56;
    private static final int POINTER_BYTES = 6;
    private static final int STRING_BYTES = 44;
    private static final int BOXED_VALUE_BYTES = 16;

    /** A primary key and its entry in a map. */
    private static final int KEY_BYTES = 80;

    /** Removing obsolete rows parses the whole table, so it waits until they are this share of the stored rows. */
    private static final int MAX_OBSOLETE_PERCENT = 2;

    /**
     * An atomic change that rows at or after {@code timeNanos} see. Values have the form of {@link Literal#text}.
     *
     * @param truncate true if all earlier rows are removed first
     * @param deletedRows rows whose primary keys are removed before {@code upsertedRows} are applied
     */
    public record Change(
            @Stored("timeNanos") long timeNanos,
            @Stored("truncate") boolean truncate,
            @Stored("deletedRows") List<List<@Nullable String>> deletedRows,
            @Stored("upsertedRows") List<List<@Nullable String>> upsertedRows) {}

    /** Computes the version that a row with event time {@code timeNanos} joins. */
    public ReferenceRows computeRows(long timeNanos) {
        return applyChanges(new ReferenceRows(Map.of()), listEffectiveChanges(timeNanos));
    }

    /** Returns the version that {@code laterChanges} produce from {@code base}. It shares the unchanged rows. */
    public ReferenceRows applyChanges(ReferenceRows base, List<Change> laterChanges) {
        Map<List<Object>, List<@Nullable Object>> rows = new LinkedHashMap<>(base.rowsByPrimaryKey());
        updateRows(rows, laterChanges, (_, row) -> row);
        return new ReferenceRows(Collections.unmodifiableMap(rows));
    }

    /** Returns the rows of the newest version. Each is parsed when it is needed, so the iterator holds no copy of the table. */
    public Iterator<List<@Nullable Object>> iterateNewestRows() {
        return listNewestTextRows().stream().map(this::parseRow).iterator();
    }

    /** Returns an upper bound on the number of rows of the newest version. */
    public long boundRowCount() {
        return listEffectiveChanges(Long.MAX_VALUE).stream()
                .mapToLong(change -> Math.max(
                        0, change.upsertedRows().size() - change.deletedRows().size()))
                .sum();
    }

    /** Estimates the heap that {@link #changes} take. */
    public long estimateTextBytes() {
        return changes.stream()
                .mapToLong(change -> sumTextBytes(change.deletedRows()) + sumTextBytes(change.upsertedRows()))
                .sum();
    }

    /** Estimates the part of {@link #estimateTextBytes} that the newest version does not need. */
    public long estimateObsoleteBytes() {
        return estimateTextBytes()
                - listEffectiveChanges(Long.MAX_VALUE).stream()
                        .mapToLong(change -> sumTextBytes(change.upsertedRows()) - sumTextBytes(change.deletedRows()))
                        .sum();
    }

    /** Estimates the additional heap that the newest version takes once it is parsed and indexed. */
    public long estimateVersionBytes() {
        return listEffectiveChanges(Long.MAX_VALUE).stream()
                .mapToLong(change -> sumParsedBytes(change.upsertedRows()) - sumParsedBytes(change.deletedRows()))
                .sum();
    }

    /** Estimates the share of {@code row}, which has texts or boxed values, in {@link #estimateTextBytes}. */
    public static long estimateTextRowBytes(List<?> row) {
        return estimateRowBytes(row, STRING_BYTES);
    }

    /** Estimates the share of {@code row}, which has texts or boxed values, in {@link #estimateVersionBytes}. */
    public static long estimateParsedRowBytes(List<?> row) {
        return KEY_BYTES + estimateRowBytes(row, BOXED_VALUE_BYTES);
    }

    private static long sumTextBytes(List<List<@Nullable String>> rows) {
        return rows instanceof EncodedRows encoded
                ? encoded.getHeapBytes()
                : rows.stream().mapToLong(ReferenceEntry::estimateTextRowBytes).sum();
    }

    /** Returns the larger of the sizes of {@code text} in a string, and as UTF-8 in a lookup table or a catalog record. */
    private static int measureText(String text) {
        int utf8Bytes = text.length();
        boolean isLatin1 = true;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            isLatin1 &= character <= 0xFF;
            if (character >= 0x80) {
                utf8Bytes += character < 0x800 || Character.isSurrogate(character) ? 1 : 2;
            }
        }
        return isLatin1 ? utf8Bytes : Math.max(utf8Bytes, 2 * text.length());
    }

    private static long sumParsedBytes(List<List<@Nullable String>> rows) {
        return rows.stream().mapToLong(ReferenceEntry::estimateParsedRowBytes).sum();
    }

    private static long estimateRowBytes(List<?> row, int valueBytes) {
        long byteCount = LIST_BYTES + (long) POINTER_BYTES * row.size();
        for (Object value : row) {
            byteCount += (value == null ? 0 : valueBytes) + (value instanceof String text ? measureText(text) : 0);
        }
        return byteCount;
    }

    private <T> void updateRows(
            Map<List<Object>, T> rows,
            List<Change> laterChanges,
            BiFunction<List<@Nullable String>, List<@Nullable Object>, T> valueSelector) {
        for (Change change : laterChanges) {
            if (change.truncate()) {
                rows.clear();
            }
            change.deletedRows().stream().map(this::parseRow).forEach(row -> rows.remove(table.extractKey(row)));
            for (List<@Nullable String> texts : change.upsertedRows()) {
                List<@Nullable Object> row = parseRow(texts);
                rows.put(table.extractKey(row), valueSelector.apply(texts, row));
            }
        }
    }

    /** Returns the changes up to {@code timeNanos}, from the last reload among them. */
    private List<Change> listEffectiveChanges(long timeNanos) {
        List<Change> effective = new ArrayList<>();
        for (Change change : changes) {
            if (change.timeNanos() > timeNanos) {
                break;
            }
            if (change.truncate()) {
                effective.clear();
            }
            effective.add(change);
        }
        return effective;
    }

    /**
     * {@code change} edits the newest version, so it brings earlier changes forward that were deferred beyond its time.
     *
     * @param isJoined true keeps every change, because a dataflow detects a new version by their count
     */
    ReferenceEntry withChange(Change change, boolean isJoined) {
        boolean isOnlyVersion = !isJoined && change.timeNanos() == Long.MIN_VALUE;
        if (isOnlyVersion && change.truncate()) {
            return new ReferenceEntry(table, List.of(change));
        }
        List<Change> all = new ArrayList<>(isOnlyVersion ? listEffectiveChanges(Long.MAX_VALUE) : changes);
        all.replaceAll(old -> old.timeNanos() <= change.timeNanos()
                ? old
                : new Change(change.timeNanos(), old.truncate(), old.deletedRows(), old.upsertedRows()));
        appendChange(all, change);
        ReferenceEntry changed = new ReferenceEntry(table, List.copyOf(all));
        return isOnlyVersion && changed.hasManyObsoleteRows() ? changed.collapseChanges() : changed;
    }

    /** Adds {@code change} to {@code changes}. If it removes all earlier rows, those are encoded to save heap. */
    static void appendChange(List<Change> changes, Change change) {
        if (change.truncate()) {
            changes.replaceAll(old -> new Change(
                    old.timeNanos(),
                    old.truncate(),
                    EncodedRows.encodeRows(old.deletedRows()),
                    EncodedRows.encodeRows(old.upsertedRows())));
        }
        changes.add(change);
    }

    /** Returns an entry with only the newest rows, which apply to all times. */
    private ReferenceEntry collapseChanges() {
        return new ReferenceEntry(table, List.of(new Change(Long.MIN_VALUE, true, List.of(), listNewestTextRows())));
    }

    /** A deleted row is stored twice, because an earlier change has inserted it. */
    private boolean hasManyObsoleteRows() {
        long deletedCount = changes.stream()
                .mapToLong(change -> change.deletedRows().size())
                .sum();
        long upsertedCount = changes.stream()
                .mapToLong(change -> change.upsertedRows().size())
                .sum();
        return 2 * deletedCount * 100 > MAX_OBSOLETE_PERCENT * (deletedCount + upsertedCount);
    }

    private List<List<@Nullable String>> listNewestTextRows() {
        Map<List<Object>, List<@Nullable String>> rows = new LinkedHashMap<>();
        updateRows(rows, listEffectiveChanges(Long.MAX_VALUE), (texts, _) -> texts);
        return List.copyOf(rows.values());
    }

    private List<@Nullable Object> parseRow(List<@Nullable String> texts) {
        List<@Nullable Object> row = new ArrayList<>(texts.size());
        for (int index = 0; index < texts.size(); index++) {
            row.add(new Literal(texts.get(index), table.columns().get(index).type()).toValue());
        }
        return row;
    }
}
