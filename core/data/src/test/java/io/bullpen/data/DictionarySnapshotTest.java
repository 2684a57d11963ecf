package io.bullpen.data;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DictionarySnapshotTest {
    @Test
    void prefetchesInASnapshotWhoseSlotsHaveLaterStrings() {
        var strings = new StringDictionary();
        StringDictionary snapshot = strings.createSnapshot();
        for (int index = 0; index < 2000; index++) {
            snapshot = Integer.bitCount(index - 1) == 1 ? strings.createSnapshot() : snapshot;
            int code = strings.intern("a string that is longer than a word " + index);

            snapshot.prefetchEntries(new long[] {strings.getHash(code)}, 1, new int[2]);

            assertThat(snapshot.findCode(strings, code)).isEqualTo(-1);
        }
    }
}
