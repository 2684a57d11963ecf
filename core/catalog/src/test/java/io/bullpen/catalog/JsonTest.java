package io.bullpen.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.Stored;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonTest {
    private static final Json JSON = Json.forStoredData(Change.class);

    sealed interface Change {}

    enum Mode {
        @Stored("OLD_MODE")
        RENAMED_MODE
    }

    @Stored("OldEntry")
    record RenamedEntry(
            @Stored("oldField") Mode renamedField,
            @Stored(value = "limit", defaultJson = "-1") long limit,
            @Stored(value = "ids", defaultJson = "[]") List<Long> ids,
            @Stored(value = "reason", defaultJson = "null") String reason,
            @Stored(value = "unit", defaultJson = "\"ms\"") String unit)
            implements Change {}

    @Test
    void usesStoredNamesInsteadOfJavaNames() {
        Change change = new RenamedEntry(Mode.RENAMED_MODE, 0, List.of(7L), "full", null);
        ByteSlice encoded = JSON.encodeValue(change);
        assertThat(encoded.decodeUtf8()).isEqualTo("""
                {"@type":"OldEntry","oldField":"OLD_MODE","limit":0,"ids":[7],"reason":"full","unit":null}""");
        assertThat(JSON.decodeValue(encoded, Change.class)).isEqualTo(change);
    }

    @Test
    void appliesDefaultsToMissingFields() {
        assertThat(decodeChange("{\"@type\":\"OldEntry\",\"oldField\":\"OLD_MODE\"}"))
                .isEqualTo(new RenamedEntry(Mode.RENAMED_MODE, -1, List.of(), null, "ms"));
    }

    @Test
    void refusesMissingFieldWithoutDefault() {
        assertThatThrownBy(() -> decodeChange("{\"@type\":\"OldEntry\"}")).hasMessageContaining("oldField");
    }

    private static Change decodeChange(String json) {
        return JSON.decodeValue(ByteSlice.ofUtf8(json), Change.class);
    }
}
