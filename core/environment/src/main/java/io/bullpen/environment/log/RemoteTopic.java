package io.bullpen.environment.log;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A topic on another Kafka cluster. Its address takes the place of a topic name in calls of a {@link
 * RoutingLogService}, so no reader of a table needs to know which cluster it is on.
 *
 * <pre>
 * trades?bootstrap.servers=feed:9093&amp;security.protocol=SSL
 * </pre>
 *
 * @param clientProperties Kafka client properties, in which secrets are references
 */
public record RemoteTopic(String name, SortedMap<String, String> clientProperties) {
    /** No Kafka topic name contains this character. */
    private static final String SEPARATOR = "?";

    static boolean isAddress(String topic) {
        return topic.contains(SEPARATOR);
    }

    /** Returns the Kafka name of {@code topic}, which is a name or an address. */
    public static String extractName(String topic) {
        return isAddress(topic) ? topic.substring(0, topic.indexOf(SEPARATOR)) : topic;
    }

    static RemoteTopic parseAddress(String address) {
        String name = extractName(address);
        SortedMap<String, String> properties = new TreeMap<>();
        for (String property : address.substring(name.length() + 1).split("&", -1)) {
            String[] parts = property.split("=", 2);
            properties.put(parts[0], parts[1].replace("%26", "&").replace("%25", "%"));
        }
        return new RemoteTopic(name, properties);
    }

    public String formatAddress() {
        return clientProperties.entrySet().stream()
                .map(property -> property.getKey() + "="
                        + property.getValue().replace("%", "%25").replace("&", "%26"))
                .collect(Collectors.joining("&", name + SEPARATOR, ""));
    }
}
