package io.bullpen.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.broker.BrokerProperties;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class BrokerCommandTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"1@a:1", "1@a:1,2@a:2,3@b:1", "1@127.0.0.1:1,2@127.0.0.2:1,3@localhost:2", "1@a:1,2@b:1,3@c:1"})
    void syncsEachWriteByDefault(String quorum) throws IOException {
        BrokerCommand command = CommandLine.populateCommand(new BrokerCommand(), "--id", "1", "--quorum", quorum);

        assertThat(BrokerProperties.buildProperties(command.buildSettings()))
                .containsEntry("log.flush.interval.messages", "1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesAnExplicitSyncOption(boolean sync) throws IOException {
        BrokerCommand command = CommandLine.populateCommand(new BrokerCommand(), "--sync=" + sync);

        assertThat(command.buildSettings().sync()).isEqualTo(sync);
    }
}
