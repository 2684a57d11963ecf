package io.bullpen.session.fanout;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.session.read.ResultReader;
import io.bullpen.session.read.ResultWriters;
import io.bullpen.session.read.StartSearch;
import io.bullpen.session.read.StartTime;
import io.bullpen.session.read.Topic;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Opens subscriptions to the results of one query. */
public record Subscriptions(ResultFeeds feeds, QueryEntry entry, SubscriptionFilter filter) {
    private static final String POSITION_COLUMN = "bullpen_position";

    /** Returns {@code resultColumns}, followed by the position. */
    public static List<Column> listColumns(List<Column> resultColumns) {
        return appendTextColumn(resultColumns, POSITION_COLUMN);
    }

    /** Returns {@code columns}, followed by one with {@code preferredName}, which gets a suffix if another has that name. */
    public static List<Column> appendTextColumn(List<Column> columns, String preferredName) {
        List<String> names = columns.stream().map(Column::name).toList();
        String name = preferredName;
        for (int suffix = 0; names.contains(name); suffix++) {
            name = preferredName + suffix;
        }
        return Stream.concat(columns.stream(), Stream.of(new Column(name, SqlType.VARCHAR, false)))
                .toList();
    }

    /** Opens the rows after {@code position}, which may be {@code earliest} or {@code latest}. */
    public SubscriptionRows openAtPosition(String position) throws InterruptedException {
        if (position.equalsIgnoreCase("earliest")) {
            return openInHistory(Topic::listStartOffsets);
        }
        Topic topic = feeds.describeTopic(entry.topic());
        ResultWriters writers = createWriters(topic);
        // A position of this schema version proves that the incompatible writers have finished, also while no task
        // reports.
        if (writers.findIncompatibleId() != 0 && !createPositions(topic).hasCurrentPrefix(position)) {
            writers.requireCompatible(false);
            // Only offsets that are listed after that check follow all records of those writers.
            topic = feeds.describeTopic(entry.topic());
        }
        return openAtOffsets(
                topic,
                position.equalsIgnoreCase("latest")
                        ? topic.listEndOffsets()
                        : createPositions(topic).parseOffsets(position));
    }

    /** Opens the rows from the first one at {@code start} in each partition. The filter must remove the earlier rows that follow it. */
    public SubscriptionRows openAtTime(StartTime start) throws InterruptedException {
        return openInHistory(topic -> {
            ClusterControl control = feeds.getControl();
            feeds.getBudget().reserveBytes(ResultFeeds.READER_BYTES);
            try (ResultReader reader = new ResultReader(
                    topic,
                    topic.offsets(),
                    createWriters(topic),
                    control.getCatalog().nextId(),
                    control::readLatestCatalog)) {
                return new StartSearch(reader, topic, start).findOffsets();
            } finally {
                feeds.getBudget().releaseBytes(ResultFeeds.READER_BYTES);
            }
        });
    }

    /** Opens the rows after {@code offsets}, which omit the partitions that were added to the topic. */
    public SubscriptionRows openAtOffsets(long[] offsets) throws InterruptedException {
        Topic topic = feeds.describeTopic(entry.topic());
        return openAtOffsets(topic, Arrays.copyOf(offsets, topic.offsets().size()));
    }

    private SubscriptionRows openAtOffsets(Topic topic, long[] offsets) {
        return new SubscriptionRows(
                feeds.openCursor(entry, topic, offsets, filter.keys(), /* followsEveryFetch= */ false),
                createPositions(topic),
                filter,
                feeds.getBudget());
    }

    private SubscriptionRows openInHistory(Topic.Opener<long[]> startSearch) throws InterruptedException {
        return Topic.openFromEarliest(feeds.getLog(), entry.topic(), topic -> {
            createWriters(topic).requireCompatible(true);
            SubscriptionRows rows = openAtOffsets(topic, startSearch.openReader(topic));
            try {
                rows.loadFirstRows();
                return rows;
            } catch (InterruptedException | RuntimeException failure) {
                rows.close();
                throw failure;
            }
        });
    }

    private ResultWriters createWriters(Topic topic) {
        return new ResultWriters(feeds.getControl(), entry, topic.id());
    }

    private ResumePositions createPositions(Topic topic) {
        return new ResumePositions(topic, createWriters(topic).findIncompatibleId(), entry.firstVersionId());
    }
}
