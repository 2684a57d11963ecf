#!/usr/bin/env python3
"""Writes the options workload for `bullpen bench --workload DIRECTORY --zipf 0.6`: contracts and 300 queries."""

import argparse
import datetime
import heapq
import random
import shutil
import string
from collections.abc import Callable, Iterator
from pathlib import Path

QUERY_COUNT = 300
CONTRACTS_PER_UNDERLYING = 300
ZIPF_EXPONENT = 0.6
TRADING_DATE = datetime.date(2027, 1, 8)
EXPIRY_DAYS = [0, 3, 5, 7, 14, 21, 28, 42, 70, 98, 161, 252, 378, 742]
VENUES = ["FINR", "XNAS", "XNYS", "ARCX", "BATS", "EDGX", "IEXG", "MEMX"]
MID = "(q.bid + q.ask) / 2"
SPREAD = "(q.ask - q.bid)"


def compute_underlying_shares(underlying_count: int) -> list[float]:
    """Gives the first underlying a sixth of the feed, and the first 25 two thirds."""
    shares = [1 / 6]
    for ranks, exponent, total in ((range(2, 26), 0.9, 1 / 2), (range(26, underlying_count + 1), 1.0, 1 / 3)):
        weight_sum = sum(rank**-exponent for rank in ranks)
        shares += [total * rank**-exponent / weight_sum for rank in ranks]
    return shares


def assign_underlyings(contract_count: int, underlying_count: int) -> Iterator[int]:
    """Yields the underlying of each contract, the most quoted first: the one that is furthest below its share."""
    shares = compute_underlying_shares(underlying_count)
    deficits = [(-share, underlying) for underlying, share in enumerate(shares)]
    heapq.heapify(deficits)
    weight_sum = sum(rank**-ZIPF_EXPONENT for rank in range(1, contract_count + 1))
    for rank in range(1, contract_count + 1):
        negative_deficit, underlying = deficits[0]
        heapq.heapreplace(deficits, (negative_deficit + rank**-ZIPF_EXPONENT / weight_sum, underlying))
        yield underlying


