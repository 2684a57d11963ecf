package io.bullpen.exchange;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;

/** A column by which a channel orders its rows, with the vector into which it reads them. */
final class SortColumn {
    private final int index;
    private final Vector rows;
    private final DictionaryView dictionary = new DictionaryView();

    SortColumn(int index, SqlType type) {
        this.index = index;
        rows = new Vector(type);
    }

    int getIndex() {
        return index;
    }

    /** Returns the vector that {@link #readRows} fills. */
    Vector getRows() {
        return rows;
    }

    void readRows(ReceivedRows received, int start, int end) {
        received.readColumn(index, start, end, rows);
        BlockStrings strings = received.getStrings()[index];
        if (strings != null) {
            rows.setDictionary(dictionary.followStrings(strings));
        }
    }
}
