package io.bullpen.faults.process;

import io.bullpen.faults.history.RecordedFeed;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Injects faults into randomly chosen nodes. */
record FaultInjector(
        TestCluster cluster,
        Sandbox sandbox,
        RecordedFeed feed,
        RecordedFeed secondFeed,
        RandomGenerator random,
        Consumer<String> log) {
    static final int FLAP_COUNT = 10;

    /** A saturated link carries this share of what the feed needs. */
    private static final double SATURATED_SHARE = 0.5;

    private static final double LOW_QUOTA_SHARE = 0.46;

    private static final Duration SATURATION_DURATION = Duration.ofMinutes(2);

    /** Three times the stall after which the leader archives waiting records. */
    private static final Duration ARCHIVING_DURATION = Duration.ofSeconds(15);

    /** Exceeds the time in which a slow worker is recognized and its tasks are moved. */
    private static final Duration SLOWNESS_DURATION = Duration.ofSeconds(20);

    @FunctionalInterface
    private interface NodeFault {
        Repair inject(TestNode node) throws IOException, InterruptedException;
    }

    /** Prefers the workers in {@code assignment}, because the failure of an idle one tests little. Without a standby, another worker stands in. */
    Repair injectFault(FaultKind kind, ClusterObserver.Assignment assignment) throws IOException, InterruptedException {
        List<TestNode> workers = new ArrayList<>(cluster.listWorkers());
        Collections.shuffle(workers, random);
        workers.sort(
                Comparator.comparing((TestNode node) -> !assignment.workerIds().contains(node.getId()))
                        .thenComparing(node -> assignment.standbyIds().contains(node.getId())));
        TestNode worker = workers.getFirst();
        TestNode peer = workers.get(1);
        TestNode standby = workers.getLast();
        TestNode broker =
                cluster.listBrokers().get(random.nextInt(cluster.listBrokers().size()));
        TestNode leader = cluster.findLeader();
        log.accept("%s (candidates: %s, then %s; %s; %s)"
                .formatted(kind, worker.getId(), peer.getId(), broker.getId(), leader.getId()));
        return switch (kind) {
            case KILL_WORKER -> worker.kill();
            case PAUSE_WORKER -> worker.pause();
            case TERMINATE_WORKER -> worker.terminate();
            case ERASE_WORKER -> worker.killAndEraseDisk();
            case REPLACE_WORKER -> {
                cluster.addWorker().start();
                cluster.awaitReady();
                yield () -> cluster.removeWorker(worker);
            }
            case SLOW_WORKER -> pauseRepeatedly(worker, 1200, 300);
            case FLAPPING_WORKER -> pauseRepeatedly(worker, 2600, 1400);
            case THROTTLE_WORKER -> injectLasting(throttleWorker(worker));
            case THROTTLE_WORKER_INTERMITTENTLY -> injectIntermittent(throttleWorker(worker));
            case THROTTLE_STANDBY_THEN_KILL_WORKER ->
                injectLasting(throttleWorker(standby)).andThen(worker.kill());
            case KILL_STANDBY -> standby.kill();
            case PAUSE_STANDBY_THEN_KILL_WORKER -> {
                Repair resume = standby.pause();
                Thread.sleep(random.nextInt(500, 1800));
                resume.run();
                yield worker.kill();
            }
            case KILL_WORKER_THEN_STANDBY -> {
                Repair restart = worker.kill();
                // The delay covers the detection, the fencing and the first commit of the takeover.
                Thread.sleep(random.nextInt(400));
                yield restart.andThen(standby.kill());
            }
            case KILL_LEADER -> leader.kill();
            case PAUSE_LEADER -> leader.pause();
            case TERMINATE_LEADER -> leader.terminate();
            case KILL_COORDINATORS -> injectIntoAll(cluster.listCoordinators(), TestNode::kill);
            case KILL_BROKER -> broker.kill();
            case PAUSE_BROKER -> broker.pause();
            case TERMINATE_BROKER -> broker.terminate();
            case ERASE_BROKER -> broker.killAndEraseDisk();
            case THROTTLE_BROKER -> injectLasting(throttleBroker(broker));
            case THROTTLE_BROKER_INTERMITTENTLY -> injectIntermittent(throttleBroker(broker));
            case KILL_WORKER_THEN_WORKER -> killDuringRecovery(worker, peer);
            case KILL_WORKER_THEN_LEADER -> killDuringRecovery(worker, leader);
            case KILL_WORKER_THEN_BROKER -> killDuringRecovery(worker, broker);
            case KILL_CLUSTER -> injectIntoAll(cluster.listNodes(), TestNode::kill);
            case DELETE_RESULT_TOPIC -> new QueryFaults(cluster, log).deleteResultTopic();
            case PAUSE_WORKER_THEN_DROP_QUERY -> new QueryFaults(cluster, log).pauseThenDropQuery(worker);
            case ADD_PARTITIONS -> {
                feed.addPartitions(random.nextInt(1, 3));
                yield Repair.NONE;
            }
            case IDLE_PARTITION -> {
                int idlePartition = random.nextInt(feed.getPartitionCount());
                feed.suspendPartitions(partition -> partition == idlePartition);
                yield feed::resumePartitions;
            }
            case PAUSE_SECOND_STREAM -> {
                secondFeed.suspendPartitions(_ -> true);
                yield secondFeed::resumePartitions;
            }
            case DELETE_WAITING_RECORDS_THEN_KILL_WORKERS -> deleteWaitingRecords(workers);
            case FETCH_QUOTA -> new QuotaInjector(cluster, log).limitFetches(QuotaInjector.QUOTA_SHARE);
            case LOW_FETCH_QUOTA -> {
                Repair repair = new QuotaInjector(cluster, log).limitFetches(LOW_QUOTA_SHARE);
                Thread.sleep(SATURATION_DURATION);
                yield repair;
            }
            case PRODUCE_QUOTA -> new QuotaInjector(cluster, log).limitWrites();
            case REQUEST_QUOTA -> new QuotaInjector(cluster, log).limitRequests();
            case FILL_BROKER_DISK -> fillDisk(cluster.getBrokerWithOwnDisk());
            case ISOLATE_WORKER -> cutLinks(worker, cluster.listNodes());
            case ISOLATE_LEADER -> cutLinks(leader, cluster.listNodes());
            case ISOLATE_BROKER -> cutLinks(broker, cluster.listNodes());
            case CUT_WORKER_FROM_WORKER -> cutLinks(worker, List.of(peer));
            case CUT_WORKER_FROM_BROKERS -> cutLinks(worker, cluster.listBrokers());
            case CUT_LEADER_FROM_WORKERS -> cutLinks(leader, workers);
            case CUT_BROKER_FROM_BROKERS -> cutLinks(broker, cluster.listBrokers());
            case CUT_BROKER_THEN_KILL_WORKER -> {
                Repair reconnect = cutLinks(broker, cluster.listBrokers());
                // The recovery must read its positions from the successor of a deposed partition leader.
                Thread.sleep(random.nextInt(4000, 10_000));
                yield reconnect.andThen(worker.kill());
            }
            case CUT_LEADER_FROM_BROKER_THEN_KILL_WORKER ->
                cutLinks(leader, List.of(broker)).andThen(worker.kill());
            case SATURATE_NETWORK -> {
                Repair repair = limitBandwidth(workers).inject();
                Thread.sleep(SATURATION_DURATION);
                yield repair;
            }
            case SLOW_WORKER_LINK -> injectLasting(limitBandwidth(List.of(worker)));
            case SLOW_WORKER_LINK_INTERMITTENTLY -> injectIntermittent(limitBandwidth(List.of(worker)));
            case SLOW_BROKER_LINK_INTERMITTENTLY -> injectIntermittent(limitBandwidth(List.of(broker)));
            case ONE_WAY_WORKER_TO_WORKER -> dropPackets(worker, peer);
            case ONE_WAY_WORKER_TO_COORDINATORS ->
                injectIntoAll(cluster.listCoordinators(), target -> dropPackets(worker, target));
        };
    }

    /** Stalls the readers of the second stream, and leaves the archive as the only copy of the records that wait. */
    private Repair deleteWaitingRecords(List<TestNode> workers) throws IOException, InterruptedException {
        secondFeed.suspendPartitions(partition -> partition == 0);
        Thread.sleep(random.nextInt(2000, 5000));
        secondFeed.deleteCurrentRecordsAfter(ARCHIVING_DURATION);
        injectIntoAll(workers, TestNode::kill).run();
        return secondFeed::resumePartitions;
    }

    /** The delay covers failure detection, fencing, restoring and the beginning of the replay. */
    private Repair killDuringRecovery(TestNode first, TestNode second) throws IOException, InterruptedException {
        Repair restart = first.kill();
        Thread.sleep(random.nextInt(400, 1500));
        return restart.andThen(second.kill());
    }

    /** Kafka exits when it cannot write its only log directory. */
    private Repair fillDisk(TestNode broker) throws IOException, InterruptedException {
        return broker.allowExit()
                .andThen(sandbox.fillDisk(broker.getDiskDirectory()))
                .andThen(broker::start);
    }

    private Repair cutLinks(TestNode node, List<TestNode> peers) throws IOException, InterruptedException {
        return injectIntoAll(
                peers,
                peer -> peer.equals(node)
                        ? Repair.NONE
                        : dropPackets(node, peer).andThen(dropPackets(peer, node)));
    }

    private Repair dropPackets(TestNode source, TestNode target) throws IOException, InterruptedException {
        return sandbox.dropPackets(source.getHost(), target.getHost());
    }

    private Fault limitBandwidth(List<TestNode> nodes) throws IOException, InterruptedException {
        return sandbox.createBandwidthLimit(
                nodes.stream().map(TestNode::getHost).toList(), SATURATED_SHARE);
    }

    /** Leaves a tenth of the time, in pauses that are too short for any timeout. */
    private static Fault throttleWorker(TestNode worker) {
        return ((Fault) worker::pause).repeatPeriodically(Duration.ofMillis(270), Duration.ofMillis(300));
    }

    private static Fault throttleBroker(TestNode broker) {
        return ((Fault) broker::pause).repeatPeriodically(Duration.ofMillis(60), Duration.ofMillis(100));
    }

    private static Repair injectLasting(Fault fault) throws IOException, InterruptedException {
        Repair repair = fault.inject();
        Thread.sleep(SLOWNESS_DURATION);
        return repair;
    }

    private static Repair injectIntermittent(Fault fault) throws IOException, InterruptedException {
        return injectLasting(fault.repeatPeriodically(Duration.ofSeconds(2), Duration.ofSeconds(5)));
    }

    private static Repair pauseRepeatedly(TestNode node, int pauseMillis, int runMillis)
            throws IOException, InterruptedException {
        for (int index = 0; index < FLAP_COUNT; index++) {
            Repair resume = node.pause();
            Thread.sleep(pauseMillis);
            resume.run();
            Thread.sleep(runMillis);
        }
        return Repair.NONE;
    }

    private static Repair injectIntoAll(List<TestNode> nodes, NodeFault fault)
            throws IOException, InterruptedException {
        Repair repair = Repair.NONE;
        for (TestNode node : nodes) {
            repair = repair.andThen(fault.inject(node));
        }
        return repair;
    }
}
