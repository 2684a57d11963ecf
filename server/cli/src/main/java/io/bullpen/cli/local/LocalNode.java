package io.bullpen.cli.local;

import java.util.List;
import java.util.stream.IntStream;

/** The identity and ports of one node. {@code index} counts the nodes of a role from 0. */
record LocalNode(Role role, int index, int basePort) {
    static final String HOST = "127.0.0.1";

    int getNumber() {
        return index + 1;
    }

    String getId() {
        return role.getCommandName() + "-" + getNumber();
    }

    List<Integer> listPorts() {
        int first = basePort + role.firstPortOffset + index * role.portCount;
        return IntStream.range(first, first + role.portCount).boxed().toList();
    }

    /** Returns the port for Kafka or SQL clients. */
    int getClientPort() {
        return listPorts().getFirst();
    }

    int getHttpPort() {
        return listPorts().get(1);
    }

    /** Returns the port for other nodes, or for a broker, that of its controller. */
    int getPeerPort() {
        return listPorts().getLast();
    }
}
