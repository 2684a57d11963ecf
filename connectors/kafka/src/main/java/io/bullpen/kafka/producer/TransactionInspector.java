package io.bullpen.kafka.producer;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.LogErrors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;

/** Asks transaction coordinators and partition leaders about writers. Each method is one attempt on the session's thread. */
record TransactionInspector(BrokerSession session) {
    /** Omits the transactional IDs that have never been used. */
    List<TransactionStatus> describeTransactions(Map<String, Node> coordinatorsById) {
        Map<Node, DescribeTransactionsRequestData> requests = new LinkedHashMap<>();
        coordinatorsById.forEach(
                (id, broker) -> requests.computeIfAbsent(broker, _ -> new DescribeTransactionsRequestData())
                        .transactionalIds()
                        .add(id));
        List<TransactionStatus> statuses = new ArrayList<>();
        for (var response : session.callEachBroker(
                        requests, DescribeTransactionsRequest.Builder::new, DescribeTransactionsResponse.class)
                .values()) {
            for (var state : response.data().transactionStates()) {
                Errors error = Errors.forCode(state.errorCode());
                if (error != Errors.TRANSACTIONAL_ID_NOT_FOUND) {
                    error.maybeThrow();
                    statuses.add(TransactionStatus.parseResponse(state));
                }
            }
        }
        return statuses;
    }

    /** Returns the state of each producer that has recently written to {@code partitions}, by producer ID. */
    Map<Long, Map<LogPartition, ProducerState>> describeProducers(Collection<LogPartition> partitions) {
        Map<Long, Map<LogPartition, ProducerState>> states = new HashMap<>();
        for (var response : session.callEachBroker(
                        session.getMetadata().groupByLeader(partitions),
                        TransactionInspector::buildRequest,
                        DescribeProducersResponse.class)
                .values()) {
            for (var topic : response.data().topics()) {
                for (var answer : topic.partitions()) {
                    LogErrors.checkTopicError(answer.errorCode(), topic.name());
                    LogPartition partition = new LogPartition(topic.name(), answer.partitionIndex());
                    answer.activeProducers()
                            .forEach(state -> states.computeIfAbsent(state.producerId(), _ -> new LinkedHashMap<>())
                                    .put(partition, state));
                }
            }
        }
        return states;
    }

    private static DescribeProducersRequest.Builder buildRequest(List<LogPartition> partitions) {
        var request = new DescribeProducersRequest.Builder(new DescribeProducersRequestData());
        partitions.stream()
                .collect(Collectors.groupingBy(
                        LogPartition::topic, Collectors.mapping(LogPartition::index, Collectors.toList())))
                .forEach((topic, indexes) -> request.addTopic(topic).setPartitionIndexes(indexes));
        return request;
    }
}
