"""The audited queries, each with a model that follows docs/semantics.md and shares no code with Bullpen.

A model takes the accepted trades and a function from event time to the query's revision. It yields
(event time in milliseconds, result row) in the order of each result key. Timestamps are epoch milliseconds.
"""

from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from itertools import groupby

HORIZON_MILLIS = 10_000
FRAME_LENGTHS = (50, 20, 130)
FUNCTIONS_SOURCE = """
import java.nio.file.Files;
import java.nio.file.Path;

/** The Java functions of the audit's queries. */
public final class AuditFunctions {
    private AuditFunctions() {}

    public static double updateDrawdown(double[] state, double price) {
        state[0] = Math.max(state[0], price);
        return 1 - price / state[0];
    }

    /** Returns {@code value} after {@code costMicros} of work. For a negative cost, fails while {@code path} exists. */
    public static long delayValue(long value, int costMicros, String path) {
        if (costMicros < 0 && Files.exists(Path.of(path))) {
            throw new AssertionError("injected failure");
        }
        long endNanos = System.nanoTime() + 1000L * costMicros;
        while (costMicros > 0 && System.nanoTime() < endNanos) {
            Thread.onSpinWait();
        }
        return value;
    }
}
"""
SCHEMA = """
CREATE TABLE trades (trade_id BIGINT NOT NULL, trade_time TIMESTAMP(3) NOT NULL, order_id BIGINT, order_time TIMESTAMP(3),
  symbol VARCHAR, venue INT, account INT, price BIGINT, quantity BIGINT, cost INT,
  WATERMARK FOR trade_time AS trade_time - INTERVAL '0.2' SECOND) WITH ('topic' = 'trades', 'format' = 'json');
CREATE TABLE securities (symbol VARCHAR PRIMARY KEY, sector INT, version INT) WITH ('topic' = 'securities', 'format' = 'json');
CREATE FUNCTION drawdown(price DOUBLE) RETURNS DOUBLE
  LANGUAGE JAVA AS 'AuditFunctions.updateDrawdown' USING JAR '{jar}' WITH STATE 1;
CREATE FUNCTION delay_value(x BIGINT, cost INT, path VARCHAR) RETURNS BIGINT
  LANGUAGE JAVA AS 'AuditFunctions.delayValue' USING JAR '{jar}'
"""


@dataclass(frozen=True)
class Definition:
    sql: str
    model: Callable | None
    key_length: int = 1
    """The number of leading columns that form the result key."""

    def has_revisions(self):
        return "{revision}" in self.sql

    def format_sql(self, revision, failure_path):
        return self.sql.format(
            revision=revision,
            preceding=FRAME_LENGTHS[revision % 3] - 1,
            factor=1 + revision // 2 % 2,
            delayed=f"delay_value(quantity, cost, '{failure_path}')",
        )


def select_columns(trades, *names):
    for start in range(0, len(trades), 100_000):
        yield from zip(*(trades[name][start : start + 100_000].tolist() for name in names), strict=True)


