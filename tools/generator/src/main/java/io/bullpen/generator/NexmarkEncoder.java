package io.bullpen.generator;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.StreamKind;
import io.bullpen.generator.options.StreamModel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Encodes the persons, auctions or bids of the Nexmark benchmark, without a key. journal/nexmark.md has the distributions. */
final class NexmarkEncoder extends FeedEncoder {
    private static final long FIRST_ID = 1000;
    private static final long FIRST_CATEGORY = 10;
    private static final int CATEGORY_COUNT = 5;
    private static final int ACTIVE_PERSON_COUNT = 1000;
    private static final int ACTIVE_AUCTION_COUNT = 100;

    /** How many persons or auctions that do not exist yet an event may refer to. */
    private static final int FUTURE_ID_COUNT = 10;

    /** One in this many consecutive persons or auctions is hot. */
    private static final int HOT_ID_INTERVAL = 100;

    private static final double HOT_PERSON_SHARE = 0.75;
    private static final double HOT_AUCTION_SHARE = 0.5;
    private static final double HOT_CHANNEL_SHARE = 0.5;
    private static final int OTHER_CHANNEL_COUNT = 10_000;
    private static final double CHANNEL_ID_SHARE = 0.9;

    // The mean lengths of the column extra, with which the benchmark counts 200, 500 and 100 bytes.
    private static final int PERSON_PADDING = 140;
    private static final int AUCTION_PADDING = 390;
    private static final int BID_PADDING = 68;

    private static final List<String> HOT_CHANNELS = List.of("Apple", "Google", "Facebook", "Baidu");
    private static final List<String> STATES = List.of("AZ", "CA", "ID", "OR", "WA", "WY");
    private static final List<String> CITIES = List.of("Tucson", "Fresno", "Nampa", "Salem", "Tacoma", "Casper");

    /** Random strings are ranges of this array. It is far larger than a record batch, so they do not compress. */
    private final byte[] letters = new byte[1 << 21];

    private final List<String> channels = new ArrayList<>(HOT_CHANNELS);
    private final List<String> urls = new ArrayList<>();
    private final StreamModel stream;
    private final long seed;

    /** Twice the time in which {@link #ACTIVE_AUCTION_COUNT} auctions open. */
    private final long maxAuctionMillis;

    private long eventSeed;
    private long drawCount;
    private int row;
    private int columnIndex;

    NexmarkEncoder(FeedOptions options) {
        super(options.destination().format(), options.stream().kind().getColumns());
        stream = options.stream();
        seed = options.seed();
        maxAuctionMillis = Math.ceilDiv(
                TimeUnit.SECONDS.toMillis(2L * ACTIVE_AUCTION_COUNT * stream.cycleLength()),
                options.schedule().rate() * StreamKind.AUCTIONS.getEventsPerCycle());
        eventSeed = ~seed;
        for (int i = 0; i < letters.length; i++) {
            letters[i] = (byte) ('a' + drawBelow(26));
        }
        HOT_CHANNELS.forEach(_ -> urls.add(drawUrl()));
        for (int i = 0; i < OTHER_CHANNEL_COUNT; i++) {
            channels.add("channel-" + i);
            urls.add(drawUrl()
                    + (drawFraction() < CHANNEL_ID_SHARE ? "&channel_id=" + drawBelow(Integer.MAX_VALUE) : ""));
        }
    }

    @Override
    void fillColumns(TradeList events, int first, int rowCount) {
        var dictionary = new StringDictionary();
        for (Vector column : columns) {
            column.setDictionary(dictionary);
        }
        for (row = 0; row < rowCount; row++) {
            long eventId = events.getTradeId(first + row);
            long cycle = eventId / stream.cycleLength();
            long timeNanos = events.getTimeNanos(first + row) / Market.TICK_NANOS * Market.TICK_NANOS;
            eventSeed = RandomStreams.drawBits(seed, eventId);
            drawCount = 0;
            columnIndex = 0;
            switch (stream.kind()) {
                case PERSONS -> writePerson(FIRST_ID + stream.toRowIndex(eventId), timeNanos);
                case AUCTIONS -> writeAuction(FIRST_ID + stream.toRowIndex(eventId), cycle, timeNanos);
                default -> writeBid(cycle, timeNanos);
            }
        }
    }

