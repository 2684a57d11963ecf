package io.bullpen.generator.options;

import static io.bullpen.data.SqlType.BIGINT;
import static io.bullpen.data.SqlType.VARCHAR;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import java.util.Arrays;
import java.util.List;

/** The streams that have a model of their own, which a table selects by having exactly its columns. */
@SuppressWarnings("ImmutableEnumChecker") // The lists are unmodifiable.
public enum StreamKind {
    TRADES(1, TradeModel.COLUMNS),
    QUOTES(
            10,
            List.of(
                    new Column("symbol", VARCHAR, false),
                    new Column("bid", SqlType.ofDecimal(18, 4), false),
                    new Column("ask", SqlType.ofDecimal(18, 4), false),
                    new Column("bid_size", BIGINT, false),
                    new Column("ask_size", BIGINT, false),
                    new Column("venue", VARCHAR, false),
                    new Column("quote_time", SqlType.ofTimestamp(6), false))),
    PERSONS(
            1,
            List.of(
                    new Column("id", BIGINT, false),
                    new Column("name", VARCHAR, false),
                    new Column("email_address", VARCHAR, false),
                    new Column("credit_card", VARCHAR, false),
                    new Column("city", VARCHAR, false),
                    new Column("state", VARCHAR, false),
                    new Column("date_time", SqlType.ofTimestamp(3), false),
                    new Column("extra", VARCHAR, false))),
    AUCTIONS(
            3,
            List.of(
                    new Column("id", BIGINT, false),
                    new Column("item_name", VARCHAR, false),
                    new Column("description", VARCHAR, false),
                    new Column("initial_bid", BIGINT, false),
                    new Column("reserve", BIGINT, false),
                    new Column("date_time", SqlType.ofTimestamp(3), false),
                    new Column("expires", SqlType.ofTimestamp(3), false),
                    new Column("seller", BIGINT, false),
                    new Column("category", BIGINT, false),
                    new Column("extra", VARCHAR, false))),
    BIDS(
            46,
            List.of(
                    new Column("auction", BIGINT, false),
                    new Column("bidder", BIGINT, false),
                    new Column("price", BIGINT, false),
                    new Column("channel", VARCHAR, false),
                    new Column("url", VARCHAR, false),
                    new Column("date_time", SqlType.ofTimestamp(3), false),
                    new Column("extra", VARCHAR, false))),
    /** Any other table, with a {@link ColumnModel} for each column. */
    OTHER(1, List.of());

    private final int eventsPerCycle;
    private final List<Column> columns;

    StreamKind(int eventsPerCycle, List<Column> columns) {
        this.eventsPerCycle = eventsPerCycle;
        this.columns = columns;
    }

    static StreamKind ofColumns(List<Column> columns) {
        return Arrays.stream(values())
                .filter(kind -> kind.columns.equals(columns))
                .findFirst()
                .orElse(OTHER);
    }

    public int getEventsPerCycle() {
        return eventsPerCycle;
    }

    public List<Column> getColumns() {
        return columns;
    }

    public boolean hasSymbol() {
        return this == TRADES || this == QUOTES;
    }
}
