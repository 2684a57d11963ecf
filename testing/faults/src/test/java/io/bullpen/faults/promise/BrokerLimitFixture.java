package io.bullpen.faults.promise;

import io.bullpen.faults.fixture.ClusterFixture;

/** The set-up of {@link BrokerLimitTest}, and of the tests of its mechanisms. */
public abstract class BrokerLimitFixture extends ClusterFixture {
    /** A fetch of this heap has at most 4,096 records. */
    protected BrokerLimitFixture() {
        super(1 << 24);
    }
}
