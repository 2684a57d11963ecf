package io.bullpen.cli.local;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The kinds of nodes, with their ports relative to a cluster's base port. */
public enum Role {
    /** Has a client port and a controller port. */
    BROKER(15, 2),
    /** Has a SQL port, an HTTP port and a node port. */
    COORDINATOR(0, 3),
    WORKER(30, 1);

    final int firstPortOffset;
    final int portCount;

    Role(int firstPortOffset, int portCount) {
        this.firstPortOffset = firstPortOffset;
        this.portCount = portCount;
    }

    /** Returns the name of the command that runs this role. */
    @JsonValue
    public String getCommandName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
