package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.log.LogPartition;
import org.junit.jupiter.api.Test;

class StorageFaultTest extends StorageFaultFixture {
    @Test
    void continuesWhenOnlyUnreadRecordsAreTruncated() {
        killWorkers();
        runFeed(1000);
        log.truncateRecords(new LogPartition("events", 1), 50);
        WORKERS.forEach(cluster::restartNode);
        runFeed(5000);
        killWorkers();
        WORKERS.forEach(cluster::restartNode);
        runFeed(5000);

        assertThat(getState("totals")).isEqualTo("running");
        assertOutputEqualsReference();
    }
}
