package io.bullpen.cli;

import io.bullpen.cli.local.ClusterTopology;
import io.bullpen.cli.local.LocalCluster;
import io.bullpen.cli.local.LocalStatus;
import io.bullpen.cli.option.DataDirectoryOption;
import io.bullpen.cli.option.TopologyOptions;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "cluster", description = "Manage a cluster of processes on this machine.")
final class ClusterCommand {
    @Spec
    private CommandSpec command = CommandSpec.create();

    @Command(name = "start", description = "Start the nodes that are not running, and wait until the cluster is ready.")
    void startCluster(@Mixin DataDirectoryOption directory, @Mixin TopologyOptions options)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.openCluster();
        ClusterTopology topology = options.applyTo(cluster.findTopology().orElseGet(ClusterTopology::createDefault));
        printStatus(cluster.startNodes(topology, LocalCluster.Lifetime.UNTIL_STOPPED));
    }

    @Command(name = "status", description = "Print the addresses and the state of each node.")
    void showStatus(
            @Mixin DataDirectoryOption directory, @Option(names = "--json", description = "Print JSON.") boolean json)
            throws IOException, InterruptedException {
        LocalStatus status = directory.openCluster().readStatus();
        if (json) {
            command.commandLine().getOut().println(status.formatJson());
        } else {
            printStatus(status);
        }
    }

    @Command(name = "stop", description = "Stop the nodes and keep the data.")
    void stopCluster(@Mixin DataDirectoryOption directory) throws IOException, InterruptedException {
        directory.openCluster().stopNodes();
        command.commandLine().getOut().println("Stopped. The data remains in " + directory.getDirectory());
    }

    private void printStatus(LocalStatus status) {
        PrintWriter output = command.commandLine().getOut();
        for (LocalStatus.Node node : status.nodes()) {
            String state = node.running() ? "running, pid " + node.pid() : "stopped";
            output.printf("%-15s%s%s%n", node.id(), state, node.leader() ? ", leader" : "");
        }
        output.printf("%nSQL    psql '%s'%nKafka  %s%nHTTP   %s%n", status.sql(), status.kafka(), status.http());
    }
}
