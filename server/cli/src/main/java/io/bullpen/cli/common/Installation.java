package io.bullpen.cli.common;

import java.nio.file.Path;

/** The checkout or unpacked archive from which the command runs. */
public final class Installation {
    /** The class that the launcher starts. */
    public static final String MAIN_CLASS = "io.bullpen.cli.BullpenCommand";

    /** The system property that identifies a node which a local cluster has started. */
    public static final String LOCAL_NODE_PROPERTY = "bullpen.process";

    private Installation() {}

    /** Returns the directory of the bundled workloads. The launcher sets {@code bullpen.home}. */
    public static Path getWorkloadDirectory() {
        return Path.of(System.getProperty("bullpen.home", ""), "workloads");
    }
}
