package io.bullpen.faults.promise;

import io.bullpen.faults.fixture.ClusterFixture;
import java.util.ArrayList;
import java.util.List;

/** The set-up of {@link GapEndTest}, and of the tests of its mechanisms. */
public abstract class GapEndFixture extends ClusterFixture {
    protected final List<Long> eventTimesMillis = new ArrayList<>();

    @Override
    protected void appendEvent(int partition, long ageMillis) {
        long timeMillis = simulator.getEpochMillis() - ageMillis;
        eventTimesMillis.add(timeMillis);
        appendEvent(partition, Long.toString(timeMillis), ageMillis);
    }
}