def format_root(underlying: int) -> str:
    code = (underlying * 7919 + 1234) % 26**4
    return "".join(string.ascii_uppercase[code // 26**digit % 26] for digit in range(4))


def write_contracts(output_directory: Path, contract_count: int, underlying_count: int) -> None:
    """A symbol has the 21 characters of the OCC's form: root, expiry, side, and the strike in thousandths."""
    expiries = [f"{TRADING_DATE + datetime.timedelta(days):%y%m%d}" for days in EXPIRY_DAYS]
    roots = [format_root(underlying) for underlying in range(underlying_count)]
    counts = [0] * underlying_count
    with (
        open(output_directory / "symbols.csv", "w") as symbols,
        open(output_directory / "contracts.csv", "w") as contracts,
    ):
        symbols.write("symbol\n")
        contracts.write("symbol,underlying,expiry_days,side,strike\n")
        for underlying in assign_underlyings(contract_count, underlying_count):
            index = counts[underlying]
            counts[underlying] += 1
            strike_index, expiry_index = divmod(index // 2, len(EXPIRY_DAYS))
            side, strike_thousandths = "CP"[index % 2], 20_000 + 500 * strike_index
            symbol = f"{roots[underlying]:<6}{expiries[expiry_index]}{side}{strike_thousandths:08}"
            symbols.write(symbol + "\n")
            contracts.write(
                f"{symbol},{roots[underlying]},{EXPIRY_DAYS[expiry_index]},{side},{strike_thousandths / 1000:g}\n"
            )


def format_interval(seconds: float) -> str:
    return f"INTERVAL '{seconds}' SECOND" if seconds < 60 else f"INTERVAL '{seconds // 60}' MINUTE(4)"


class QueryGenerator:
    def __init__(self, seed: int, underlying_count: int) -> None:
        self.rng = random.Random(seed)
        self.underlying_count = underlying_count

    def draw_watchlist(self) -> str:
        """Omits the first 25 underlyings, so that a query with a result per quote stays small."""
        count = self.rng.choice([1, 3, 8])
        indexes = {int(25 * (self.underlying_count / 25) ** self.rng.random()) for _ in range(count)}
        return f"c.underlying IN ({', '.join(repr(format_root(index)) for index in sorted(indexes))})"

    def draw_condition(self) -> str:
        rng = self.rng
        return rng.choice(
            [
                f"c.expiry_days <= {rng.choice(EXPIRY_DAYS[1:10])}",
                f"c.expiry_days > {rng.choice(EXPIRY_DAYS[:8])}",
                f"c.side = '{rng.choice('CP')}'",
                f"c.strike < {rng.randint(22, 200)}",
                f"c.underlying <> '{format_root(rng.randrange(5))}'",
                f"q.venue IN ({', '.join(map(repr, sorted(rng.sample(VENUES, rng.randint(2, 5)))))})",
                f"q.bid_size >= {rng.randint(2, 15) * 100}",
                f"q.bid_size + q.ask_size > {rng.randint(5, 30) * 100}",
                f"{SPREAD} < q.bid * {rng.uniform(0.0003, 0.0008):.5f}",
            ]
        )

    def build_select(self, select_list: str, source: str, conditions: list[str], suffix: str) -> str:
        conditions = conditions + [self.draw_condition() for _ in range(self.rng.choice([1, 1, 2]))]
        suffix = f"WHERE {' AND '.join(conditions)} {suffix}"
        join = " JOIN contracts c ON c.symbol = q.symbol" * (" c." in f" {select_list} {suffix}")
        return f"SELECT {select_list} FROM {source} q{join} {suffix}"

    def build_over(self, calls: str, frame: str, conditions: list[str]) -> str:
        return self.build_select(
            f"q.symbol, q.quote_time, q.bid, q.ask, {calls}",
            "option_quotes",
            conditions,
            f"WINDOW w AS (PARTITION BY q.symbol ORDER BY q.quote_time {frame})",
        )

    def build_window(self, window: str, keys: str, calls: str, conditions: list[str], having: str = "") -> str:
        function, *seconds = window.split()
        intervals = ", ".join(format_interval(int(length)) for length in seconds)
        groups = f"window_start, window_end, {keys}"
        return self.build_select(
            f"{groups}, {calls}",
            f"{function}(TABLE option_quotes, DESCRIPTOR(quote_time), {intervals})",
            conditions,
            f"GROUP BY {groups} {having}",
        )

    def draw_range_frame(self, lengths_seconds: list[int]) -> str:
        return f"RANGE {format_interval(self.rng.choice(lengths_seconds))} PRECEDING"

    def draw_rows_frame(self) -> str:
        return f"ROWS {round(10 * 100 ** self.rng.random())} PRECEDING"

    def draw_spread_alert(self) -> str:
        frame = self.rng.choice([self.draw_rows_frame()] * 3 + [self.draw_range_frame([1, 5, 30, 60])])
        averages = self.build_over(f"AVG{SPREAD} OVER w AS mean_spread", frame, [])
        return f"SELECT * FROM ({averages}) a WHERE ask - bid > mean_spread * {self.rng.uniform(2.0, 2.4):.2f}"

    def draw_drawdown_alert(self) -> str:
        frame = self.rng.choice([self.draw_range_frame([60, 300, 900, 3600]), "ROWS UNBOUNDED PRECEDING"])
        highs = self.build_over("MAX(q.bid) OVER w AS high", frame, [])
        return f"SELECT * FROM ({highs}) a WHERE ask < high * {self.rng.uniform(0.2, 0.26):.3f}"

    def draw_jump_alert(self) -> str:
        previous = self.build_over("LAG(q.ask) OVER w AS previous_ask", "", [])
        return f"SELECT * FROM ({previous}) a WHERE bid > previous_ask * {self.rng.uniform(1.0002, 1.0005):.5f}"

    def draw_indicator(self) -> str:
        calls, frame = self.rng.choice(
            [
                (f"AVG({MID}) OVER w AS mean, STDDEV({MID}) OVER w AS deviation", self.draw_rows_frame()),
                (f"EMA({MID}, {self.rng.choice([0.01, 0.05, 0.2])}) OVER w AS smoothed", ""),
                (
                    "SUM(q.bid * q.bid_size) OVER w / SUM(q.bid_size) OVER w AS weighted_bid",
                    self.draw_range_frame([60, 300, 900, 3600]),
                ),
                ("MIN(q.ask) OVER w AS low, MAX(q.bid) OVER w AS high", "ROWS UNBOUNDED PRECEDING"),
            ]
        )
        return self.build_over(calls, frame, [self.draw_watchlist()])

    def draw_bars(self) -> str:
        calls = (
            "FIRST_VALUE(q.bid) AS open_bid, MAX(q.bid) AS high_bid, MIN(q.ask) AS low_ask, "
            "LAST_VALUE(q.ask) AS close_ask, COUNT(*) AS quote_count"
        )
        if self.rng.random() < 0.5:
            window = self.rng.choice(["TUMBLE 1", "TUMBLE 1", "TUMBLE 5", "HOP 5 60"])
            return self.build_window(window, "q.symbol", calls, [self.draw_watchlist()])
        window = self.rng.choice(["TUMBLE 60", "TUMBLE 300", "TUMBLE 900", "HOP 60 900", "CUMULATE 300 86400"])
        return self.build_window(window, "q.symbol", calls, [])

    def draw_chain_summary(self) -> str:
        keys = self.rng.choice(
            ["c.underlying"] * 3 + ["c.underlying, c.side", "c.underlying, c.expiry_days", "q.venue"]
        )
        detail = self.rng.choice(
            [
                f"AVG{SPREAD}",
                "SUM(q.bid * q.bid_size) / SUM(q.bid_size)",
                "SUM(CASE WHEN c.side = 'P' THEN q.ask_size ELSE 0 END)",
                "MAX(q.ask / c.strike)",
                "COUNT(DISTINCT c.strike)",
            ]
        )
        window = self.rng.choice(
            ["TUMBLE 1", "TUMBLE 1", "TUMBLE 10", "TUMBLE 60", "HOP 1 60", "HOP 10 900", "CUMULATE 60 86400"]
        )
        return self.build_window(window, keys, f"COUNT(*) AS quote_count, {detail} AS detail", [])

    def draw_ranking(self) -> str:
        window = self.rng.choice(["TUMBLE 10", "TUMBLE 60", "CUMULATE 60 86400"])
        totals = self.build_window(window, "q.symbol", "SUM(q.bid_size + q.ask_size) AS total_size", [])
        return (
            "SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end "
            f"ORDER BY total_size DESC, symbol) AS size_rank FROM ({totals}) t) r "
            f"WHERE size_rank <= {self.rng.choice([10, 50, 100])}"
        )

    def build_queries(self) -> str:
        weights: dict[Callable[[], str], int] = {
            self.draw_spread_alert: 16,
            self.draw_drawdown_alert: 5,
            self.draw_jump_alert: 4,
            self.draw_indicator: 18,
            self.draw_bars: 22,
            self.draw_chain_summary: 32,
            self.draw_ranking: 3,
        }
        statements = [
            "CREATE QUERY average_000 AS SELECT symbol, quote_time, AVG((bid + ask) / 2) OVER "
            "(PARTITION BY symbol ORDER BY quote_time ROWS 49 PRECEDING) AS mean FROM option_quotes;\n"
        ]
        for draw_query in self.rng.choices(list(weights), list(weights.values()), k=QUERY_COUNT - 1):
            name = draw_query.__name__.removeprefix("draw_")
            statements.append(f"CREATE QUERY {name}_{len(statements):03} AS {draw_query()};\n")
        return "".join(statements)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int, help="determines the queries")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--contracts", type=int, default=1_500_000, help="the number of contracts, at least 10,000")
    arguments = parser.parse_args()
    if arguments.contracts < 10_000:
        parser.error(f"--contracts is {arguments.contracts}; use at least 10000")
    underlying_count = arguments.contracts // CONTRACTS_PER_UNDERLYING
    directory: Path = arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    shutil.copy(Path(__file__).with_name("schema.sql"), directory)
    write_contracts(directory, arguments.contracts, underlying_count)
    (directory / "standard.sql").write_text(QueryGenerator(arguments.seed, underlying_count).build_queries())


if __name__ == "__main__":
    main()
