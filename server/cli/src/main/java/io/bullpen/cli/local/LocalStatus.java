package io.bullpen.cli.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The addresses and nodes of a local cluster.
 *
 * @param sql a libpq URL of the leader, or of another coordinator if none leads
 */
public record LocalStatus(String kafka, String sql, String http, List<Node> nodes) {
    /** One node. {@code pid} is null unless it is running. */
    public record Node(String id, Role role, @Nullable Long pid, boolean running, boolean leader) {}

    public String formatJson() throws IOException {
        return new ObjectMapper().writeValueAsString(this);
    }
}