    private void writePerson(long id, long timeNanos) {
        writeWord(id);
        writeText(drawLetters(4, 7) + " " + drawLetters(5, 7));
        writeText(drawLetters(3, 7) + "@" + drawLetters(3, 5) + ".example");
        writeText(Long.toString(Long.MAX_VALUE - drawBelow(Long.MAX_VALUE / 2)));
        int stateIndex = (int) drawBelow(STATES.size());
        writeText(CITIES.get(stateIndex));
        writeText(STATES.get(stateIndex));
        writeWord(timeNanos);
        writePadding(PERSON_PADDING);
    }

    private void writeAuction(long id, long cycle, long timeNanos) {
        long initialBid = drawPrice();
        writeWord(id);
        writeText(drawLetters(3, 20));
        writeText(drawLetters(3, 100));
        writeWord(initialBid);
        writeWord(initialBid + drawPrice());
        writeWord(timeNanos);
        writeWord(timeNanos + TimeUnit.MILLISECONDS.toNanos(1 + drawBelow(maxAuctionMillis)));
        writeWord(drawId(cycle + 1, ACTIVE_PERSON_COUNT, HOT_PERSON_SHARE));
        writeWord(FIRST_CATEGORY + drawBelow(CATEGORY_COUNT));
        writePadding(AUCTION_PADDING);
    }

    private void writeBid(long cycle, long timeNanos) {
        writeWord(
                drawId((cycle + 1) * StreamKind.AUCTIONS.getEventsPerCycle(), ACTIVE_AUCTION_COUNT, HOT_AUCTION_SHARE));
        // The hot bidder is the person after the hot seller.
        writeWord(1 + drawId(cycle + 1, ACTIVE_PERSON_COUNT, HOT_PERSON_SHARE));
        writeWord(drawPrice());
        int channel = (int)
                (drawFraction() < HOT_CHANNEL_SHARE
                        ? drawBelow(HOT_CHANNELS.size())
                        : HOT_CHANNELS.size() + drawBelow(OTHER_CHANNEL_COUNT));
        writeText(channels.get(channel));
        writeText(urls.get(channel));
        writeWord(timeNanos);
        writePadding(BID_PADDING);
    }

    /** Returns the newest hot ID, or one of the last {@code activeCount} of {@code existingCount}, or one of the next. */
    private long drawId(long existingCount, int activeCount, double hotShare) {
        if (drawFraction() < hotShare) {
            return FIRST_ID + (existingCount - 1) / HOT_ID_INTERVAL * HOT_ID_INTERVAL;
        }
        long inactiveCount = Math.max(0, existingCount - activeCount);
        return FIRST_ID + inactiveCount + drawBelow(existingCount - inactiveCount + FUTURE_ID_COUNT);
    }

    /** Returns a number of cents that is log-uniform from 1 dollar to 1 million. */
    private long drawPrice() {
        return Math.round(100 * StrictMath.pow(10, 6 * drawFraction()));
    }

    private String drawUrl() {
        return "https://www.example.com/%s/%s/%s/item.htm?query=1"
                .formatted(drawLetters(3, 5), drawLetters(3, 5), drawLetters(3, 5));
    }

    private String drawLetters(int minLength, int maxLength) {
        int length = minLength + (int) drawBelow(maxLength - minLength + 1L);
        return new String(letters, (int) drawBelow((long) letters.length - length), length, StandardCharsets.US_ASCII);
    }

    private long drawBelow(long bound) {
        return Math.unsignedMultiplyHigh(RandomStreams.drawBits(eventSeed, drawCount++), bound);
    }

    private double drawFraction() {
        return RandomStreams.drawFraction(eventSeed, drawCount++);
    }

    private void writePadding(int meanLength) {
        writeText(drawLetters(meanLength - meanLength / 5, meanLength + meanLength / 5));
    }

    private void writeText(String text) {
        writeWord(columns[columnIndex].getDictionary().intern(text));
    }

    private void writeWord(long word) {
        columns[columnIndex++].getWords()[row] = word;
    }
}
