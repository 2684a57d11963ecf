package io.bullpen.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import org.junit.jupiter.api.Test;

class LinkBackoffTest {
    private final Simulator simulator = new Simulator(1);
    private final LinkBackoff backoff = new LinkBackoff(new SimulatedProcess(simulator).createScope());

    @Test
    void ignoresBurstsAfterATakeoverButNotALinkThatStaysSlow() {
        assertThat(pollFor(1, /* slow= */ true)).isTrue();
        backoff.onTakeover();

        for (int burst = 0; burst < 20; burst++) {
            assertThat(pollFor(10, /* slow= */ true)).isFalse();
            assertThat(pollFor(2, /* slow= */ false)).isFalse();
        }

        assertThat(pollFor(31, /* slow= */ true)).isTrue();
    }

    @Test
    void actsAtOnceAgainAfterAnHour() {
        backoff.onTakeover();
        assertThat(pollFor(3601, /* slow= */ false)).isFalse();

        assertThat(pollFor(1, /* slow= */ true)).isTrue();
    }

    private boolean pollFor(int seconds, boolean slow) {
        boolean due = false;
        for (int second = 0; second < seconds; second++) {
            simulator.runFor(1000);
            due |= backoff.pollSlowness(slow);
        }
        return due;
    }
}
