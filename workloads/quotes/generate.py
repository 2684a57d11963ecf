#!/usr/bin/env python3
"""Writes a workload for `bullpen bench --workload`: 300 dissimilar queries that join trades and quotes."""

import argparse
import random
import shutil
from collections.abc import Callable
from pathlib import Path

QUERY_COUNT = 300
SOURCE_DIRECTORY = Path(__file__).parent
VENUES = ["FINR", "XNAS", "XNYS", "ARCX", "BATS", "EDGX", "IEXG", "MEMX"]
MID = "((q.bid + q.ask) / 2)"


class QueryGenerator:
    def __init__(self, seed: int) -> None:
        self.rng = random.Random(seed)
        lines = (SOURCE_DIRECTORY / "symbols.csv").read_text().splitlines()[1:]
        self.symbols = [line.split(",")[0] for line in lines]

    def draw_watchlist(self, alias: str) -> str:
        count = self.rng.choice([3, 8, 20])
        indexes = {int(30 * (len(self.symbols) / 30) ** self.rng.random()) for _ in range(count)}
        return f"{alias}.symbol IN ({', '.join(repr(self.symbols[index]) for index in sorted(indexes))})"

    def draw_venue_condition(self, alias: str) -> str:
        return f"{alias}.venue IN ({', '.join(map(repr, sorted(self.rng.sample(VENUES, self.rng.randint(2, 6)))))})"

    def draw_trade_condition(self) -> str:
        return self.rng.choice(
            [
                self.draw_venue_condition("t"),
                f"t.quantity >= {self.rng.randint(1, 9) * 100}",
                f"t.side = '{self.rng.choice('BS')}'",
                f"t.price * t.quantity > {self.rng.randint(1, 50) * 1000}",
            ]
        )

    def draw_asof_join(self) -> str:
        keys = self.rng.choice(["t.symbol = q.symbol"] * 3 + ["t.symbol = q.symbol AND t.venue = q.venue"])
        time = self.rng.choice(["t.trade_time"] * 3 + ["t.trade_time - INTERVAL '0.1' SECOND"])
        tolerance = self.rng.choice(["", " TOLERANCE INTERVAL '1' SECOND", " TOLERANCE INTERVAL '5' SECOND"])
        return f"ASOF JOIN quotes q ON {keys} AND {time} >= q.quote_time{tolerance}"

    def draw_interval_join(self) -> str:
        length = f"INTERVAL '{self.rng.choice([0.005, 0.02, 0.1])}' SECOND"
        bounds = self.rng.choice(
            [f"t.trade_time - {length} AND t.trade_time", f"t.trade_time AND t.trade_time + {length}"]
        )
        return f"JOIN quotes q ON t.symbol = q.symbol AND q.quote_time BETWEEN {bounds}"

    def draw_window_size(self) -> str:
        return f"INTERVAL '{self.rng.choice([1, 1, 5, 10, 30, 60])}' SECOND"

    def draw_prevailing_quote(self) -> str:
        return (
            f"SELECT t.symbol, t.trade_time, t.price, q.bid, q.ask, t.price - {MID} AS slippage "
            f"FROM trades t {self.draw_asof_join()} WHERE {self.draw_watchlist('t')}"
        )

    def draw_trade_through(self) -> str:
        return (
            f"SELECT t.symbol, t.trade_time, t.price, q.bid, q.ask FROM trades t {self.draw_asof_join()} "
            f"WHERE {self.draw_trade_condition()} AND t.price > q.ask * {self.rng.uniform(1.0002, 1.0006):.5f}"
        )

    def draw_effective_spread(self) -> str:
        keys = self.rng.choice(["s.sector", "s.industry", "t.venue", "t.symbol"])
        join = " JOIN symbols s ON s.symbol = t.symbol" * keys.startswith("s.")
        condition = self.draw_watchlist("t") if keys == "t.symbol" else self.draw_trade_condition()
        return (
            f"SELECT {keys}, window_start, SUM(2 * ABS(t.price - {MID}) * t.quantity) / SUM(t.quantity) AS spread "
            f"FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), {self.draw_window_size()}) t "
            f"{self.draw_asof_join()}{join} WHERE {condition} GROUP BY {keys}, window_start, window_end"
        )

    def draw_markout(self) -> str:
        pairs = (
            f"SELECT t.symbol, t.venue, t.trade_time, {MID} - t.price AS markout FROM trades t "
            f"LEFT {self.draw_interval_join()} WHERE t.quantity >= {self.rng.randint(10, 90) * 100}"
        )
        keys = self.rng.choice(["symbol", "venue"])
        return (
            f"WITH pairs AS ({pairs}) SELECT {keys}, window_start, AVG(markout) AS markout, COUNT(markout) AS pair_count "
            f"FROM TUMBLE(TABLE pairs, DESCRIPTOR(trade_time), {self.draw_window_size()}) "
            f"GROUP BY {keys}, window_start, window_end"
        )

    def draw_matching_quote(self) -> str:
        return (
            f"SELECT t.symbol, t.trade_time, t.price, q.venue, q.quote_time FROM trades t {self.draw_interval_join()} "
            f"WHERE q.{self.rng.choice(['bid', 'ask'])} = t.price AND {self.draw_trade_condition()}"
        )

    def draw_quote_ratio(self) -> str:
        size = self.draw_window_size()
        sides = [
            f"(SELECT symbol, window_start, window_end, COUNT(*) AS row_count "
            f"FROM TUMBLE(TABLE {table}, DESCRIPTOR({time}), {size}) {table[0]} WHERE {condition} "
            f"GROUP BY symbol, window_start, window_end) {table[0]}"
            for table, time, condition in (
                ("trades", "trade_time", self.draw_trade_condition()),
                ("quotes", "quote_time", self.draw_venue_condition("q")),
            )
        ]
        return (
            "SELECT t.symbol, t.window_start, t.row_count AS trade_count, q.row_count AS quote_count "
            f"FROM {sides[0]} JOIN {sides[1]} "
            "ON t.symbol = q.symbol AND t.window_start = q.window_start AND t.window_end = q.window_end "
            f"WHERE t.row_count >= 3 AND q.row_count > {self.rng.randint(20, 60)} * t.row_count"
        )

    def build_queries(self) -> str:
        weights: dict[Callable[[], str], int] = {
            self.draw_prevailing_quote: 22,
            self.draw_trade_through: 20,
            self.draw_effective_spread: 28,
            self.draw_markout: 8,
            self.draw_matching_quote: 7,
            self.draw_quote_ratio: 15,
        }
        return "".join(
            f"CREATE QUERY {draw_query.__name__.removeprefix('draw_')}_{index:03} AS {draw_query()};\n"
            for index, draw_query in enumerate(self.rng.choices(list(weights), list(weights.values()), k=QUERY_COUNT))
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int, help="determines the queries")
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    directory: Path = arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    for name in ("schema.sql", "symbols.csv"):
        shutil.copy(SOURCE_DIRECTORY / name, directory)
    (directory / "standard.sql").write_text(QueryGenerator(arguments.seed).build_queries())


if __name__ == "__main__":
    main()