def emit_changes(rows, interval_millis, apply_row, compute_group):
    """Rows begin with their event time. apply_row returns the groups that a row may have changed."""
    previous = {}
    for index, batch in groupby(rows, lambda row: row[0] // interval_millis):
        change_time = (index + 1) * interval_millis
        for group in {group for row in batch for group in apply_row(row)}:
            values = compute_group(group)
            if values is None and group in previous:
                yield change_time - 1, (*group, *[None] * len(previous.pop(group)), change_time, True)
            elif values is not None and values != previous.get(group):
                previous[group] = values
                yield change_time - 1, (*group, *values, change_time, False)


def model_totals(trades, _):
    totals = {}

    def apply_row(row):
        _, symbol, price, quantity = row
        group = (f"S{symbol}",)
        volume, high = totals.get(group, (0, 0))
        totals[group] = (volume + quantity, max(high, price))
        return [group]

    return emit_changes(select_columns(trades, "time", "symbol", "price", "quantity"), 1000, apply_row, totals.get)


def model_best(trades, _):
    books = defaultdict(dict)

    def apply_row(row):
        group = (f"S{row[1]}",)
        books[group][row[2]] = row
        return [group]

    def compute_group(group):
        rows = [row for row in books[group].values() if row[4] > 300]
        return (max(row[3] for row in rows), min(row[3] for row in rows), len(rows)) if rows else None

    rows = select_columns(trades, "time", "symbol", "venue", "price", "quantity")
    return emit_changes(rows, 500, apply_row, compute_group)


def model_revised(trades, _):
    stored, groups = {}, defaultdict(dict)

    def apply_row(row):
        time, trade_id, order_id, order_time, symbol, price, quantity = row
        if time - order_time > HORIZON_MILLIS:
            return []
        group = (f"S{symbol}", order_time // 1000 * 1000)
        changed = [group]
        if order_id in stored and time - stored[order_id][0] <= HORIZON_MILLIS:
            _, old_group, old_id = stored[order_id]
            groups[old_group].pop(old_id, None)
            changed.append(old_group)
        stored[order_id] = (order_time, group, trade_id)
        if quantity > 0:
            groups[group][trade_id] = (price, quantity)
        return changed

    def compute_group(group):
        rows = list(groups[group].values())
        return (rows[0][0], max(rows)[0], rows[-1][0], sum(row[1] for row in rows)) if rows else None

    rows = select_columns(trades, "time", "trade_id", "order_id", "order_time", "symbol", "price", "quantity")
    return emit_changes(rows, 2000, apply_row, compute_group)


def model_positions(trades, _):
    stored, totals = {}, {}

    def apply_row(row):
        _, account, symbol, quantity = row
        changes = [(1, (f"S{symbol}",), quantity)]
        if account in stored:
            changes.append((-1, *stored[account]))
        stored[account] = changes[0][1:]
        for sign, group, amount in changes:
            count, volume = totals.get(group, (0, 0))
            totals[group] = (count + sign, volume + sign * amount)
        return [group for _, group, _ in changes]

    rows = select_columns(trades, "time", "account", "symbol", "quantity")
    return emit_changes(rows, 1000, apply_row, lambda group: totals[group] if totals[group][0] else None)


def model_frames(trades, find_revision):
    frames = defaultdict(lambda: deque([0], max(FRAME_LENGTHS) + 1))
    for time, trade_id, symbol, quantity in select_columns(trades, "time", "trade_id", "symbol", "quantity"):
        sums = frames[symbol]
        sums.append(sums[-1] + quantity)
        if trade_id % 4 == 0:
            revision = find_revision(time)
            volume = sums[-1] - sums[max(0, len(sums) - 1 - FRAME_LENGTHS[revision % 3])]
            yield time, (f"S{symbol}", time, trade_id, volume, revision)


def model_balances(trades, find_revision):
    totals = defaultdict(int)
    for time, trade_id, account, quantity in select_columns(trades, "time", "trade_id", "account", "quantity"):
        totals[account] += quantity
        if trade_id % 8 == 0:
            yield time, (account, time, trade_id, totals[account], find_revision(time))


def model_drawdowns(trades, find_revision):
    highs = defaultdict(int)
    for time, trade_id, symbol, price in select_columns(trades, "time", "trade_id", "symbol", "price"):
        highs[symbol] = max(highs[symbol], price)
        if trade_id % 16 == 0:
            yield time, (f"S{symbol}", time, trade_id, 1 - price / highs[symbol], find_revision(time))


def model_bars(trades, find_revision):
    for second, rows in groupby(
        select_columns(trades, "time", "symbol", "price", "quantity"), lambda row: row[0] // 1000
    ):
        groups = defaultdict(list)
        for row in rows:
            groups[row[1]].append(row)
        end = (second + 1) * 1000
        revision = find_revision(end - 1)
        for symbol, group in groups.items():
            volume = sum(row[3] for row in group) * (1 + revision // 2 % 2)
            yield (
                end - 1,
                (f"S{symbol}", end, group[0][2], max(row[2] for row in group), group[-1][2], volume, revision),
            )


def model_neighbors(trades, _):
    trades = trades[trades["venue"] == 0]
    rows_by_order = defaultdict(list)
    for time, order_id, quantity in select_columns(trades, "time", "order_id", "quantity"):
        rows_by_order[order_id].append((time, quantity))
    for time, order_id, trade_id in select_columns(trades, "time", "order_id", "trade_id"):
        frame = [quantity for other_time, quantity in rows_by_order[order_id] if -2000 <= other_time - time <= 1000]
        yield time + 1000, (order_id, time + 1000, trade_id, sum(frame), len(frame))


def model_pairs(trades, _):
    rights_by_order = defaultdict(list)
    for time, order_id, *row in select_columns(trades[trades["venue"] == 1], "time", "order_id", "trade_id", "price"):
        rights_by_order[order_id].append((time, *row))
    lefts = trades[(trades["venue"] == 0) & (trades["quantity"] > 700)]
    for time, order_id, trade_id, price in select_columns(lefts, "time", "order_id", "trade_id", "price"):
        rights = rights_by_order.get(order_id, ())
        matches = [row[1] for row in rights if time - 3000 <= row[0] <= time and row[2] > price]
        for match in matches or [None]:
            yield time, (order_id, time, trade_id, match)


def format_frame_query(key, call, frame, modulus):
    return (
        f"SELECT {key}, trade_time, trade_id, x, {{revision}} AS revision FROM (SELECT {key}, trade_time, trade_id,"
        f" {call} OVER (PARTITION BY {key} ORDER BY trade_time {frame}) AS x FROM trades) WHERE MOD(trade_id, {modulus}) = 0"
    )


BEST_SQL = (
    "SELECT symbol, MAX(price) AS high, MIN(price) AS low, COUNT(*) AS venue_count"
    " FROM LATEST(TABLE trades, DESCRIPTOR(symbol, venue)) WHERE quantity > 300"
    " GROUP BY symbol EMIT CHANGES EVERY INTERVAL '0.5' SECOND"
)
TOTALS_SQL = (
    "SELECT symbol, SUM(quantity) AS volume, MAX(price) AS high FROM trades"
    " GROUP BY symbol EMIT CHANGES EVERY INTERVAL '1' SECOND"
)
POSITIONS_SQL = (
    "SELECT symbol, COUNT(*) AS account_count, SUM(quantity) AS volume FROM LATEST(TABLE trades, DESCRIPTOR(account))"
    " GROUP BY symbol EMIT CHANGES EVERY INTERVAL '1' SECOND"
)
BOUNDED_FRAME = "ROWS {preceding} PRECEDING"
DEFINITIONS = {
    "totals": Definition(TOTALS_SQL, model_totals),
    "best": Definition(BEST_SQL, model_best),
    "positions": Definition(POSITIONS_SQL, model_positions),
    "revised": Definition(
        "SELECT symbol, FLOOR(order_time TO SECOND) AS bar_time, FIRST_VALUE(price) AS open_price, MAX(price) AS high,"
        " LAST_VALUE(price) AS close_price, SUM(quantity) AS volume"
        " FROM LATEST(TABLE trades, DESCRIPTOR(order_id), DESCRIPTOR(order_time), INTERVAL '10' SECOND) WHERE quantity > 0"
        " GROUP BY symbol, FLOOR(order_time TO SECOND) EMIT CHANGES EVERY INTERVAL '2' SECOND",
        model_revised,
        key_length=2,
    ),
    "frames": Definition(format_frame_query("symbol", "SUM(quantity)", BOUNDED_FRAME, 4), model_frames),
    "balances": Definition(
        format_frame_query("account", "SUM(quantity)", "ROWS UNBOUNDED PRECEDING", 8), model_balances
    ),
    "drawdowns": Definition(format_frame_query("symbol", "drawdown(CAST(price AS DOUBLE))", "", 16), model_drawdowns),
    "bars": Definition(
        "SELECT symbol, window_end, FIRST_VALUE(price) AS open_price, MAX(price) AS high, LAST_VALUE(price) AS close_price,"
        " SUM(quantity * {factor}) AS volume, {revision} AS revision"
        " FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) GROUP BY symbol, window_start, window_end",
        model_bars,
    ),
    "neighbors": Definition(
        "SELECT order_id, trade_time + INTERVAL '1' SECOND AS frame_end, trade_id, SUM(quantity) OVER w AS volume,"
        " COUNT(*) OVER w AS trade_count FROM trades WHERE venue = 0 WINDOW w AS (PARTITION BY order_id"
        " ORDER BY trade_time RANGE BETWEEN INTERVAL '2' SECOND PRECEDING AND INTERVAL '1' SECOND FOLLOWING)",
        model_neighbors,
    ),
    "pairs": Definition(
        "SELECT l.order_id, l.trade_time, l.trade_id, r.trade_id AS match_id"
        " FROM (SELECT * FROM trades WHERE venue = 0 AND quantity > 700) l LEFT JOIN trades r"
        " ON l.order_id = r.order_id AND r.venue = 1 AND r.price > l.price"
        " AND r.trade_time BETWEEN l.trade_time - INTERVAL '3' SECOND AND l.trade_time",
        model_pairs,
    ),
    # The feed's cost column makes these slow, so that they are isolated, or makes them fail.
    "costly_totals": Definition(TOTALS_SQL.replace("SUM(quantity)", "SUM({delayed})"), model_totals),
    "costly_positions": Definition(POSITIONS_SQL.replace("SUM(quantity)", "SUM({delayed})"), model_positions),
    "costly_frames": Definition(format_frame_query("symbol", "SUM({delayed})", BOUNDED_FRAME, 4), model_frames),
    # A client does not learn the event time of a reference change, so these have no model.
    "enriched": Definition(
        "SELECT t.symbol, t.trade_time, t.trade_id, s.version, s.sector"
        " FROM trades t LEFT JOIN securities s ON t.symbol = s.symbol WHERE MOD(t.trade_id, 16) = 0",
        None,
    ),
    "sectors": Definition(
        "SELECT s.sector, SUM(t.price) AS total, MAX(s.version) AS version FROM LATEST(TABLE trades, DESCRIPTOR(symbol)) t"
        " JOIN securities s ON t.symbol = s.symbol GROUP BY s.sector EMIT CHANGES EVERY INTERVAL '1' SECOND",
        None,
    ),
}


def find_definition(query_name):
    """A query's name is that of its definition, an underscore and a number."""
    return DEFINITIONS[query_name.rsplit("_", 1)[0]]
