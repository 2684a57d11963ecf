package io.bullpen.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import org.junit.jupiter.api.Test;
import org.threeten.bp.zone.ZoneRulesProvider;

class ZoneDatabaseTest {
    @Test
    void hasEveryClockChangeOfTheLibrary() {
        for (String zone : ZoneRulesProvider.getAvailableZoneIds()) {
            var expected = ZoneRulesProvider.getRules(zone, false);
            ZoneRules actual = ZoneDatabase.getRules(ZoneDatabase.qualifyId(zone));
            assertThat(actual.getOffset(Instant.EPOCH).getTotalSeconds())
                    .as(zone)
                    .isEqualTo(expected.getOffset(org.threeten.bp.Instant.EPOCH).getTotalSeconds());
            Instant previous = Instant.EPOCH;
            for (var change = expected.nextTransition(org.threeten.bp.Instant.EPOCH);
                    change != null && change.getDateTimeBefore().getYear() < 2100;
                    change = expected.nextTransition(change.getInstant())) {
                assertThat(actual.nextTransition(previous)).as(zone).hasToString(change.toString());
                previous = Instant.ofEpochSecond(change.toEpochSecond());
            }
        }
    }

    @Test
    void keepsTheJdksRulesForAnIdThatAnEarlierReleaseStored() {
        assertThat(ZoneDatabase.getRules("America/Vancouver"))
                .isEqualTo(ZoneId.of("America/Vancouver").getRules());
    }
}
